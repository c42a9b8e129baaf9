package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.raft.RaftLog;
import dev.escrow.store.Store;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A recovery reads the charges that sites have replayed, once those are no longer in memory. */
@Tag("long")
class ReplayedChargesOnDiskTest {
  private static final int JOBS = 1000;

  @Test
  void aNewReaderRecoversALongListFromItsOwnNode() {
    var store = new Store.Settings(1 << 12, 1 << 20, 4 << 10, 0);
    var settings =
        new Node.Settings(Node.Settings.DEFAULT.placement(), RaftLog.Settings.DEFAULT, store);
    var story =
        new Story(
            _ -> {}, settings, Topology.DEFAULT_RETENTION_SECONDS, 1, "iad", "ord", "sjc", "fra");
    story.buy("iad", story.ownId(), JOBS).gets("yes", 500);
    for (String site : List.of("iad", "ord", "sjc", "fra")) {
      List<Story.Asked> calls =
          IntStream.range(0, JOBS)
              .mapToObj(job -> story.redeem(site, "retried-" + job, 1))
              .toList();
      assertThat(calls).allMatch(call -> call.answer().equals("yes"));
      story.pass(1000);
    }
    var _ = story.isolate("iad");
    story.pass(3000);

    var leader = requireNonNull(story.cluster.node(story.leader("fra")).running());
    leader.loop().execute(() -> leader.node().orders().fence("iad", false, _ -> {}));
    story.pass(10_000);

    story.redeem("fra", story.ownId(), 1).gets("insufficient", 500);
  }
}
