package dev.escrow.simulator;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.workload.faults.NodeRef;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Holds that meet a pause or a cut. Each case is also a spot of the black-box check. */
class HoldFaultsTest {
  @Test
  void aCaptureThatWaitedAtAPausedNodeIsNotChargedAfterALookupFoundNothing() {
    var story = new Story(3, "iad");
    String id = story.mintedId("iad");
    story.buy("iad", story.ownId(), 100).answer();
    check(ask(story, "iad", Call.hold(ACCOUNT, id, 50, 600)).equals("yes"), "the hold is made");
    NodeRef sleeper = story.follower("iad", 1);
    story.cluster.setPaused(sleeper, true);
    story.ask(sleeper, Call.capture(ACCOUNT, "iad", id, 30), Duration.ofSeconds(10)).hangUp();
    String before = ask(story, "iad", Call.lookup(ACCOUNT, id));
    story.pass(300);
    story.cluster.setPaused(sleeper, false);
    story.pass(3000);

    assertThat(before + ", " + ask(story, "iad", Call.lookup(ACCOUNT, id)))
        .isNotEqualTo("not_found, yes");
  }

  @Test
  void aHoldIsCapturedInACutAfterAFarRedemptionUnderItsIdWasRefused() {
    Story story = threeSitesWith900Units();
    String id = story.mintedId("sin");
    check(ask(story, "sin", Call.hold(ACCOUNT, id, 900, 600)).equals("yes"), "the hold is made");
    story.isolate("fra");
    story.pass(2000);
    check(
        insist(story, "iad", Call.redeem(ACCOUNT, id, 500)).equals("cut_off"),
        "the redemption is refused");

    assertThat(insist(story, "sin", Call.capture(ACCOUNT, "sin", id, 500))).isEqualTo("yes");
  }

  @Test
  @ExpectedToFail(
      value = "A far site's late yes is not kept for the retry, since the hold may close",
      withExceptions = KnownBug.class)
  void aRetryInACutLearnsOfAHoldThatAFarSiteHasMade() {
    Story story = threeSitesWith900Units();
    story.isolate("fra");
    story.pass(2000);

    assertThat(
            KnownBug.showsAs(
                "unavailable",
                insist(story, "iad", Call.hold(ACCOUNT, story.mintedId("sin"), 5, 600))))
        .isEqualTo("yes");
  }

  private static Story threeSitesWith900Units() {
    var story = new Story(1, "iad", "fra", "sin");
    check(story.buy("fra", story.ownId(), 900).answer().equals("yes"), "the units are bought");
    story.pass(2000);
    return story;
  }

  private static String ask(Story story, String site, Call call) {
    return story.ask(story.leader(site), call).answer();
  }

  /** Retries for over two seconds, and returns the verdict if one came. */
  private static String insist(Story story, String site, Call call) {
    String answer = ask(story, site, call);
    for (int retry = 0; retry < 10 && answer.equals("unavailable"); retry++) {
      story.pass(250);
      answer = ask(story, site, call);
    }
    return answer;
  }
}
