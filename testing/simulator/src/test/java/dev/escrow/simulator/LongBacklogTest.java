package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.raft.RaftLog;
import dev.escrow.store.Store;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A cut of days leaves a backlog of tens of thousands of files. Neither the files that a node holds
 * open nor the work of its loop may grow with their number. Here the files are tiny instead.
 */
@Tag("long")
class LongBacklogTest {
  private static final int FILES = 1000;
  private static final int FEW = 100;
  private static final int CHARGES_SPOOL = 3000;

  private final Story story =
      new Story(
          _ -> {},
          new Node.Settings(
              Node.Settings.DEFAULT.placement(),
              new RaftLog.Settings(256 << 10, 64 << 10, 1 << 20, 1 << 20),
              new Store.Settings(1 << 14, 8 << 20, 256, 0)),
          Topology.DEFAULT_RETENTION_SECONDS,
          3,
          "iad",
          "fra");
  private final NodeRef node = story.follower("fra", 1);
  private final MemoryDisk disk = story.cluster.node(node).machine().disk();
  private final Wires.Fault cut;
  private int jobs;

  LongBacklogTest() {
    story.buy("fra", story.mintedId("fra"), 1_000_000).gets("yes", 500);
    story.pass(3000);
    cut = story.isolate("iad");
    story.pass(2000);
    while (backlogFiles() < FILES) {
      for (int job = 0; job < 30; job++) {
        var _ = story.redeem("fra", story.ownId(), 1);
        jobs++;
      }
      story.pass(10);
    }
    story.pass(1000);
  }

  @Test
  void fewOfItsFilesAreOpenAsItGrowsIsRestoredAndIsSent() {
    assertThat(disk.openFiles()).isLessThan(FEW);

    story.cutPower(node);
    int leftOpen = disk.openFiles();
    story.cluster.node(node).machine().start();
    story.pass(5000);
    assertThat(backlogFiles()).isGreaterThan(FILES / 2);
    assertThat(disk.openFiles() - leftOpen).isLessThan(FEW);

    MemoryDisk sender = story.cluster.node(story.leader("fra")).machine().disk();
    cut.heal();
    for (int step = 0; step < 1000; step++) {
      story.pass(10);
      assertThat(sender.openFiles()).isLessThan(FEW);
    }
    story.redeem("iad", story.ownId(), 1_000_000 - jobs).gets("yes", 500);
    story.pass(5000);
    assertThat(story.ledger("iad").indexInput().logged(0, 0).of(node.site())).isEqualTo(jobs);

    // A new steward may ask for the stream again, so its files go only with their IDs.
    Topology brief = Scenario.withRetention(story.ledger("iad").topology(), 5);
    story
        .cluster
        .nodes()
        .forEach(each -> each.setClusterFile(Cluster.of(brief, "secret", List.of(3, 3))));
    story.pass(20_000);
    assertThat(backlogFiles()).isLessThan(FEW);
  }

  @Test
  void theLoopDoesNotGoThroughItsFilesToSaveACheckpoint() {
    List<String> saved = checkpoints();
    long before = disk.namesUsedOnLoop();
    while (checkpoints().stream().anyMatch(saved::contains)) {
      for (int job = 0; job < 100; job++) {
        var _ = story.redeem("fra", story.mintedId("fra"), 1);
      }
      story.pass(10);
    }

    assertThat(checkpoints()).isNotEmpty();
    assertThat(disk.namesUsedOnLoop() - before).isLessThan(FEW);
  }

  /** Those of this site's charge stream. */
  private long backlogFiles() {
    return disk.pathsUnder("store/").stream()
        .filter(path -> path.contains("spool" + CHARGES_SPOOL + "-"))
        .count();
  }

  private List<String> checkpoints() {
    return disk.pathsUnder("checkpoints/").stream()
        .filter(path -> path.endsWith(".manifest"))
        .toList();
  }
}
