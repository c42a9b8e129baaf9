package dev.escrow.workload.check;

import static dev.escrow.api.Code.CUT_OFF;
import static dev.escrow.api.Code.ID_REUSED;
import static dev.escrow.api.Code.UNAVAILABLE;
import static dev.escrow.workload.Examples.EAST;
import static dev.escrow.workload.Examples.FAR;
import static dev.escrow.workload.Examples.WEST;
import static dev.escrow.workload.check.History.isolate;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** {@code overspent}, {@code lost}, {@code charged_twice} and {@code unsettled}. */
class CountedOnceTest {
  @Test
  void twoSitesThatSpendTheSameUnitsOverspend() {
    var h = new History(isolate(FAR));
    h.redeem(60).at(EAST, 11_000).yes(5);
    h.redeem(41).at(FAR, 12_000).yes(5);
    h.failsOnce(Check.OVERSPENT);
  }

  @Test
  void aLaterPurchaseDoesNotMendAnOverspend() {
    var h = new History();
    h.redeem(101).at(EAST, 0).yes(5);
    h.buy(50).at(EAST, 10).yes(5);
    h.failsOnce(Check.OVERSPENT);
  }

  @Test
  void aRepeatedPurchaseCoversNothingMore() {
    var h = new History();
    h.buy(10).at(EAST, 0).yes(5).at(WEST, 10, 11).gets(ID_REUSED, 100);
    h.redeem(111).at(EAST, 50).yes(5);
    h.failsOnce(Check.OVERSPENT);
  }

  @Test
  void aPurchaseMayBeSpentBeforeItsYesArrives() {
    var h = new History();
    h.buy(50).at(FAR, 0).yes(200);
    h.redeem(150).at(EAST, 110).yes(5);
    h.passes();
  }

  @Test
  void anOwnIdAcceptedAtTwoSitesCostsItsLargerAmountOnce() {
    var h = new History();
    h.redeem(40)
        .at(EAST, 0)
        .yes(5)
        .at(FAR, 10, 45)
        .yes(5)
        .at(EAST, 900)
        .replayed(5)
        .isFoundCharged(45);
    h.redeem(55).at(WEST, 2000).yes(300);
    h.audit(100, 100, 0, true);
    h.passes();
  }

  @Test
  void aDuplicateThatNeverReturnsIsChargedTwice() {
    var h = new History();
    h.redeem(40).at(EAST, 0).yes(5).at(FAR, 10).yes(5);
    h.audit(100, 80, 20, true);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void aMintedIdIsNotChargedTwiceEvenBriefly() {
    var h = new History();
    h.redeemMinted(EAST, 5).at(EAST, 0).yes(20).at(FAR, 10).yes(20);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void oneSiteMayNotAcceptAnIdWithTwoAmounts() {
    var h = new History();
    h.redeem(5).at(EAST, 0).yes(5).at(EAST, 10, 6).replayed(5);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void aPurchaseCreditedAtTwoSitesIsChargedTwice() {
    var h = new History();
    h.buy(5).at(EAST, 0).yes(20).at(FAR, 10).yes(20);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void aChargeForARefusedIdIsChargedTwice() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(FAR, 12_000).gets(CUT_OFF, 5).isFoundCharged(5);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void anAttemptWithAnUnknownOutcomeCountsAtWhatItWasCharged() {
    var h = new History(isolate(FAR));
    h.redeem(5)
        .at(EAST, 10_100)
        .gets(UNAVAILABLE, 180)
        .at(FAR, 12_000)
        .gets(CUT_OFF, 5)
        .isFoundCharged(5);
    h.redeem(7)
        .at(EAST, 10_100)
        .gets(UNAVAILABLE, 180)
        .at(FAR, 12_000)
        .gets(CUT_OFF, 5)
        .isFoundCharged(0);
    h.audit(100, 5, 95, true);
    h.passes(Excuse.FIRST_SECOND_OF_CUT);
  }

  @Test
  void aYesThatIsLaterRefusedAtItsSiteIsLost() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(FAR, 0).yes(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.failsOnce(Check.LOST);
  }

  @Test
  void aYesThatIsCountedAfreshIsLost() {
    var h = new History();
    h.redeem(5).at(FAR, 0).yes(5).at(FAR, 100).yes(5);
    h.failsOnce(Check.LOST);
  }

  @Test
  void aMintedYesMustReplayEverywhere() {
    var h = new History(isolate(FAR));
    h.redeemMinted(EAST, 5).at(EAST, 0).yes(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.failsOnce(Check.LOST);
  }

  @Test
  void anOwnIdMayBeRefusedAcrossACutFromItsYes() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(EAST, 11_000).yes(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.passes();
  }

  @Test
  void aYesThatALookupCannotFindIsLost() {
    var h = new History();
    h.redeem(5).at(FAR, 0).yes(5).isFoundCharged(0);
    h.failsOnce(Check.LOST);
  }

  @Test
  void unitsThatComeBackAreLost() {
    var h = new History();
    h.redeem(5).at(FAR, 0).yes(5);
    h.audit(100, 0, 100, true);
    h.failsOnce(Check.LOST);
  }

  @Test
  void rightsMissingOrCopiedLeaveTheAccountUnsettled() {
    var h = new History();
    h.audit(100, 0, 101, true);
    h.failsOnce(Check.UNSETTLED);
  }

  @Test
  void anIncompleteBalanceLeavesTheAccountUnsettled() {
    var h = new History();
    h.audit(100, 0, 100, false);
    h.failsOnce(Check.UNSETTLED);
  }

  @Test
  void anExampleTellsTheWholeStoryOfItsId() {
    var h = new History();
    h.redeem(5).at(FAR, 0).yes(5).at(FAR, 100).onNode(2).yes(7);
    assertThat(h.judge().examples().get(Check.LOST))
        .singleElement()
        .asString()
        .contains(
            "Account 0 (acme), ID 'job'",
            "redeem 5 at far-1, sent 0.0000 s",
            "=> redeem 5 at far-2, sent 0.1000 s",
            "after 7.0 ms");
  }
}
