package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.store.Store;
import org.junit.jupiter.api.Test;

/**
 * A steward is lost, another site goes on charging own IDs, and the steward is fenced within the
 * retention period. So the new steward must compare every one of those IDs.
 */
class FenceAfterABacklogTest {
  /** A margin is 3 MiB, which is many entries and a part of the backlog. */
  private static final RaftLog.Settings LOG =
      new RaftLog.Settings(1 << 20, 128 << 10, 1 << 20, 1 << 20);

  private static final Store.Settings STORE = new Store.Settings(1 << 14, 8 << 20, 64 << 10, 0);

  private final Story story =
      new Story(
          _ -> {},
          new Node.Settings(Node.Settings.DEFAULT.placement(), LOG, STORE),
          Topology.DEFAULT_RETENTION_SECONDS,
          3,
          "iad",
          "ord",
          "fra",
          "sin",
          "syd");

  @Test
  void aFenceFreesTheDisksThatTheLostSitesOutboxHasJustFilled() {
    var fra = story.cluster.site(story.leader("fra").site());
    fra.forEach(node -> node.machine().disk().setCapacity(24 << 20));
    loseTheSteward();
    while (status("fra").progress().majoritySpace() == DiskSpace.AMPLE) {
      spendAtFra(500);
    }
    story.pass(20_000);

    fenceTheSteward();
    for (int millis = 0; millis < 5000; millis += 5) {
      var _ = story.redeem("fra", "job-0", 1); // Callers go on retrying, so entries come often.
      story.pass(5);
      assertThat(fra.getFirst().machine().disk().freeBytes())
          .as("free bytes, %d ms after the fence", millis)
          .isGreaterThan(LOG.reserveBytes());
    }
    story.pass(60_000);

    story.redeem("ord", story.ownId(), 99_000_000).gets("insufficient", 500);
    story.redeem("fra", story.ownId(), 1).gets("yes", 500);
  }

  /**
   * The simulator gives a read on the loop no time. An SSD takes about 100 microseconds, and a node
   * that pauses for over 50 ms answers late.
   */
  @Test
  void noEntryOfAReconfigurationHoldsUpTheLoopWithReads() {
    loseTheSteward();
    spendAtFra(100_000);
    story.pass(5000);
    long before = idReadsOnLoops();

    fenceTheSteward();
    story.pass(10_000);

    assertThat(story.ledger("fra").isCounting()).as("the reconfiguration goes on").isFalse();
    assertThat(idReadsOnLoops() - before).as("reads that all loops waited for").isLessThan(30);
  }

  private long idReadsOnLoops() {
    return story.cluster.nodes().stream()
        .mapToLong(node -> requireNonNull(node.running()).node().status().store().readsOnLoop())
        .sum();
  }

  private void loseTheSteward() {
    story.buy("fra", story.mintedId("fra"), 10_000_000).gets("yes", 500);
    story.pass(3000);
    var _ = story.isolate("iad");
    story.pass(2000);
  }

  private void spendAtFra(int jobs) {
    for (int job = 0; job < jobs; job++) {
      var _ = story.redeem("fra", story.ownId(), 1);
      story.pass(job % 500 == 499 ? 10 : 0);
    }
  }

  private void fenceTheSteward() {
    var leader = requireNonNull(story.cluster.node(story.leader("ord")).running());
    leader.loop().execute(() -> leader.node().orders().fence("iad", false, _ -> {}));
  }

  private NodeStatus status(String site) {
    return requireNonNull(story.cluster.node(story.leader(site)).running()).node().status();
  }
}
