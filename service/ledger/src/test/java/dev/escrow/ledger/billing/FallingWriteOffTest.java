package dev.escrow.ledger.billing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FallingWriteOffTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int NEWCOMER = 2;
  private static final Key ACME = Sites.key("acme");
  private static final Request JOB = new Request.Redeem(ACME, Sites.own("job"), 4);
  private static final Request REFUND = new Request.Refund(ACME, Sites.own("job"), 4);

  private Sites sites = new Sites(2, 50, new NoLoans());

  @Test
  void theFeedTellsWhenASurvivorPaysARefundThatWasWrittenOff() {
    sites.version = ProtocolVersion.THIRD;
    fenceWithARefundButNotItsCharge();
    assertThat(listedInTheFeed()).isEqualTo(writtenOff());

    assertThat(sites.settle(STEWARD, JOB)).isInstanceOf(Answer.Yes.class);
    assertThat(sites.settle(STEWARD, REFUND)).isInstanceOf(Answer.Refunded.class);
    sites.runUntilSettled();

    assertThat(listedInTheFeed()).isEqualTo(writtenOff());
  }

  @Test
  void aCreditDoesNotPayForARefundWhoseChargeIsForgotten() {
    fenceWithARefundButNotItsCharge();

    assertThat(heldAfterAFullCredit()).isEqualTo(20);
    assertThat(sites.settle(STEWARD, JOB)).isInstanceOf(Answer.Yes.class);
    sites.runUntilSettled();
    assertThat(sites.ledger(STEWARD).held(ACME)).as("after a retry").isEqualTo(20);
  }

  @Test
  void norForOneThatTheStewardHadOrdered() {
    Sites.Pending refund = orderARefundAtTheSteward();
    sites.deliverMessages(STEWARD, EAST, Lane.BULK, Integer.MAX_VALUE);
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    assertThat(refund.answer).isEqualTo(new Answer.Refunded(4, true, false));
    fenceEast();

    assertThat(heldAfterAFullCredit()).isEqualTo(20);
  }

  @Test
  void norIfItsPayerIsLostBeforeTheOrderArrives() {
    orderARefundAtTheSteward();
    fenceEast();

    assertThat(heldAfterAFullCredit()).isEqualTo(20);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void norIfOnlyASiteThatDoesNotReadThePayersStreamHearsOfTheRefund() {
    sites = new Sites(4, 50, new NoLoans());
    chargeAtEast();
    Topology topology = sites.ledger(EAST).topology();
    int bystander =
        Integer.numberOfTrailingZeros(
            ~(topology.readersOf(topology.slotOf(ACME), EAST) | 1 << EAST));
    sites.send(EAST, REFUND);
    sites.deliverMessages(EAST, bystander, Lane.BULK, Integer.MAX_VALUE);
    fenceEast();

    assertThat(KnownBug.showsAs(24L, heldAfterAFullCredit())).isEqualTo(20);
  }

  private Sites.Pending orderARefundAtTheSteward() {
    chargeAtEast();
    Sites.Pending refund = sites.send(STEWARD, REFUND);
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    return refund;
  }

  private long heldAfterAFullCredit() {
    sites.settle(STEWARD, new Request.Credit(ACME, writtenOff()));
    return sites.ledger(STEWARD).held(ACME);
  }

  @Test
  void aCreditByTheFeedsDoesNotPayForARefundWhoseChargeIsForgotten() {
    sites.version = ProtocolVersion.THIRD;
    fenceWithARefundButNotItsCharge();
    assertThat(sites.spentOnlyByTheFeeds(ACME, 1 << STEWARD)).isEqualTo(4);
    long spent = sites.spentOnlyByTheFeeds(ACME, 1 << STEWARD);
    assertThat(spent).isEqualTo(4);

    sites.settle(STEWARD, new Request.Credit(ACME, writtenOff() - spent));

    assertThat(sites.ledger(STEWARD).held(ACME)).isEqualTo(20);
  }

  private void fenceWithARefundButNotItsCharge() {
    chargeAtEast();
    sites.send(EAST, REFUND);
    sites.deliverMessages(EAST, STEWARD, Lane.BULK, Integer.MAX_VALUE);
    fenceEast();
  }

  private void chargeAtEast() {
    sites.meet();
    buyTenAt(STEWARD);
    buyTenAt(EAST);
    sites.send(EAST, JOB);
  }

  private void fenceEast() {
    sites.cutOff(1 << EAST);
    sites.settle(STEWARD, new Request.Fence(EAST, true));
    sites.runUntilSettled();
  }

  @Test
  void soItDoesWhenAJoiningSiteBringsTheOnlyCopyOfACharge() {
    fenceWhileOnlyAJoiningSiteHasTheCharge();
    assertThat(listedInTheFeed()).isEqualTo(10);

    letTheNewSiteIn();

    assertThat(listedInTheFeed()).isEqualTo(writtenOff()).isEqualTo(6);
  }

  @Test
  void aFallFromBeforeAnUpgradeIsListedAfterIt() {
    sites.version = ProtocolVersion.FIRST;
    fenceWhileOnlyAJoiningSiteHasTheCharge();
    letTheNewSiteIn();
    assertThat(listedInTheFeed()).isEqualTo(10);

    sites.version = ProtocolVersion.NEWEST;
    sites.elapse(1);
    sites.runUntilSettled();

    assertThat(listedInTheFeed()).isEqualTo(6);
  }

  @Test
  void aCreditWaitsForThatSite() {
    fenceWhileOnlyAJoiningSiteHasTheCharge();
    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 10))).isEqualTo(Answer.No.UNDECIDED);

    letTheNewSiteIn();

    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 10)))
        .isEqualTo(Answer.No.NOT_WRITTEN_OFF);
    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 6))).isInstanceOf(Answer.Yes.class);
  }

  @Test
  void orForItsFence() {
    fenceWhileOnlyAJoiningSiteHasTheCharge();

    sites.settle(STEWARD, new Request.Fence(NEWCOMER, true));
    sites.runUntilSettled();

    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 10))).isInstanceOf(Answer.Yes.class);
  }

  private void fenceWhileOnlyAJoiningSiteHasTheCharge() {
    sites.meet();
    buyTenAt(EAST);
    sites.join();
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    sites.deliver(NEWCOMER, EAST, Lane.URGENT);
    sites.isolate(STEWARD);
    assertThat(sites.send(EAST, JOB).isYes()).isTrue();
    assertThat(sites.deliverCharges(EAST, NEWCOMER, 10)).isTrue();
    sites.cutOff(1 << STEWARD | 1 << EAST);
    sites.settle(STEWARD, new Request.Fence(EAST, true));
    sites.runUntilSettled();
  }

  private void letTheNewSiteIn() {
    sites.cutOff(1 << EAST);
    sites.runUntilSettled();
    sites.reload(STEWARD);
  }

  private void buyTenAt(int site) {
    sites.settle(
        site, new Request.Purchase(ACME, "acme", sites.minted("order" + site, site), 10, site));
  }

  private long writtenOff() {
    return sites.ledger(STEWARD).writtenOff(0).losses().stream().mapToLong(Loss::units).sum();
  }

  private long listedInTheFeed() {
    return sites.writeOffEventsAt(~0).sum();
  }
}
