package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import dev.escrow.workload.faults.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A follower is paused with a call unread. Its caller hangs up and goes on at the leader, and then
 * the follower wakes. See journal/bug-woken-node-runs-abandoned-calls.md.
 */
@ParameterizedClass
@CsvSource({"iad,fra,false", "iad,fra,true", "fra,iad,false", "fra,iad,true"})
class AbandonedCallsTest {
  private final Story story = new Story(3, "iad", "fra");
  private final String site;
  private final String otherSite;
  private final String job;
  private final NodeRef sleeper;

  AbandonedCallsTest(String site, String otherSite, boolean minted) {
    this.site = site;
    this.otherSite = otherSite;
    job = minted ? story.mintedId(site) : story.ownId();
    sleeper = story.follower(site, 1);
    story.buy(site, "order", 900).gets("yes", 500);
    story.pass(1000);
    story.cluster.setPaused(sleeper, true);
  }

  @Test
  void aRefundThatFoundNoChargeIsNotPaidAgainstALaterOne() {
    abandonAndRetry(Call.refund(ACCOUNT, job, 900), "not_found");
    ask(Call.redeem(ACCOUNT, job, 900)).gets("yes", 500);
    wake();

    long refunded = ((Reply.Balance) ask(Call.balance(ACCOUNT)).reply()).refunded();
    assertThat(refunded).isZero();
  }

  @Test
  void aReleaseThatFoundNoHoldDoesNotCloseALaterOne() {
    abandonAndRetry(Call.release(ACCOUNT, site, job), "not_found");
    ask(Call.hold(ACCOUNT, job, 900, 600)).gets("yes", 500);
    wake();

    String capture = ask(Call.capture(ACCOUNT, site, job, 900)).answer();
    assertThat(capture).isEqualTo("yes");
  }

  @Test
  void anOldThresholdDoesNotReplaceALaterOne() {
    abandonAndRetry(Call.setThreshold(ACCOUNT, 0), "yes");
    ask(Call.setThreshold(ACCOUNT, 500)).gets("yes", 500);
    wake();

    assertThat(thresholdsInTheFeed()).containsExactly(0L, 500L);
  }

  @Test
  void aCaptureThatWasSentBeforeItsHoldIsNotChargedAfterALookupFoundNothing() {
    abandon(Call.capture(ACCOUNT, site, job, 5));
    ask(Call.lookup(ACCOUNT, job)).gets("not_found", 500);
    ask(Call.hold(ACCOUNT, job, 5, 600)).gets("yes", 500);
    wake();

    var hold = (Reply.Hold) ask(Call.getHold(ACCOUNT, site, job)).reply();
    assertThat(hold.state()).isEqualTo(HoldState.OPEN);
  }

  @Test
  void aRefundThatFoundNoChargeIsNotPaidAgainstALaterOneAtAnotherSite() {
    abandonAndRetry(Call.refund(ACCOUNT, job, 900), "not_found");
    chargeAtTheOtherSite();
    wake();

    assertThat(((Reply.Balance) ask(Call.balance(ACCOUNT)).reply()).refunded()).isZero();
  }

  @Test
  void aPurchaseIsNotCreditedAfterItsLookupFoundNothing() {
    abandon(Call.purchase(ACCOUNT, job, 5));
    ask(Call.lookupPurchase(ACCOUNT, job)).gets("not_found", 500);
    wake();

    assertThat(((Reply.Balance) ask(Call.balance(ACCOUNT)).reply()).purchased()).isEqualTo(900);
  }

  @Test
  void aRefundWhoseCallerStillWaitsIsPaid() {
    Story.Asked refund = await(Call.refund(ACCOUNT, job, 900));
    ask(Call.lookup(ACCOUNT, job)).gets("not_found", 500);
    chargeAtTheOtherSite();
    wake();

    assertThat(refund.answer()).isEqualTo("yes");
  }

  @Test
  void aPurchaseWhoseCallerStillWaitsIsCredited() {
    Story.Asked purchase = await(Call.purchase(ACCOUNT, job, 5));
    ask(Call.lookupPurchase(ACCOUNT, job)).gets("not_found", 500);
    wake();

    assertThat(purchase.answer()).isEqualTo("yes");
  }

  @Test
  void aLookupThatMetTheOpenHoldDoesNotStopItsCapture() {
    ask(Call.hold(ACCOUNT, job, 5, 600)).gets("yes", 500);
    Story.Asked capture = story.ask(sleeper, Call.capture(ACCOUNT, site, job, 5));
    ask(Call.lookup(ACCOUNT, job)).gets("unavailable", 500);
    wake();

    assertThat(capture.answer()).isEqualTo("yes");
  }

  @Test
  void aLookupThatFoundTheChargeDoesNotStopItsRefund() {
    chargeAtTheOtherSite();
    Story.Asked refund = story.ask(sleeper, Call.refund(ACCOUNT, job, 900));
    ask(Call.lookup(ACCOUNT, job)).gets("yes", 500);
    wake();

    assertThat(refund.answer()).isEqualTo("yes");
  }

  private void chargeAtTheOtherSite() {
    story.pass(300); // A far call that follows a 404 within one trip may have been overtaken by it.
    story.redeem(otherSite, job, 900).gets("yes", 500);
  }

  private Story.Asked await(Call call) {
    Story.Asked asked = story.ask(sleeper, call, Duration.ofSeconds(10)).onAStream();
    story.pass(100);
    return asked;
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
    return story.ask(story.leader(site), call);
  }

  private void wake() {
    story.pass(300);
    story.cluster.setPaused(sleeper, false);
    story.pass(3000);
  }

  private List<Long> thresholdsInTheFeed() {
    List<FeedReply> pages = new ArrayList<>();
    NodeRef leader = story.leader(site);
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
