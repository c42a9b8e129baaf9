package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Emptied;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** The two nodes of three that have the last entries come back without them. */
class EmptiedMajorityTest {
  private static final int FIRST_FRAME_BYTE = 20;

  private final Site site = Site.running(1, 3);
  private final int stale = site.leader();
  private final List<Integer> current = site.followers();

  @Test
  void theSiteWaitsForTheirDisks() {
    site.attended = false;
    site.machine(stale).kill();
    site.awaitEntries(100);
    current.forEach(node -> site.machine(node).kill());
    var unmounted = site.disk(current.getFirst()).snapshot();
    current.forEach(node -> site.disk(node).wipe());
    site.start(site.founders);

    site.assertStalled();
    site.founders.forEach(
        node -> assertThat(site.log(node).obstacle()).contains(new Emptied(current)));

    site.machine(current.getFirst()).kill();
    site.disk(current.getFirst()).restore(unmounted);
    site.machine(current.getFirst()).start();
    site.awaitRecovery();
  }

  /** It has not heard that it is deposed, and hands its log to the empty nodes. */
  @Test
  void theSiteWaitsForAnEmptiedMajoritysDisksThoughAnEarlierLeaderHasFilledThem() {
    site.attended = false;
    site.machine(stale).pause();
    var cut = site.unplug(Set.of(stale));
    site.awaitEntries(100);
    current.forEach(this::emptyAndRestart);
    cut.heal();
    site.machine(stale).resume();

    site.assertStalled();
    site.runMillis(3000);
    for (int node : current) {
      assertThat(site.tally(node).count).as("entries that it has copied").isPositive();
      assertThat(site.log(node).obstacle()).contains(new Emptied(current));
    }
  }

  @Test
  void nodesThatAnEarlierLeaderHasFilledStillCountAsEmptyAfterARestart() {
    fillFromADeposedLeader(node -> site.disk(node).wipe());

    site.losePower(List.of(current.getFirst()));
    site.machine(current.getLast()).kill();
    site.start(current);
    assertWaitsForDisks();
  }

  @Test
  void nodesThatAnEarlierLeaderHasMendedStillCountAsDamagedAfterARestart() {
    fillFromADeposedLeader(this::damageLog);

    current.forEach(node -> site.machine(node).kill());
    site.start(current);
    assertWaitsForDisks();
  }

  /** It would be later than the last yes, and so tell the operator that nothing is lost. */
  @Test
  void whatADeposedLeaderWroteAfterWakingIsNotShownAsTheNewestEntry() {
    fillFromADeposedLeader(node -> site.disk(node).wipe());
    site.machine(stale).kill();
    site.machine(stale).start();

    assertWaitsForDisks();
    site.founders.forEach(node -> assertThat(site.log(node).newestUnapplied()).isEmpty());
  }

  @Test
  void aNodeThatHasCaughtUpNoLongerCountsAsEmpty() {
    site.attended = false;
    for (int node : current) {
      emptyAndRestart(node);
      site.awaitRecovery();
    }

    site.founders.forEach(node -> site.machine(node).kill());
    site.start(site.founders);
    site.awaitRecovery();
  }

  @Test
  void anEmptyNodeThatCannotSaveThatFactCopiesNothingUntilItCan() {
    int full = current.getFirst();
    site.disk(full).setCapacity(0);
    emptyAndRestart(full);
    site.runMillis(1000);
    assertThat(site.tally(full).count).isZero();

    site.disk(full).setCapacity(1 << 30);
    site.awaitRecovery();
  }

  @Test
  void anOperatorCanGiveDamagedDisksUp() {
    site.attended = false;
    site.runMillis(3000);
    current.forEach(node -> site.machine(node).kill());
    current.forEach(this::damageLog);
    site.start(current);
    assertWaitsForDisks();

    site.attended = true;
    site.awaitRecovery();
  }

  @Test
  void anOperatorCanGiveTheDisksUpThoughARetiredNodeIsGone() {
    site.want(Set.of(1, 2, 3));
    site.machine(3).start();
    site.awaitRecovery();
    site.runMillis(3000);
    site.machine(0).losePower();
    site.attended = false;
    site.founders = Set.of(0, 1, 2, 3);

    site.losePower(List.of(1, 2, 3));
    site.disk(1).wipe();
    site.disk(2).wipe();
    site.start(List.of(1, 2, 3));
    site.assertStalled();
    site.runMillis(3000);
    assertThat(site.log(3).obstacle()).contains(new Emptied(List.of(1, 2)));

    site.attended = true;
    site.awaitRecovery();
  }

  @Test
  void anOperatorCanGiveTheDisksUp() {
    site.attended = false;
    site.runMillis(3000);
    current.forEach(this::emptyAndRestart);
    site.assertStalled();

    site.attended = true;
    site.awaitRecovery();
  }

  @Test
  void aNodeThatHasPartlyCaughtUpCountsAsEmptyWhenAnotherIsDeclaredLost() {
    int emptied = current.getFirst();
    int behind = current.getLast();
    site.machine(behind).kill();
    site.awaitEntries(100);
    emptyAndRestart(emptied);
    site.awaitMillis("it has some entries", () -> site.tally(emptied).count > 0);
    site.machine(stale).kill();
    site.machine(behind).start();
    site.runMillis(2000);

    assertThat(site.declareLost(stale)).hasSize(2).allMatch(why -> why.contains("a majority"));
  }

  @Test
  void newcomersAreNotCounted() {
    site.attended = false;
    site.founders.forEach(node -> site.machine(node).kill());
    site.disk(stale).wipe();
    site.want(Site.range(0, 6));
    site.start(site.wanted());

    site.awaitRecovery();
  }

  @Test
  void aFoundingThatWasInterruptedGoesOn() {
    Site fresh = new Site(1, 3);
    var noEntries =
        fresh
            .world
            .wires()
            .filter(
                (from, _, channel, bytes) -> {
                  Message message = channel == Channel.LOG ? Wire.decode(bytes) : null;
                  return message instanceof Message.Append
                      || (message instanceof Message.RequestVote && from.number() != 0);
                });
    fresh.start(fresh.founders);
    fresh.runMillis(2000); // Only the leader has its first entry.
    fresh.founders.forEach(node -> fresh.machine(node).kill());
    noEntries.heal();

    fresh.attended = false;
    fresh.start(fresh.founders);
    fresh.founders.forEach(
        node -> fresh.machine(node).execute(() -> fresh.log(node).allowFounding()));
    fresh.awaitRecovery();
  }

  private void fillFromADeposedLeader(IntConsumer loseData) {
    site.attended = false;
    site.machine(stale).pause();
    var cut = site.unplug(Set.of(stale));
    site.awaitEntries(100);
    current.forEach(node -> site.machine(node).kill());
    current.forEach(loseData::accept);
    site.start(current);
    cut.heal();
    site.machine(stale).resume();
    assertWaitsForDisks();
    for (int node : current) {
      assertThat(site.tally(node).count).as("entries that it has copied").isPositive();
    }
  }

  private void assertWaitsForDisks() {
    site.assertStalled();
    site.runMillis(3000);
    current.forEach(node -> assertThat(site.log(node).obstacle()).contains(new Emptied(current)));
  }

  /** Every file is damaged, so that the node finds no later term either. */
  private void damageLog(int node) {
    var disk = site.disk(node);
    disk.list("log/").forEach(path -> disk.corrupt(path, FIRST_FRAME_BYTE));
  }

  private void emptyAndRestart(int node) {
    site.machine(node).kill();
    site.disk(node).wipe();
    site.machine(node).start();
  }
}
