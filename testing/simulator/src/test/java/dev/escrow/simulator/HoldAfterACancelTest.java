package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.workload.faults.NodeRef;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** See journal/bug-hold-under-a-cancelled-id.md. */
class HoldAfterACancelTest {
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aNewHoldUnderACancelledIdIsRefused() {
    var story = new Story(1, "iad");
    NodeRef node = story.leader("iad");
    story.buy("iad", "order", 900).gets("yes", 500);
    story.ask(node, Call.cancel(ACCOUNT, "job")).gets("yes", 500);

    String hold = story.ask(node, Call.hold(ACCOUNT, "job", 5, 600)).answer();
    String capture = story.ask(node, Call.capture(ACCOUNT, "iad", "job", 5)).answer();

    KnownBug.showsIf(hold.equals("yes") && capture.equals("cancelled"), "it cannot be captured");
    assertThat(hold).isEqualTo("cancelled");
  }
}
