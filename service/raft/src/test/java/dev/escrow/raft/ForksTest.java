package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Objection;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import dev.escrow.world.MemoryDisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A whole site has run on from a backup, and then only some of its newest disks are put back. The
 * fork is played by a twin of the site, so that the first one's {@link History} stays the true one.
 */
final class ForksTest {
  private final Site site = Site.running(1, 3);
  private final Site fork = Site.running(1, 3);

  /** How far the fork runs before its restarts. The true log ends after 200. */
  private int entriesUnderFirstLeader;

  /** Leaves both sites switched off. With no restart, the two have had the very same terms. */
  private void forkFor(int entries, int restarts) {
    for (Site twin : List.of(site, fork)) {
      twin.awaitEntries(50);
      twin.losePower(twin.founders);
    }
    // From here on the two differ in their runs and in their entries.
    fork.start(fork.founders);
    fork.losePower(fork.founders);
    fork.history.newEntry(fork.entryBytes);
    site.found().awaitEntries(200);
    site.losePower(site.founders);
    fork.found().awaitEntries(entriesUnderFirstLeader);
    for (int i = 0; i < restarts; i++) {
      fork.losePower(fork.founders);
      fork.found();
    }
    fork.entryEveryNanos = 1_000_000;
    fork.awaitEntries(entries);
    fork.entryEveryNanos = site.entryEveryNanos;
    fork.losePower(fork.founders);
  }

  private void leaveOneNodeOnTheFork(int entries, int restarts) {
    forkFor(entries, restarts);
    site.disk(2).restore(fork.disk(2).snapshot());
    site.otherHistories.put(2, fork.history);
    site.start(site.founders);
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "20, 2", "300, 0", "300, 2", "3000, 0", "3000, 2"})
  void aForkDisplacesNoTrueDiskAndIsNamed(int entries, int restarts) {
    leaveOneNodeOnTheFork(entries, restarts);
    site.runMillis(11_000);

    for (int node : site.founders) {
      assertThat(site.log(node).obstacle().orElseThrow())
          .isInstanceOfSatisfying(
              Objection.class, it -> assertThat(it.reason()).contains("[0, 1]", "[2]"));
    }
    site.otherHistories.clear();
    site.wipeAndRestart(2);
    site.awaitRecovery();
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "300, 0", "300, 2", "3000, 0", "3000, 2"})
  void theOnlyTrueDiskOutlivesAForkThatServes(int entries, int restarts) {
    putOneTrueDiskIntoTheFork(entries, restarts);
    fork.runMillis(11_000);

    assertThat(fork.log(0).obstacle().orElseThrow()).isInstanceOf(Objection.class);
    assertThatTheTrueDiskIsIntact();
  }

  @Test
  void theTrueDiskCopiesNoCheckpointOfAForkThoughItsRollCallGoesUnanswered() {
    putOneTrueDiskIntoTheFork(3000, 2);
    assertThatItTakesNothingUnanswered();
  }

  /** The two logs have the same terms, so Raft would take the fork's entries for a sequel. */
  @ParameterizedTest
  @ValueSource(ints = {205, 220})
  void theTrueDiskDoesNotAppendAForksEntries(int entries) {
    putOneTrueDiskIntoTheFork(entries, 0);
    assertThatItTakesNothingUnanswered();
  }

  private void assertThatItTakesNothingUnanswered() {
    fork.world.wires().filter((_, _, _, bytes) -> Wire.decode(bytes) instanceof Message.Present);
    fork.runMillis(5000);

    assertThatTheTrueDiskIsIntact();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 3000})
  void aForkIsNamedThoughItHasHadManyLeadersSinceTheTrueLogsEnd(int entries) {
    entriesUnderFirstLeader = 300;
    aForkDisplacesNoTrueDiskAndIsNamed(entries, 20);
  }

  @Test
  void theOnlyTrueDiskOutlivesSuchAFork() {
    entriesUnderFirstLeader = 300;
    theOnlyTrueDiskOutlivesAForkThatServes(3000, 20);
  }

  @Test
  void theTrueDiskCopiesNoCheckpointOfSuchAFork() {
    entriesUnderFirstLeader = 300;
    putOneTrueDiskIntoTheFork(3000, 20);
    assertThatItTakesNothingUnanswered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskIsNoForkHoweverManyLeadersItHasMissed(boolean afterOutage) {
    MemoryDisk.Snapshot old = site.disk(2).snapshot();
    for (int i = 0; i < 20; i++) {
      site.losePower(site.founders);
      site.found();
    }
    site.awaitEntries(3000);

    Set<Integer> restarted = afterOutage ? site.founders : Set.of(2);
    site.losePower(restarted);
    site.disk(2).restore(old);
    site.start(restarted);

    site.awaitRecovery();
  }

  private void putOneTrueDiskIntoTheFork(int entries, int restarts) {
    forkFor(entries, restarts);
    fork.found().machine(0).losePower();
    fork.awaitEntries(5);
    fork.disk(0).restore(site.disk(0).snapshot());
    fork.otherHistories.put(0, site.history);
    fork.machine(0).start();
  }

  private void assertThatTheTrueDiskIsIntact() {
    fork.machine(0).losePower();
    MemoryDisk.Snapshot survivor = fork.disk(0).snapshot();
    site.disk(0).restore(survivor);
    site.start(Set.of(0));
    site.runMillis(1000);
    assertThat(site.tally(0).count).isBetween(site.history.length() - 5, site.history.length());
    site.start(List.of(1, 2));
    site.awaitRecovery();
  }

  @Test
  @ExpectedToFail(
      value = "They cannot tell that theirs is the true branch; see journal/bug-forked-log.md",
      withExceptions = KnownBug.class)
  void twoTrueDisksOfThreeServeBesideAFork() {
    leaveOneNodeOnTheFork(20, 2);
    site.runMillis(11_000);

    KnownBug.showsIf(!site.ready(0), "the site waits");
  }
}
