package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** See journal/bug-another-calls-answer.md. */
class TicketsAfterAMoveTest {
  @Test
  void aParkedPurchaseTakesNoAnswerThatItsNewStewardHasKeptUnderTheSameNumber() {
    var story = new Story(3, "iad", "fra", "sin");
    NodeRef dying = story.leader("fra");
    for (int job = 0; job < 50; job++) {
      story.ask(dying, Call.redeem("dry-" + job, story.mintedId("fra"), 1));
    }
    story.pass(30);
    story.cluster.stop(dying, false);
    story.pass(2_000);
    story.cluster.restart(dying, Fault.Disk.INTACT, 0);
    story.pass(3_000);

    NodeRef sleeper = story.leader("iad");
    Call payment = Call.purchase(Story.ACCOUNT, "payment", 500).awaitingDecision();
    Asked purchase = story.ask(sleeper, payment, Duration.ofSeconds(50));
    story.pass(30);
    story.cluster.setPaused(sleeper, true);
    story.pass(3_000);
    NodeRef successor = story.leader("iad");
    List<Reply> moves = new ArrayList<>();
    var running = Objects.requireNonNull(story.cluster.node(successor).running());
    running.loop().execute(() -> running.node().orders().moveTo("fra", moves::add));
    story.pass(5_000);
    assertThat(moves).singleElement().isInstanceOf(Reply.Yes.class);
    assertThat(purchase.isAnswered()).isFalse();
    story.cluster.setPaused(sleeper, false);

    assertThat(purchase.answer()).isIn("yes", "unavailable");
  }
}
