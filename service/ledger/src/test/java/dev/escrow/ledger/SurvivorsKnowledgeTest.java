package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.placement.Layered;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A fence must lose what only the lost site could know. It need not lose what another site knows,
 * or what the lost site was connected for long enough to tell. The stories in which a yes has too
 * few witnesses are of the first version, and {@link EnoughWitnessesTest} has today's rule.
 */
class SurvivorsKnowledgeTest extends LossStories {
  private void deliverEachLinkOnce() {
    for (int link = 0; link < sites.count() * sites.count(); link++) {
      int from = link / sites.count();
      int to = link % sites.count();
      if ((lost >> from & 1) == 0 && (lost >> to & 1) == 0) {
        for (Lane lane : Lane.ALL) {
          sites.deliver(from, to, lane);
          sites.confirm(from, to, lane);
        }
      }
    }
  }

  // IDs that a surviving site has replayed.

  @Test
  void anIdThatALostStewardHadReplayedButNotYetCopiedIsNotToldInsufficientAtAThirdSite() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.send(STEWARD, redeem("job", 100));
    Pending retry = sites.send(WEST, redeem("job", 100));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    Invariants.check(retry.isYes(), "the steward replays its charge");
    loseAndFence(STEWARD);

    assertThat(sites.settle(EAST, redeem("job", 100))).isNotEqualTo(No.INSUFFICIENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {HEIR, WEST})
  void aReplayedChargeThatWasNotCopiedIsPaidForOnceAndIsNotWrittenOff(int replayer) {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.settle(EAST, mintedOrder(EAST, 50));
    sites.send(STEWARD, redeem("job", 30));
    Pending retry = sites.send(replayer, redeem("job", 30));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(retry.answer).isEqualTo(new Yes(30, STEWARD, true));
    sites.reload(replayer);
    loseAndFence(STEWARD);

    assertThat(sites.settle(EAST, redeem("job", 30))).isInstanceOf(Yes.class);
    pass(10_000);

    assertThat(heldBySurvivors()).isEqualTo(50);
    assertThat(sites.ledger(HEIR).parts.books.read(ACME).lost()).isEqualTo(70);
  }

  // IDs that a surviving site has charged.

  private void chargeAtWestAndLoseTheSteward() {
    sites.settle(STEWARD, order("order", 100));
    assertThat(sites.settle(WEST, redeem("job", 5))).isEqualTo(new Yes(5, WEST, false));
    sites.confirm(WEST, STEWARD, Lane.BULK);
    pass(60_000);
    fence(STEWARD);
  }

  @Test
  void aRetryAtAnotherSiteAfterTheStewardsFenceIsPaidForOnce() {
    chargeAtWestAndLoseTheSteward();
    long before = heldBySurvivors();

    assertThat(sites.settle(EAST, redeem("job", 5))).isInstanceOf(Yes.class);
    pass(10_000);

    assertThat(heldBySurvivors()).isEqualTo(before);
  }

  @Test
  void aRetryAfterTheStewardsFenceIsNotToldInsufficientOnAnEmptyAccount() {
    chargeAtWestAndLoseTheSteward();
    assertThat(sites.settle(EAST, redeem("rest", heldBySurvivors()))).isInstanceOf(Yes.class);

    assertThat(sites.settle(EAST, redeem("job", 5))).isEqualTo(new Yes(5, WEST, true));
  }

  /** Every site is far from the heir, and all but the payer tell it that they have not paid. */
  @ParameterizedTest
  @ValueSource(ints = {WEST, STEWARD})
  void aRetryThatIsProbedForAheadOfTheInquiryIsNotToldInsufficient(int payer) {
    sites = new Sites(4, 250, new NoLoans());
    sites.settle(STEWARD, order("order", 5));
    sites.isolate(HEIR);
    assertThat(sites.settle(payer, redeem("job", 5))).isInstanceOf(Yes.class);
    sites.confirm(WEST, STEWARD, Lane.BULK);
    fence(STEWARD);

    Pending fresh = sites.send(EAST, redeem("new job", 5));
    Pending retry = sites.send(EAST, redeem("job", 5));
    sites.reload(HEIR);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(fresh.answer).isEqualTo(No.INSUFFICIENT);
    sites.runUntilQuiet();

    assertThat(retry.answer).isEqualTo(new Yes(5, payer, true));
  }

  @Test
  void aLookupFindsAChargeAfterItsStewardsFence() {
    chargeAtWestAndLoseTheSteward();

    assertThat(sites.settle(HEIR, new Request.Lookup(ACME, own("job"))))
        .isEqualTo(new Yes(5, WEST, true));
  }

  @Test
  void noOtherRequestIsToldInsufficientBeforeTheDuplicateIsFound() {
    chargeAtWestAndLoseTheSteward();
    long left = heldBySurvivors();
    assertThat(sites.send(EAST, redeem("job", 5)).isYes()).isTrue();
    sites.deliver(EAST, HEIR, Lane.BULK);

    Pending rest = sites.send(HEIR, new Request.Redeem(ACME, sites.minted("rest", HEIR), left));
    sites.runUntilSettled();

    assertThat(rest.answer).isInstanceOf(Yes.class);
  }

  @Test
  void aChargeIsReturnedOnceThoughTheReplyToAnInquiryOvertakesItsReport() {
    chargeAtWestAndLoseTheSteward();
    long left = heldBySurvivors();
    sites.send(EAST, redeem("new job", 3));
    sites.send(WEST, redeem("new job", 3));
    sites.deliver(EAST, HEIR, Lane.BULK);
    sites.deliver(HEIR, WEST, Lane.BULK);
    sites.deliver(WEST, HEIR, Lane.URGENT);
    sites.reload(HEIR);
    sites.runUntilSettled();

    assertThat(heldBySurvivors()).isEqualTo(left - 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {HEIR, WEST})
  void anIdThatAConnectedStewardChargedItselfIsPaidForOnce(int retriedAt) {
    sites.settle(STEWARD, order("order", 100));
    assertThat(sites.settle(STEWARD, redeem("job", 5))).isEqualTo(new Yes(5, STEWARD, false));
    pass(HOUR);
    fence(STEWARD);

    assertThat(sites.settle(retriedAt, redeem("job", 5))).isInstanceOf(Yes.class);

    assertThat(heldBySurvivors() + writtenOff()).isEqualTo(95);
  }

  @Test
  void anIdThatALostStewardChargedJustAfterABusyCutIsPaidForOnce() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 3_005));
    sites.isolate(STEWARD);
    sites.sendAll(STEWARD, IntStream.range(0, 3_000).mapToObj(n -> redeem("old" + n, 1)).toList());
    sites.heal();
    assertThat(sites.settle(STEWARD, redeem("job", 5))).isEqualTo(new Yes(5, STEWARD, false));
    fence(STEWARD);

    assertThat(sites.settle(WEST, redeem("job", 5))).isEqualTo(new Yes(5, STEWARD, true));
  }

  @Test
  void anIdThatALostStewardChargedWhileOnlyItsHeirWasCutOffIsPaidForOnce() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 5));
    sites.isolate(HEIR);
    Invariants.check(sites.settle(STEWARD, redeem("job", 5)) instanceof Yes, "it has the rights");
    pass(HOUR);
    sites.isolate(STEWARD);
    sites.send(HEIR, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(sites.settle(WEST, redeem("job", 5))).isNotEqualTo(No.INSUFFICIENT);
  }

  private void assertThatTheJobOutlivesTheSteward() {
    sites.reload(STEWARD);
    pass(60_000);
    fence(STEWARD);

    assertThat(sites.settle(EAST, redeem("job", 5))).isEqualTo(new Yes(5, STEWARD, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << HEIR, 1 << HEIR | 1 << WEST})
  void anIdThatALostStewardChargedJustBeforeItNoticedACutIsPaidForOnce(int cutOff) {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 5));
    sites.cutOff(cutOff & ~Integer.highestOneBit(cutOff));
    assertThat(sites.send(STEWARD, redeem("job", 5)).isYes()).isTrue();
    sites.cutOff(cutOff);
    // A node does this for the next site in reach, which stands in for the readers.
    var stream = sites.ledger(STEWARD).indexInput().ownStreams().read(0, Position.START, 1);
    assertThat(sites.index(EAST, 0).index.accept(stream)).isTrue();

    assertThatTheJobOutlivesTheSteward();
  }

  @Test
  void anIdThatALostStewardChargedAloneIsPaidForOnceIfAnySiteThenCameIntoReach() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 3_005));
    sites.isolate(STEWARD);
    sites.sendAll(STEWARD, IntStream.range(0, 3_000).mapToObj(n -> redeem("old" + n, 1)).toList());
    assertThat(sites.send(STEWARD, redeem("job", 5)).isYes()).isTrue();
    sites.isolate(HEIR);

    assertThatTheJobOutlivesTheSteward();
  }

  @ParameterizedTest
  @ValueSource(ints = {HEIR, WEST, EAST})
  void aRetryOfAnIdThatOnlyAWitnessKnowsIsReturnedOnce(int retriedAt) {
    sites.settle(STEWARD, order("order", 100));
    sites.isolate(HEIR);
    assertThat(sites.settle(STEWARD, redeem("job", 5))).isEqualTo(new Yes(5, STEWARD, false));
    sites.cutOff(1 << HEIR | 1 << WEST);
    pass(HOUR);
    fence(STEWARD);
    long before = heldBySurvivors();

    assertThat(sites.settle(retriedAt, redeem("job", 5))).isInstanceOf(Yes.class);
    pass(10_000);

    assertThat(heldBySurvivors()).isEqualTo(before);
  }

  // IDs that a steward charged before it had its present heir.

  private void chargeAtTheOnlySiteAndAddAnHeir(long laterMillis) {
    sites = new Sites(1, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 5));
    assertThat(sites.settle(STEWARD, redeem("job", 5))).isInstanceOf(Yes.class);
    pass(laterMillis);
    sites.reload(STEWARD);
    sites.join();
    pass(15_000);
  }

  @Test
  void anHeirThatJoinsIsToldOfItsStewardsEarlierIds() {
    chargeAtTheOnlySiteAndAddAnHeir(20 * HOUR);
    fence(STEWARD);

    assertThat(sites.settle(HEIR, redeem("job", 5))).isEqualTo(new Yes(5, STEWARD, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 30})
  void anHeirThatJoinsDoesNotTakeEarlierIdsForNewerThanTheyAre(int hoursBeforeTheJoin) {
    chargeAtTheOnlySiteAndAddAnHeir(hoursBeforeTheJoin * HOUR);
    pass((30 - hoursBeforeTheJoin) * HOUR);
    fence(STEWARD);

    assertThat(sites.settle(HEIR, redeem("job", 5))).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void anHeirThatReplacesALostOneIsToldOfThemToo() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 3_005));
    sites.sendAll(STEWARD, IntStream.range(0, 3_000).mapToObj(n -> redeem("old" + n, 1)).toList());
    assertThat(sites.settle(STEWARD, redeem("job", 5))).isInstanceOf(Yes.class);
    List.of(Lane.BULK, Lane.URGENT).forEach(lane -> sites.confirm(STEWARD, HEIR, lane));
    loseAndFence(HEIR);
    sites.elapse(100);
    sites.reload(STEWARD);
    pass(15_000);
    loseAndFence(STEWARD);

    assertThat(sites.settle(EAST, redeem("old0", 1))).isEqualTo(new Yes(1, STEWARD, true));
    assertThat(sites.settle(EAST, redeem("job", 5))).isEqualTo(new Yes(5, STEWARD, true));
  }

  @Test
  void aLookupDoesNotDenyTheYesOfALostHolder() {
    sites.settle(STEWARD, order("order", 100));
    sites.isolate(WEST);
    assertThat(sites.send(WEST, redeem("job", 5)).isYes()).isTrue();
    fence(WEST);

    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("job")))).isEqualTo(No.UNDECIDED);
  }

  // A grant to the lost site, for an ID that a surviving site asks for too.

  @Test
  void aLostSitesGrantIsWrittenOffAndPaysForNoOtherSitesAttempt() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 5));
    sites.send(WEST, redeem("job", 5));
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.isolate(WEST);
    Pending first = sites.send(EAST, redeem("job", 5));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.send(STEWARD, new Request.Fence(WEST, false));
    Pending retry = sites.send(EAST, redeem("job", 5));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.runUntilSettled();

    assertThat(first.answer).isEqualTo(No.UNDECIDED);
    assertThat(retry.answer).isEqualTo(No.INSUFFICIENT);
    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("acme", 5, 0));
  }

  @Test
  void anAttemptThatALookupHasDeniedIsNotChargedWithALostSitesGrant() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 5));
    Pending earlier = sites.send(EAST, redeem("job", 5));
    Pending lookup = sites.send(STEWARD, new Request.Lookup(ACME, own("job")));
    List.of(WEST, EAST).forEach(holder -> sites.deliver(STEWARD, holder, Lane.URGENT));
    sites.send(WEST, redeem("job", 5));
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.isolate(WEST);
    sites.send(STEWARD, new Request.Fence(WEST, false));
    sites.deliver(STEWARD, HEIR, Lane.URGENT);
    sites.deliver(HEIR, STEWARD, Lane.URGENT);
    sites.runUntilSettled();

    assertThat(lookup.answer == No.NOT_CHARGED && earlier.isYes())
        .as("charged after the lookup's 404")
        .isFalse();
  }

  @Test
  void twoAsksForAnIdThatWasChargedADayAgoCostNothing() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.settle(WEST, redeem("job", 5));
    sites.elapse(24 * HOUR - 60_000);
    sites.runUntilSettled();
    sites.elapse(HOUR / 3);
    Pending first = sites.send(EAST, redeem("job", 5));
    sites.elapse(HOUR / 10);
    Pending second = sites.send(EAST, redeem("job", 5));
    sites.runUntilSettled();

    assertThat(first.answer).isEqualTo(new Yes(5, WEST, true));
    assertThat(second.answer).isEqualTo(new Yes(5, WEST, true));
    assertThat(heldBySurvivors()).isEqualTo(95);
  }

  /** No refusal at the steward's own site may rest on a grant that could be lost with that site. */
  @Test
  void oneOfTwoRacersWinsThoughTheirStewardIsLostWithItsGrantOnTheWay() {
    sites = new Sites(4, 450, new NoLoans());
    sites.settle(EAST, mintedOrder(EAST, 1));
    Request job = new Request.Redeem(ACME, sites.minted("first", WEST), 1);
    sites.send(WEST, job);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    Pending rival = sites.send(STEWARD, new Request.Redeem(ACME, sites.minted("last", STEWARD), 1));
    for (int holder : List.of(WEST, EAST)) {
      sites.deliver(STEWARD, holder, Lane.URGENT);
      sites.deliver(holder, STEWARD, Lane.URGENT);
    }
    Invariants.check(rival.answer != null, "the steward has decided its own racer");
    sites.isolate(STEWARD);
    sites.send(HEIR, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(List.of(requireNonNull(rival.answer), requireNonNull(sites.settle(WEST, job))))
        .filteredOn(Yes.class::isInstance)
        .hasSize(1);
  }

  // Sums that a surviving site has handed in.

  /** The steward's pool has 100, and WEST has sold 1,000 and spent 600 of those. */
  private void sellAndSpendAtWest() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.settle(WEST, mintedOrder(WEST, 1_000));
    assertThat(sites.settle(WEST, redeem("job", 600))).isInstanceOf(Yes.class);
    pass(HOUR);
  }

  private void loseTheStewardAfter(int trips) {
    for (int trip = 0; trip < trips; trip++) {
      deliverEachLinkOnce();
    }
    fence(STEWARD);

    assertThat(List.of(purchased(), writtenOff(), heldBySurvivors()))
        .as("purchased, written off and held")
        .containsExactly(1_100L, 100L, 400L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void theBooksOutliveAStewardThatIsLostInAJoinsCensus(int trips) {
    sellAndSpendAtWest();
    sites.join();
    loseTheStewardAfter(trips);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void theBooksOutliveAStewardThatIsLostDuringAnotherSitesFence(int trips) {
    sellAndSpendAtWest();
    beginToFence(EAST);
    loseTheStewardAfter(trips);
  }

  /** See journal/bug-purchase-through-a-new-site.md. */
  @Test
  void aStewardThatIsAloneSaysNoYesThroughASiteThatHasYetToJoin() {
    sites.version = ProtocolVersion.FIRST;
    sites.isolate(STEWARD);
    var forwarded = new Request.Purchase(ACME, "acme", own("order"), 100, sites.count());

    assertThat(sites.settle(STEWARD, forwarded)).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(STEWARD, order("order", 100))).isInstanceOf(Yes.class);
    assertThat(sites.settle(STEWARD, forwarded)).isEqualTo(No.UNDECIDED);
    sites.heal();
    assertThat(sites.settle(STEWARD, forwarded)).isEqualTo(new Yes(100, STEWARD, true));
  }

  @Test
  void aLoneHeirStillSellsToItsOwnCallers() {
    sites = new Sites(2, 50, new EvenSplit());
    fence(STEWARD);
    sites.settle(HEIR, new Request.Reopen(STEWARD));

    assertThat(sites.settle(HEIR, order("order", 100))).isEqualTo(new Yes(100, HEIR, false));
  }

  // What the lost site had time to tell.

  @Test
  void whatAStewardSpentADayBeforeItWasLostIsNotWrittenOff() {
    sites = new Sites(4, 50, new Layered());
    sites.settle(STEWARD, order("order", 1_000_000));
    pass(HOUR);
    for (int job = 0; job < 90; job++) {
      assertThat(sites.settle(STEWARD, redeem("job" + job, 10_000))).isInstanceOf(Yes.class);
      pass(60_000);
    }
    pass(24 * HOUR);
    long held = sites.ledger(STEWARD).held(ACME);
    fence(STEWARD);

    assertThat(writtenOff()).isEqualTo(held);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurchaseThatAConnectedStewardHasAcknowledgedOutlivesIt(boolean minted) {
    sites.settle(STEWARD, order("order", 100));
    pass(HOUR);
    Pending topUp = sites.send(STEWARD, minted ? mintedOrder(STEWARD, 40) : order("top-up", 40));
    long acknowledged = topUp.isYes() ? 140 : 100;
    fence(STEWARD);

    assertThat(purchased()).isGreaterThanOrEqualTo(acknowledged);
  }

  @Test
  void aPurchaseOfAnHourAgoOutlivesItsStewardThoughTheHeirWasCutOff() {
    sites.settle(STEWARD, order("order", 100));
    pass(HOUR);
    sites.isolate(HEIR);
    Pending topUp = sites.send(STEWARD, order("top-up", 1_000));
    pass(HOUR);
    long acknowledged = topUp.isYes() ? 1_100 : 100;
    fence(STEWARD);

    assertThat(purchased()).isGreaterThanOrEqualTo(acknowledged);
  }

  private void assertTheTopUpOutlivesTheSteward(Pending topUp) {
    assertThat(topUp.isYes()).isTrue();
    fence(STEWARD);

    assertThat(purchased()).isEqualTo(140);
    assertThat(heldBySurvivors() + writtenOff()).isEqualTo(140);
    assertThat(sites.settle(HEIR, order("top-up", 40))).isEqualTo(new Yes(40, STEWARD, true));
  }

  @Test
  void theNextSiteInReachIsAskedIfAWitnessFallsSilent() {
    sites.settle(STEWARD, order("order", 100));
    Pending topUp = sites.send(STEWARD, order("top-up", 40));
    sites.reload(STEWARD);
    sites.see(STEWARD, 1 << HEIR, 0);
    assertThat(topUp.answer).isNull();

    reach(STEWARD, WEST, EAST);

    assertTheTopUpOutlivesTheSteward(topUp);
  }

  @Test
  void theNextSiteIsAskedForARetryIfTheWitnessIsUpAndTakesNothing() {
    sites.settle(STEWARD, order("order", 100));
    Pending topUp = sites.send(STEWARD, order("top-up", 40));
    sites.send(STEWARD, order("top-up", 40));

    reach(STEWARD, WEST, EAST);

    assertTheTopUpOutlivesTheSteward(topUp);
  }

  @Test
  void aBurstOfPurchasesBehindABacklogOfIdsHoldsUpNeitherNewOnesNorItsRetries() {
    sites = new Sites(2, 50, new NoLoans());
    List<Request> burst = IntStream.range(0, 1_000).mapToObj(n -> order("order" + n, 1)).toList();
    List<Pending> answers = sites.sendAll(STEWARD, burst);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(answers.getLast().answer).isNull();

    Pending next = sites.send(STEWARD, order("next", 1));
    Pending retry = sites.send(STEWARD, burst.getLast());
    sites.runUntilQuiet(List.of(Lane.URGENT));

    assertThat(List.of(next, retry)).allMatch(Pending::isYes);
  }

  @Test
  void aStewardThatIsAloneSaysYesAtOnceButItsReplayWaitsForAWitnessInReach() {
    sites.version = ProtocolVersion.FIRST;
    sites.settle(STEWARD, order("order", 100));
    sites.isolate(STEWARD);
    assertThat(sites.send(STEWARD, order("top-up", 40)).isYes()).isTrue();
    sites.isolate(HEIR);

    Pending replay = sites.send(STEWARD, order("top-up", 40));
    assertThat(replay.answer).isNull();
    sites.runUntilQuiet();

    assertThat(replay.isYes()).isTrue();
    assertTheTopUpOutlivesTheSteward(sites.send(STEWARD, order("top-up", 40)));
  }

  @Test
  void theOnlySiteOfAClusterWaitsForNobody() {
    sites = new Sites(1, 50, new EvenSplit());

    assertThat(sites.send(STEWARD, order("order", 100)).isYes()).isTrue();
    assertThat(sites.send(STEWARD, mintedOrder(STEWARD, 40)).isYes()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldersSaleOutlivesItThoughItsStewardWasCutOff(boolean stewardIsLostToo) {
    sites = new Sites(4, 50, new NoLoans());
    sites.version = ProtocolVersion.FIRST;
    sites.settle(STEWARD, order("order", 100));
    sites.cutOff(1 << STEWARD | 1 << HEIR);
    assertThat(sites.settle(WEST, mintedOrder(WEST, 40))).isInstanceOf(Yes.class);
    if (stewardIsLostToo) {
      beginToFence(STEWARD);
    }
    fence(WEST);

    int steward = stewardIsLostToo ? HEIR : STEWARD;
    assertThat(sites.settle(steward, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(140L);
    assertThat(sites.ledger(steward).writtenOff(0).losses())
        .containsExactly(new Loss("acme", stewardIsLostToo ? 140 : 40, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aLiveHoldersSaleThatAWitnessPassesOnInACensusIsNotWrittenOff(int trips) {
    sellAndSpendAtWest();
    sites.join();
    for (int trip = 0; trip < trips; trip++) {
      deliverEachLinkOnce();
    }
    sites.see(WEST, 0, 1 << STEWARD);
    var topUp = new Request.Purchase(ACME, "acme", sites.minted("top-up", WEST), 40, WEST);
    assertThat(sites.settle(WEST, topUp)).isInstanceOf(Yes.class);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.ledger(STEWARD).writtenOff(0).losses()).isEmpty();
    assertThat(sites.settle(STEWARD, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(1_140L);
  }

  @Test
  void spendingThatIsNotWorthAReportIsToldWithinTheHour() {
    sites = new Sites(4, 50, new Layered());
    sites.settle(STEWARD, order("order", 1_000_000));
    pass(HOUR);
    sites.settle(WEST, new Request.Redeem(ACME, sites.minted("job", WEST), 1));
    pass(HOUR);
    sites.settle(WEST, new Request.Redeem(ACME, sites.minted("another job", WEST), 1));
    pass(HOUR);
    long held = sites.ledger(WEST).held(ACME);
    fence(WEST);

    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("acme", held, 0));
  }

  @Test
  void whatAHolderSpentIsNotWrittenOffThoughItIsLostWithItsSteward() {
    sellAndSpendAtWest();
    beginToFence(STEWARD);
    fence(WEST);

    assertThat(List.of(purchased(), writtenOff())).containsExactly(1_100L, 500L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void whatAHolderSpentIsNotWrittenOffThoughItIsLostDuringItsStewardsFence(int trips) {
    sellAndSpendAtWest();
    beginToFence(STEWARD);
    for (int trip = 0; trip < trips; trip++) {
      deliverEachLinkOnce();
    }
    fence(WEST);

    assertThat(List.of(purchased(), writtenOff())).containsExactly(1_100L, 500L);
  }

  @Test
  void aLossIsListedThoughTheAccountsFirstPurchaseNeverReachedTheHeir() {
    sites.send(STEWARD, order("order", 100));
    sites.deliver(STEWARD, EAST, Lane.URGENT); // It is not asked to be a witness.
    fence(STEWARD);
    sites.send(HEIR, new Request.Reopen(STEWARD));
    assertThat(sites.settle(HEIR, order("top-up", 1_000))).isInstanceOf(Yes.class);
    pass(HOUR);
    long held = sites.ledger(WEST).held(ACME);
    fence(WEST);

    assertThat(sites.ledger(HEIR).writtenOff(0).losses()).contains(new Loss("acme", held, 0));
  }

  // A purchase that any survivor could hear of.

  @Test
  void purchasesOutliveTheirStewardAndItsHeir() {
    sites.settle(STEWARD, order("order", 100));
    sites.settle(HEIR, mintedOrder(HEIR, 40));
    pass(HOUR);
    loseAndFence(STEWARD, HEIR);

    assertPurchased(140);
    assertThat(sites.settle(WEST, order("order", 100))).isEqualTo(new Yes(100, STEWARD, true));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR})
  void purchasesSurviveWhereOnlySitesThatJoinedLaterAreLeft(long afterTheJoinsMillis) {
    sites = new Sites(2, 50, new EvenSplit());
    sites.settle(STEWARD, order("order", 100));
    sites.settle(HEIR, mintedOrder(HEIR, 40));
    for (int join = 0; join < 3; join++) {
      sites.join();
      sites.runUntilSettled();
    }
    pass(afterTheJoinsMillis);
    loseAndFence(STEWARD, HEIR);

    assertPurchased(140);
  }

  /** With so many accounts, the census's bequests queue up. */
  @Test
  void noReturnedDuplicateIsTakenForSpentWhereOnlyLaterSitesAreLeft() {
    sites = new Sites(2, 50, new EvenSplit());
    for (int other = 0; other < 500; other++) {
      String name = "other" + other;
      sites.send(STEWARD, new Request.Purchase(Sites.key(name), name, own(name), 1, STEWARD));
    }
    sites.settle(STEWARD, order("order", 1000));
    sites.runUntilSettled();
    sites.send(STEWARD, redeem("twice", 100));
    sites.send(HEIR, redeem("twice", 100));
    pass(HOUR);
    for (int join = 0; join < 3; join++) {
      sites.join();
      sites.runUntilSettled();
    }
    loseAndFence(STEWARD, HEIR);

    assertThat(sites.ledger(WEST).writtenOff(0).losses())
        .filteredOn(loss -> loss.account().equals("acme"))
        .singleElement()
        .matches(loss -> loss.units() + heldBySurvivors() >= 900);
  }

  @Test
  void anEarlierPurchaseStillReplaysWhereOnlyLaterSitesAreLeft() {
    sites = new Sites(2, 50, new EvenSplit());
    sites.settle(STEWARD, order("order", 100));
    for (int join = 0; join < 3; join++) {
      sites.join();
      sites.runUntilSettled();
    }
    loseAndFence(STEWARD, HEIR);

    assertThat(sites.settle(WEST, order("order", 100))).isInstanceOf(Yes.class);
  }

  /** Each site spends 10, and two of them pay for one more ID, which costs 5. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << WEST, 1 << WEST | 1 << EAST})
  void whatTheyHadSpentIsNotWrittenOff(int cutOffAtFirst) {
    sites.settle(STEWARD, order("order", 200));
    sites.cutOff(cutOffAtFirst);
    for (int site = 0; site < sites.count(); site++) {
      assertThat(sites.settle(site, redeem("job" + site, 10))).isInstanceOf(Yes.class);
    }
    sites.send(HEIR, redeem("twice", 5));
    sites.send(EAST, redeem("twice", 5));
    pass(HOUR);
    sites.reload(STEWARD);
    sites.heal();
    pass(HOUR);
    long held = sites.ledger(STEWARD).held(ACME) + sites.ledger(HEIR).held(ACME);
    loseAndFence(STEWARD, HEIR);

    assertThat(held + heldBySurvivors()).isEqualTo(155);
    assertThat(sites.ledger(WEST).writtenOff(0).losses())
        .containsExactly(new Loss("acme", held, 0));
    assertThat(sites.settle(WEST, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(200L);
  }

  /** An idle leader makes an entry only when its ledger asks. See journal/bug-late-sweep.md. */
  @Test
  void anIdleStewardTellsOfItTenMinutesLaterWheneverItsLastEntryWas() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    assertThat(sites.settle(STEWARD, redeem("job", 60))).isInstanceOf(Yes.class);
    pass(9 * 60_000);

    long idleMillis = sites.ledger(STEWARD).maxIdleMillis();
    assertThat(idleMillis).isBetween(50_000L, 60_000L);
    sites.elapse(idleMillis);
    pass(1_000);
    loseAndFence(STEWARD, HEIR);

    assertThat(sites.ledger(WEST).writtenOff(0).losses()).containsExactly(new Loss("acme", 40, 0));
  }

  @Test
  void aLostStewardsChargeThatOnlyAStandInHadCopiedIsNotWrittenOff() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.isolate(WEST);
    assertThat(sites.settle(STEWARD, redeem("job", 60))).isInstanceOf(Yes.class);
    // As on real nodes, EAST stands in for the reader that is cut off.
    var stream = sites.ledger(STEWARD).indexInput().ownStreams();
    sites.index(EAST, 0).index.accept(stream.read(0, Position.START, 1));
    pass(HOUR);
    loseAndFence(STEWARD, HEIR);

    assertThat(sites.ledger(WEST).writtenOff(0).losses()).containsExactly(new Loss("acme", 40, 0));
  }

  /** Otherwise a credit of all losses would pay again for what the first two had last spent. */
  @Test
  void theirBookStillCountsAsLostAfterAThirdLoss() {
    sites.settle(STEWARD, order("order", 100));
    loseAndFence(STEWARD, HEIR);
    pass(HOUR);
    loseAndFence(WEST);

    assertThat(sites.ledger(EAST).lostBooks()).isEqualTo(1 << STEWARD);
  }

  @Test
  void aPurchaseOutlivesItsSellerAndItsWitnessIfAThirdSiteWasInReach() {
    sites.settle(STEWARD, order("order", 100));
    sites.isolate(HEIR);
    List<Pending> topUps = sites.sendAll(STEWARD, List.of(order("top-up", 40), order("next", 1)));
    sites.runUntilQuiet();
    assertThat(topUps).allMatch(Pending::isYes);
    sites.confirm(STEWARD, EAST, Lane.BULK);
    sites.reload(STEWARD);
    assertThat(sites.settle(STEWARD, order("another", 1))).isInstanceOf(Yes.class);
    loseAndFence(STEWARD, WEST);

    assertPurchased(142);
    assertThat(sites.settle(HEIR, order("top-up", 40))).isEqualTo(new Yes(40, STEWARD, true));
  }

  @Test
  void aHoldersSaleOutlivesItAndItsStewardThoughTheHeirWasCutOff() {
    sites.settle(STEWARD, order("order", 100));
    sites.isolate(HEIR);
    assertThat(sites.settle(WEST, mintedOrder(WEST, 40))).isInstanceOf(Yes.class);
    loseAndFence(STEWARD, WEST);

    assertPurchased(140);
  }

  @Test
  void aSaleThatAHolderMadeAloneOutlivesItIfAnySiteThenCameIntoReach() {
    sites.version = ProtocolVersion.FIRST;
    sites.settle(STEWARD, order("order", 100));
    sites.settle(WEST, new Request.Purchase(ACME, "acme", sites.minted("first", WEST), 2, WEST));
    sites.isolate(WEST);
    assertThat(sites.send(WEST, mintedOrder(WEST, 40)).isYes()).isTrue();
    sites.cutOff(1 << STEWARD | 1 << HEIR);
    sites.runUntilSettled();
    loseAndFence(WEST);

    assertThat(sites.settle(STEWARD, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(142L);
  }

  /** The stream of charges may take minutes to cross after such a cut, and the lanes do not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAStewardSoldAloneDoesNotWaitBehindTheBacklogOfIds(boolean minted) {
    sites.version = ProtocolVersion.FIRST;
    sites.settle(STEWARD, order("order", 100));
    sites.isolate(STEWARD);
    Request topUp = minted ? mintedOrder(STEWARD, 40) : order("top-up", 40);
    assertThat(sites.send(STEWARD, topUp).isYes()).isTrue();
    sites.reload(STEWARD);
    sites.heal();
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.deliverMessages(STEWARD, HEIR, Lane.BULK, Integer.MAX_VALUE);
    sites.isolate(STEWARD);
    fence(STEWARD);

    assertThat(purchased()).isEqualTo(140);
    if (!minted) {
      assertThat(sites.settle(HEIR, topUp)).isEqualTo(new Yes(40, STEWARD, true));
    }
  }

  /** The account passes to a survivor that has heard nothing of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurchaseThatOnlyItsWitnessHasOutlivesItsStewardAndItsHeir(boolean minted) {
    sites.version = ProtocolVersion.FIRST;
    int successor = WEST;
    int witness = EAST;
    sites.see(STEWARD, 1 << HEIR | 1 << successor, 0);
    Pending topUp = sites.send(STEWARD, minted ? mintedOrder(STEWARD, 40) : order("order", 40));
    sites.deliver(STEWARD, witness, Lane.URGENT);
    sites.deliver(witness, STEWARD, Lane.URGENT);
    assertThat(topUp.isYes()).isTrue();
    loseAndFence(STEWARD, HEIR);

    assertPurchased(40);
  }

  @Test
  void aLostSellersSalesArePassedOnOnlyIfSomeMemberMayLackThem() {
    for (int order = 0; order < 1_000; order++) {
      sites.settle(STEWARD, order("order" + order, 1));
      for (int other : List.of(HEIR, WEST, EAST)) {
        Lane.ALL.forEach(lane -> sites.confirm(STEWARD, other, lane));
      }
    }
    fence(STEWARD);

    Outbox passedOn = sites.ledger(WEST).streams().outbox(EAST, Lane.BULK);
    assertThat(passedOn.frame(passedOn.start(), Integer.MAX_VALUE).bytes()).isLessThan(200);
  }

  // What only two lost sites knew, though others were in reach.

  @Test
  void aPurchaseOutlivesTwoConnectedSitesThatAreLostJustAfterItsYes() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    Pending topUp = sites.send(STEWARD, order("top-up", 40));
    sites.deliver(STEWARD, HEIR, Lane.URGENT);
    sites.deliver(HEIR, STEWARD, Lane.URGENT);
    long acknowledged = topUp.isYes() ? 140 : 100;
    loseAndFence(STEWARD, HEIR);
    Invariants.check(!sites.ledger(WEST).isCounting(), "the census has ended");

    assertPurchased(acknowledged);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, HEIR, EAST})
  void aPurchasesYesComesOnceTwoOtherSitesHaveIt(int seller) {
    sites = new Sites(4, 50, new NoLoans());
    Pending order = sites.send(seller, mintedOrder(seller, 40));
    int first = seller == STEWARD ? HEIR : STEWARD;
    reach(seller, first);
    sites.reload(seller);
    assertThat(order.answer).isNull();
    IntStream.range(0, sites.count()).forEach(other -> reach(seller, other));
    assertThat(order.isYes()).isTrue();
    loseAndFence(seller, first);

    assertPurchased(40);
  }

  @Test
  void purchasesInABurstGetTheirYesesOnceTwoOtherSitesHaveThem() {
    List<Pending> orders =
        sites.sendAll(STEWARD, IntStream.range(0, 500).mapToObj(n -> order("o" + n, 1)).toList());
    Lane.ALL.forEach(lane -> sites.deliver(STEWARD, HEIR, lane));
    sites.deliver(HEIR, STEWARD, Lane.URGENT);
    assertThat(orders).noneMatch(Pending::isYes);

    sites.runUntilQuiet();
    assertThat(orders).allMatch(Pending::isYes);
  }

  @Test
  void aLocalPurchaseWaitsForTwoWitnessesWhereAForwardedOneHasNoTimeTo() {
    sites = new Sites(3, 300, new NoLoans());
    Pending order = sites.send(STEWARD, order("order", 40));
    reach(STEWARD, HEIR);
    assertThat(order.answer).isNull();

    reach(STEWARD, WEST);
    assertThat(order.isYes()).isTrue();
  }

  @Test
  void aSiteThatForwardsItKeepsTheYesUntilAThirdHasItToo() {
    var order = new Request.Purchase(ACME, "acme", own("order"), 40, EAST);
    assertThat(sites.send(STEWARD, order).isYes()).isTrue();
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    sites.reload(EAST);
    long received = sites.ledger(EAST).streams().cursor(STEWARD, Lane.URGENT);
    assertThat(sites.ledger(EAST).streams().witnessed(STEWARD)).isLessThan(received);

    sites.deliver(STEWARD, HEIR, Lane.URGENT);
    sites.deliver(HEIR, EAST, Lane.URGENT);

    assertThat(sites.ledger(EAST).streams().witnessed(STEWARD)).isEqualTo(received);
  }

  @Test
  void aThirdSiteThatIsUpAndTakesNothingHoldsUpOnlyTheFirstPurchases() {
    sites = new Sites(3, 50, new NoLoans());
    Pending first = sites.send(STEWARD, order("first", 1));
    reach(STEWARD, HEIR);
    sites.elapse(300);
    Pending second = sites.send(STEWARD, order("second", 1));
    reach(STEWARD, HEIR);
    assertThat(List.of(first, second)).allMatch(Pending::isYes);

    reach(STEWARD, WEST);
    Pending third = sites.send(STEWARD, order("third", 1));
    reach(STEWARD, HEIR);
    assertThat(third.answer).isNull();
  }

  @Test
  void aHoldersIdOutlivesItAndItsSteward() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(WEST, mintedOrder(WEST, 5));
    Invariants.check(sites.settle(WEST, redeem("job", 5)) instanceof Yes, "the holder pays");
    pass(HOUR);
    loseAndFence(STEWARD, WEST);
    Invariants.check(!sites.ledger(HEIR).isCounting(), "the census has ended");

    assertThat(sites.settle(HEIR, redeem("job", 5))).isInstanceOf(Yes.class);
  }

  @Test
  void aStewardsIdOutlivesItAndItsHeir() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 5));
    Invariants.check(sites.settle(STEWARD, redeem("job", 5)) instanceof Yes, "the steward pays");
    pass(HOUR);
    loseAndFence(STEWARD, HEIR);
    Invariants.check(!sites.ledger(WEST).isCounting(), "the census has ended");

    assertThat(sites.settle(WEST, redeem("job", 5))).isInstanceOf(Yes.class);
  }

  @Test
  void anIdThatAnHeirChargedBeforeItInheritedOutlivesIt() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 5));
    Invariants.check(sites.settle(HEIR, redeem("job", 5)) instanceof Yes, "the heir pays");
    loseAndFence(STEWARD);
    pass(HOUR);
    loseAndFence(HEIR);
    Invariants.check(!sites.ledger(WEST).isCounting(), "the census has ended");

    assertThat(sites.settle(WEST, redeem("job", 5))).isInstanceOf(Yes.class);
  }

  // A site that is added in place of the lost one.

  @Test
  void aPurchaseThatANewSiteHasAcknowledgedIsNotCalledInsufficientByTheHeir() {
    sites.settle(STEWARD, order("order", 100));
    fence(STEWARD);
    pass(48 * HOUR);
    long left = heldBySurvivors();
    int newcomer = sites.join();
    sites.cutOff(lost);
    for (int link = 0; link < 18; link++) {
      sites.deliver(1 + link / 3 % 3, 1 + link % 3, Lane.URGENT); // All expect it.
    }

    Pending topUp = sites.send(newcomer, mintedOrder(newcomer, 50));
    sites.deliver(newcomer, WEST, Lane.URGENT);
    sites.deliver(WEST, newcomer, Lane.URGENT);
    boolean acknowledged = topUp.isYes();
    Pending job = sites.send(HEIR, redeem("job", left + 50));
    sites.runUntilSettled();

    assertThat(acknowledged && job.answer == No.INSUFFICIENT)
        .as("told insufficient after the purchase was acknowledged")
        .isFalse();
  }
}
