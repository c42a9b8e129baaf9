package dev.escrow.simulator;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.workload.faults.NodeRef;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The black-box check's spot {@code paused_node_undoes_a_freeze}, in virtual time. */
class StaleFreezeTest {
  @Test
  void anUnfreezeThatWaitedAtAPausedNodeDoesNotUndoALaterFreeze() {
    var story = new Story(3, "iad");
    story.buy("iad", story.ownId(), 100).answer();
    NodeRef sleeper = story.follower("iad", 1);
    story.cluster.setPaused(sleeper, true);
    story.ask(sleeper, Call.unfreeze(ACCOUNT), Duration.ofSeconds(10)).hangUp();
    for (Call call : List.of(Call.unfreeze(ACCOUNT), Call.freeze(ACCOUNT))) {
      check(story.ask(story.leader("iad"), call).answer().equals("yes"), "the call is applied");
    }
    story.pass(300);
    story.cluster.setPaused(sleeper, false);
    story.pass(3000);

    assertThat(story.redeem("iad", story.ownId(), 100).answer()).isEqualTo("frozen");
  }
}
