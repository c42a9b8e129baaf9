package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.raft.model.Replica;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restarted node does first, while its site waits for it. */
class ReturnsTest {
  private static final int PARTS = 2;

  /** Nothing is saved, so a machine's count is what it has applied since its start. */
  private static final RaftLog.Settings NO_CHECKPOINTS =
      new RaftLog.Settings(64 << 20, 1 << 10, 64 << 10, 0);

  @Test
  void aNodeOfADividedSiteCallsTheRollBeforeItsPartsReplay() {
    assertThat(replayedByTheRollCall(running(PARTS))).isLessThan(0.1);
  }

  @Test
  @ExpectedToFail(
      value = "A node of an undivided site applies its whole log before it answers a roll call",
      withExceptions = KnownBug.class)
  void aNodeOfAnUndividedSiteCallsTheRollBeforeItReplays() {
    KnownBug.showsIf(replayedByTheRollCall(running(1)) > 0.9, "it replays first");
  }

  @Test
  void aNodeCopiesItsSitesLogBeforeItsPartsApplyThatCopy() {
    Site site = running(PARTS);
    int node = site.followers().getFirst();
    site.machine(node).kill();
    site.runMillis(1_000);
    int countWhenDown = site.history.length();
    site.runMillis(19_000);
    long missedIndex = site.log(site.leader()).progress().appliedIndex();

    site.machine(node).start();
    site.runMillis(1);
    site.awaitMillis(
        "it has copied most of what it missed",
        () -> site.log(node).progress().appliedIndex() > missedIndex * 3 / 4);

    assertThat(site.log(node).ready()).isFalse();
    assertThat(site.tally(node).count).isLessThanOrEqualTo(countWhenDown);
    site.awaitRecovery();
  }

  private static Site running(int parts) {
    Site site = new Site(1, 3, parts);
    site.settings = NO_CHECKPOINTS;
    site.found().runMillis(3_000);
    return site;
  }

  /** The share of its records that a restarted node has applied when its leader hears its run. */
  private static double replayedByTheRollCall(Site site) {
    int node = site.followers().getFirst();
    Replica leaders = site.log(site.leader()).workings().replica();
    long earlierRun = leaders.runs().of(node);
    int records = site.tally(node).count;
    site.machine(node).kill();
    site.runMillis(100);
    site.disk(node).setSyncNanos(5_000_000); // So that reading the log takes many ticks.

    site.machine(node).start();
    site.awaitMillis("it calls the roll", () -> leaders.runs().of(node) != earlierRun);

    int replayed = site.tally(node).count;
    site.awaitRecovery();
    return (double) replayed / records;
  }
}
