package dev.escrow.simulator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.workload.faults.NodeRef;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node says to a load balancer while its site is in trouble. */
class ReadinessTest {
  private final Story story = new Story(5, "iad", "fra");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesWithoutAMajorityAreNotReadyUntilItReturns(boolean leaderRemains) {
    List<NodeRef> remaining =
        List.of(story.follower("fra", leaderRemains ? 0 : 1), story.follower("fra", 2));
    var outage =
        story
            .world
            .wires()
            .unplug(id -> id.site() == 1 && !remaining.contains(new NodeRef(1, id.number())));

    story.pass(5000);
    assertThat(remaining).noneMatch(story::isReady);

    outage.heal();
    story.pass(3000);
    assertThat(remaining).allMatch(story::isReady);
  }

  /** The steward's indexes must fetch their latest IDs again, which takes some round trips. */
  @Test
  void afterAnOutageTheFollowersAreReadyAsSoonAsTheSiteServes() {
    var three = new Story(3, "iad", "fra", "sin");
    three.buy("sin", three.mintedId("sin"), 10_000).gets("yes", 500);
    three.pass(2000);
    var _ = three.everyMilli(1000, _ -> three.redeem("sin", three.ownId(), 1));
    List<NodeRef> nodes = IntStream.range(0, 3).mapToObj(node -> new NodeRef(0, node)).toList();
    nodes.forEach(three::cutPower);
    three.pass(3000);
    nodes.forEach(node -> three.cluster.node(node).machine().start());
    three.world.runUntil(() -> nodes.stream().anyMatch(three.cluster::isReady), ofSeconds(10));

    three.pass(100);

    assertThat(nodes).allMatch(three::isReady);
  }

  @Test
  void neitherAnElectionNorACutMakesANodeUnready() {
    NodeRef follower = story.follower("fra", 1);
    var _ = story.isolate("fra");
    story.cutPower(story.leader("fra"));

    for (int millis = 0; millis < 15_000; millis += 10) {
      story.pass(10);
      assertThat(story.isReady(follower)).as("after %d ms", millis).isTrue();
    }
  }
}
