package dev.escrow.raft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.raft.Site;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import dev.escrow.world.Wires;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FanOutTest {
  /** Each failure hits a relay, until only a majority is left. */
  @ParameterizedTest
  @CsvSource({"8, 3, 4", "12, 3, 4", "20, 3, 4", "36, 4, 6", "60, 5, 7"})
  @Tag("long")
  void theFollowersThatClientsCallNeverRelay(int size, int relayCount, int frontCount) {
    Site site = Site.running(size, size);
    for (int dead = 0; dead < size / 2; dead++) {
      site.machine(site.leader()).execute(() -> site.log(site.leader()).handOver(() -> {}));
      site.runMillis(600);
      List<Integer> working = site.followers().stream().filter(site::ready).toList();
      Set<Integer> relays = observeRelays(site);
      if (working.size() < 7) {
        assertThat(relays).isEmpty();
        return;
      }
      assertThat(relays)
          .hasSize(relayCount)
          .doesNotContainAnyElementsOf(working.reversed().subList(0, frontCount));
      site.machine(relays.iterator().next()).killSilently();
      site.runMillis(600);
    }
  }

  static Set<Integer> observeRelays(Site site) {
    Set<Integer> relays = new TreeSet<>();
    Wires.Fault tap =
        site.world
            .wires()
            .filter(
                (from, _, channel, bytes) -> {
                  if (channel == Channel.LOG
                      && Wire.decode(bytes) instanceof Message.Relayed relayed
                      && relayed.leader() != from.number()) {
                    relays.add(from.number());
                  }
                  return false;
                });
    site.awaitEntries(10);
    tap.heal();
    return relays;
  }
}
