package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.workload.faults.NodeRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bug-hold-under-a-cancelled-id.md. */
class HoldAfterACancelTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewHoldUnderACancelledIdIsRefused(boolean minted) {
    var story = new Story(1, "iad");
    NodeRef node = story.leader("iad");
    String job = minted ? story.mintedId("iad") : story.ownId();
    story.buy("iad", "order", 900).gets("yes", 500);
    story.ask(node, Call.cancel(ACCOUNT, job)).gets("yes", 500);

    String hold = story.ask(node, Call.hold(ACCOUNT, job, 5, 600)).answer();
    String capture = story.ask(node, Call.capture(ACCOUNT, "iad", job, 5)).answer();

    assertThat(hold).isEqualTo("cancelled");
    assertThat(capture).isEqualTo("not_found");
  }
}
