package dev.escrow.ledger.billing;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.feed.StoredEvent.LossTotals;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Refunded;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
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

/** What a refund gives back, wherever and however often it is sent. */
class RefundsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final RequestId JOB = own("job");

  private Sites sites = new Sites(3, 50, new NoLoans());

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
    sites = new Sites(6, 50, new NoLoans());
    buyFiftyUnitsAtEastAndAtWest();
    sites.split(0b111 << WEST);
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

  private void startAgainAtTheFirstVersion() {
    startAgainAt(ProtocolVersion.FIRST);
  }

  private void startAgainAt(int version) {
    sites = new Sites(3, 50, new NoLoans());
    sites.version = version;
    buyFiftyUnitsAtEastAndAtWest();
  }

  @Test
  void aRefundAtASiteWhoseChargeWasVoidedIsIncompleteUntilTheOtherHasPaidIt() {
    startAgainAtTheFirstVersion();
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.isolate(WEST);

    assertThat(refund(WEST, JOB, 4)).isEqualTo(new Refunded(4, false, false));
    assertThat(refund(WEST, JOB, 4)).isEqualTo(new Refunded(4, false, true));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);

    sites.heal();
    sites.runUntilQuiet();
    assertBooks(10, 4);
  }

  @Test
  void afterAHealARefusalAndABalanceWaitForARefundThatIsStillOnItsWayToItsPayer() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.elapse(1_000);
    sites.isolate(EAST);
    sites.stoppedIndexes = ~0;
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    assertThat(refund(WEST, JOB, 4)).isEqualTo(new Refunded(4, false, false));
    sites.stoppedIndexes = 0;
    sites.runUntilQuiet();
    assertThat(sites.heldEverywhere(ACME)).as("the void has taken the refund back").isEqualTo(90);
    sites.reload(WEST);
    sites.heal();

    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    Pending all = sites.send(WEST, new Redeem(ACME, sites.minted("all", WEST), 94));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(List.of(read, all)).allMatch(call -> call.answer == null);
    sites.runUntilQuiet();

    assertThat(all.isYes()).isTrue();
    assertThat(((Answer.Balance) requireNonNull(read.answer)).refunded()).isEqualTo(4);
  }

  @Test
  void atTheFirstVersionAfterAHealARefusalAndABalanceWaitForARefundOnItsWayToItsPayer() {
    startAgainAtTheFirstVersion();
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.isolate(WEST);
    refund(WEST, JOB, 4);
    sites.reload(WEST);
    sites.heal();

    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    Pending all = sites.send(WEST, new Redeem(ACME, sites.minted("all", WEST), 94));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(List.of(read, all)).allMatch(call -> call.answer == null);
    sites.runUntilQuiet();

    assertThat(all.isYes()).isTrue();
    assertThat(((Answer.Balance) requireNonNull(read.answer)).refunded()).isEqualTo(4);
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
  void aRefundThatHasBeenPaidAndCopiedWaitsOnlyASecondForASiteThatIsBehind() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    Pending refund = sites.send(EAST, new Request.Refund(ACME, JOB, 4));
    sites.deliver(EAST, STEWARD, Lane.BULK);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(refund.answer).isNull();

    sites.elapse(1_000);

    assertThat(refund.answer).isEqualTo(new Refunded(4, false, false));
  }

  @Test
  void aRefundThatNoSiteInReachHasRecordedIsNotAcknowledged() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    Pending refund = sites.send(EAST, new Request.Refund(ACME, JOB, 4));
    sites.runUntilQuiet(List.of(Lane.URGENT));

    sites.elapse(1_000);

    assertThat(refund.answer).isNull();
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
    startAgainAt(ProtocolVersion.SECOND); // No later one sells so many.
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

  private void assertWrittenOff(long units) {
    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("acme", units, 0));
  }

  @Test
  void aRefundThatAFencedSiteHadPaidCountsOnce() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    refund(EAST, JOB, 4);
    fenceEast();

    assertThat(refund(STEWARD, JOB, 4)).isEqualTo(new Refunded(4, true, true));

    assertWrittenOff(40);
    assertBooks(balance(), 50, 4);
  }

  @Test
  void aFencedSitesRefundsOfMintedIdsCountBesideThoseOfOwnIds() {
    for (RequestId id : List.of(JOB, sites.minted("job", EAST))) {
      sites.settle(EAST, new Redeem(ACME, id, 10));
      refund(EAST, id, 4);
    }

    fenceEast();

    assertWrittenOff(30);
    assertBooks(balance(), 50, 8);
  }

  @Test
  void aRefundThatRisesAfterItsPayersFenceAddsTheRiseToTheWriteOffAndTheFeed() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    refund(EAST, JOB, 4);
    fenceEast();
    sites.reload(STEWARD);
    long seq = sites.ledger(STEWARD).site.feed.lastSeq();

    assertThat(refund(STEWARD, JOB, 7)).isEqualTo(new Refunded(7, true, false));

    assertWrittenOff(43);
    assertBooks(balance(), 53, 7);
    assertThat(sites.ledger(STEWARD).site.feed.eventsAfter(seq))
        .map(event -> event.type() + " " + event.units())
        .containsExactly("WRITE_OFF 3");
    assertThat(sites.statedAt(STEWARD)).contains(new LossTotals(43, 7, 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 30})
  void aRepeatAfterThePayersFenceHasNoEventThoughADuplicateWasChargedSince(long duplicateUnits) {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    refund(EAST, JOB, 4);
    sites.settle(WEST, new Redeem(ACME, JOB, duplicateUnits));
    fenceEast();
    long seq = sites.ledger(STEWARD).site.feed.lastSeq();

    assertThat(refund(STEWARD, JOB, 4)).isEqualTo(new Refunded(4, true, true));

    assertThat(sites.ledger(STEWARD).site.feed.eventsAfter(seq)).isEmpty();
    assertWrittenOff(40);
  }

  @Test
  void aRefundThatIsDueAtAFencedSiteGoesIntoItsWriteOff() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.send(WEST, new Request.Refund(ACME, JOB, 4));

    fenceEast();

    assertWrittenOff(44);
    assertThat(refund(STEWARD, JOB, 4)).isEqualTo(new Refunded(4, true, true));
  }

  @Test
  void atTheFirstVersionARefundThatIsDueAtAFencedSiteGoesIntoItsWriteOff() {
    startAgainAtTheFirstVersion();
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.isolate(EAST);
    assertThat(refund(WEST, JOB, 4)).isEqualTo(new Refunded(4, false, false));

    fenceEast();

    assertWrittenOff(44);
  }

  @Test
  void aRefundThatASurvivorPaidOnItsDuplicateOutlivesThePayersFence() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.isolate(EAST);
    sites.stoppedIndexes = ~0;
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    assertThat(refund(WEST, JOB, 4)).isInstanceOf(Refunded.class);
    sites.stoppedIndexes = 0;

    fenceEast();

    assertWrittenOff(44);
    assertBooks(balance(), 54, 4);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void aRefundThatASurvivorAndAFencedSiteShareIsPaidByOneAndWrittenOffForTheOther(
      int first, int second) {
    sites.settle(first, new Redeem(ACME, JOB, 10));
    sites.elapse(1_000);
    sites.settle(second, new Redeem(ACME, JOB, 30));
    fenceEast();

    assertThat(refund(second == WEST ? WEST : STEWARD, JOB, 30))
        .isEqualTo(new Refunded(30, true, false));

    assertWrittenOff(50);
    assertBooks(balance(), 80, 30);
  }

  @Test
  void aRefundedDuplicateOfAFencedSiteIsWrittenOffLessItsRefund() {
    sites.stoppedIndexes = ~0;
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.elapse(1_000);
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    refund(WEST, JOB, 4);
    sites.stoppedIndexes = 0;
    sites.deliverCharges(EAST, STEWARD, 1);

    fenceEast();

    assertWrittenOff(46);
    assertThat(balance().refunded()).isEqualTo(4);
  }

  @Test
  void anOrderThatOnlyOneSurvivorGotFromALostSiteIsPassedOnToItsPayer() {
    sites.settle(WEST, new Redeem(ACME, JOB, 10));
    sites.elapse(1_000);
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.send(EAST, new Request.Refund(ACME, JOB, 4));
    sites.deliver(EAST, STEWARD, Lane.BULK);

    fenceEast();

    assertWrittenOff(50);
    assertBooks(balance(), 60, 4);
  }

  @Test
  void aSurvivorTakesALostSitesLaterOrderAfterItHasPassedOnTheEarlierOnes() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.sendAll(
        EAST, List.of(new Request.Refund(ACME, JOB, 1), new Request.Refund(ACME, JOB, 2)));
    sites.runUntilQuiet();
    for (int round = 0; round < 2; round++) {
      for (Lane lane : Lane.ALL) {
        sites.confirm(EAST, STEWARD, lane);
        sites.confirm(EAST, WEST, lane);
      }
      sites.elapse(1_000);
    }
    sites.send(EAST, new Request.Refund(ACME, JOB, 3));
    sites.deliver(EAST, WEST, Lane.BULK);

    fenceEast();

    assertThat(balance().refunded()).isEqualTo(3);
  }

  @Test
  void aNewSiteThatOutlivesEveryFounderCountsTheirEarlierAndLaterRefunds() {
    sites.settle(EAST, new Redeem(ACME, own("earlier"), 10));
    refund(EAST, own("earlier"), 3);
    int newcomer = sites.join();
    sites.runUntilSettled();
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    refund(EAST, JOB, 4);

    for (int founder : List.of(WEST, STEWARD, EAST)) {
      sites.isolate(founder);
      sites.settle(newcomer, new Request.Fence(founder, true));
      sites.runUntilSettled();
    }

    assertThat(sites.settle(newcomer, new Request.Balance(ACME)))
        .isInstanceOfSatisfying(
            Answer.Balance.class, balance -> assertThat(balance.refunded()).isEqualTo(7));
  }

  /** Version 14 sends a copy with the refund. */
  private void refundAChargeThatIsNeverCopied() {
    sites = new Sites(3, 50, new NoLoans());
    sites.version = ProtocolVersion.THIRD;
    buyFiftyUnitsAtEastAndAtWest();
    sites.stoppedIndexes = ~0;
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    assertThat(refund(STEWARD, JOB, 4)).isEqualTo(new Refunded(4, true, false));
  }

  @Test
  void aRefundIsRepeatedThoughTheOnlyCopyOfItsChargeWasLost() {
    refundAChargeThatIsNeverCopied();
    fenceEast();
    sites.stoppedIndexes = 0;
    sites.runUntilSettled();

    assertThat(refund(STEWARD, JOB, 4)).isEqualTo(new Refunded(4, true, true));
    assertThat(refund(STEWARD, JOB, 3)).isEqualTo(new Refunded(4, true, true));
    assertThat(refund(STEWARD, JOB, 5)).isEqualTo(No.UNDECIDED);
    assertThat(balance().refunded()).isEqualTo(4);
  }

  @Test
  void soItIsAtAStewardThatHasJoinedSince() {
    refundAChargeThatIsNeverCopied();
    fenceEast();
    sites.stoppedIndexes = 0;
    int newcomer = sites.join();
    sites.isolate(EAST);
    sites.runUntilSettled();
    assertThat(sites.settle(STEWARD, new Request.Move(newcomer))).isInstanceOf(Yes.class);
    sites.runUntilSettled();

    refund(newcomer, JOB, 4); // Its search may end before the record has come.

    assertThat(refund(newcomer, JOB, 4)).isEqualTo(new Refunded(4, true, true));
  }
}
