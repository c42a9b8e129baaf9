package dev.escrow.simulator;

import dev.escrow.node.config.Cluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site may list 64 nodes, retired ones included, so one of 60 soon uses the last positions. */
class RetiringTheLastNodesTest {
  private static final int NODES = Cluster.MAX_NODES_PER_SITE;

  @ParameterizedTest
  @ValueSource(ints = {61, 62, 63})
  void aSiteServesOnAfterItHasRetiredTheNodeAtAnyPosition(int retired) {
    var story = new Story(NODES, "iad", "fra");
    story.buy("fra", story.mintedId("fra"), 100).gets("yes", 500);

    List<Integer> all = IntStream.range(0, NODES).boxed().toList();
    List<Integer> rest = all.stream().filter(node -> node != retired).toList();
    var file =
        new Cluster(
            story.ledger("fra").topology(), "secret", List.of(NODES, NODES), List.of(rest, all));
    story.cluster.nodes().forEach(node -> node.setClusterFile(file));
    story.pass(5000);

    story.redeem("iad", story.ownId(), 100).gets("yes", 500);
  }
}
