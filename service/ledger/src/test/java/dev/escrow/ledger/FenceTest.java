package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each story begins with 100 units: 25 at each site, and 25 in the steward's pool. */
class FenceTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final Request ORDER = new Request.Purchase(ACME, "acme", own("order"), 100, 0);

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  @BeforeEach
  void buy() {
    sites.settle(STEWARD, ORDER);
  }

  private static Request redeem(String id, long units) {
    return new Request.Redeem(ACME, own(id), units);
  }

  private void fence(int site, int witness) {
    sites.isolate(site);
    assertThat(sites.send(witness, new Request.Fence(site, false)).isYes()).isTrue();
    sites.runUntilSettled();
  }

  private void settlePaymentsOf(int holder) {
    sites.runUntilQuiet();
    sites.confirm(holder, STEWARD, Lane.BULK);
    sites.elapse(5_000);
    sites.runUntilSettled();
  }

  private List<Loss> lossesAt(int steward) {
    return sites.ledger(steward).writtenOff(0).losses();
  }

  private void assertExactlyLeft(long units, int site) {
    assertThat(sites.settle(site, redeem("more", units + 1))).isEqualTo(No.INSUFFICIENT);
    assertThat(sites.settle(site, redeem("rest", units))).isInstanceOf(Yes.class);
  }

  @Test
  void whatASiteWasHeardToSpendIsNotWrittenOff() {
    sites.settle(WEST, redeem("heard", 5));
    sites.settle(STEWARD, new Request.Balance(ACME));
    sites.isolate(WEST);
    sites.send(WEST, redeem("unheard", 7));
    fence(WEST, HEIR);

    assertThat(lossesAt(STEWARD)).containsExactly(new Loss("acme", 20, 0));
    assertExactlyLeft(75, HEIR);
  }

  @Test
  void aCreditCountsOnceAndOnlyUpToTheLoss() {
    fence(WEST, STEWARD);

    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 26))).isEqualTo(No.NOT_WRITTEN_OFF);
    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 10)))
        .isEqualTo(new Yes(10, STEWARD, false));
    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 25)))
        .isEqualTo(new Yes(25, STEWARD, false));
    sites.elapse(3 * 1000 * Topology.DEFAULT_RETENTION_SECONDS);
    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 10)))
        .isEqualTo(new Yes(25, STEWARD, true));
    assertThat(sites.settle(STEWARD, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(125L);
    assertExactlyLeft(100, HEIR);
  }

  @Test
  void theHeirRebuildsTheBookAndRemembersItsPurchases() {
    sites.settle(WEST, redeem("before", 5));
    sites.isolate(STEWARD);
    sites.settle(WEST, redeem("borrowed", 30));
    sites.settle(WEST, new Request.Purchase(ACME, "acme", sites.minted("top-up", WEST), 40, WEST));
    fence(STEWARD, WEST);

    assertThat(lossesAt(HEIR)).containsExactly(new Loss("acme", 50, 0));
    assertThat(sites.settle(HEIR, ORDER)).isEqualTo(new Yes(100, STEWARD, true));
    assertThat(sites.settle(HEIR, new Request.Balance(ACME)))
        .extracting("purchased", "complete")
        .containsExactly(140L, true);
    assertExactlyLeft(55, WEST);
  }

  @Test
  void aRefundedDuplicateIsNotChargedAgainWhenItsStewardIsLost() {
    sites.send(HEIR, redeem("twice", 10));
    sites.settle(WEST, redeem("twice", 10));
    long lost = sites.ledger(STEWARD).held(ACME);
    fence(STEWARD, WEST);

    assertThat(lossesAt(HEIR)).containsExactly(new Loss("acme", lost, 0));
    assertExactlyLeft(90 - lost, WEST);
  }

  @Test
  void aDuplicateThatTheLostStewardNeverHeardOfIsReturned() {
    sites.isolate(STEWARD);
    sites.send(HEIR, redeem("twice", 10));
    sites.send(WEST, redeem("twice", 10));
    fence(STEWARD, WEST);

    assertThat(lossesAt(HEIR)).containsExactly(new Loss("acme", 50, 0));
    assertExactlyLeft(40, WEST);
  }

  @Test
  void aDuplicateOfWhichTheLostStewardHadConfirmedOneChargeIsReturned() {
    sites.send(WEST, redeem("twice", 10));
    settlePaymentsOf(WEST);
    sites.isolate(STEWARD);
    sites.send(HEIR, redeem("twice", 10));
    fence(STEWARD, WEST);

    assertThat(lossesAt(HEIR)).containsExactly(new Loss("acme", 50, 0));
    assertExactlyLeft(40, WEST);
  }

  @Test
  void aChargeThatTheLostStewardNeverHeardOfIsReturnedIfItIsRepeatedLater() {
    sites.isolate(STEWARD);
    sites.send(WEST, redeem("job", 10));
    fence(STEWARD, WEST);

    assertThat(sites.settle(HEIR, redeem("job", 10))).isEqualTo(new Yes(10, HEIR, false));
    assertExactlyLeft(40, WEST);
  }

  @Test
  void aPurchaseThatTheHeirNeverHeardOfIsNotCreditedAgainIfItsRightsSurvive() {
    int east = 3; // It is not asked to be a witness.
    Sites four = new Sites(4, 50, new EvenSplit());
    four.settle(STEWARD, ORDER);
    Key fresh = Sites.key("fresh");
    var order = new Request.Purchase(fresh, "fresh", own("unheard"), 100, STEWARD);
    four.send(STEWARD, order);
    four.deliver(STEWARD, east, Lane.URGENT);
    assertThat(four.ledger(east).held(fresh)).isEqualTo(20);
    four.isolate(STEWARD);
    four.send(HEIR, new Request.Fence(STEWARD, false));

    assertThat(four.send(HEIR, order).answer).isEqualTo(No.SUSPENDED);
    four.runUntilSettled();
    assertThat(four.settle(HEIR, order)).isEqualTo(No.SUSPENDED);
    assertThat(four.settle(HEIR, new Request.Purchase(ACME, "acme", own("other"), 1, HEIR)))
        .isEqualTo(No.SUSPENDED);
    assertThat(
            four.settle(
                HEIR, new Request.Purchase(fresh, "fresh", four.minted("new", HEIR), 1, HEIR)))
        .isInstanceOf(Yes.class);
    four.elapse(Duration.ofDays(30).plusSeconds(1).toMillis());
    assertThat(four.settle(HEIR, order)).isEqualTo(new Yes(100, HEIR, false));
  }

  @Test
  void booksThatAreLostWithTheHeirAreSaidToBe() {
    sites.cutOff(1 << STEWARD | 1 << HEIR);
    sites.send(WEST, new Request.Fence(STEWARD, true));
    sites.send(WEST, new Request.Fence(HEIR, true));
    sites.runUntilSettled();

    assertThat(sites.ledger(WEST).lostBooks()).isEqualTo(1 << STEWARD);
  }

  /** The added site becomes the heir, but has the books only from the end of the join's census. */
  @Test
  void theBooksOfALoneFounderThatIsLostWhileASiteJoinsAreSaidToBeLost() {
    assertThat(lostBooksOfALoneFounder(_ -> {})).isEqualTo(1 << STEWARD);
    assertThat(lostBooksOfALoneFounder(Sites::runUntilSettled)).isZero();
  }

  private static int lostBooksOfALoneFounder(Consumer<Sites> afterTheJoin) {
    var sites = new Sites(1, 50, new EvenSplit());
    sites.settle(STEWARD, ORDER);
    int added = sites.join();
    afterTheJoin.accept(sites);
    sites.isolate(STEWARD);
    assertThat(sites.send(added, new Request.Fence(STEWARD, true)).isYes()).isTrue();
    sites.runUntilSettled();
    return sites.ledger(added).lostBooks();
  }

  @Test
  void booksOutliveAnHeirThatIsLostAfterItHasPassedThemOn() {
    fence(STEWARD, WEST);
    assertThat(sites.ledger(HEIR).lostBooks()).isZero();
    sites.cutOff(1 << STEWARD | 1 << HEIR);
    sites.send(WEST, new Request.Fence(HEIR, true));
    sites.runUntilSettled();

    assertThat(sites.ledger(WEST).lostBooks()).isZero();
    assertThat(lossesAt(WEST)).contains(new Loss("acme", 75, 0));
    assertThat(sites.settle(WEST, ORDER)).isEqualTo(new Yes(100, STEWARD, true));
    assertThat(sites.settle(WEST, new Request.Purchase(ACME, "acme", own("another"), 1, WEST)))
        .isEqualTo(No.SUSPENDED);
  }

  @Test
  void theSitesPartsAddUpToWhatAStewardsFenceWillWriteOff() {
    sites.settle(WEST, redeem("job", 5));
    sites.isolate(STEWARD);
    sites.settle(WEST, new Request.Purchase(ACME, "acme", sites.minted("top-up", WEST), 40, WEST));
    long foretold =
        Stream.of(HEIR, WEST)
            .flatMap(site -> sites.ledger(site).lastHeldAt(STEWARD, 0).parts().stream())
            .mapToLong(Loss.Part::units)
            .sum();
    fence(STEWARD, WEST);

    assertThat(lossesAt(HEIR)).containsExactly(new Loss("acme", foretold, 0));
  }

  @Test
  void aGrantThatTwoSitesTookIsChargedOnce() {
    sites.send(WEST, redeem("job", 26));
    sites.send(HEIR, redeem("job", 26));
    sites.runUntilSettled();

    assertOnlyTheStewardsRightsAreWrittenOff();
  }

  @Test
  void aGrantThatOneOfTwoSitesWithdrewAddsNothingToTheLoss() {
    sites.send(WEST, redeem("job", 26));
    Pending taken = sites.send(HEIR, redeem("job", 26));
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.see(STEWARD, 1 << WEST, 0);
    for (int round = 0; round < 3; round++) {
      sites.deliver(HEIR, STEWARD, Lane.URGENT);
      sites.deliver(STEWARD, HEIR, Lane.URGENT);
    }
    assertThat(taken.isYes()).isTrue();
    sites.isolate(WEST);
    sites.heal();
    sites.runUntilSettled();

    assertOnlyTheStewardsRightsAreWrittenOff();
  }

  @Test
  void aGrantThatWasWithdrawnAfterItsIdWasChargedElsewhereAddsNothingToTheLoss() {
    askAndLeaveTheGrantOnItsWay(WEST, redeem("job", 26));
    sites.send(HEIR, redeem("job", 20));
    sites.deliver(HEIR, STEWARD, Lane.BULK);
    sites.isolate(WEST);
    sites.heal();
    sites.runUntilSettled();

    assertOnlyTheStewardsRightsAreWrittenOff();
  }

  @Test
  void aGrantThatTwoSitesTookAsTheirStewardWasLostIsChargedOnce() {
    sites.send(HEIR, redeem("job", 26));
    sites.deliver(HEIR, STEWARD, Lane.URGENT);
    askAndLeaveTheGrantOnItsWay(WEST, redeem("job", 26));
    sites.deliver(STEWARD, HEIR, Lane.URGENT);
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    fence(STEWARD, WEST);

    assertCharged(26, HEIR);
  }

  @Test
  void aDuplicateWhoseReturnTheHeirNeverHeardOfIsChargedOnce() {
    for (int payer : List.of(HEIR, WEST)) {
      sites.send(payer, redeem("twice", 10));
      sites.deliver(payer, STEWARD, Lane.BULK);
      sites.confirm(payer, STEWARD, Lane.BULK);
    }
    sites.elapse(60_000);
    fence(STEWARD, WEST);

    assertCharged(10, HEIR);
  }

  @Test
  void aGrantThatALostSiteSharedWithOneThatWithdrewIsWrittenOff() {
    sites.send(HEIR, redeem("job", 26));
    sites.deliver(HEIR, STEWARD, Lane.URGENT);
    askAndLeaveTheGrantOnItsWay(WEST, redeem("job", 26));
    sites.cutOff(1 << HEIR | 1 << WEST);
    fence(WEST, STEWARD);

    assertCharged(0, STEWARD);
  }

  @Test
  void anIdThatTheHeirGrantedBeforeItHeardOfAnEarlierChargeIsReturnedOnce() {
    int east = 3;
    Sites four = new Sites(4, 50, new EvenSplit());
    four.settle(STEWARD, ORDER);
    long kept = four.ledger(STEWARD).held(ACME);
    four.isolate(STEWARD);
    four.send(WEST, redeem("twice", 7));
    long drained = four.ledger(east).held(ACME);
    four.send(east, redeem("drain", drained));
    four.send(HEIR, new Request.Fence(STEWARD, false));
    four.deliver(HEIR, east, Lane.URGENT);
    Pending second = four.send(east, redeem("twice", 7));
    four.deliver(east, HEIR, Lane.URGENT);
    for (int other : List.of(HEIR, east, HEIR)) {
      four.deliver(other, WEST, Lane.URGENT);
      four.deliver(WEST, other, Lane.URGENT);
      four.confirm(WEST, other, Lane.URGENT);
    }
    four.runUntilSettled();

    assertThat(second.answer).isEqualTo(new Yes(7, east, false));
    assertThat(four.ledger(HEIR).writtenOff(0).losses()).containsExactly(new Loss("acme", kept, 0));
    long held = Stream.of(HEIR, WEST, east).mapToLong(site -> four.ledger(site).held(ACME)).sum();
    assertThat(held).isEqualTo(100 - kept - drained - 7);
  }

  @Test
  void aReturnedDuplicateOfTheStewardsOwnChargeIsNotTakenForAPurchase() {
    sites.send(STEWARD, redeem("twice", 10));
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("top-up"), 1, STEWARD));
    long kept = sites.ledger(HEIR).held(ACME);
    sites.send(WEST, redeem("twice", 10));
    Pending rest = sites.send(WEST, redeem("rest", sites.heldEverywhere(ACME) - kept + 10));
    for (int round = 0; round < 3; round++) {
      Lane.ALL.forEach(lane -> sites.deliver(WEST, STEWARD, lane));
      sites.deliver(STEWARD, WEST, Lane.URGENT);
    }
    assertThat(rest.isYes()).isTrue();
    fence(STEWARD, WEST);

    var balance = (Answer.Balance) requireNonNull(sites.settle(HEIR, new Request.Balance(ACME)));
    assertThat(balance).extracting("purchased", "complete").containsExactly(101L, true);
    assertThat(balance.heldBySite().getFirst()).isZero();
    assertThat(balance.heldBySite().stream().mapToLong(each -> each).sum()).isEqualTo(kept);
  }

  @Test
  void aClustersSecondSiteDoesNotCreditAgainWhatWasSoldBeforeItJoined() {
    Sites pair = new Sites(1, 50, new EvenSplit());
    pair.settle(STEWARD, ORDER);
    pair.join();
    pair.runUntilSettled();
    pair.isolate(STEWARD);
    pair.send(HEIR, new Request.Fence(STEWARD, true));
    pair.runUntilSettled();

    assertThat(pair.settle(HEIR, ORDER)).isEqualTo(new Yes(100, STEWARD, true));
  }

  private void askAndLeaveTheGrantOnItsWay(int asker, Request request) {
    sites.send(asker, request);
    sites.deliver(asker, STEWARD, Lane.URGENT);
  }

  /** What is neither held by a member nor written off. */
  private void assertCharged(long units, int steward) {
    var balance = (Answer.Balance) requireNonNull(sites.settle(steward, new Request.Balance(ACME)));
    long held = balance.heldBySite().stream().mapToLong(each -> each).sum();
    assertThat(balance.purchased()).isEqualTo(100);
    assertThat(lossesAt(steward)).containsExactly(new Loss("acme", 100 - held - units, 0));
  }

  private void assertOnlyTheStewardsRightsAreWrittenOff() {
    long lost = sites.ledger(STEWARD).held(ACME);
    fence(STEWARD, WEST);
    assertThat(lossesAt(HEIR)).containsExactly(new Loss("acme", lost, 0));
  }

  @Test
  void aGrantThatTheLostSiteMayHaveUsedIsWrittenOff() {
    Pending whole = sites.send(WEST, redeem("job", 45));
    while (whole.answer == null) {
      sites.deliver(WEST, STEWARD, Lane.URGENT);
      sites.deliver(STEWARD, HEIR, Lane.URGENT);
      sites.deliver(HEIR, STEWARD, Lane.URGENT);
      sites.deliver(STEWARD, WEST, Lane.URGENT);
    }
    assertThat(whole.isYes()).isTrue();
    fence(WEST, STEWARD); // Its confirmation is still on the way, and so is its own share.

    assertThat(lossesAt(STEWARD)).containsExactly(new Loss("acme", 45 + 25, 0));
    assertExactlyLeft(30, HEIR);
  }

  @Test
  void noBalanceIsCalledInsufficientUntilEveryHolderIsCounted() {
    sites.isolate(STEWARD);
    sites.send(HEIR, new Request.Fence(STEWARD, false));

    Pending job = sites.send(HEIR, redeem("job", 49));
    assertThat(job.answer).isNull();
    sites.runUntilSettled();
    assertThat(job.isYes()).isTrue();
    assertExactlyLeft(1, HEIR);
  }

  @Test
  void whatOnlyALostSiteKnewIsNeverDenied() {
    sites.isolate(STEWARD);
    assertThat(sites.send(STEWARD, redeem("job", 5)).isYes()).isTrue();
    fence(STEWARD, HEIR);

    assertThat(sites.settle(HEIR, new Request.Lookup(ACME, own("job")))).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(WEST, new Request.Redeem(ACME, sites.minted("old", STEWARD), 1)))
        .isEqualTo(No.MINTED_FOR_FENCED);
  }

  @Test
  void aSellersPurchasesOutliveItsLossTogetherWithTheSteward() {
    sites.settle(WEST, new Request.Purchase(ACME, "acme", sites.minted("top-up", WEST), 40, WEST));
    long kept = sites.ledger(HEIR).held(ACME);
    sites.isolate(HEIR);
    assertThat(sites.send(HEIR, new Request.Fence(STEWARD, false)).answer)
        .isEqualTo(No.NO_MAJORITY);
    sites.send(HEIR, new Request.Fence(STEWARD, true));
    sites.send(HEIR, new Request.Fence(WEST, true));
    sites.runUntilSettled();

    assertThat(lossesAt(HEIR)).containsExactly(new Loss("acme", 140 - kept, 0));
    assertExactlyLeft(kept, HEIR);
  }

  @Test
  void aSiteInReachCannotBeFenced() {
    assertThat(sites.send(HEIR, new Request.Fence(WEST, false)).answer).isEqualTo(No.NOT_CUT_OFF);
    assertThat(sites.send(HEIR, new Request.Fence(HEIR, false)).answer).isEqualTo(No.NOT_CUT_OFF);
  }

  @Test
  void aMinorityFencesOnlyOnTheOperatorsWord() {
    sites.isolate(WEST);

    assertThat(sites.send(WEST, new Request.Fence(HEIR, false)).answer).isEqualTo(No.NO_MAJORITY);
    assertThat(sites.ledger(WEST).topology().roster().fenced()).isZero();
    assertThat(sites.send(WEST, new Request.Fence(HEIR, true)).isYes()).isTrue();
  }

  /** By their own roster, the two others would be a majority. */
  @Test
  void aSecondFenceIsRefusedIfNoMajorityHasHeardOfTheFirst() {
    sites.isolate(WEST);
    assertThat(sites.send(STEWARD, new Request.Fence(WEST, false)).isYes()).isTrue();
    sites.isolate(STEWARD);

    assertThat(sites.send(STEWARD, new Request.Fence(HEIR, false)).answer)
        .isEqualTo(No.NO_MAJORITY);
    assertThat(sites.send(STEWARD, new Request.Fence(HEIR, true)).isYes()).isTrue();
  }

  /** The census cannot begin while the second lost site is a member. */
  @Test
  void aSecondFenceWaitsOnlyUntilAMajorityHasHeardOfTheFirst() {
    Sites five = new Sites(5, 50, new EvenSplit());
    List.of(0, 1, 2).forEach(site -> five.see(site, 0b11000, 0b11000));
    assertThat(five.send(0, new Request.Fence(4, false)).isYes()).isTrue();
    assertThat(five.send(0, new Request.Fence(3, false)).answer).isEqualTo(No.UNDECIDED);

    for (int other : List.of(1, 2)) {
      five.deliver(0, other, Lane.URGENT);
      five.deliver(other, 0, Lane.URGENT);
    }

    assertThat(five.send(0, new Request.Fence(3, false)).isYes()).isTrue();
  }

  /** Each of the last two sites fences one of the first two, which are a majority of the four. */
  private static Sites fencedTwiceAtOnce() {
    Sites four = new Sites(4, 50, new EvenSplit());
    four.see(2, 1 << 0, 1 << 0);
    four.see(3, 1 << 1, 1 << 1);
    four.send(2, new Request.Fence(0, false));
    four.send(3, new Request.Fence(1, false));
    four.cutOff(0b0011);
    four.runUntilSettled();
    return four;
  }

  /** The fenced two could go on as a majority, and vouch for old images. */
  @Test
  void twoFencesAtOnceDoNotMakeASecondMajority() {
    Sites four = fencedTwiceAtOnce();

    assertThat(four.ledger(0).isQuorum(0b0011)).isTrue();
    for (int site : List.of(2, 3)) {
      assertThat(four.ledger(site).fencesAreKnown()).isFalse();
      assertThat(four.ledger(site).lacksQuorum()).isTrue();
      assertThat(four.ledger(site).isQuorum(0b1100)).isFalse();
    }
    four.isolate(3);
    assertThat(four.send(2, new Request.Fence(3, false)).answer).isEqualTo(No.NO_MAJORITY);
  }

  @Test
  void theOthersBecomeTheMajorityOnAnOperatorsWordToOneOfThem() {
    Sites four = fencedTwiceAtOnce();

    assertThat(four.send(3, new Request.Fence(0, true)).isYes()).isTrue();
    four.reload(3);
    four.runUntilSettled();

    for (int site : List.of(2, 3)) {
      four.reload(site);
      assertThat(four.ledger(site).fencesAreKnown()).isTrue();
      assertThat(four.ledger(site).isQuorum(0b1100)).isTrue();
      assertThat(four.ledger(site).isCounting()).isFalse();
    }
  }

  @Test
  void twoFencesAtOnceThatLeaveAMajorityNeedNoSuchWord() {
    Sites five = new Sites(5, 50, new EvenSplit());
    five.cutOff(0b00011);
    five.send(2, new Request.Fence(0, false));
    five.send(3, new Request.Fence(1, false));
    five.runUntilSettled();

    for (int site : List.of(2, 3, 4)) {
      assertThat(five.ledger(site).fencesAreKnown()).isTrue();
      assertThat(five.ledger(site).isQuorum(0b11000)).isTrue();
    }
  }

  /** The first of two sites is a majority by itself, but not of three. */
  @Test
  void aSiteThatHasMissedAJoinIsNoSecondMajority() {
    Sites pair = new Sites(2, 50, new EvenSplit());
    int newcomer = pair.join();
    pair.deliver(STEWARD, HEIR, Lane.URGENT);
    pair.isolate(STEWARD);
    pair.settle(
        newcomer, new Request.Purchase(ACME, "acme", pair.minted("a", newcomer), 5, newcomer));
    // The first site could fence the second, so the second must not be able to fence the first.
    assertThat(pair.settle(HEIR, new Request.Fence(STEWARD, false))).isEqualTo(No.NO_MAJORITY);
    assertThat(pair.ledger(HEIR).isQuorum(1 << HEIR | 1 << newcomer)).isFalse();
    pair.settle(HEIR, new Request.Fence(STEWARD, true));

    assertThat(pair.ledger(HEIR).fencesAreKnown()).isTrue();
    assertThat(pair.ledger(HEIR).isQuorum(1 << HEIR | 1 << newcomer)).isTrue();
    assertThat(pair.ledger(STEWARD).isQuorum(1 << STEWARD)).isFalse();
  }

  /** With the first of three sites it is half of four, but the other two know of only three. */
  @Test
  void aSiteWithANewSiteThatTheOthersHaveMissedIsNoSecondMajority() {
    int newcomer = sites.join();
    List.of(HEIR, WEST).forEach(member -> sites.deliver(member, STEWARD, Lane.URGENT));
    int firstSide = 1 << STEWARD | 1 << newcomer;
    List.of(STEWARD, newcomer).forEach(site -> sites.see(site, 0, 0b1111 & ~firstSide));
    List.of(HEIR, WEST).forEach(site -> sites.see(site, 0, firstSide));
    sites.settle(newcomer, redeem("job", 10));
    sites.settle(HEIR, new Request.Fence(STEWARD, false));

    assertThat(sites.ledger(HEIR).fencesAreKnown()).isTrue();
    assertThat(sites.ledger(STEWARD).topology().size()).isEqualTo(4);
    for (int site : List.of(STEWARD, newcomer)) {
      assertThat(sites.ledger(site).isQuorum(firstSide)).isFalse();
    }
  }

  /** The first site and the new one on one side, and the other two on the other. */
  private void cutBetweenTheNewSiteAndThoseThatMissIt(int newcomer) {
    int firstSide = 1 << STEWARD | 1 << newcomer;
    List.of(STEWARD, newcomer).forEach(site -> sites.see(site, 0, 0b1111 & ~firstSide));
    List.of(HEIR, WEST).forEach(site -> sites.see(site, 0, firstSide));
    sites.settle(newcomer, redeem("job", 10));
    assertThat(sites.ledger(STEWARD).topology().size()).isEqualTo(4);
  }

  @Test
  void whileASiteJoinsOnlyOneSideOfACutCanFence() {
    int newcomer = sites.join();
    List.of(HEIR, WEST).forEach(member -> sites.deliver(member, STEWARD, Lane.URGENT));
    cutBetweenTheNewSiteAndThoseThatMissIt(newcomer);

    for (int site : List.of(STEWARD, newcomer)) {
      assertThat(sites.settle(site, new Request.Fence(HEIR, false))).isEqualTo(No.NO_MAJORITY);
    }
    assertThat(sites.settle(HEIR, new Request.Fence(STEWARD, false))).isInstanceOf(Yes.class);
  }

  /** The site that is fenced first never lists the new one, and goes on with the second. */
  @Test
  void aNewSiteCannotAgreeToAFenceInPlaceOfTheOldOnes() {
    int newcomer = sites.joinUnlistedAt(1 << WEST);
    sites.deliver(HEIR, STEWARD, Lane.URGENT);
    sites.see(STEWARD, 0, 1 << WEST);
    assertThat(sites.send(STEWARD, new Request.Fence(WEST, false)).isYes()).isTrue();
    cutBetweenTheNewSiteAndThoseThatMissIt(newcomer);

    assertThat(sites.ledger(WEST).isQuorum(1 << HEIR | 1 << WEST)).isTrue();
    for (int site : List.of(STEWARD, newcomer)) {
      sites.reload(site);
      assertThat(sites.ledger(site).fencesAreKnown()).isFalse();
      assertThat(sites.settle(site, new Request.Fence(HEIR, false))).isEqualTo(No.NO_MAJORITY);
    }

    sites.isolate(WEST);
    sites.runUntilSettled();
    assertThat(sites.ledger(STEWARD).fencesAreKnown()).isTrue();
  }

  @Test
  void ofTwoHalvesOnlyOneCanFence() {
    Sites pair = new Sites(2, 50, new EvenSplit());
    pair.isolate(1);

    assertThat(pair.send(1, new Request.Fence(0, false)).answer).isEqualTo(No.NO_MAJORITY);
    assertThat(pair.send(0, new Request.Fence(1, false)).isYes()).isTrue();
  }

  @Test
  void aNewSiteCanRedeemEverythingAndNothingIsWrittenOff() {
    int newcomer = sites.join();
    sites.runUntilSettled();

    assertThat(lossesAt(STEWARD)).isEmpty();
    assertExactlyLeft(100, newcomer);
  }

  @Test
  void aLookupThatMissesANewSiteDeniesNoChargeThatItLaterMakes() {
    int newcomer = sites.join();
    Pending early = sites.send(newcomer, redeem("job", 10));
    Pending lookup = sites.send(STEWARD, new Request.Lookup(ACME, own("job")));
    for (int founder : List.of(HEIR, WEST)) {
      sites.deliver(STEWARD, founder, Lane.URGENT);
      sites.deliver(founder, STEWARD, Lane.URGENT);
    }
    assertThat(lookup.answer).isEqualTo(No.UNDECIDED);

    sites.runUntilSettled();
    assertThat(early.answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(100);
    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("other"))))
        .isEqualTo(No.NOT_CHARGED);
  }

  /** The attempt lies in one of the new site's nodes until that site has joined. */
  @Test
  void anAttemptThatANewSiteHeldDuringA404IsNotCharged() {
    int newcomer = sites.join();
    sites.elapse(1_000);
    Pending lookup = sites.send(STEWARD, new Request.Lookup(ACME, own("job")));
    for (int founder : List.of(HEIR, WEST)) {
      sites.deliver(STEWARD, founder, Lane.URGENT);
      sites.deliver(founder, STEWARD, Lane.URGENT);
    }
    assertThat(lookup.answer).isNotNull();
    sites.runUntilSettled();
    sites.elapse(1_000);

    var held = new Request.Redeem(ACME, own("job"), 10).withAge(1_500, 0);
    boolean isCharged = sites.settle(newcomer, held) instanceof Yes;

    assertThat(isCharged && lookup.answer == No.NOT_CHARGED).as("charged after a 404").isFalse();
  }

  @Test
  void aLookupDeniesNoSuchChargeUnderALeaderWithTheOldFile() {
    Topology oldFile = sites.topology;
    int newcomer = sites.join();
    Pending early = sites.send(newcomer, redeem("job", 10));
    sites.elect(STEWARD, oldFile);
    Pending lookup = sites.send(STEWARD, new Request.Lookup(ACME, own("job")));
    for (int founder : List.of(HEIR, WEST)) {
      sites.deliver(STEWARD, founder, Lane.URGENT);
      sites.deliver(founder, STEWARD, Lane.URGENT);
    }
    sites.elect(STEWARD, sites.topology);
    sites.runUntilSettled();

    assertThat(early.answer).isEqualTo(No.UNDECIDED);
    assertThat(lookup.answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(100);
  }

  @Test
  void aNewSiteThatTheHeirHasMissedHasNoUnitsThatItsRefusalLeavesOut() {
    Sites pair = new Sites(2, 50, new EvenSplit());
    pair.settle(STEWARD, ORDER);
    long kept = pair.ledger(HEIR).held(ACME);
    int newcomer = pair.join();
    pair.deliver(HEIR, STEWARD, Lane.URGENT); // The heir expects it, and never hears from it.
    pair.isolate(HEIR);
    assertThat(pair.settle(newcomer, redeem("job", 10))).isEqualTo(No.UNDECIDED);
    pair.send(HEIR, new Request.Fence(STEWARD, true));
    pair.runUntilSettled();

    Pending more = pair.send(HEIR, redeem("more", kept + 1));
    pair.runUntilSettled();
    pair.elapse(10_000);

    assertThat(more.answer).isEqualTo(No.INSUFFICIENT);
    pair.isolate(STEWARD);
    pair.runUntilSettled();
    assertThat(pair.ledger(HEIR).held(ACME) + pair.ledger(newcomer).held(ACME)).isEqualTo(kept);
  }

  @Test
  void aNewSiteGetsNoRightsUntilEveryMemberExpectsIt() {
    int newcomer = sites.joinUnlistedAt(1 << HEIR);
    Pending early = sites.send(newcomer, redeem("job", 10));
    sites.runUntilSettled();
    assertThat(early.answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.ledger(newcomer).held(ACME)).isZero();

    sites.reload(STEWARD);
    sites.elect(HEIR, sites.topology);
    sites.runUntilSettled();

    assertThat(sites.settle(newcomer, redeem("job", 10))).isEqualTo(new Yes(10, newcomer, false));
    assertExactlyLeft(90, newcomer);
  }

  @Test
  void aNewSiteThatNeverArrivesCanBeFenced() {
    int newcomer = sites.join();
    sites.isolate(newcomer);
    assertThat(sites.ledger(STEWARD).lastHeldAt(newcomer, 0).losses()).isEmpty();

    fence(newcomer, WEST);

    assertThat(lossesAt(STEWARD)).isEmpty();
    assertExactlyLeft(100, HEIR);
  }

  @Test
  void lookupsSayNotChargedAgainOnceASiteThatNeverArrivedIsFenced() {
    fence(sites.join(), WEST);
    sites.reload(STEWARD);

    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("job"))))
        .isEqualTo(No.NOT_CHARGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, HEIR, WEST})
  void lookupsStillSayNotChargedOnceASiteThatNeverArrivedIsReplaced(int firstToHear) {
    int givenUp = sites.join();
    fence(givenUp, WEST);
    int newcomer = sites.join();
    sites.isolate(givenUp);
    List.of(STEWARD, HEIR, WEST).forEach(member -> sites.deliver(member, firstToHear, Lane.URGENT));
    sites.elapse(60_000);
    sites.deliver(newcomer, firstToHear, Lane.URGENT);
    assertThat(sites.ledger(firstToHear).topology().roster().has(newcomer)).isTrue();
    sites.runUntilSettled();

    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("job"))))
        .isEqualTo(No.NOT_CHARGED);
  }

  @Test
  void lookupsDoNotSayNotChargedAfterTheFenceOfANewSiteThatAllHadHeardFrom() {
    int newcomer = sites.join();
    sites.runUntilQuiet();
    sites.send(newcomer, redeem("job", 10));

    fence(newcomer, STEWARD);
    sites.reload(STEWARD);

    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("job")))).isEqualTo(No.UNDECIDED);
  }

  @Test
  void fencingTheSecondOfTwoNewSitesDoesNotAdmitTheFirst() {
    Sites pair = new Sites(2, 50, new EvenSplit());
    pair.settle(STEWARD, ORDER);
    int first = pair.joinUnlistedAt(1 << HEIR);
    int second = pair.joinUnlistedAt(1 << HEIR);
    pair.cutOff(1 << HEIR | 1 << second);
    pair.send(STEWARD, new Request.Fence(second, false));
    pair.settle(first, redeem("job", 10));
    pair.send(HEIR, new Request.Fence(STEWARD, true));
    pair.runUntilSettled();

    long left = pair.ledger(HEIR).held(ACME) + pair.ledger(first).held(ACME);
    Pending rest = pair.send(HEIR, redeem("rest", left));
    pair.runUntilSettled();

    assertThat(rest.answer).isInstanceOf(Yes.class);
  }

  @Test
  void thatRefusalIsRightTooIfTheHeirsNextLeaderHasTheOldFile() {
    Sites pair = new Sites(2, 50, new EvenSplit());
    pair.settle(STEWARD, ORDER);
    long kept = pair.ledger(HEIR).held(ACME);
    Topology oldFile = pair.topology;
    int newcomer = pair.join();
    pair.deliver(HEIR, STEWARD, Lane.URGENT);
    pair.isolate(HEIR);
    pair.elect(HEIR, oldFile);
    assertThat(pair.settle(newcomer, redeem("job", 10))).isEqualTo(No.UNDECIDED);
    pair.send(HEIR, new Request.Fence(STEWARD, true));
    pair.runUntilSettled();

    Pending more = pair.send(HEIR, redeem("more", kept + 1));
    pair.runUntilSettled();
    pair.elapse(10_000);

    assertThat(more.answer).isEqualTo(No.INSUFFICIENT);
    pair.isolate(STEWARD);
    pair.runUntilSettled();
    assertThat(pair.ledger(HEIR).held(ACME) + pair.ledger(newcomer).held(ACME)).isEqualTo(kept);
  }

  @Test
  void aNewSiteAcknowledgesNoPurchaseInACutFromAStewardThatDoesNotKnowIt() {
    int newcomer = sites.join();
    sites.see(newcomer, 0, 1 << STEWARD);
    sites.deliver(newcomer, WEST, Lane.URGENT);
    sites.deliver(WEST, newcomer, Lane.URGENT);
    sites.isolate(newcomer);
    var topUp = new Request.Purchase(ACME, "acme", sites.minted("top-up", newcomer), 5, newcomer);

    Pending purchase = sites.send(newcomer, topUp);
    sites.runUntilSettled();
    assertThat(purchase.answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.ledger(newcomer).held(ACME)).isZero();
    assertThat(sites.settle(newcomer, redeem("job", 5))).isEqualTo(No.UNDECIDED);

    sites.heal();
    sites.runUntilSettled();
    assertThat(sites.settle(newcomer, topUp)).isEqualTo(new Yes(5, newcomer, false));
    assertExactlyLeft(105, HEIR);
  }

  @Test
  void aPurchaseAtANewSiteWaitsNoLongerForAStewardThatIsFenced() {
    int newcomer = sites.join();
    List.of(HEIR, WEST).forEach(member -> sites.deliver(STEWARD, member, Lane.URGENT));
    sites.isolate(STEWARD);
    sites.runUntilSettled();
    var topUp = new Request.Purchase(ACME, "acme", sites.minted("top-up", newcomer), 5, newcomer);
    Pending purchase = sites.send(newcomer, topUp);
    assertThat(sites.settle(newcomer, redeem("job", 1))).isNotNull();
    assertThat(purchase.answer).isEqualTo(No.UNDECIDED);

    fence(STEWARD, HEIR);

    assertThat(sites.settle(newcomer, topUp)).isEqualTo(new Yes(5, newcomer, false));
  }

  @Test
  void aNewSiteJoinsOnceAStewardThatNeverAnnouncedItIsFenced() {
    int newcomer = sites.join();
    sites.isolate(STEWARD);
    sites.runUntilSettled();
    var topUp = new Request.Purchase(ACME, "acme", sites.minted("top-up", newcomer), 5, newcomer);
    Pending purchase = sites.send(newcomer, topUp);
    sites.runUntilSettled();
    assertThat(purchase.answer).isEqualTo(No.UNDECIDED);

    fence(STEWARD, HEIR);

    assertThat(sites.settle(newcomer, topUp)).isEqualTo(new Yes(5, newcomer, false));
    assertExactlyLeft(55, newcomer);
  }

  @Test
  void aNewSiteThatOnlyALostStewardHadHeardChangesNeitherWriteOffNorPurchases() {
    Sites pair = new Sites(2, 50, new EvenSplit());
    pair.settle(STEWARD, ORDER);
    long kept = pair.ledger(HEIR).held(ACME);
    int newcomer = pair.join();
    pair.deliver(HEIR, STEWARD, Lane.URGENT); // The heir expects it, and never hears from it.
    pair.isolate(HEIR);
    assertThat(pair.settle(newcomer, redeem("job", 10))).isEqualTo(No.UNDECIDED);
    pair.send(HEIR, new Request.Fence(STEWARD, true));
    pair.runUntilSettled();
    assertThat(pair.ledger(HEIR).writtenOff(0).losses())
        .containsExactly(new Loss("acme", 100 - kept, 0));

    pair.isolate(STEWARD); // Only now does the heir hear of the new site.
    pair.runUntilSettled();

    assertThat(pair.ledger(HEIR).held(ACME) + pair.ledger(newcomer).held(ACME)).isEqualTo(kept);
    assertThat(pair.ledger(HEIR).writtenOff(0).losses())
        .containsExactly(new Loss("acme", 100 - kept, 0));
    assertThat(pair.settle(HEIR, new Request.Balance(ACME)))
        .isInstanceOfSatisfying(
            Answer.Balance.class, balance -> assertThat(balance.purchased()).isEqualTo(100));
  }

  @Test
  void anEntryOrCheckpointUnderOtherRulesIsRefused() {
    byte[] written = new Encoder().tag(ProtocolVersion.NEWEST + 1).count(0).take();

    assertThatThrownBy(() -> Entry.decode(new Decoder(written)))
        .isInstanceOf(ProtocolVersion.UnknownException.class)
        .hasMessageContaining("run a release that knows both");
    assertThatThrownBy(() -> sites.ledger(WEST).load(List.of(written).iterator()))
        .isInstanceOf(ProtocolVersion.UnknownException.class);
  }
}
