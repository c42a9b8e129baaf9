package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.workload.faults.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A follower is paused with a call unread. Its caller hangs up and goes on at the leader, and then
 * the follower wakes. See journal/bug-woken-node-runs-abandoned-calls.md.
 */
class AbandonedCallsTest {
  private final Story story = new Story(3, "iad");
  private final NodeRef sleeper = story.follower("iad", 1);

  AbandonedCallsTest() {
    story.buy("iad", "order", 900).gets("yes", 500);
    story.cluster.setPaused(sleeper, true);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aRefundThatFoundNoChargeIsNotPaidAgainstALaterOne() {
    abandonAndRetry(Call.refund(ACCOUNT, "job", 900), "not_found");
    ask(Call.redeem(ACCOUNT, "job", 900)).gets("yes", 500);
    wake();

    long refunded = ((Reply.Balance) ask(Call.balance(ACCOUNT)).reply()).refunded();
    assertThat(KnownBug.showsAs(900L, refunded)).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aReleaseThatFoundNoHoldDoesNotCloseALaterOne() {
    abandonAndRetry(Call.release(ACCOUNT, "iad", "job"), "not_found");
    ask(Call.hold(ACCOUNT, "job", 900, 600)).gets("yes", 500);
    wake();

    String capture = ask(Call.capture(ACCOUNT, "iad", "job", 900)).answer();
    assertThat(KnownBug.showsAs("closed", capture)).isEqualTo("yes");
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void anOldThresholdDoesNotReplaceALaterOne() {
    abandonAndRetry(Call.setThreshold(ACCOUNT, 0), "yes");
    ask(Call.setThreshold(ACCOUNT, 500)).gets("yes", 500);
    wake();

    List<Long> thresholds = thresholdsInTheFeed();
    KnownBug.showsIf(thresholds.equals(List.of(0L, 500L, 0L)), "the old threshold is back");
    assertThat(thresholds).endsWith(500L);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aCaptureThatWasSentBeforeItsHoldIsNotChargedAfterALookupFoundNothing() {
    abandon(Call.capture(ACCOUNT, "iad", "job", 5));
    ask(Call.lookup(ACCOUNT, "job")).gets("not_found", 500);
    ask(Call.hold(ACCOUNT, "job", 5, 600)).gets("yes", 500);
    wake();

    var hold = (Reply.Hold) ask(Call.getHold(ACCOUNT, "iad", "job")).reply();
    assertThat(KnownBug.showsAs(HoldState.CAPTURED, hold.state())).isEqualTo(HoldState.OPEN);
  }

  private void abandon(Call call) {
    story.ask(sleeper, call, Duration.ofSeconds(10)).hangUp();
    story.pass(100);
  }

  private void abandonAndRetry(Call call, String answer) {
    abandon(call);
    ask(call).gets(answer, 500);
  }

  private Story.Asked ask(Call call) {
    return story.ask(story.leader("iad"), call);
  }

  private void wake() {
    story.pass(300);
    story.cluster.setPaused(sleeper, false);
    story.pass(3000);
  }

  private List<Long> thresholdsInTheFeed() {
    List<FeedReply> pages = new ArrayList<>();
    NodeRef leader = story.leader("iad");
    story
        .cluster
        .site(leader.site())
        .get(leader.node())
        .machine()
        .execute(() -> story.node(leader).orders().events(EventQuery.fromOldest(), pages::add));
    story.world.runUntil(() -> !pages.isEmpty(), Duration.ofSeconds(5));
    return ((FeedReply.Events) pages.getFirst())
        .events().stream()
            .filter(event -> event.type() == Event.Type.THRESHOLD)
            .map(Event::units)
            .toList();
  }
}
