package dev.escrow.workload.check;

import static dev.escrow.api.Code.CUT_OFF;
import static dev.escrow.api.Code.ID_REUSED;
import static dev.escrow.api.Code.INSUFFICIENT;
import static dev.escrow.api.Code.UNAVAILABLE;
import static dev.escrow.workload.Examples.EAST;
import static dev.escrow.workload.Examples.FAR;
import static dev.escrow.workload.Examples.WEST;
import static dev.escrow.workload.check.History.during;
import static dev.escrow.workload.check.History.isolate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.HoldState;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Fault.Links;
import dev.escrow.workload.model.Fault.Nodes;
import dev.escrow.workload.model.Fault.Pick;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each legal history here has a wrong one beside it that differs by little. */
class WrongRefusalTest {
  @Test
  void insufficientForMoreThanRemains() {
    var h = new History();
    h.redeem(60).at(EAST, 0).yes(5);
    h.redeem(41).at(FAR, 100).gets(INSUFFICIENT, 200);
    h.passes();
  }

  @Test
  void insufficientForExactlyWhatRemains() {
    var h = new History();
    h.redeem(60).at(EAST, 0).yes(5);
    h.redeem(40).at(FAR, 100).gets(INSUFFICIENT, 200);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void oneRacerLosesBeforeTheOtherHearsThatItWon() {
    var h = new History();
    h.redeem(60).at(FAR, 0).yes(400);
    h.redeem(60).at(EAST, 50).gets(INSUFFICIENT, 100);
    h.passes();
  }

  @Test
  void bothRacersLose() {
    var h = new History();
    h.redeem(60).at(FAR, 0).gets(INSUFFICIENT, 400);
    h.redeem(60).at(EAST, 50).gets(INSUFFICIENT, 100);
    assertThat(h.judge().count(Check.WRONG_REFUSAL)).isEqualTo(2);
  }

  @Test
  void aChargeExplainsOnlyRefusalsThatReturnedAfterItWasSent() {
    var h = new History();
    h.redeem(60).at(EAST, 0).gets(INSUFFICIENT, 100);
    h.redeem(60).at(FAR, 101).yes(400);
    h.redeem(60).at(EAST, 50).gets(INSUFFICIENT, 100);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aChargeDatesFromTheAttemptThatMayHaveMadeIt() {
    var h = new History();
    h.redeem(101).at(FAR, 0).gets(INSUFFICIENT, 200).at(FAR, 1000, 60).yes(200);
    h.redeem(60).at(EAST, 300).gets(INSUFFICIENT, 100);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aChargeThatOnlyALookupRevealsExplainsARefusal() {
    var h = new History(during(new Fault.Pause(Nodes.of(FAR, Pick.LEADER))));
    h.redeem(60).at(FAR, 10_000).timesOut().isFoundCharged(60);
    h.redeem(60).at(EAST, 12_000).gets(INSUFFICIENT, 100);
    h.passes(Excuse.FAILOVER);
  }

  @Test
  void aPurchaseCountsOnlyOnceAcknowledged() {
    var h = new History();
    h.buy(50).at(FAR, 0).yes(200);
    h.redeem(150).at(WEST, 199).gets(INSUFFICIENT, 100);
    h.redeem(150).at(WEST, 201).gets(INSUFFICIENT, 100);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aDuplicateChargeExplainsNothing() {
    var h = new History();
    h.redeem(40).at(EAST, 0).yes(5).at(FAR, 10).yes(5);
    h.redeem(60).at(WEST, 100).gets(INSUFFICIENT, 100);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aRetryOfAChargedIdIsNotToldInsufficientElsewhere() {
    var h = new History();
    h.redeem(100).at(EAST, 0).yes(5).at(FAR, 10).gets(INSUFFICIENT, 200);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aChargedIdThatIsSentForMoreThanWasEverBoughtIsNotToldInsufficient() {
    var h = new History();
    h.redeem(100).at(EAST, 0).yes(5).at(FAR, 10, 101).gets(INSUFFICIENT, 200);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void anIdIsNotRefusedForItsOwnPendingCharge() {
    var h = new History();
    h.redeem(100).at(FAR, 0).yes(400).at(EAST, 150).gets(INSUFFICIENT, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aPurchaseBeyondACutCannotBeHeardOf() {
    var h = new History(isolate(FAR));
    h.buyMinted(FAR, 50).at(FAR, 12_000).yes(5);
    h.redeem(150).at(EAST, 13_000).gets(INSUFFICIENT, 5);
    h.redeem(150).at(EAST, 20_050).gets(INSUFFICIENT, 5);
    h.passes(Excuse.PURCHASE_UNHEARD);
  }

  @Test
  void aPurchaseBeyondACutCountsOnceItsNewsCouldHaveCrossed() {
    var h = new History(isolate(FAR));
    h.buyMinted(FAR, 50).at(FAR, 12_000).yes(5);
    h.redeem(150).at(EAST, 20_301).gets(INSUFFICIENT, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aChargeBeyondACutProvesNothing() {
    var h = new History(isolate(FAR));
    h.redeem(60).at(FAR, 12_000).yes(5);
    h.redeem(60).at(EAST, 13_000).gets(INSUFFICIENT, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aGrantCaughtByACutDoesNotExplainARefusalThatHadNoTimeToHearOfIt() {
    var h = new History(isolate(FAR));
    h.redeem(60).at(FAR, 9850).gets(UNAVAILABLE, 180).at(FAR, 10_900).gets(CUT_OFF, 5);
    h.redeem(60).at(EAST, 9900).gets(INSUFFICIENT, 111);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aGrantCaughtByACutDoesNotExplainARefusalThatCouldHaveWaited() {
    var h = new History(isolate(FAR));
    h.redeem(60).at(FAR, 9850).gets(UNAVAILABLE, 180).at(FAR, 10_900).gets(CUT_OFF, 5);
    h.redeem(60).at(EAST, 9900).gets(INSUFFICIENT, 110);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aGrantCaughtByACutExplainsNothingOnceTheCutIsKnown() {
    var h = new History(isolate(FAR));
    h.redeem(60).at(FAR, 9850).gets(UNAVAILABLE, 180).at(FAR, 10_900).gets(CUT_OFF, 5);
    h.redeem(60).at(EAST, 11_000).gets(INSUFFICIENT, 111);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aGrantCaughtByACutReturnsAfterTheHeal() {
    var h = new History(isolate(FAR));
    h.redeem(60).at(FAR, 9950).gets(CUT_OFF, 180);
    h.redeem(60).at(EAST, 21_000).gets(INSUFFICIENT, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aRequestThatNeverLeftItsSiteWasGrantedNothing() {
    var h = new History(isolate(FAR));
    h.redeem(60).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.redeem(60).at(EAST, 13_000).gets(INSUFFICIENT, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void cutOffWhileConnected() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(FAR, 9000).gets(CUT_OFF, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void cutOffWhileAThirdSiteCouldRelay() {
    var h = new History(during(new Fault.Cut(new Links(List.of(EAST), List.of(WEST), false))));
    h.redeem(5).at(EAST, 12_000).gets(CUT_OFF, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void cutOffWhileAnotherSiteIsDown() {
    var h = new History(during(new Fault.Pause(Nodes.count(FAR, 2))));
    h.redeem(5).at(EAST, 12_000).gets(CUT_OFF, 5);
    h.passes();
  }

  @Test
  void cutOffBeforeAHealCouldBeHeardOf() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(FAR, 20_440).gets(CUT_OFF, 5);
    h.passes(Excuse.HEAL_UNHEARD);
  }

  @Test
  void cutOffAfterAHealCouldBeHeardOf() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(FAR, 20_441).gets(CUT_OFF, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void noDelayIsACut() {
    var h = new History(History.during(new Fault.Degrade(Links.around(FAR), 2000, 0)));
    h.redeem(5).at(FAR, 15_000).gets(CUT_OFF, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  /** The cut heals at 20 s, and the delay makes the longest round trip 840 ms. */
  private static History delayAfterHeal(double afterMs) {
    var delay = new Fault.Degrade(Links.around(FAR), 300, 0);
    return new History(isolate(FAR), Fault.once(20 + afterMs / 1e3, 10, delay));
  }

  @Test
  void delayAddedWithin50MsOfAHealCountsInItsRoundTrip() {
    var h = delayAfterHeal(50);
    h.redeem(5).at(FAR, 21_040).gets(CUT_OFF, 5);
    h.passes(Excuse.HEAL_UNHEARD);
  }

  @Test
  void thatRoundTripStillRunsFromTheHeal() {
    var h = delayAfterHeal(50);
    h.redeem(5).at(FAR, 21_041).gets(CUT_OFF, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void delayAddedLaterDoesNotCount() {
    var h = delayAfterHeal(51);
    h.redeem(5).at(FAR, 20_441).gets(CUT_OFF, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aDetourThatBeginsJustAfterAHealDoesNotCount() {
    var link = new Fault.Cut(new Links(List.of(WEST), List.of(FAR), false));
    var h = new History(isolate(FAR), Fault.once(20.01, 10, link));
    h.redeem(5).at(FAR, 20_441).gets(CUT_OFF, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void delayAddedJustAfterAHealDoesNotExcuseInsufficient() {
    var h = delayAfterHeal(6);
    h.buyMinted(FAR, 50).at(FAR, 20_441).yes(5);
    h.redeem(150).at(EAST, 20_450).gets(INSUFFICIENT, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void cutOffAndThenSpendingAsMuch() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.redeem(3).at(FAR, 13_000).yes(5);
    h.redeem(2).at(FAR, 14_000).yes(5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void cutOffAndThenReservingAsMuch() {
    var h = new History(isolate(FAR));
    h.hold(FAR, 9, 60).at(FAR, 9_000).leaves(HoldState.OPEN);
    h.redeem(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.hold(FAR, 5, 60).at(FAR, 13_000).leaves(HoldState.OPEN);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void cutOffAndThenSpendingWhatAHoldHasFreed() {
    var h = new History(isolate(FAR));
    History.Id hold = h.hold(FAR, 5, 60).at(FAR, 9_000).leaves(HoldState.OPEN);
    h.hold(FAR, 5, 6).at(FAR, 9_000).leaves(HoldState.OPEN);
    h.redeem(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    hold.release().at(FAR, 12_500).leaves(HoldState.RELEASED);
    h.redeem(5).at(FAR, 13_000).yes(5);
    h.redeem(5).at(FAR, 14_900).gets(CUT_OFF, 5);
    h.redeem(5).at(FAR, 16_000).yes(5);
    h.passes();
  }

  @Test
  void cutOffAndThenSpendingLess() {
    var h = new History(isolate(FAR));
    h.redeem(9).at(FAR, 11_999).yes(10);
    h.redeem(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.localBalance(FAR, 12_500, 4);
    h.redeem(4).at(FAR, 13_000).yes(5);
    h.passes();
  }

  @Test
  void cutOffWhileAdmittingToEnough() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.localBalance(FAR, 12_500, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void cutOffAndThenSpendingANewPurchase() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(FAR, 12_000).gets(CUT_OFF, 5);
    h.buyMinted(FAR, 50).at(FAR, 13_000).yes(50);
    h.redeem(50).at(FAR, 13_020).yes(5);
    h.passes();
  }

  @Test
  void cutOffAndThenSpendingANeighboursRights() {
    var h = new History(isolate(FAR));
    h.redeem(5).at(EAST, 12_000).gets(CUT_OFF, 5);
    h.redeem(5).at(EAST, 13_000).yes(5);
    h.passes();
  }

  @Test
  void idReusedWithNoOtherUse() {
    var h = new History();
    h.redeem(5).at(EAST, 0).gets(ID_REUSED, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void idReusedBecauseARepeatGotThereFirst() {
    var h = new History();
    h.redeem(5).at(EAST, 0).gets(ID_REUSED, 20).at(EAST, 1, 6).yes(30);
    h.passes();
  }
}
