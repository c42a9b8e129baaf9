package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A retry within the retention period counts once, however late the steward hears of it, and an ID
 * that is used again after that period counts again. The period stands still while any site is out
 * of reach.
 */
class LateDuplicatesTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final long HOUR = 3_600_000;

  private Sites sites = new Sites(3, 50, new EvenSplit());

  @BeforeEach
  void buy() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD));
  }

  private static Request job(long units) {
    return new Request.Redeem(ACME, own("job"), units);
  }

  private void passHours(int hours) {
    pass(sites, hours, HOUR);
  }

  /** A generation takes 90 minutes, which steps of an hour would round up. */
  private void passHoursFinely(int hours) {
    pass(sites, 2 * hours, HOUR / 2);
  }

  private static void pass(Sites sites, int steps, long millis) {
    for (int step = 0; step < steps; step++) {
      sites.elapse(millis);
      sites.runUntilSettled();
    }
  }

  @Test
  void aJobThatFailedOverAtOnceIsPaidForOnceAfterACutOfAWeekend() {
    assertThat(sites.send(EAST, job(10)).isYes()).isTrue();
    sites.isolate(EAST); // Neither the yes nor the report gets out.
    assertThat(sites.settle(WEST, job(10))).isInstanceOf(Answer.Yes.class);
    passHours(60);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryLateInTheDayIsPaidForOnceAfterACutOfTwoHours() {
    sites.settle(EAST, job(10));
    passHours(23);
    sites.isolate(WEST);
    assertThat(sites.send(WEST, job(10)).isYes()).isTrue();
    passHours(2);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryIsPaidForOnceThoughItsSiteThenStaysOffForDays() {
    sites.settle(EAST, job(10));
    sites.isolate(WEST);
    assertThat(sites.send(WEST, job(10)).isYes()).isTrue();
    sites.elapseWithout(WEST, 100 * HOUR);
    passHours(1);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  /** By the steward's own clock, the first report came before the second charge by two days. */
  @Test
  void aRetryIsPaidForOnceThoughTheStewardWasOffForDaysBeforeIt() {
    passHours(1);
    sites.isolate(STEWARD);
    sites.elapseWithout(STEWARD, 48 * HOUR);
    assertThat(sites.send(EAST, job(10)).isYes()).isTrue();
    assertThat(sites.send(WEST, job(10)).isYes()).isTrue();
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aBoundRetryThatACutHoldsUpGetsAYesAndCostsNothing() {
    sites = new Sites(3, 200, new EvenSplit()); // Nearer sites are not bound.
    buy();
    sites.settle(EAST, job(25));
    sites.settle(WEST, new Request.Redeem(ACME, own("other"), 20));
    passHours(23);
    Pending racer = sites.send(EAST, new Request.Redeem(ACME, own("racer"), 50));
    Pending retry = sites.send(WEST, job(25));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    sites.isolate(WEST);
    passHours(5);
    assertThat(retry.answer).as("it is bound").isNull();
    sites.heal();
    sites.runUntilSettled();

    assertThat(retry.isYes()).isTrue();
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(100 - 25 - 20 - (racer.isYes() ? 50 : 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, EAST, WEST})
  void anIdOutlivesItsPeriodWhicheverSiteIsCutOff(int lonely) {
    sites.settle(EAST, job(10));
    sites.isolate(lonely);
    passHours(30);
    assertThat(sites.send(WEST, job(10)).isYes()).isTrue();
    passHours(30);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, EAST, WEST})
  void anIdCountsAgainOnceItsPeriodHasPassedAroundACut(int lonely) {
    sites.settle(EAST, job(10));
    passHoursFinely(15);
    sites.isolate(lonely);
    passHours(30);
    sites.heal();
    passHoursFinely(15);

    assertThat(sites.settle(WEST, job(10))).isEqualTo(new Answer.Yes(10, WEST, false));
    assertThat(sites.settle(EAST, job(10))).isEqualTo(new Answer.Yes(10, EAST, false));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(80);
  }

  @Test
  void anIdWhoseFirstChargeIsReportedDaysAfterItsSecondCostsTheLarger() {
    sites.settle(EAST, new Request.Redeem(ACME, own("other"), 1));
    sites.isolate(EAST);
    assertThat(sites.send(EAST, job(10)).isYes()).isTrue();
    passHours(30);
    assertThat(sites.settle(WEST, job(7))).isInstanceOf(Answer.Yes.class);
    passHours(30);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(89);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, WEST})
  void anIdIsCalledReusedBeyondItsPeriodWhileARetrysSiteIsCutOff(int connected) {
    sites.settle(EAST, new Request.Redeem(ACME, own("other"), 1));
    sites.isolate(EAST);
    assertThat(sites.send(EAST, job(10)).isYes()).isTrue();
    assertThat(sites.settle(connected, job(10))).isInstanceOf(Answer.Yes.class);
    passHours(30);
    assertThat(sites.settle(connected, job(7))).isEqualTo(No.ID_REUSED);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(89);
  }

  @Test
  void twoChargesThatOneCutHoldsUpCostOnce() {
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    passHours(30);
    sites.send(WEST, job(10));
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void twoSuchChargesCostTheLargerIfTheSecondIsReportedFirst() {
    sites.settle(EAST, new Request.Redeem(ACME, own("other"), 1));
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    passHours(30);
    sites.send(WEST, job(7));
    passHours(30);
    sites.heal();
    sites.deliver(WEST, STEWARD, Lane.BULK);
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(89);
  }

  @Test
  void anIdCannotBeUsedForOtherAmountsInOneLongCut() {
    sites.isolate(STEWARD);
    for (long units : List.of(1L, 2L, 4L, 8L)) {
      sites.settle(WEST, job(units));
      if (units != 2) {
        sites.settle(EAST, job(units));
      }
      passHours(30);
    }
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(99);
  }

  @Test
  void anIdIsStillRememberedJustAfterACutLongerThanItsPeriod() {
    sites.settle(EAST, new Request.Redeem(ACME, own("other"), 1));
    sites.isolate(EAST);
    sites.send(EAST, job(10));
    passHours(30);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.settle(STEWARD, job(7))).isEqualTo(new Answer.Yes(7, STEWARD, false));
    assertThat(sites.settle(WEST, job(7))).isInstanceOf(Answer.Yes.class);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(89);
  }

  @Test
  void anIdCostsOnceThoughItsPayersLeaderChangedAsTheCutBegan() {
    sites.settle(EAST, new Request.Redeem(ACME, own("other"), 1));
    sites.isolate(STEWARD);
    sites.elect(EAST, sites.topology);
    sites.send(EAST, job(10));
    passHours(30);
    sites.send(WEST, job(10));
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(89);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, EAST, WEST})
  void anIdCostsOnceWhicheverSitesLeaderChangesInItsCut(int site) {
    sites.isolate(STEWARD);
    sites.elapseWithout(site, 2_000);
    sites.send(EAST, job(10));
    passHours(15);
    sites.elapseWithout(site, 2_000);
    passHours(15);
    sites.send(WEST, job(10));
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceIfItsFirstPayerIsOffForOverAPeriod() {
    sites.send(EAST, job(10));
    sites.isolate(EAST);
    sites.elapseWithout(EAST, 30 * HOUR);
    passHours(1);
    sites.send(WEST, job(10));
    sites.runUntilSettled();
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @ParameterizedTest
  @CsvSource({"0, -1", "0, 1", "1, -1", "-1, 1", "0, -5"})
  void anIdCostsOnceIfThatPayerComesBackWithItsWallClockOut(int hoursBefore, int hoursAfter) {
    sites.wallErrorMillis[EAST] = hoursBefore * HOUR;
    useAgainWhileTheFirstPayerIsOff(hoursAfter * HOUR);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  private void useAgainWhileTheFirstPayerIsOff(long wallErrorMillis) {
    passHours(1);
    sites.isolate(EAST);
    sites.send(EAST, job(10));
    sites.wallErrorMillis[EAST] = wallErrorMillis;
    sites.elapseWithout(EAST, 36 * HOUR);
    sites.settle(WEST, job(10));
    sites.heal();
    sites.runUntilSettled();
  }

  @Test
  void aLateRetryIsPaidForOnceThoughAClockIsAnHourSlowBetweenTwoRestartsAndElseAnHourFast() {
    sites.wallErrorMillis[EAST] = HOUR;
    payBetweenTwoRestartsWithASlowClock(2 * HOUR, 24 * HOUR - 60_000);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  /** The first of the two outages seems two hours longer than it was, and the second shorter. */
  @ParameterizedTest
  @ValueSource(ints = {STEWARD, EAST})
  void aLateRetryIsPaidForOnceThoughAClockIsAnHourFastBetweenTwoRestartsAndElseAnHourSlow(
      int retrying) {
    sites.wallErrorMillis[retrying] = -HOUR;
    passHours(1);
    sites.isolate(retrying);
    sites.send(WEST, job(10));
    sites.runUntilSettled();
    sites.wallErrorMillis[retrying] = HOUR;
    sites.elapseWithout(retrying, 24 * HOUR - 60_000);
    sites.elapse(1_000);
    sites.send(retrying, job(10));
    sites.wallErrorMillis[retrying] = -HOUR;
    sites.elapseWithout(retrying, 3 * HOUR);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aLateRetryIsPaidForOnceThoughTheStewardsClockIsWrongBetweenTwoRestarts() {
    sites.wallErrorMillis[STEWARD] = HOUR;
    passHours(1);
    sites.isolate(STEWARD);
    sites.wallErrorMillis[STEWARD] = -HOUR;
    sites.elapseWithout(STEWARD, 2 * HOUR + 60_000);
    sites.elapse(1_000);
    sites.send(STEWARD, job(10));
    sites.wallErrorMillis[STEWARD] = HOUR;
    sites.elapseWithout(STEWARD, 24 * HOUR - 60_000);
    sites.elapse(1_000);
    sites.send(WEST, job(10));
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aPromptRetryIsPaidForOnceThoughAClockWasSlowByOverAPeriod() {
    payBetweenTwoRestartsWithASlowClock(30 * HOUR, 1_000);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  private void payBetweenTwoRestartsWithASlowClock(long slowMillis, long retryMillis) {
    passHours(1);
    sites.isolate(EAST);
    sites.wallErrorMillis[EAST] -= slowMillis;
    sites.elapseWithout(EAST, slowMillis + 60_000);
    sites.send(EAST, job(10));
    sites.wallErrorMillis[EAST] += slowMillis;
    sites.elapseWithout(EAST, retryMillis);
    sites.settle(WEST, job(10));
    sites.heal();
    sites.runUntilSettled();
  }

  @Test
  void anIdCostsOnceThoughItsFirstPayerWasSuspendedWhileTheStewardWasCutOff() {
    passHours(1);
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    passHours(1);
    sites.elapseUnevenly(EAST, 30 * HOUR, 0);
    sites.settle(WEST, job(10));
    passHours(1);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceThoughThatPayerWasSuspendedTwice() {
    passHours(1);
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    for (int suspension = 0; suspension < 2; suspension++) {
      passHours(1);
      sites.elapseUnevenly(EAST, 15 * HOUR, 0);
      sites.runUntilSettled();
    }
    sites.settle(WEST, job(10));
    passHours(10);
    sites.heal();
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.reload(STEWARD);
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  /** It pays on waking, before the third site has told it the time. */
  @Test
  void aRetryAfterItsPayersSuspensionIsPaidForOnce() {
    passHours(1);
    sites.isolate(STEWARD);
    passHours(1);
    sites.elapseUnevenly(EAST, 30 * HOUR, 0);
    sites.send(EAST, job(10));
    sites.settle(WEST, job(10));
    passHours(1);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceIfItsStewardIsOffForAnHourOfItsCut() {
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    passHours(15);
    sites.elapseWithout(STEWARD, HOUR);
    passHours(15);
    sites.send(WEST, job(10));
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, WEST})
  void anIdCostsOnceIfItsStewardOrItsSecondPayerIsOffForAllOfItsCut(int off) {
    passHours(1);
    sites.cutOff(1 << STEWARD | 1 << WEST);
    sites.send(EAST, job(10));
    sites.elapseWithout(off, 30 * HOUR);
    sites.send(WEST, job(10));
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceIfItsStewardAndItsFirstPayerAreOffInTurn() {
    useAgainBetweenTheirOutages();
    sites.heal();
    sites.deliver(EAST, STEWARD, Lane.BULK);
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceAfterThoseOutagesThoughNoThirdSiteIsInReach() {
    useAgainBetweenTheirOutages();
    healTheThirdSiteAfter(60_000);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceAfterThoseOutagesInAClusterOfTwoSites() {
    sites = new Sites(2, 50, new EvenSplit());
    buy();
    useAgainBetweenTheirOutages();
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void theRetryThatLooksTheSameIsReturnedOnceTheThirdSiteSpeaks() {
    retryBetweenRestartsWithClocksFarAhead();
    healTheThirdSiteAfter(60_000);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryUnderClocksFarAheadIsReturnedAsSoonAsBothPayersHaveReported() {
    retryBetweenRestartsWithClocksFarAhead();
    sites.isolate(WEST);
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aPlainDuplicateOfAReusedIdIsReturnedWhileAnotherSiteIsDown() {
    int down = 3;
    sites = new Sites(4, 50, new EvenSplit());
    buy();
    sites.isolate(down);
    payAfresh(EAST);
    passHours(30);
    sites.cutOff(1 << WEST | 1 << down);
    passHours(10);
    payAfresh(WEST);
    sites.isolate(down);
    pass(sites, 2, 1_000);
    payAfresh(STEWARD);
    pass(sites, 10, 60_000);
    long heldMeanwhile = sites.heldEverywhere(ACME);
    sites.heal();
    pass(sites, 2, 1_000);

    Invariants.check(sites.heldEverywhere(ACME) == 95, "it is returned once that site is back");
    assertThat(heldMeanwhile).isEqualTo(95);
  }

  private void payAfresh(int site) {
    Invariants.check(new Answer.Yes(5, site, false).equals(sites.settle(site, job(5))), "it pays");
  }

  @Test
  void noRefusalWaitsForThatSite() {
    retryBetweenRestartsWithClocksFarAhead();
    sites.isolate(WEST);
    sites.runUntilSettled();
    pass(sites, 1, 60_000);
    long inReach = sites.ledger(STEWARD).held(ACME) + sites.ledger(EAST).held(ACME);

    assertThat(sites.settle(STEWARD, new Request.Redeem(ACME, own("more"), inReach + 1)))
        .isEqualTo(No.CUT_OFF);
  }

  @Test
  void aRetryUnderClocksFarAheadCostsOnceThoughItsStewardIsLostFirst() {
    retryBetweenRestartsWithClocksFarAhead();
    sites.isolate(WEST);
    pass(sites, 5, 600_000);
    sites.isolate(STEWARD);
    sites.send(WEST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(heldOrWrittenOff()).isEqualTo(90);
  }

  private void retryBetweenRestartsWithClocksFarAhead() {
    passHours(1);
    sites.cutOff(1 << STEWARD | 1 << EAST);
    sites.send(EAST, job(10));
    for (int site : List.of(STEWARD, EAST)) {
      sites.wallErrorMillis[site] = 30 * HOUR;
      sites.elapseWithout(site, 1_000);
      sites.send(site, job(10));
    }
  }

  @Test
  void manyReportsThatWaitedAreAllBookedBeforeABalanceOrALookupIsGiven() {
    Key busy = Sites.key("busy");
    sites.settle(STEWARD, new Request.Purchase(busy, "busy", own("large order"), 30_000, STEWARD));
    sites.cutOff(1 << STEWARD | 1 << EAST);
    for (int site : List.of(STEWARD, EAST)) {
      passHours(30);
      for (int n = 0; n < 3_000; n++) {
        sites.send(site, new Request.Redeem(busy, own("job" + n), 1 + site));
      }
    }
    sites.isolate(WEST);
    sites.runUntilSettled();
    sites.heal();

    for (int round = 0; round < 2; round++) {
      Answer charge = sites.settle(STEWARD, new Request.Lookup(busy, own("job2999")));
      Answer balance = sites.settle(STEWARD, new Request.Balance(busy));
      if (round == 1 || charge != No.UNDECIDED) {
        assertThat(charge).isEqualTo(new Answer.Yes(2, EAST, true));
      }
      if (round == 1 || balance != No.UNDECIDED) {
        var total = (Answer.Balance) requireNonNull(balance);
        assertThat(total.heldBySite().stream().mapToLong(Long::longValue).sum()).isEqualTo(24_000);
      }
      pass(sites, 20, 10);
    }
  }

  private void useAgainBetweenTheirOutages() {
    passHours(1);
    sites.cutOff(1 << STEWARD | 1 << EAST);
    sites.send(EAST, job(10));
    sites.elapseWithout(STEWARD, 30 * HOUR);
    sites.send(STEWARD, job(10));
    sites.elapseWithout(EAST, 30 * HOUR);
  }

  @Test
  void anIdCostsOnceIfItsStewardHasAHundredOutagesInItsCut() {
    passHours(1);
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    for (int outage = 0; outage < 100; outage++) {
      sites.elapseWithout(STEWARD, 60_000);
      sites.elapse(HOUR / 3);
      if (outage == 60) {
        sites.send(WEST, new Request.Redeem(ACME, own("other"), 1));
        sites.send(EAST, new Request.Redeem(ACME, own("other"), 1));
      }
    }
    sites.send(WEST, job(10));
    sites.reload(STEWARD);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(89);
  }

  @Test
  void aRetryIsPaidForOnceThoughItsStewardWasOffAndItsPayerRestartsWithAClockFarAhead() {
    passHours(1);
    sites.cutOff(1 << STEWARD | 1 << EAST);
    sites.elapseWithout(STEWARD, 42 * HOUR);
    sites.send(EAST, job(10));
    sites.wallErrorMillis[EAST] = 1_000 * HOUR;
    sites.elapseWithout(EAST, 1_000);
    sites.heal();
    sites.runUntilSettled();
    passHours(19);
    sites.settle(WEST, job(10));

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryIsPaidForOnceThoughEverySiteRestartsWithItsWallClockDaysAhead() {
    passHours(1);
    sites.settle(EAST, job(10));
    sites.wallMillis += 100 * HOUR;
    List.of(STEWARD, EAST, WEST).forEach(site -> sites.elect(site, sites.topology));
    passHours(1);
    sites.settle(WEST, job(10));

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aLateRetryAndASmallerChargeInItsCutCostTheLargerAmount() {
    sites = new Sites(4, 50, new EvenSplit());
    buy();
    passHours(1);
    sites.settle(3, job(10));
    sites.isolate(WEST);
    sites.send(WEST, job(10));
    sites.elapseUnevenly(WEST, 30 * HOUR, 0);
    sites.settle(EAST, job(7));
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aLargerPaymentIsRememberedForItsOwnPeriod() {
    sites = new Sites(4, 50, new EvenSplit());
    buy();
    sites.settle(EAST, job(5));
    passHours(10);
    sites.settle(WEST, job(10));
    passHours(20);
    sites.settle(3, job(10));

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryIsPaidForOnceThoughItsSiteAndItsStewardWereBothSuspendedInACut() {
    retryBetweenTwoSuspensions();
    sites.heal();
    sites.deliver(EAST, STEWARD, Lane.BULK);
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryAfterTwoSuspensionsIsPaidForOnceThoughAThirdSitesHealIsNoticedASecondLater() {
    retryBetweenTwoSuspensions();
    healTheThirdSiteAfter(1_000);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryAfterTwoSuspensionsIsPaidForOnceThoughAThirdSitesHealIsNoticedAMinuteLater() {
    retryBetweenTwoSuspensions();
    healTheThirdSiteAfter(60_000);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryAfterTwoSuspensionsIsPaidForOnceWithoutAThirdSite() {
    sites = new Sites(2, 50, new EvenSplit());
    buy();
    retryBetweenTwoSuspensions();
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryIsPaidForOnceWithoutAThirdSiteThoughTheStewardWasSuspendedFirst() {
    sites = new Sites(2, 50, new EvenSplit());
    buy();
    passHours(1);
    sites.isolate(EAST);
    sites.elapseUnevenly(STEWARD, 30 * HOUR, 0);
    sites.send(STEWARD, job(10));
    sites.send(EAST, job(10));
    sites.elapseUnevenly(EAST, 40 * HOUR, 0);
    sites.reload(STEWARD);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryAfterTwoSuspensionsIsPaidForOnceThoughTheWallClocksStoodStill() {
    sites = new Sites(2, 50, new EvenSplit());
    buy();
    passHours(1);
    sites.isolate(EAST);
    sites.wallErrorMillis[EAST] = -30 * HOUR;
    sites.elapseUnevenly(EAST, 30 * HOUR, 0);
    sites.send(STEWARD, job(10));
    sites.send(EAST, job(10));
    sites.wallErrorMillis[STEWARD] = -30 * HOUR;
    sites.elapseUnevenly(STEWARD, 30 * HOUR, 0);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  /** One of the two is stepped, or both at once. */
  @ParameterizedTest
  @CsvSource({"30, 0", "0, 30", "30, 30"})
  void anIdCostsOnceThoughWallClocksLeapInItsCut(int stewardsHours, int payersHours) {
    sites = new Sites(2, 50, new EvenSplit());
    buy();
    passHours(1);
    sites.isolate(EAST);
    sites.send(EAST, job(10));
    passHours(15);
    sites.wallErrorMillis[STEWARD] = stewardsHours * HOUR;
    sites.wallErrorMillis[EAST] = payersHours * HOUR;
    passHours(15);
    sites.send(STEWARD, job(10));
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceThoughEachWallClockLeapsInTurn() {
    sites = new Sites(2, 50, new EvenSplit());
    buy();
    passHours(1);
    sites.isolate(EAST);
    sites.wallErrorMillis[EAST] = 30 * HOUR;
    sites.send(EAST, job(10));
    passHours(30);
    sites.send(STEWARD, job(10));
    sites.wallErrorMillis[STEWARD] = 30 * HOUR;
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  private void retryBetweenTwoSuspensions() {
    passHours(1);
    sites.cutOff(1 << STEWARD | 1 << EAST);
    sites.elapseUnevenly(EAST, 30 * HOUR, 0);
    sites.send(STEWARD, job(10));
    sites.send(EAST, job(10));
    sites.elapseUnevenly(STEWARD, 30 * HOUR, 0);
  }

  private void healTheThirdSiteAfter(long millis) {
    sites.isolate(WEST);
    sites.runUntilSettled();
    pass(sites, 1, millis);
    sites.reload(STEWARD);
    sites.heal();
    sites.runUntilSettled();
  }

  /** Its wall clock stands still too, and it may have a new leader when it wakes. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void aRetryIsPaidForOnceThoughASiteWokeFromSuspensionInsideItsCut(int sleeper, boolean elects) {
    passHours(1);
    sites.isolate(sleeper);
    sites.elapseUnevenly(sleeper, 30 * HOUR, 0);
    if (elects) {
      sites.elect(sleeper, sites.topology);
    }
    sites.settle(sleeper, job(10));
    sites.settle(WEST, job(10));
    passHours(40);
    sites.heal();
    while (sites.deliver(WEST, STEWARD, Lane.BULK, 0)) {
      sites.reload(STEWARD);
    }
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aRetryIsPaidForOnceThoughAWokenSiteReportsBeforeItHasHeardTheTime() {
    passHours(1);
    sites.isolate(EAST);
    sites.elapseUnevenly(EAST, 30 * HOUR, 0);
    sites.send(EAST, job(10));
    sites.settle(WEST, job(10));
    sites.heal();
    sites.deliver(EAST, STEWARD, Lane.BULK);
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceThoughItsFirstPayerWasThenSuspendedInACut() {
    passHours(1);
    sites.isolate(EAST);
    sites.send(EAST, job(10));
    sites.elapseUnevenly(EAST, 30 * HOUR, 0);
    sites.settle(WEST, job(10));
    passHours(1);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceThoughACutHeldUpTheReportOfAGrantForIt() {
    takeAGrantAsACutBegins();
    passHours(30);
    sites.heal();
    passHours(1);
    sites.settle(WEST, job(7));
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(70);
  }

  /** The new use is paid from local rights, or from another grant. */
  @ParameterizedTest
  @ValueSource(ints = {7, 30})
  void anIdCostsOnceIfItIsChargedAgainWhileThatGrantIsOpen(int units) {
    takeAGrantAsACutBegins();
    passHours(30);
    assertThat(sites.settle(WEST, job(units))).isEqualTo(new Answer.Yes(units, WEST, false));
    sites.reload(STEWARD);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(70);
  }

  private void takeAGrantAsACutBegins() {
    passHours(1);
    Pending first = sites.send(EAST, job(30));
    for (int hop = 0; hop < 2; hop++) {
      sites.deliver(EAST, STEWARD, Lane.URGENT);
      sites.deliver(STEWARD, WEST, Lane.URGENT);
      sites.deliver(WEST, STEWARD, Lane.URGENT);
    }
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    assertThat(first.isYes()).isTrue();
    sites.isolate(EAST);
  }

  @Test
  void aGrantThatWaitsOutACutOfDaysAndItsRetryElsewhereCostOnce() {
    passHours(1);
    Pending first = sites.send(EAST, job(30));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    for (int hour = 0; hour < 30; hour++) {
      sites.elapse(HOUR);
      sites.deliver(STEWARD, WEST, Lane.URGENT);
      sites.deliver(WEST, STEWARD, Lane.URGENT);
    }
    Pending retry = sites.send(STEWARD, job(30));
    sites.runUntilSettled();

    assertThat(List.of(first, retry)).allMatch(Pending::isYes);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(70);
  }

  @Test
  void aLateReportAnswersAnAskForOtherUnits() {
    passHours(1);
    sites.isolate(EAST);
    sites.send(EAST, job(10));
    passHours(30);
    sites.heal();
    Pending again = sites.send(WEST, job(85));
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.deliver(EAST, STEWARD, Lane.BULK);
    sites.runUntilSettled();

    assertThat(again.answer).isEqualTo(No.ID_REUSED);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdCostsOnceThoughANewLeaderTakesTheBacklog() {
    passHours(1);
    sites.isolate(STEWARD);
    sites.elapseWithout(STEWARD, 2_000);
    sites.send(EAST, job(10));
    passHours(30);
    sites.send(WEST, job(10));
    sites.heal();
    passHours(1);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void aDuplicateIsListedThoughItsStewardIsFencedOnlyAfterItsPeriod() {
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    sites.send(WEST, job(10));
    passHours(30);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    long held = sites.ledger(EAST).held(ACME) + sites.ledger(WEST).held(ACME);
    assertThat(held + sites.ledger(EAST).writtenOff(0).losses().getFirst().units()).isEqualTo(90);
  }

  @Test
  void aDuplicateIsListedAtALateFenceThoughItsPayersDisksFilledMeanwhile() {
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    sites.send(WEST, job(10));
    passHours(30);
    sites.disksFull = true;
    passHours(1);
    sites.disksFull = false;
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    long held = sites.ledger(EAST).held(ACME) + sites.ledger(WEST).held(ACME);
    assertThat(held + sites.ledger(EAST).writtenOff(0).losses().getFirst().units()).isEqualTo(90);
  }

  @ParameterizedTest
  @CsvSource({"1, 7", "2, 7", "1, 10", "2, 10"})
  void aDuplicateIsReturnedThoughOneOfItsPayersHasBeenSentTheIdAgain(int payer, int units) {
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    sites.send(WEST, job(10));
    passHours(30);
    sites.disksFull = true;
    passHours(1);
    sites.disksFull = false;
    sites.send(payer, job(units));
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(heldOrWrittenOff()).isEqualTo(90);
  }

  @Test
  void aDuplicateCostsOnceThoughItsPayersDisksAreStillFullAtTheFence() {
    hideADuplicateAmongManyCharges();
    sites.send(EAST, new Request.Fence(STEWARD, false));
    for (int round = 0; round < 100; round++) {
      sites.runUntilSettled();
      sites.confirm(EAST, WEST, Lane.BULK);
      sites.confirm(WEST, EAST, Lane.BULK);
    }
    sites.disksFull = false;
    passHours(1);

    assertThat(heldOrWrittenOff()).isEqualTo(90);
  }

  @Test
  void aDuplicateAmongManyChargesIsReturnedAfterAFence() {
    hideADuplicateAmongManyCharges();
    sites.disksFull = false;
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(heldOrWrittenOff()).isEqualTo(90);
  }

  private void hideADuplicateAmongManyCharges() {
    Key busy = Sites.key("busy");
    sites.settle(STEWARD, new Request.Purchase(busy, "busy", own("large order"), 100_000, STEWARD));
    sites.isolate(STEWARD);
    for (int site : List.of(EAST, WEST)) {
      for (int n = 0; n < 2_000; n++) {
        sites.send(site, n == 1_000 ? job(10) : new Request.Redeem(busy, own(site + "-" + n), 1));
      }
    }
    passHours(30);
    sites.disksFull = true;
    passHours(1);
  }

  @Test
  void fullDisksForgetNoIdInACutThatEndsWithAFence() {
    passHours(50);
    sites.isolate(STEWARD);
    for (int use = 0; use < 3; use++) {
      sites.send(use == 1 ? EAST : WEST, job(5));
      passHours(20);
      sites.send(use == 0 ? WEST : EAST, job(5));
      passHours(40);
    }
    sites.disksFull = true;
    passHours(1);
    sites.disksFull = false;
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(heldOrWrittenOff()).isEqualTo(95);
  }

  @Test
  void aDuplicateIsReturnedAfterFullDisksAndAFenceThoughTheFirstChargeHadReachedTheSteward() {
    sites.settle(WEST, job(10));
    passHours(1);
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    passHours(30);
    sites.disksFull = true;
    passHours(1);
    sites.disksFull = false;
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(heldOrWrittenOff()).isEqualTo(90);
  }

  @Test
  void aDuplicateIsReturnedAfterAFenceThoughAPayerHasReplayedItSince() {
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    sites.send(WEST, job(10));
    passHours(30);
    sites.send(WEST, job(10));
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    long held = sites.ledger(EAST).held(ACME) + sites.ledger(WEST).held(ACME);
    assertThat(held + sites.ledger(EAST).writtenOff(0).losses().getFirst().units()).isEqualTo(90);
  }

  @Test
  void aDuplicateIsReturnedAfterAFenceThoughBothPayersWereSentTheIdAgain() {
    long before = sites.ledger(EAST).held(ACME) + sites.ledger(WEST).held(ACME);
    sites.isolate(STEWARD);
    for (int units : List.of(3, 5)) {
      sites.send(EAST, job(units));
      sites.send(WEST, job(units));
      passHours(30);
    }
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    Invariants.check(heldOrWrittenOff() == 97, "the duplicates are returned or listed");
    assertThat(sites.ledger(EAST).held(ACME) + sites.ledger(WEST).held(ACME)).isEqualTo(before - 3);
  }

  @Test
  void aDuplicateIsReturnedAfterAFenceThoughAPayerWasSuspended() {
    sites = new Sites(4, 50, new EvenSplit());
    buy();
    passHours(1);
    sites.send(WEST, job(10));
    sites.send(3, job(10));
    sites.cutOff(1 << STEWARD | 1 << WEST);
    passHours(60);
    sites.elapseUnevenly(WEST, 60 * HOUR, 0);
    sites.send(WEST, job(10));
    sites.send(3, job(10));
    sites.isolate(STEWARD);
    passHours(1);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(heldOrWrittenOff() + sites.ledger(3).held(ACME)).isEqualTo(90);
  }

  /** What the survivors hold, and what an operator may credit. */
  private long heldOrWrittenOff() {
    return sites.ledger(EAST).held(ACME)
        + sites.ledger(WEST).held(ACME)
        + sites.ledger(EAST).writtenOff(0).losses().getFirst().units();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void duplicatesMadeWhileSitesRestateAreNotBothReturnedAndListed(int rounds) {
    sites.isolate(STEWARD);
    sites.send(WEST, job(10));
    passHours(30);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    for (int round = 0; round < rounds; round++) {
      passOn(WEST, EAST, Lane.ALL);
      passOn(EAST, WEST, Lane.ALL);
    }
    sites.send(EAST, job(7));
    sites.send(WEST, job(7));
    for (int round = 0; round < 4; round++) {
      passOn(EAST, WEST, Lane.ALL);
      passOn(WEST, EAST, List.of(Lane.BULK));
    }
    sites.runUntilSettled();

    assertThat(heldOrWrittenOff()).isEqualTo(90);
  }

  /** The first charge's report was free to leave, but the steward cannot know of the second. */
  @Test
  void aRetryWhileSitesRestateIsReturnedAndNotJustListed() {
    for (int rounds = 0; rounds < 8; rounds++) {
      sites = new Sites(3, 50, new EvenSplit());
      buy();
      long before = sites.ledger(EAST).held(ACME) + sites.ledger(WEST).held(ACME);
      sites.send(WEST, job(4));
      sites.isolate(STEWARD);
      sites.send(EAST, new Request.Fence(STEWARD, false));
      for (int round = 0; round < rounds; round++) {
        passOn(WEST, EAST, Lane.ALL);
        passOn(EAST, WEST, Lane.ALL);
      }
      sites.send(EAST, job(4));
      for (int round = 0; round < 4; round++) {
        passOn(WEST, EAST, Lane.ALL);
        passOn(EAST, WEST, List.of(Lane.URGENT));
      }
      sites.runUntilSettled();

      Invariants.check(heldOrWrittenOff() == 96, "the duplicate is returned or listed");
      assertThat(sites.ledger(EAST).held(ACME) + sites.ledger(WEST).held(ACME))
          .as("after %d rounds", rounds)
          .isEqualTo(before - 4);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void anIdCostsOnceThoughACutWhileSitesRestateHeldUpItsFirstReport(int rounds) {
    passHours(1);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    for (int round = 0; round < rounds; round++) {
      passOn(WEST, EAST, Lane.ALL);
      passOn(EAST, WEST, Lane.ALL);
    }
    sites.send(WEST, job(10));
    sites.cutOff(1 << STEWARD | 1 << WEST);
    passHours(30);
    sites.send(EAST, job(7));
    sites.isolate(STEWARD);
    sites.runUntilSettled();

    assertThat(heldOrWrittenOff()).isEqualTo(90);
  }

  private void passOn(int from, int to, List<Lane> lanes) {
    lanes.forEach(lane -> sites.deliver(from, to, lane));
    sites.confirm(from, to, Lane.URGENT);
  }

  /** The heir, or else a witness, hears of the steward's payment only after its period. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << EAST})
  void anIdThatALostStewardToldOfLateCostsOnce(int stillCutOff) {
    sites.isolate(STEWARD);
    sites.send(STEWARD, job(10));
    passHours(30);
    sites.cutOff(stillCutOff);
    passHours(1);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();
    sites.settle(WEST, job(10));
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anIdChargedOnBothSidesOfAnHeirsLongCutCostsTheLarger() {
    passHours(1);
    sites.cutOff(1 << STEWARD | 1 << WEST);
    sites.send(EAST, new Request.Fence(STEWARD, true));
    sites.send(EAST, job(10));
    passHours(30);
    sites.send(WEST, job(7));
    sites.isolate(STEWARD);
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void anHeirsRetryIsReturnedAfterACutOfDays() {
    passHours(1);
    sites.settle(WEST, job(10));
    pass(sites, 3, 600_000);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    passHours(1);
    sites.cutOff(1 << STEWARD | 1 << WEST);
    sites.send(EAST, job(10));
    passHours(56);
    sites.send(WEST, job(7));
    sites.isolate(STEWARD);
    sites.runUntilSettled();
    passHours(1);

    assertThat(heldOrWrittenOff()).isEqualTo(90);
  }

  /** Any of four survivors pay before the fence, any others retry, and the first are cut off. */
  @Test
  void eachUseCostsOnceAcrossAFenceWhoeverPaysAndRetries() {
    for (int roles = 0; roles < 81; roles++) {
      int first = 0;
      int retrying = 0;
      for (int site = 1, rest = roles; site <= 4; site++, rest /= 3) {
        first |= rest % 3 == 1 ? 1 << site : 0;
        retrying |= rest % 3 == 2 ? 1 << site : 0;
      }
      int again = 1 + roles % 4;
      if (first != 0) {
        assertThat(costAcrossAFence(first, retrying, again))
            .as("first %s, retrying %s, again at %d", first, retrying, again)
            .isEqualTo((first & ~(1 << EAST)) == 0 ? 8 : 4);
      }
    }
  }

  private long costAcrossAFence(int first, int retrying, int again) {
    sites = new Sites(5, 50, new EvenSplit());
    buy();
    payAt(first);
    pass(sites, 3, 600_000);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    passHours(1);
    sites.cutOff(1 << STEWARD | (first & ~(1 << EAST)));
    payAt(retrying);
    passHoursFinely(56);
    payAt(1 << again);
    sites.isolate(STEWARD);
    passHours(1);
    return 100 - sites.heldEverywhere(ACME);
  }

  private void payAt(int payers) {
    for (int site = 0; site < sites.count(); site++) {
      if ((payers >> site & 1) != 0) {
        assertThat(sites.settle(site, job(4))).isInstanceOf(Answer.Yes.class);
      }
    }
  }

  @Test
  void aLateRetryCostsTheLargestAmountThoughTheHeirsOwnPaymentWasVoid() {
    assertThat(costOfALateRetry(6, /* heirUsesItAgain= */ false)).isEqualTo(6);
  }

  @Test
  void oneOfTheSameAmountCostsOnceThoughTheHeirHasUsedTheIdAgain() {
    assertThat(costOfALateRetry(5, /* heirUsesItAgain= */ true)).isEqualTo(5);
  }

  @Test
  void aLargerDuplicateCostsOnceThoughTheHeirHasUsedTheIdAgain() {
    assertThat(costOfALateRetry(6, /* heirUsesItAgain= */ true)).isEqualTo(6);
  }

  /** The heir's payment of five units gives way to another before the fence. */
  private long costOfALateRetry(long units, boolean heirUsesItAgain) {
    sites = new Sites(4, 50, new EvenSplit());
    buy();
    sites.send(3, job(units));
    sites.send(EAST, job(5));
    sites.deliver(3, STEWARD, Lane.BULK);
    passHours(3);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    passHours(17);
    sites.cutOff(1 << STEWARD | 1 << WEST);
    sites.send(WEST, job(units));
    passHours(14);
    if (heirUsesItAgain) {
      passHours(20);
      sites.send(EAST, job(1));
    }
    sites.isolate(STEWARD);
    sites.runUntilSettled();
    return 100 - sites.heldEverywhere(ACME);
  }

  @Test
  void aNewUseAPeriodAfterAFenceIsNeitherListedNorFree() {
    sites.isolate(STEWARD);
    sites.send(EAST, job(10));
    passHours(30);
    sites.send(WEST, job(10));
    passHours(30);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    passHoursFinely(30);
    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Answer.Yes(5, EAST, false));

    assertThat(sites.ledger(EAST).writtenOff(0).losses().getFirst().units())
        .isEqualTo(sites.ledger(STEWARD).held(ACME));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(85);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, EAST, 3})
  void aRetryLateInTheDayOfAFenceIsPaidForOnceAfterACutOfDays(int firstPayer) {
    assertThat(chargedAcrossAFenceAndACutOf(100, firstPayer)).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, EAST, 3})
  void aRetryLateInTheDayOfAFenceIsPaidForOnceAfterACutOfTwoHours(int firstPayer) {
    assertThat(chargedAcrossAFenceAndACutOf(2, firstPayer)).isEqualTo(10);
  }

  @Test
  void aRetryLateInTheDayOfAFenceIsPaidForOnceAfterACutOfFiveHours() {
    assertThat(chargedAcrossAFenceAndACutOf(5, 3)).isEqualTo(10);
  }

  /** The steward is fenced just after the first payment, and the cut begins 23 hours later. */
  private static long chargedAcrossAFenceAndACutOf(int hours, int firstPayer) {
    var sites = new Sites(4, 50, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 1_000, STEWARD));
    sites.settle(firstPayer, job(10));
    pass(sites, 2, HOUR / 4);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();
    long before = sites.heldEverywhere(ACME);
    pass(sites, 23, HOUR);
    sites.cutOff(1 << STEWARD | 1 << WEST);
    if (!sites.send(WEST, job(10)).isYes()) {
      throw new IllegalStateException("the retry found no rights");
    }
    pass(sites, hours, HOUR);
    sites.isolate(STEWARD);
    sites.runUntilSettled();
    return 10 + before - sites.heldEverywhere(ACME);
  }

  @Test
  void whatACutKeptIsForgottenAPeriodAfterTheHeal() {
    sites.settle(EAST, job(10));
    sites.isolate(WEST);
    passHours(60);
    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("job")))).isEqualTo(No.UNDECIDED);
    sites.heal();
    passHoursFinely(30);

    assertThat(sites.remembers(STEWARD, own("job").key())).isFalse();
    assertThat(sites.remembers(EAST, own("job").key())).isFalse();
  }

  @Test
  void fullDisksForgetNoIdBehindABacklog() {
    sites.settle(EAST, job(10));
    sites.settle(EAST, new Request.Redeem(ACME, own("single"), 1));
    assertThat(sites.send(WEST, job(10)).isYes()).isTrue();
    sites.disksFull = true;
    for (int hour = 0; hour < 100; hour++) {
      sites.elapse(HOUR);
      sites.runUntilQuiet(List.of(Lane.URGENT));
      for (int holder : List.of(EAST, WEST)) {
        Lane.ALL.forEach(lane -> sites.confirm(holder, STEWARD, lane));
        sites.confirm(holder, EAST + WEST - holder, Lane.URGENT);
        sites.reload(holder);
      }
    }
    assertThat(sites.remembers(EAST, own("single").key())).isTrue();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(89);
  }

  @Test
  void aStewardWithAShorterPeriodKeepsToTheLongestOfTheSites() {
    sites.setRetention(STEWARD, 3600);
    sites.settle(EAST, job(10));
    passHours(20);
    assertThat(sites.settle(WEST, job(10))).isInstanceOf(Answer.Yes.class);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  /** The shorter period's news takes the urgent lane, and so overtakes the backlog. */
  @Test
  void aRetryIsPaidForOnceThoughThePeriodIsShortenedInItsCut() {
    passHours(1);
    sites.isolate(EAST);
    pass(sites, 10, 60_000);
    sites.send(EAST, job(10));
    sites.send(STEWARD, job(10));
    sites.send(EAST, new Request.Redeem(ACME, own("single"), 1));
    shortenThePeriodAndHeal();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(89);
    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("single"))))
        .isInstanceOf(Answer.Yes.class);
  }

  @Test
  void aRetryIsPaidForOnceThoughItsFirstReportCameLateAndThePeriodIsShortened() {
    passHours(1);
    sites.cutOff(1 << EAST | 1 << WEST);
    sites.send(EAST, job(10));
    sites.send(WEST, job(10));
    passHours(2);
    sites.isolate(EAST);
    pass(sites, 2, 1_000);
    shortenThePeriodAndHeal();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  private void shortenThePeriodAndHeal() {
    List.of(STEWARD, EAST, WEST).forEach(site -> sites.setRetention(site, 40));
    sites.elapse(1_000);
    sites.heal();
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.elapse(1_000);
    sites.runUntilSettled();
  }

  @Test
  void whileConnectedAChargedIdIsNotToldInsufficientForMoreUnits() {
    assertThat(sites.send(EAST, job(10)).isYes()).isTrue();
    Pending again = sites.send(WEST, job(101));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.runUntilQuiet();

    assertThat(again.answer).isEqualTo(No.ID_REUSED);
  }

  @Test
  void aNewIdIsToldInsufficientThoughPurchasesKeepCrossingTheRecalls() {
    Pending tooLarge = sites.send(WEST, job(1_000));
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    for (int trip = 0; trip < 3; trip++) {
      sites.elapse(50);
      List.of(EAST, WEST).forEach(holder -> sites.deliver(STEWARD, holder, Lane.URGENT));
      sites.send(EAST, new Request.Purchase(ACME, "acme", sites.minted("m" + trip, EAST), 1, EAST));
      List.of(EAST, WEST).forEach(holder -> sites.deliver(holder, STEWARD, Lane.URGENT));
      sites.reload(STEWARD);
    }

    assertThat(tooLarge.answer).isEqualTo(No.INSUFFICIENT);
  }
}
