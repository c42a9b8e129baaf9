package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Own IDs in write-offs. Each story begins with 100 units: 20 at each site and in the pool. */
class WriteOffsTest extends LossStories {
  @BeforeEach
  void buy() {
    sites.settle(STEWARD, order("order", 100));
  }

  private void beginAgainUnder(int version) {
    sites = new Sites(4, 50, new EvenSplit());
    sites.version = version;
    buy();
  }

  private long writtenOffAt(int steward) {
    assertThat(sites.ledger(steward).isCounting()).isFalse();
    return sites.ledger(steward).writtenOff(0).losses().getFirst().units();
  }

  private void chargeFirst(int payer, long units) {
    assertThat(sites.settle(payer, redeem("job", units))).isInstanceOf(Yes.class);
    pass(10_000);
  }

  /** The steward has WEST's charge and perhaps its totals, but the void never arrives. */
  private void loseWestWithADuplicate(boolean reported) {
    assertThat(sites.send(WEST, redeem("job", 5)).isYes()).isTrue();
    if (reported) {
      sites.send(STEWARD, new Request.Balance(ACME));
      reach(STEWARD, WEST);
    }
    sites.deliver(WEST, STEWARD, Lane.BULK);
    fence(WEST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDuplicateThatALostPayerNeverTookBackIsWrittenOffOnce(boolean reported) {
    chargeFirst(EAST, 5);
    loseWestWithADuplicate(reported);

    assertThat(heldBySurvivors() + writtenOffAt(STEWARD)).isEqualTo(95);
  }

  @Test
  void aLargerMatchThatComesAfterTheFenceAddsOnlyTheDifference() {
    assertThat(sites.send(HEIR, redeem("job", 4)).isYes()).isTrue();
    sites.elapse(10_000);
    assertThat(sites.send(EAST, redeem("job", 3)).isYes()).isTrue();
    sites.elapse(10_000);
    assertThat(sites.send(WEST, redeem("job", 5)).isYes()).isTrue();
    sites.send(STEWARD, new Request.Balance(ACME));
    reach(STEWARD, WEST);
    List.of(EAST, WEST).forEach(payer -> sites.deliver(payer, STEWARD, Lane.BULK));
    sites.stoppedIndexes = 1 << STEWARD;
    fence(WEST);
    assertThat(sites.ledger(STEWARD).writtenOff(0).losses()).isEmpty();
    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 19))).isEqualTo(No.UNDECIDED);
    sites.reload(STEWARD);
    sites.stoppedIndexes = 0;
    sites.runUntilSettled();

    assertThat(writtenOffAt(STEWARD)).isEqualTo(19);
    assertThat(heldBySurvivors()).isEqualTo(76);
  }

  @Test
  void aWrittenOffDuplicateOutlivesItsStewardOnceItsGenerationIsSettled() {
    chargeFirst(EAST, 5);
    loseWestWithADuplicate(/* reported= */ true);
    pass(10 * HOUR);
    fence(STEWARD);

    assertThat(heldBySurvivors() + writtenOffAt(HEIR)).isEqualTo(95);
  }

  /** A sweep copies the duplicate as spent, and only a later one can show that it came back. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 15, 120})
  void aReturnedDuplicateIsNeverTakenForSpentWheneverItsPayerAndStewardAreLost(int minutes) {
    chargeFirst(EAST, 5);
    sites.stoppedIndexes = 1 << STEWARD;
    assertThat(sites.settle(WEST, redeem("job", 5))).isInstanceOf(Yes.class);
    pass(5 * HOUR);
    sites.stoppedIndexes = 0;
    pass(minutes * 60_000L);
    loseAndFence(STEWARD, WEST);

    assertThat(heldBySurvivors() + writtenOffAt(HEIR)).isEqualTo(95);
  }

  /** The totals arrive, and the charge never does. */
  @ParameterizedTest
  @ValueSource(ints = {STEWARD, WEST})
  void aChargeWhoseIdIsLostIsWrittenOffThoughItsSpendingWasReported(int payer) {
    assertThat(sites.settle(payer, redeem("copied", 2))).isInstanceOf(Yes.class);
    sites.settle(STEWARD, new Request.Balance(ACME));
    assertThat(sites.send(payer, redeem("job", 5)).isYes()).isTrue();
    sites.send(STEWARD, new Request.Balance(ACME));
    reach(STEWARD, WEST);
    sites.deliverMessages(STEWARD, HEIR, Lane.BULK, Integer.MAX_VALUE);
    int steward = payer == STEWARD ? HEIR : STEWARD;
    sites.reload(steward);
    fence(payer);
    assertThat(sites.settle(EAST, redeem("job", 5))).isEqualTo(new Yes(5, EAST, false));

    assertThat(heldBySurvivors() + writtenOffAt(steward)).isEqualTo(93);
  }

  @Test
  void ofABacklogThatIsPartlyLostOnlyTheLostPartIsWrittenOff() {
    sites = new Sites(4, 50, new NoLoans());
    List<String> names = IntStream.range(0, 4_500).mapToObj(n -> "account" + n).toList();
    sites.sendAll(
        WEST,
        names.stream()
            .<Request>map(
                name ->
                    new Request.Purchase(Sites.key(name), name, sites.minted(name, WEST), 1, WEST))
            .toList());
    sites.runUntilSettled();
    sites.sendAll(
        WEST,
        names.stream()
            .<Request>map(name -> new Request.Redeem(Sites.key(name), own(name), 1))
            .toList());
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.deliverCharges(WEST, STEWARD, 100);
    fence(WEST);

    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .extracting(Loss::account)
        .containsExactlyElementsOf(names.subList(100, names.size()));
  }

  @Test
  void whatAStewardHasReportedIsNotWrittenOffThoughNoSweepHasFollowed() {
    sites.settle(STEWARD, new Request.Redeem(ACME, sites.minted("job", STEWARD), 15));
    sites.settle(STEWARD, new Request.Balance(ACME));
    fence(STEWARD);

    assertThat(heldBySurvivors() + writtenOffAt(HEIR)).isEqualTo(85);
  }

  /** The steward copies WEST's totals to the others, and no survivor ever gets the charge. */
  @Test
  void aChargeWhoseIdIsLostIsWrittenOffThoughItsStewardIsLostToo() {
    assertThat(sites.send(WEST, redeem("job", 5)).isYes()).isTrue();
    sites.send(STEWARD, new Request.Balance(ACME));
    for (int minute = 0; minute < 30; minute++) {
      reach(STEWARD, WEST);
      sites.elapse(60_000);
      sites.deliverMessages(STEWARD, HEIR, Lane.BULK, Integer.MAX_VALUE);
    }
    loseAndFence(STEWARD, WEST);
    Answer retry = sites.settle(EAST, redeem("job", 5));
    Invariants.check(new Yes(5, EAST, false).equals(retry), "the retry is charged again");

    assertThat(heldBySurvivors() + writtenOff()).isEqualTo(95);
  }

  /** Only under the first version can a credit have a yes before it has witnesses. */
  @Test
  void aCreditThatSurvivorsKnowOnlyFromALaterSaleIsNotGivenAgain() {
    beginAgainUnder(ProtocolVersion.FIRST);
    fence(EAST);
    sites.cutOff(lost | 1 << STEWARD);
    assertThat(sites.send(STEWARD, new Request.Credit(ACME, 20)).isYes()).isTrue();
    sites.cutOff(lost);
    sites.send(STEWARD, order("top-up", 1));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    fence(STEWARD);

    assertThat(sites.settle(HEIR, new Request.Credit(ACME, writtenOffAt(HEIR))))
        .isInstanceOf(Yes.class);
    assertThat(heldBySurvivors()).isEqualTo(101);
  }

  @Test
  void aDuplicateThatALostStewardHadLatelyTakenBackIsWrittenOffOnce() {
    sites.settle(EAST, redeem("job", 5));
    pass(10_000);
    sites.settle(STEWARD, redeem("job", 5));
    Invariants.check(sites.heldEverywhere(ACME) == 95, "the duplicate has come back");
    loseAndFence(STEWARD);

    assertThat(heldBySurvivors() + writtenOff()).isEqualTo(95);
  }

  @Test
  void aChargeThatWasCopiedButNotReportedIsNotWrittenOff() {
    sites.settle(WEST, redeem("job", 5));
    loseAndFence(WEST);

    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("acme", 15, 0));
  }

  @Test
  void aCopiedChargeIsNotWrittenOffThoughItsGenerationWasSettledBeforeItsReport() {
    pass(88 * 60_000);
    sites.settle(WEST, redeem("job", 1));
    pass(4 * 60_000);
    assertThat(sites.ledger(STEWARD).indexInput().settled(0)).isZero();
    assertThat(sites.ledger(STEWARD).parts.books.read(ACME).totals(WEST).spent()).isZero();
    fence(WEST);

    assertThat(writtenOffAt(STEWARD)).isEqualTo(19);
  }

  @Test
  void mintedSpendingThatWasReportedWithALostIdIsNotWrittenOff() {
    sites.send(WEST, new Request.Redeem(ACME, sites.minted("job", WEST), 2));
    sites.send(WEST, redeem("job", 5));
    sites.send(STEWARD, new Request.Balance(ACME));
    reach(STEWARD, WEST);
    fence(WEST);

    assertThat(writtenOffAt(STEWARD)).isEqualTo(18);
  }

  /** Time passes and the lanes move, but no site fetches another's charges. */
  private void passWithoutCharges(long millis) {
    for (long left = millis; left > 0; left -= STEP_MILLIS) {
      sites.elapse(STEP_MILLIS);
      moveLanes();
    }
  }

  private void moveLanes() {
    for (int link = 0; link < 3 * 16; link++) {
      for (Lane lane : Lane.ALL) {
        sites.deliverMessages(link / 4 % 4, link % 4, lane, Integer.MAX_VALUE);
        sites.confirm(link / 4 % 4, link % 4, lane);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aChargeWhoseIdIsLostWithItsPayerAndStewardIsWrittenOffThoughASweepToldOfIt(int hours) {
    assertThat(sites.send(WEST, redeem("job", 5)).isYes()).isTrue();
    passWithoutCharges(hours * HOUR);
    assertThat(sites.ledger(HEIR).parts.books.read(ACME).totals(WEST).spent()).isEqualTo(5);
    loseAndFence(STEWARD, WEST);
    assertThat(sites.settle(EAST, redeem("job", 5))).isEqualTo(new Yes(5, EAST, false));

    assertThat(heldBySurvivors() + writtenOffAt(HEIR)).isEqualTo(95);
  }

  /** WEST spends 2 units on a copied ID and then 5 on a lost one, while the index stands still. */
  private long writtenOffAfterAStallOf(int hours) {
    sites.settle(WEST, redeem("copied", 2));
    sites.stoppedIndexes = 1 << STEWARD;
    pass(hours * HOUR);
    sites.send(WEST, redeem("lost", 5));
    passWithoutCharges(HOUR);
    sites.reload(STEWARD);
    sites.stoppedIndexes = 0;
    fence(WEST);
    return writtenOffAt(STEWARD);
  }

  @Test
  void aWriteOffIsExactAfterTheIndexHasStoodStillForADay() {
    assertThat(writtenOffAfterAStallOf(24)).isEqualTo(18);
  }

  @Test
  void soItIsAfterMoreGenerationsThanTotalsCanTellApart() {
    assertThat(writtenOffAfterAStallOf(40)).isEqualTo(18);
  }

  @Test
  void soItIsIfTheSiteIsLostWhileTheIndexCatchesUpAfterThat() {
    loseWestWhileTheIndexCatchesUp();

    assertThat(heldBySurvivors() + writtenOffAt(STEWARD)).isEqualTo(95);
  }

  @Test
  void soItStaysThroughLaterFences() {
    loseWestWhileTheIndexCatchesUp();

    fence(EAST);
    assertThat(heldBySurvivors() + writtenOffAt(STEWARD)).isEqualTo(95);
    pass(HOUR);
    fence(STEWARD);
    assertThat(heldBySurvivors() + writtenOffAt(HEIR)).isEqualTo(95);
  }

  @Test
  void soItIsIfTheStalledStewardIsLostToo() {
    spendFiveUnitsInAStall();
    loseAndFence(STEWARD, WEST);

    assertThat(heldBySurvivors() + writtenOffAt(HEIR)).isEqualTo(95);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDuplicateThatTheStallHidIsStillWrittenOff(boolean losesTheSteward) {
    sites.stoppedIndexes = 1 << STEWARD;
    sites.settle(EAST, redeem("job0", 1));
    pass(10_000);
    spendFiveUnitsInAStall();
    sites.stoppedIndexes = 0;
    loseAndFence(losesTheSteward ? new int[] {STEWARD, WEST} : new int[] {WEST});

    assertThat(heldBySurvivors() + writtenOffAt(losesTheSteward ? HEIR : STEWARD)).isEqualTo(95);
  }

  @Test
  void soItIsIfAnotherFenceInterruptsTheRecount() {
    spendFiveUnitsInAStall();
    sites.stoppedIndexes = 0;
    List.of(HEIR, WEST, EAST).forEach(payer -> sites.deliverCharges(payer, STEWARD, 1));
    sites.stoppedIndexes = 1 << STEWARD;
    fence(WEST);
    sites.reload(STEWARD);
    fence(EAST);
    sites.stoppedIndexes = 0;
    sites.runUntilSettled();

    assertThat(heldBySurvivors() + writtenOffAt(STEWARD)).isEqualTo(95);
  }

  private void spendFiveUnitsInAStall() {
    sites.stoppedIndexes = 1 << STEWARD;
    for (int job = 0; job < 5; job++) {
      sites.settle(WEST, redeem("job" + job, 1));
      pass(15 * HOUR);
    }
  }

  private void loseWestWhileTheIndexCatchesUp() {
    spendFiveUnitsInAStall();
    sites.stoppedIndexes = 0;
    List.of(HEIR, WEST, EAST).forEach(payer -> sites.deliverCharges(payer, STEWARD, 1));
    fence(WEST);
  }

  @Test
  void onlyTheFeedHasAChargeIfTheSiteIsLostWhileTheIndexCatchesUpAfterThat() {
    beginAgainUnder(ProtocolVersion.THIRD);
    loseWestWhileTheIndexCatchesUp();

    assertThat(spentOnlyByTheFeeds()).isEqualTo(1);
    assertThat(heldBySurvivors() + writtenOffAt(STEWARD)).isEqualTo(96);
    assertThat(spentOnlyByTheFeeds()).isEqualTo(1);
  }

  @Test
  void aChargeThatAFullStewardHasEvictedCountsThoughItsPayerAndSecondReaderAreLost() {
    loseEveryCopyOfAnEvictedCharge();

    assertThat(heldBySurvivors() + writtenOffAt(STEWARD)).isEqualTo(94);
  }

  private void loseEveryCopyOfAnEvictedCharge() {
    sites.settle(WEST, redeem("job", 5));
    sites.index(STEWARD, 0).storage.setRoom(0);
    sites.settle(EAST, redeem("unstored", 1));
    pass(30 * HOUR);
    assertThat(sites.index(STEWARD, 0).storage.evicted()).isNotNull();
    sites.index(STEWARD, 0).storage.setRoom(100);
    loseAndFence(HEIR, WEST);
  }

  @Test
  void onlyTheFeedHasAChargeThatAFullStewardHasEvictedIfItsPayerAndSecondReaderAreLost() {
    beginAgainUnder(ProtocolVersion.THIRD);
    loseEveryCopyOfAnEvictedCharge();

    assertThat(spentOnlyByTheFeeds()).isEqualTo(5);
    assertThat(heldBySurvivors() + writtenOffAt(STEWARD)).isEqualTo(99);
    assertThat(spentOnlyByTheFeeds()).isEqualTo(5);
  }

  private long spentOnlyByTheFeeds() {
    return sites.spentOnlyByTheFeeds(ACME, ~lost);
  }

  @Test
  void aWriteOffIsNotFinalUntilTheIndexHasTheMembersReportedCharges() {
    assertThat(sites.send(EAST, redeem("job", 1)).isYes()).isTrue();
    sites.elapse(10_000);
    assertThat(sites.send(WEST, redeem("job", 1)).isYes()).isTrue();
    sites.deliverCharges(WEST, STEWARD, 1);
    beginToFence(WEST);
    recoverWithoutTheMembersCharges();
    assertThat(sites.ledger(STEWARD).site.comparisons.isRecovered(0)).isTrue();
    assertThat(sites.ledger(STEWARD).indexInput().awaitedRecount(0, ChargeRecord.ALL_RANGES))
        .isNotNull();
    sites.runUntilSettled();

    assertThat(writtenOffAt(STEWARD)).isEqualTo(20);
  }

  @Test
  void theFeedTellsWhenAMembersLateChargeVoidsTheLostSites() {
    sites.apply(WEST, 60_000, List.of(), List.of(), List.of()); // Its charge sorts last.
    assertThat(sites.send(WEST, redeem("job", 1)).isYes()).isTrue();
    sites.deliverCharges(WEST, HEIR, 1);
    beginToFence(WEST);
    IntStream.range(0, 5).forEach(_ -> moveLanes());
    assertThat(sites.send(EAST, redeem("job", 1)).isYes()).isTrue();
    recoverWithoutTheMembersCharges();
    assertThat(writtenOffAt(STEWARD)).isEqualTo(19);

    sites.runUntilSettled();

    assertThat(writtenOffAt(STEWARD)).isEqualTo(20);
    assertThat(sites.writeOffEventsAt(~0)).containsExactly(19L, 1L);
  }

  private void recoverWithoutTheMembersCharges() {
    for (int round = 0; round < 10; round++) {
      sites.elapse(1_000);
      moveLanes();
      for (int member : List.of(HEIR, EAST)) {
        sites.index(member, 0).catchUp(sites.ledger(member).indexInput());
        sites.index(STEWARD, 0).recoverFrom(sites.index(member, 0), 1);
      }
      sites.runIndexes(STEWARD);
    }
  }

  @Test
  void moreDuplicatesThanFitInAPageAreEachWrittenOffOnce() {
    sites.settle(STEWARD, order("more", 9_900));
    pass(10_000);
    List<Request> jobs = IntStream.range(0, 700).mapToObj(n -> redeem("job" + n, 1)).toList();
    sites.sendAll(EAST, jobs);
    sites.elapse(10_000);
    sites.sendAll(STEWARD, jobs);
    sites.runUntilSettled();
    assertThat(sites.ledger(STEWARD).parts.books.read(ACME).totals(STEWARD).returned())
        .isEqualTo(700);
    fence(STEWARD);

    assertThat(heldBySurvivors() + writtenOffAt(HEIR)).isEqualTo(9_300);
  }
}
