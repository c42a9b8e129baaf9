package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.NodeId;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator's surveys read one node's replica. See journal/bug-stale-losses.md. */
class CatchingUpToReadTest {
  private final Story story = new Story(3, "iad", "fra");

  @Test
  void aLeaderAndAFollowerCatchUpPromptly() {
    assertThat(catchUp(story.leader("iad"), 100)).containsExactly(true);
    assertThat(catchUp(story.follower("iad", 1), 100)).containsExactly(true);
  }

  @Test
  void aFollowerThatHasJustLostItsPeersDoesNotThoughItIsStillReady() {
    NodeRef follower = story.follower("iad", 1);
    var alone = new NodeId(0, follower.node());
    story.world.wires().cut((from, to) -> from.equals(alone) || to.equals(alone));
    story.pass(100);

    assertThat(story.isReady(follower)).isTrue();
    assertThat(catchUp(follower, 2500)).containsExactly(false);
  }

  private List<Boolean> catchUp(NodeRef at, long millis) {
    List<Boolean> outcomes = new ArrayList<>();
    story.node(at).orders().catchUp(outcomes::add);
    story.pass(millis);
    return outcomes;
  }
}
