package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.simulator.Story.Asked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two calls for one account overlap, with no fault. See journal/bug-untested-known-issues.md. */
class CallsThatMeetTest {
  @ParameterizedTest
  @CsvSource({"fra, fra", "fra, iad", "iad, fra", "iad, iad"})
  void aRedemptionIsServedBesideARefundOfItsIdIfItsCallerSaysThatItWaits(
      String redeemer, String refunder) {
    var story = new Story(3, "fra", "iad");
    story.buy("fra", story.ownId(), 900_000).gets("yes", 500);
    story.pass(3_000);

    for (int gapMillis = 0; gapMillis < 200; gapMillis += 5) {
      String id = story.ownId();
      Asked refund = story.ask(story.leader(refunder), Call.refund(ACCOUNT, id, 1)).onAStream();
      story.pass(gapMillis);

      story
          .ask(story.follower(redeemer, 1), Call.redeem(ACCOUNT, id, 1))
          .onAStream()
          .gets("yes", 500);
      assertThat(refund.tookMillis()).isLessThan(2_000);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a site declares its holds whenever it asks for rights",
      withExceptions = KnownBug.class)
  void aCaptureOnAnAmpleAccountDoesNotWaitForItsSitesRequestForRights() {
    var story = new Story(1, "gru", "syd");
    story.buy("gru", story.ownId(), 9_000).gets("yes", 1_000);
    story.pass(3_000);
    String id = story.mintedId("syd");
    story.ask(story.leader("syd"), Call.hold(ACCOUNT, id, 100, 600)).gets("yes", 500);
    story.redeem("syd", story.mintedId("syd"), 5_000);
    story.pass(10);

    Asked capture = story.ask(story.leader("syd"), Call.capture(ACCOUNT, "syd", id, 50));

    capture.gets("yes", 500);
    KnownBug.showsIf(capture.tookMillis() > 100, "the capture has waited for the steward");
  }
}
