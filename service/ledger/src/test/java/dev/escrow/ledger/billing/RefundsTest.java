package dev.escrow.ledger.billing;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Refunded;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Units;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a refund gives back, wherever and however often it is sent. */
class RefundsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final RequestId JOB = own("job");

  private final Sites sites = new Sites(3, 50, new NoLoans());

  @BeforeEach
  void buyFiftyUnitsAtEastAndAtWest() {
    for (int site : List.of(EAST, WEST)) {
      sites.settle(
          site, new Request.Purchase(ACME, "acme", sites.minted("at " + site, site), 50, site));
    }
  }

  private Answer.Balance balance() {
    var balance = (Answer.Balance) requireNonNull(sites.settle(STEWARD, new Request.Balance(ACME)));
    assertThat(balance.complete()).isTrue();
    return balance;
  }

  private @Nullable Answer refund(int site, RequestId id, long total) {
    return sites.settle(site, new Request.Refund(ACME, id, total));
  }

  private void assertBooks(long redeemed, long refunded) {
    assertBooks(balance(), redeemed, refunded);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(100 + refunded - redeemed);
  }

  private static void assertBooks(Answer.Balance balance, long redeemed, long refunded) {
    assertThat(balance.refunded()).isEqualTo(refunded);
    assertThat(balance.purchased()).isEqualTo(100 + refunded);
    assertThat(balance.heldBySite().stream().reduce(0L, Long::sum))
        .isEqualTo(100 + refunded - redeemed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefundStatesATotalThatOnlyRisesAndNeverExceedsTheCharge(boolean minted) {
    RequestId id = minted ? sites.minted("job", STEWARD) : JOB;
    assertThat(refund(STEWARD, id, 1)).isEqualTo(No.NOT_CHARGED);
    sites.settle(STEWARD, new Redeem(ACME, id, 10));

    assertThat(refund(STEWARD, id, 4)).isEqualTo(new Refunded(4, true, false));
    assertThat(refund(STEWARD, id, 4)).isEqualTo(new Refunded(4, true, true));
    assertThat(refund(STEWARD, id, 7)).isEqualTo(new Refunded(7, true, false));
    assertThat(refund(STEWARD, id, 2)).isEqualTo(new Refunded(7, true, true));
    assertThat(refund(STEWARD, id, 11)).isEqualTo(No.EXCEEDS_CHARGE);

    assertThat(sites.settle(STEWARD, new Redeem(ACME, id, 10)))
        .isEqualTo(new Yes(10, STEWARD, true));
    assertBooks(10, 7);
  }

  @Test
  void aSiteThatKnowsOfNoChargeLeavesTheRefundToTheStewardWhichFindsIt() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));

    assertThat(refund(WEST, JOB, 4)).isEqualTo(No.FOR_THE_STEWARD);
    assertThat(refund(STEWARD, JOB, 4)).isEqualTo(new Refunded(4, true, false));
    assertThat(refund(EAST, JOB, 4)).isEqualTo(new Refunded(4, true, true));
    assertBooks(10, 4);
  }

  @ParameterizedTest
  @CsvSource({"10, 10, 4, 4", "10, 6, 8, 5", "6, 10, 5, 8", "6, 10, 6, 2"})
  void anIdThatIsChargedAndRefundedOnBothSidesOfACutCostsItsLargestChargeLessItsLargestRefund(
      long east, long west, long eastRefund, long westRefund) {
    sites.isolate(WEST);
    sites.settle(EAST, new Redeem(ACME, JOB, east));
    sites.settle(WEST, new Redeem(ACME, JOB, west));

    assertThat(refund(EAST, JOB, eastRefund)).isEqualTo(new Refunded(eastRefund, false, false));
    assertThat(refund(WEST, JOB, westRefund)).isEqualTo(new Refunded(westRefund, false, false));
    assertThat(refund(WEST, JOB, west + 1)).isEqualTo(No.UNDECIDED);

    sites.heal();
    sites.runUntilQuiet();
    assertBooks(Math.max(east, west), Math.max(eastRefund, westRefund));
  }

  @Test
  void aBalanceThatWaitsForTheVoidOfARefundedDuplicateCountsTheRefundOnce() {
    sites.stoppedIndexes = ~0;
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    refund(EAST, JOB, 10);
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    sites.runUntilQuiet();

    sites.stoppedIndexes = 0;
    sites.runUntilQuiet();

    assertBooks((Answer.Balance) requireNonNull(read.answer), 10, 10);
  }

  @Test
  void aRefundAtASiteWhoseChargeWasVoidedIsUndecidedUntilTheOtherHasPaidIt() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.isolate(WEST);

    assertThat(refund(WEST, JOB, 4)).isEqualTo(No.UNDECIDED);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);

    sites.heal();
    sites.runUntilQuiet();
    assertBooks(10, 4);
  }

  @Test
  void nothingShowsARefundBeforeTheStewardHasHeardOfIt() {
    RequestId id = sites.minted("job", EAST);
    sites.settle(EAST, new Redeem(ACME, id, 50));

    var refund = new Request.Refund(ACME, id, 50);
    List<Pending> calls =
        sites.sendAll(EAST, List.of(refund, refund, new Redeem(ACME, own("next"), 1)));
    sites.reload(EAST);

    assertThat(calls).allMatch(call -> call.answer == null);
    assertThat(sites.ledger(EAST).held(ACME)).isZero();
    sites.runUntilQuiet();
    assertThat(calls)
        .map(call -> call.answer)
        .containsExactly(
            new Refunded(50, true, false), new Refunded(50, true, true), new Yes(1, EAST, false));
  }

  @Test
  void aRefundThatHasBeenPaidWaitsOnlyASecondForASiteThatIsBehind() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    Pending refund = sites.send(EAST, new Request.Refund(ACME, JOB, 4));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(refund.answer).isNull();

    sites.elapse(1_000);

    assertThat(refund.answer).isEqualTo(new Refunded(4, false, false));
  }

  @Test
  void aRefundOfAnIdsSecondUseLeavesItsFirstUseAlone() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.stoppedIndexes = ~0; // Nothing is settled, so the first charge is not forgotten.
    for (int hour = 0; hour < 40; hour++) {
      sites.elapse(3_600_000);
      sites.runUntilQuiet();
    }
    sites.settle(WEST, new Redeem(ACME, JOB, 10));

    refund(WEST, JOB, 4);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(84);
  }

  @Test
  void refundsStopBeforeAnAccountsPurchasesPassTheirLimit() {
    long large = Units.MAX / 4;
    sites.settle(
        EAST, new Request.Purchase(ACME, "acme", sites.minted("large", EAST), large - 100, EAST));
    sites.settle(EAST, new Redeem(ACME, JOB, large));
    assertThat(refund(EAST, JOB, large)).isInstanceOf(Refunded.class);
    sites.settle(EAST, new Redeem(ACME, own("again"), large));

    assertThat(refund(EAST, own("again"), large)).isEqualTo(No.ACCOUNT_FULL);
    assertThat(balance().refunded()).isEqualTo(large);
  }

  private void fenceEast() {
    sites.isolate(EAST);
    sites.settle(STEWARD, new Request.Fence(EAST, false));
    sites.runUntilSettled();
  }

  @Test
  void aRefundThatAFencedSiteHadPaidCountsOnce() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    refund(EAST, JOB, 4);
    fenceEast();

    assertThat(refund(STEWARD, JOB, 4)).isEqualTo(No.NOT_REFUNDABLE);
    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("acme", 40, 0));
    assertBooks(balance(), 50, 4);
  }

  @Test
  void aRefundIsNotAcknowledgedIfAPartOfItIsDueAtAFencedSite() {
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.settle(EAST, new Redeem(ACME, JOB, 30));
    fenceEast();

    assertThat(refund(STEWARD, JOB, 30)).isEqualTo(No.NOT_REFUNDABLE);
  }

  @Test
  @ExpectedToFail(
      value = "No member records what a lost payer has yet to refund",
      withExceptions = AssertionError.class)
  void aRefundThatIsDueAtAFencedSiteGoesIntoItsWriteOff() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.isolate(EAST);
    refund(WEST, JOB, 4);

    fenceEast();

    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("acme", 44, 0));
  }

  @Test
  @ExpectedToFail(
      value = "The duplicate's void takes its refund back, and the fenced payer never pays it",
      withExceptions = AssertionError.class)
  void aRefundThatASurvivorPaidOnItsDuplicateOutlivesThePayersFence() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.isolate(EAST);
    sites.stoppedIndexes = ~0;
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    Invariants.check(refund(WEST, JOB, 4) instanceof Refunded, "the refund is acknowledged");
    sites.stoppedIndexes = 0;

    fenceEast();

    long writtenOff = sites.ledger(STEWARD).writtenOff(0).losses().getFirst().units();
    assertThat(balance().heldBySite().stream().reduce(writtenOff, Long::sum)).isEqualTo(94);
  }

  @Test
  @ExpectedToFail(
      value = "Each member pays its share before it is known that the shares fall short",
      withExceptions = AssertionError.class)
  void aRefundThatIsRefusedForAFencedPayerGivesNothingBack() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.elapse(1_000);
    sites.settle(WEST, new Redeem(ACME, JOB, 30));
    fenceEast();

    Invariants.check(refund(WEST, JOB, 30) == No.NOT_REFUNDABLE, "the refund is refused");

    assertThat(balance().refunded()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A recount takes a duplicate off without knowing of its refund",
      withExceptions = AssertionError.class)
  void aRefundedDuplicateOfAFencedSiteIsWrittenOffLessItsRefund() {
    sites.stoppedIndexes = ~0;
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.elapse(1_000);
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    refund(WEST, JOB, 4);
    sites.stoppedIndexes = 0;
    sites.deliverCharges(EAST, STEWARD, 1);

    fenceEast();

    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("acme", 46, 0));
  }
}
