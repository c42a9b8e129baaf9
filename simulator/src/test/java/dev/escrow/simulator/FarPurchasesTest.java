package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.core.Retrier;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** See journal/bug-far-first-attempts.md. The steward is gru, and 300 ms from sin and back. */
class FarPurchasesTest {
  @Test
  void theLibrarysPurchaseUnderAnOwnIdIsInTimeFarFromItsSteward() {
    var story = new Story(3, "gru", "sin", "nrt");
    Retrier library = story.library("sin");
    story.pass(3000);
    List<Reply> replies = new ArrayList<>();

    Call purchase = Call.purchase(Story.ACCOUNT, "order", 5);
    library.call(purchase, story.world.nanos() + 5_000_000_000L, replies::add);
    story.pass(500);

    assertThat(replies).singleElement().isInstanceOf(Reply.Yes.class);
  }
}
