package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.client.core.Retrier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The Java library calls a site across the wide area. See journal/bug-java-far-site.md. */
class FarCallerTest {
  @Test
  void aRedemptionTakesOneRoundTripOf168Millis() {
    assertThat(millisToRedeem(168)).isLessThan(2 * 168);
  }

  @Test
  @ExpectedToFail(value = "a first attempt has 250 ms", withExceptions = KnownBug.class)
  void aRedemptionTakesOneRoundTripOf338Millis() {
    KnownBug.showsUpTo(3, millisToRedeem(338) / 338 - 1, "further round trips");
  }

  private static long millisToRedeem(long roundTripMillis) {
    var story = new Story(3, "sin");
    story.buy("sin", story.ownId(), 100).gets("yes", 500);
    Retrier library = story.library("sin", roundTripMillis * 500_000);
    long tookNanos = 0;
    for (int call = 0; call < 3; call++) {
      long sentNanos = story.world.nanos();
      List<Reply> replies = new ArrayList<>();
      library.call(
          Call.redeem(Story.ACCOUNT, story.ownId(), 1), sentNanos + 10_000_000_000L, replies::add);
      story.world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(11));
      assertThat(replies).singleElement().isInstanceOf(Reply.Yes.class);
      tookNanos = story.world.nanos() - sentNanos;
    }
    return tookNanos / 1_000_000;
  }
}
