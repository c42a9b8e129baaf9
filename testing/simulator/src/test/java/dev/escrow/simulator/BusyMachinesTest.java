package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.workload.faults.NodeRef;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Answers stay on time while loops pause and commits are slow, as on real machines. */
class BusyMachinesTest {
  @Test
  void aPauseOfUpTo80MillisDuringAFetchLeavesItsCallerInTimeIfItEndsInTime() {
    var story = partitioned("iad", "gru", "syd");
    for (int millis = 0; millis < 200; millis += 10) {
      Story.Asked fetching = story.redeem("syd", story.ownId(), 1);
      Story.Asked forwarded = story.redeem("syd", story.mintedId("gru"), 1);
      story.pass(millis);
      story.overwork(story.leader("syd"), millis < 150 ? Math.min(80, 195 - millis) : 80);
      fetching.gets("unavailable", 195);
      forwarded.gets("unavailable", 195);
      assertThat(Math.min(fetching.tookMillis(), forwarded.tookMillis()))
          .isGreaterThanOrEqualTo(150);
      story.pass(1000);
    }
  }

  @Test
  void aSlowCommitThatNeedsNoOtherSiteIsStillWaitedFor() {
    var story = partitioned("iad", "syd", "sin");
    story.buy("syd", story.mintedId("syd"), 1).gets("yes", 200);
    story.pass(1000);
    Story.Asked asked = story.redeem("syd", story.mintedId("syd"), 1);
    story.pass(1);
    story.overwork(story.follower("syd", 1), 130);
    story.overwork(story.follower("syd", 2), 130);
    asked.gets("yes", 200);
  }

  @Test
  @ExpectedToFail(
      value = "a follower cannot tell what a call waits for: see journal/stalls-in-a-cut.md",
      withExceptions = KnownBug.class)
  void inAPartitionAFollowersLocalCallOutwaitsAStallOfItsLeader() {
    var story = partitioned("iad", "syd", "sin");
    story.buy("syd", story.mintedId("syd"), 1).gets("yes", 200);
    story.pass(1000);

    Call call = Call.redeem(Story.ACCOUNT, story.mintedId("syd"), 1);
    Story.Asked asked = story.ask(story.follower("syd", 1), call);
    story.overwork(story.leader("syd"), 170);

    asked.knownToBeUnavailable().gets("yes", 200);
  }

  @Test
  void aRefusalThatSlowCommitsMadeLateIsKeptForTheRetry() {
    var story = partitioned("syd", "iad", "ord");
    for (int site = 1; site <= 2; site++) {
      for (int node = 0; node < 3; node++) {
        story.cluster.setSyncDelay(new NodeRef(site, node), 25_000_000);
      }
    }
    for (int i = 0; i < 20; i++) {
      String id = story.ownId();
      if (story.redeem("iad", id, 1).answer().equals("unavailable")) {
        story.pass(100);
        story.redeem("iad", id, 1).gets("cut_off", 80);
      }
      story.pass(307);
    }
  }

  @Test
  void aPauseAtAThirdSiteDoesNotTurnAwayARequestThatIsNearlyDone() {
    var story = new Story(1, "gru", "sin", "nrt");
    Story.Asked asked = slowRequest(story);
    story.pass(135);
    story.overwork(story.leader("nrt"), 110);
    asked.gets("insufficient", 500);
    assertThat(asked.tookMillis()).isGreaterThan(470);
  }

  @Test
  void jitterOnAnotherLinkDoesNotTurnAwayARequestThatIsNearlyDone() {
    var story = new Story(1, "gru", "sin", "nrt", "syd");
    Story.Asked asked = slowRequest(story);
    story.losePackets("syd", 40);
    asked.gets("insufficient", 500);
    assertThat(asked.tookMillis()).isGreaterThan(470);
  }

  @Test
  void anOperatorCanTellAStalledLoopFromATroubledLink() {
    var story = new Story(1, "gru", "jnb");
    story.overwork(story.leader("gru"), 100);
    story.pass(2000);
    story.losePackets("jnb", 15);
    story.redeem("jnb", story.ownId(), 1).gets("unavailable", 500);
    assertThat(story.counter("gru", NodeStatus.STALLED_MILLIS)).isBetween(90L, 100L);
    assertThat(story.counter("gru", NodeStatus.LINK_RETRIES)).isZero();
    assertThat(story.counter("jnb", NodeStatus.STALLED_MILLIS)).isZero();
    assertThat(story.counter("jnb", NodeStatus.LINK_RETRIES)).isOne();
  }

  /** Pauses at both ends make it take about 475 ms, of which 225 have passed. */
  private static Story.Asked slowRequest(Story story) {
    Story.Asked asked = story.redeem("sin", story.ownId(), 1);
    story.pass(0);
    story.overwork(story.leader("sin"), 65);
    story.pass(225);
    story.overwork(story.leader("gru"), 82);
    return asked;
  }

  /** The first site, which is the steward, is cut off. */
  private static Story partitioned(String... sites) {
    var story = new Story(3, sites);
    story.isolate(sites[0]);
    story.pass(2000);
    return story;
  }
}
