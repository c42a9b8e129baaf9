package dev.escrow.ledger.steward;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusals that a review found to be wrong, each in the one order of events that showed it. */
class RefusalsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");

  private Sites sites = new Sites(3, 50, new EvenSplit());

  private void buy(String id, long units) {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own(id), units, STEWARD));
  }

  private static Request job(long units) {
    return new Request.Redeem(ACME, own("job"), units);
  }

  @Test
  void aYesAtTheStewardsSiteStillReplaysThereAfterAThirdAmount() {
    buy("first", 100);
    sites.send(STEWARD, job(1));
    sites.send(EAST, job(2));
    sites.send(WEST, job(3));
    sites.deliver(EAST, STEWARD, Lane.BULK);
    assertThat(sites.send(STEWARD, job(1)).answer).isEqualTo(new Yes(1, STEWARD, true));

    sites.runUntilQuiet();

    assertThat(sites.send(STEWARD, job(1)).answer).isEqualTo(new Yes(1, STEWARD, true));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(97);
  }

  @Test
  void theRetryOfAnAskThatACutEndedFindsItsRightsFetched() {
    askAndCutOffTheSteward(40);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(100);
    assertThat(sites.send(EAST, job(40)).isYes()).isTrue();
  }

  @Test
  void theRetryOfAnUnpayableAskThatACutEndedIsRefusedAtOnce() {
    askAndCutOffTheSteward(60); // The two holders have only 50.
    assertThat(sites.send(EAST, job(60)).answer).isEqualTo(No.CUT_OFF);
  }

  @Test
  void theRetryOfAnAskThatACutEndedIsNotRefusedIfATopUpCameWhileItsRoundWasOpen() {
    int far = 3;
    sites = new Sites(4, 50, new EvenSplit());
    sites.meet();
    sites.send(EAST, job(50));
    sites.isolate(STEWARD);
    sites.elapse(10);
    for (int trip = 0; trip < 3; trip++) {
      sites.deliver(EAST, WEST, Lane.URGENT);
      sites.deliver(WEST, EAST, Lane.URGENT);
    }
    var topUp = new Request.Purchase(ACME, "acme", sites.minted("top-up", WEST), 100, WEST);
    Pending sale = sites.send(WEST, topUp);
    sites.deliver(WEST, EAST, Lane.URGENT);
    sites.elapse(10);
    sites.deliver(EAST, far, Lane.URGENT);
    sites.runUntilQuiet();
    Invariants.check(sale.isYes(), "it is acknowledged");

    assertThat(sites.settle(EAST, job(50))).isInstanceOf(Answer.Yes.class);
  }

  private void askAndCutOffTheSteward(long units) {
    buy("first", 100);
    Pending asked = sites.send(EAST, job(units));
    sites.isolate(STEWARD);
    assertThat(asked.answer).isEqualTo(No.UNDECIDED);
    sites.reload(EAST);
    sites.runUntilQuiet();
  }

  @Test
  void whatALookupCallsUnchargedIsNotThenPaidForByAGift() {
    buy("first", 100);
    sites.see(EAST, 0, 1 << STEWARD);
    Pending borrower = sites.send(EAST, job(40));
    Pending lookup = sites.send(STEWARD, new Request.Lookup(ACME, own("job")));
    for (int holder : List.of(EAST, WEST)) {
      sites.deliver(STEWARD, holder, Lane.URGENT);
      sites.deliverOneRecord(holder, STEWARD, Lane.URGENT);
    }
    assertThat(lookup.answer).isEqualTo(No.NOT_CHARGED);
    sites.runUntilQuiet();
    assertThat(borrower.answer).isEqualTo(No.UNDECIDED);
  }

  @Test
  void noIdIsPaidForByAGiftOfWhatTheStewardHasYetToHearOf() {
    sites.send(EAST, new Request.Purchase(ACME, "acme", sites.minted("order", EAST), 10, EAST));
    sites.see(WEST, 0, 1 << STEWARD);
    Pending borrower = sites.send(WEST, job(5));
    sites.deliver(WEST, EAST, Lane.URGENT);
    sites.deliver(EAST, WEST, Lane.URGENT);
    assertThat(sites.send(STEWARD, job(5)).answer).as("before the seller has passed").isNull();
    assertThat(borrower.answer).isEqualTo(No.CUT_OFF);
  }

  /** See journal/bug-kept-refusal-after-a-top-up.md. */
  @Test
  void aKeptRefusalEndsWithATopUpAtASiteThatNoticesTheCutLast() {
    int away = 3;
    sites = new Sites(4, 250, new EvenSplit());
    sites.see(STEWARD, 0, 1 << away);
    sites.see(EAST, 0, 1 << away);
    Pending first = sites.send(EAST, job(10));
    sites.elapse(150);
    sites.runUntilQuiet();
    Invariants.check(first.answer == No.CUT_OFF, "the refusal comes late");
    var topUp = new Request.Purchase(ACME, "acme", sites.minted("top-up", WEST), 10, WEST);
    Invariants.check(sites.settle(WEST, topUp) instanceof Answer.Yes, "it is acknowledged");
    sites.isolate(away);
    sites.runUntilQuiet();

    assertThat(sites.settle(EAST, job(10))).isNotEqualTo(No.CUT_OFF);
  }

  @Test
  void aKeptRefusalEndsWithATopUpAtASiteThatNeverNoticesTheCut() {
    keepARefusalWhileOneSiteIsAway();
    topUpAtWest();
    sites.runUntilQuiet();

    assertThat(sites.settle(EAST, job(10))).isNotEqualTo(No.CUT_OFF);
  }

  @Test
  void aKeptRefusalEndsWithATopUpBetweenTwoPartitions() {
    keepARefusalWhileOneSiteIsAway();
    sites.see(STEWARD, 0, 0);
    sites.see(EAST, 0, 0);
    sites.runUntilQuiet();
    topUpAtWest();
    sites.elapse(10_000);
    sites.isolate(3);
    sites.runUntilQuiet();

    assertThat(sites.settle(EAST, job(10))).isNotEqualTo(No.CUT_OFF);
  }

  @Test
  void aKeptRefusalEndsWithATopUpAtASiteThatTookTheKeeperForCutOff() {
    keepARefusalWhileOneSiteIsAway();
    sites.see(WEST, 0, 1 << EAST);
    sites.elapse(100);
    topUpAtWest();
    sites.see(WEST, 0, 0);
    sites.runUntilQuiet();

    assertThat(sites.settle(EAST, job(10))).isNotEqualTo(No.CUT_OFF);
  }

  @Test
  void aKeptRefusalEndsWithATopUpThatOutranTheSubscription() {
    sites = new Sites(4, 250, new EvenSplit());
    sites.see(STEWARD, 0, 1 << 3);
    sites.see(EAST, 0, 1 << 3);
    Pending first = sites.send(EAST, job(10));
    sites.elapse(150);
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    assertThat(first.answer).isEqualTo(No.CUT_OFF);
    topUpAtWest();
    sites.runUntilQuiet();
    sites.reload(EAST);

    assertThat(sites.settle(EAST, job(10))).isNotEqualTo(No.CUT_OFF);
  }

  /** A fourth site stays away throughout. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeptRefusalEndsWithAHealThatLeavesAPartition(boolean onlyForTheSteward) {
    cutOffASellerAndAFourthSite();
    isRefusedLate(job(70));
    if (onlyForTheSteward) {
      sites.see(STEWARD, 0, 1 << 3);
      sites.see(WEST, 0, 1 << EAST | 1 << 3);
    } else {
      sites.isolate(3);
    }
    sites.runUntilQuiet();

    assertThat(sites.settle(EAST, job(70))).isInstanceOf(Answer.Yes.class);
  }

  @Test
  void aSiteThatNoticesSuchAHealBeforeItsStewardRefusesNothing() {
    cutOffASellerAndAFourthSite();
    sites.see(EAST, 0, 1 << 3);
    Pending first = sites.send(EAST, job(70));
    sites.elapse(150);
    sites.runUntilQuiet();
    sites.isolate(3);
    sites.runUntilQuiet();

    assertThat(first.answer).isInstanceOf(Answer.Yes.class);
    assertThat(sites.settle(EAST, job(70))).isInstanceOf(Answer.Yes.class);
  }

  private void cutOffASellerAndAFourthSite() {
    sites = new Sites(4, 250, new EvenSplit());
    topUpAtWest();
    sites.runUntilQuiet();
    sites.cutOff(1 << WEST | 1 << 3);
    sites.runUntilQuiet();
    sites.elapse(10);
  }

  @Test
  void aKeptRefusalIsNotGivenToARetryForUnitsThatAreInReach() {
    sites = new Sites(4, 250, new EvenSplit());
    topUpAtWest();
    sites.runUntilQuiet();
    sites.isolate(3);
    sites.elapse(10);
    isRefusedLate(job(5_000));

    assertThat(sites.settle(EAST, job(70))).isInstanceOf(Answer.Yes.class);
  }

  private void isRefusedLate(Request request) {
    Pending first = sites.send(EAST, request);
    sites.elapse(150);
    sites.runUntilQuiet();
    assertThat(first.answer).isEqualTo(No.CUT_OFF);
  }

  private void keepARefusalWhileOneSiteIsAway() {
    var unmoved =
        new EvenSplit() {
          @Override
          public void place(Book book) {}
        };
    sites = new Sites(4, 250, unmoved);
    sites.see(STEWARD, 0, 1 << 3);
    sites.see(EAST, 0, 1 << 3);
    isRefusedLate(job(10));
  }

  private void topUpAtWest() {
    var topUp = new Request.Purchase(ACME, "acme", sites.minted("top-up", WEST), 100, WEST);
    assertThat(sites.settle(WEST, topUp)).isInstanceOf(Answer.Yes.class);
  }

  /** Only a far site's request binds another's, but a near one must do no harm either. */
  @ParameterizedTest
  @CsvSource({"250, " + WEST, "50, " + STEWARD})
  void aRetryIsNotCutOffWhileAnEarlierAttemptIsBound(int rttMillis, int racer) {
    sites = new Sites(3, rttMillis, new EvenSplit());
    buy("first", 100);
    sites.send(EAST, job(90));
    Pending bound = sites.send(EAST, job(40));
    sites.send(racer, new Request.Redeem(ACME, own("racer"), 99));
    sites.deliver(racer, EAST, Lane.URGENT);
    sites.elapse(150);
    sites.isolate(WEST);
    Pending retry = sites.send(EAST, job(40));
    sites.runUntilQuiet();
    assertThat(List.of(bound, retry)).allMatch(Pending::isYes);
  }

  @Test
  void aRetryForFewerUnitsThatThePoolCoversIsNotCutOff() {
    buy("first", 100);
    sites.send(STEWARD, job(80));
    Pending fewer = sites.send(STEWARD, job(40));
    sites.elapse(150);
    sites.isolate(STEWARD);
    assertThat(fewer.answer).isInstanceOf(Yes.class);
  }

  @Test
  void aRequestIsNotRefusedIfTheBalanceNeverFellShortOfIt() {
    buy("first", 100);
    Pending all = sites.send(STEWARD, new Request.Redeem(ACME, sites.minted("all", STEWARD), 100));
    sites.send(STEWARD, new Request.Purchase(ACME, "acme", own("second"), 10, STEWARD));
    assertThat(sites.send(WEST, new Request.Redeem(ACME, sites.minted("w", WEST), 5)).isYes())
        .isTrue();
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.runUntilQuiet();
    assertThat(all.answer).as("the balance was 100, 110 and 105").isInstanceOf(Yes.class);
  }

  @Test
  void anEmptyAccountBehindABacklogIsNotNoticedByAnother() {
    Key other = Sites.key("other");
    sites.settle(STEWARD, new Request.Purchase(other, "other", own("o"), 100, STEWARD));
    buy("first", 100);
    sites.send(WEST, new Request.Redeem(ACME, own("w"), 25)); // Its ID stays in the bulk lane.
    sites.send(EAST, new Request.Redeem(ACME, own("e"), 75));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    for (int entry = 0; entry < 200; entry++) { // 60,000 a second, for two seconds.
      List<Request> batch = new ArrayList<>();
      for (int i = 0; i < 600; i++) {
        long n = 600L * entry + i + 1;
        batch.add(new Request.Redeem(ACME, RequestId.own(new Key(n * 0x9E3779B97F4A7C15L, n)), 1));
      }
      sites.elapse(10);
      sites.sendAll(EAST, batch);
      sites.runUntilQuiet(List.of(Lane.URGENT));
      sites.confirm(EAST, STEWARD, Lane.URGENT);
    }
    Pending theirs = sites.send(EAST, new Request.Redeem(other, own("theirs"), 40));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(theirs.answer).isInstanceOf(Yes.class);
  }
}
