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

  /** The lookup makes its attempt stale, so that it must be confirmed over another round trip. */
  @Test
  void theLibrarysRedemptionForAFarSiteIsInTimeJustAfterALookup() {
    var story = new Story(3, "gru", "sin", "nrt");
    story.buy("gru", story.mintedId("gru"), 1000).answer();
    Retrier library = story.library("sin");
    story.pass(3000);
    String id = story.mintedId("gru");
    List<Reply> replies = new ArrayList<>();
    long deadlineNanos = story.world.nanos() + 5_000_000_000L;

    library.call(Call.lookup(Story.ACCOUNT, id), deadlineNanos, replies::add);
    while (replies.isEmpty()) {
      story.pass(1);
    }
    library.call(Call.redeem(Story.ACCOUNT, id, 5), deadlineNanos, replies::add);
    story.pass(500 + 338);

    assertThat(replies).hasSize(2).last().isInstanceOf(Reply.Yes.class);
  }
}
