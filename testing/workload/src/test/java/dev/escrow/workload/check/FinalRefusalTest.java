package dev.escrow.workload.check;

import static dev.escrow.api.Code.CUT_OFF;
import static dev.escrow.api.Code.INSUFFICIENT;
import static dev.escrow.api.Code.UNAVAILABLE;
import static dev.escrow.workload.Examples.EAST;
import static dev.escrow.workload.Examples.FAR;
import static dev.escrow.workload.Examples.WEST;
import static dev.escrow.workload.check.History.isolate;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A refusal, or a lookup's 404, is final for the attempts that were told {@code unavailable} before
 * it was sent. In each history far is cut off from 10 s to 20 s.
 */
class FinalRefusalTest {
  private final History h = new History(isolate(FAR));

  /** The attempt is sent at 10,100 ms, and told {@code unavailable} at 10,250 ms. */
  private static History.Id undecided(History.Id id, int site) {
    return id.at(site, 10_100).gets(UNAVAILABLE, 150);
  }

  private void passes() {
    h.passes(Excuse.FIRST_SECOND_OF_CUT);
  }

  @Test
  void aMintedIdMayNotBeChargedByAForwardFromBeforeItsRefusal() {
    undecided(h.redeemMinted(FAR, 5), EAST).at(FAR, 12_000).gets(CUT_OFF, 5).isFoundCharged(5);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void insufficientIsFinalThoughAPurchaseFollows() {
    undecided(h.redeem(101), FAR).at(FAR, 22_000).gets(INSUFFICIENT, 5).isFoundCharged(101);
    h.buy(1).at(EAST, 23_000).yes(5);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void aRefusalCoversAnOwnIdAtEveryNodeOfItsSite() {
    undecided(h.redeem(5), FAR).at(FAR, 12_000).onNode(2).gets(CUT_OFF, 5).isFoundCharged(5);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void aRefusalDoesNotCoverAnOwnIdAtAnotherSite() {
    undecided(h.redeem(5), EAST).at(FAR, 12_000).gets(CUT_OFF, 5).isFoundCharged(5);
    passes();
  }

  @Test
  void aRefusalDoesNotCoverOtherUnits() {
    undecided(h.redeem(5), FAR).at(FAR, 12_000, 6).gets(CUT_OFF, 5).isFoundCharged(5);
    passes();
  }

  @Test
  void anOpenAttemptForOtherUnitsDoesNotExplainTheCharge() {
    var id = undecided(h.redeem(5), FAR).at(FAR, 10_300, 6).gets(UNAVAILABLE, 150);
    id.at(FAR, 12_000).gets(CUT_OFF, 5).isFoundCharged(5);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void aRefusalDoesNotCoverAnAttemptThatHadNotEndedWhenItWasSent() {
    undecided(h.redeem(5), FAR).at(FAR, 10_249).gets(CUT_OFF, 5).isFoundCharged(5);
    passes();
  }

  @Test
  void aRefusalCoversAnAttemptThatHadJustEnded() {
    undecided(h.redeem(5), FAR).at(FAR, 10_251).gets(CUT_OFF, 5).isFoundCharged(5);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void aRefusalCoversAnAttemptThatGotNoReply() {
    h.redeem(5).at(FAR, 10_100).timesOut().at(FAR, 12_000).gets(CUT_OFF, 5).isFoundCharged(5);
    assertThat(h.judge().violations()).isEqualTo(Map.of(Check.LATE, 1L, Check.CHARGED_TWICE, 1L));
  }

  @Test
  void aLaterAttemptMayBeCharged() {
    var id = undecided(h.redeem(5), FAR).at(FAR, 10_300).gets(CUT_OFF, 5);
    id.at(FAR, 10_400).gets(UNAVAILABLE, 150).at(FAR, 22_000).replayed(5).isFoundCharged(5);
    passes();
  }

  @Test
  void aRetryAfterTheRefusalMayBeChargedAfresh() {
    var id = undecided(h.redeem(5), FAR).at(FAR, 12_000).gets(CUT_OFF, 5);
    id.at(FAR, 22_000).yes(5).at(FAR, 23_000).replayed(5).isFoundCharged(5);
    passes();
  }

  @Test
  void aReplayAfterTheRefusalRevealsTheCharge() {
    var id = undecided(h.redeem(5), FAR).at(FAR, 12_000).gets(CUT_OFF, 5);
    id.at(FAR, 22_000).replayed(5).isFoundCharged(5);
    h.failsOnce(Check.CHARGED_TWICE);
  }

  @Test
  void a404IsFinalForEverySiteAndAnyUnits() {
    var id = undecided(h.redeem(5), FAR).at(EAST, 10_300, 6).gets(UNAVAILABLE, 150);
    id.lookUp(WEST, 21_000).finds(0).lookUp(WEST, 22_000).finds(5).isFoundCharged(6);
    assertThat(h.judge().violations()).isEqualTo(Map.of(Check.CHARGED_TWICE, 2L));
  }

  @Test
  void a404DoesNotCoverAnAttemptThatHadNotEndedWhenItWasSent() {
    undecided(h.redeemMinted(FAR, 5), EAST).lookUp(FAR, 10_249).finds(0).isFoundCharged(5);
    passes();
  }

  @Test
  void aLookupThatCannotKnowRulesNothingOut() {
    undecided(h.redeem(5), FAR).lookUp(EAST, 12_000).gets(UNAVAILABLE, 5).isFoundCharged(5);
    passes();
  }

  @Test
  void a404AfterAYesIsLostEvenAcrossACut() {
    h.redeem(5).at(FAR, 11_000).yes(5).lookUp(EAST, 12_000).finds(0);
    h.failsOnce(Check.LOST);
  }

  @Test
  void a404ThatWasSentBeforeTheYesArrivedIsNotLost() {
    h.redeem(5).at(FAR, 1000).yes(5).lookUp(EAST, 1004).finds(0);
    h.passes();
  }

  @Test
  void onlyASettledLookupMustFindTheLargerOfTwoCharges() {
    var id = h.redeem(5).at(EAST, 11_000).yes(5).at(FAR, 11_100, 6).yes(5);
    id.lookUp(EAST, 12_000).finds(5).isFoundCharged(5);
    h.failsOnce(Check.LOST);
  }
}
