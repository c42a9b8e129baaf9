package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Network.Channel;
import dev.escrow.raft.wire.Wire;
import dev.escrow.world.Wires;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A busy shared log whose relays are late. See journal/a-late-relay-in-a-flood.md. */
@Tag("long")
class StragglersTest {
  private static final int PARTS = 2;
  private static final int NODES = 33;
  private static final int RECORD_BYTES = 20_000;

  private static Site busy(long seed) {
    var site = new Site(seed, NODES, PARTS);
    site.settings = new RaftLog.Settings(32 << 20, 4 << 20, 64 << 20, 0);
    site.teamNodes = 3;
    site.entryEveryNanos = 20_000_000;
    site.found();
    site.entryBytes = RECORD_BYTES;
    site.runMillis(300);
    return site;
  }

  @Test
  void relaysThatStallCostTheSequencerNoFurtherCopy() {
    assertThat(copiesWhileRelaysStall(busy(1), 2))
        .as("copies, of which its own three relays need one each")
        .isLessThan(3.1);
  }

  @Test
  void norDoesOneOfFourInASingleLevel() {
    Site site = busy(1);
    site.takeCensus();

    assertThat(relays(site)).hasSize(4);
    assertThat(copiesWhileRelaysStall(site, 1)).isLessThan(4.1);
  }

  @Test
  @ExpectedToFail(
      value = "two of four relays take the majority with them, so the sequencer itself resends",
      withExceptions = KnownBug.class)
  void norDoTwo() {
    Site site = busy(1);
    site.takeCensus();

    double copies = copiesWhileRelaysStall(site, 2);
    KnownBug.showsIf(copies >= 4.1 && copies < 4.5, copies + " copies");
    assertThat(copies).isLessThan(4.1);
  }

  private static double copiesWhileRelaysStall(Site site, int count) {
    int sequencer = site.leader();
    var sentBytes = new AtomicLong();
    site.world
        .wires()
        .filter(
            (from, _, _, bytes) -> {
              sentBytes.addAndGet(from.number() == sequencer ? bytes.length : 0);
              return false;
            });
    long before = records(site);

    for (int round = 0; round < 3; round++) {
      List<Integer> stalled = relays(site).stream().limit(count).toList();
      stalled.forEach(node -> site.machine(node).pause());
      site.runMillis(300);
      stalled.forEach(node -> site.machine(node).resume());
      site.runMillis(200);
      assertThat(site.log(sequencer).progress().lagByMember().values()).allMatch(lag -> lag <= 3);
    }

    assertThat(site.leader()).isEqualTo(sequencer);
    return (double) sentBytes.get() / ((records(site) - before) * RECORD_BYTES);
  }

  /** {@link History} checks every entry that is applied. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theSiteRecoversThoughRelaysAndTheSequencerFailWhileOthersCopy(long seed) {
    Site site = busy(seed);
    var random = new SplittableRandom(seed);

    for (int round = 0; round < 2; round++) {
      List<Integer> relays = relays(site);
      int paused = relays.remove(/* index */ random.nextInt(relays.size()));
      Set<Integer> lost = new TreeSet<>(Set.of(relays.get(random.nextInt(relays.size()))));
      site.machine(paused).pause();
      site.losePower(lost);
      site.runMillis(random.nextInt(150, 400));
      Set<Integer> sequencer = Set.of(site.leader());
      site.losePower(sequencer);
      site.runMillis(random.nextInt(300));
      site.machine(paused).resume();
      site.start(lost);
      site.start(sequencer);
      site.awaitRecovery();
    }

    assertThat(site.awaitEntries(5)).isLessThan(200);
  }

  private static long records(Site site) {
    return site.histories.stream().mapToLong(History::length).sum();
  }

  /** Those that pass entries on in the next 50 ms. */
  private static List<Integer> relays(Site site) {
    Set<Integer> senders = new TreeSet<>();
    Wires.Fault watch =
        site.world
            .wires()
            .filter(
                (from, _, channel, message) -> {
                  if (channel == Channel.LOG
                      && message[1] == Wire.VERSION
                      && Wire.bringsAppend(Arrays.copyOfRange(message, 1, 3))) {
                    senders.add(from.number());
                  }
                  return false;
                });
    site.runMillis(50);
    watch.heal();
    senders.remove(site.leader());
    return new ArrayList<>(senders);
  }
}
