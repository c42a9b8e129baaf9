package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import dev.escrow.world.Wires;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A large site's response to a short stall must not cost more than the stall did. */
@Tag("long")
class LargeSiteStallsTest {
  private static final int NODES = 60;
  private static final int ENTRY_BYTES = 20_000;
  private static final int ENTRIES_PER_SECOND = 50;

  /** Twice what the leader sends its five relays. */
  private static final long LINK_BYTES_PER_SECOND = 2L * 5 * ENTRY_BYTES * ENTRIES_PER_SECOND;

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 3"})
  void whenRelaysStallEverySecondTheSiteKeepsItsLeaderAndMostOfItsRate(long seed, int stalled) {
    var site = new Site(seed, NODES);
    site.settings = new RaftLog.Settings(32 << 20, 4 << 20, 64 << 20, 0);
    site.entryEveryNanos = 1_000_000_000 / ENTRIES_PER_SECOND;
    site.found();
    int leader = site.leader();
    site.entryBytes = ENTRY_BYTES;
    site.world.wires().throttle((from, _) -> from.number() == leader, LINK_BYTES_PER_SECOND);
    var sentBytes = new AtomicLong();
    site.world
        .wires()
        .filter(
            (from, _, _, bytes) -> {
              sentBytes.addAndGet(from.number() == leader ? bytes.length : 0);
              return false;
            });
    int before = site.history.length();

    for (int second = 0; second < 5; second++) {
      List<Integer> relays = relaysDuring(site, 100).stream().limit(stalled).toList();
      relays.forEach(node -> site.machine(node).pause());
      site.runMillis(200);
      relays.forEach(node -> site.machine(node).resume());
      site.runMillis(700);
    }

    int entries = site.history.length() - before;
    assertThat(site.leader()).isEqualTo(leader);
    assertThat(entries).isGreaterThan(5 * ENTRIES_PER_SECOND * 8 / 10);
    assertThat(sentBytes)
        .as("a copy for each relay, and one more")
        .hasValueLessThan(6L * entries * ENTRY_BYTES);
  }

  @Test
  void aLargeSiteThatHasDeposedALiveLeaderSitsOutAsLongASilenceHalfAMinuteLater() {
    Site site = Site.running(1, 9);
    int first = site.leader();
    silenceLeader(site);
    assertThat(site.leader()).isNotEqualTo(first);
    site.runMillis(30_000);
    int second = site.leader();

    silenceLeader(site);

    assertThat(site.leader()).isEqualTo(second);
  }

  @Test
  void oneSlowSyncBeforeAnIdleSpellCostsAFrontNoRole() {
    Site site = Site.running(1, 9);
    site.runMillis(500);
    long fronts = site.log(site.leader()).fronts();
    int front = Long.numberOfTrailingZeros(fronts);

    site.disk(front).slowDown(60_000_000);
    site.runMillis(20);
    site.loaded = false;
    site.runMillis(3_000);

    assertThat(site.log(site.leader()).fronts()).isEqualTo(fronts);
  }

  private static void silenceLeader(Site site) {
    var leader = site.machine(site.leader());
    leader.pause();
    site.runMillis(400);
    leader.resume();
    site.runMillis(500);
  }

  private static Set<Integer> relaysDuring(Site site, long millis) {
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
    site.runMillis(millis);
    tap.heal();
    return relays;
  }
}
