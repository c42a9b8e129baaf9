package dev.escrow.ledger;

import static dev.escrow.ledger.model.Request.HoldCall.Action.CAPTURE;
import static dev.escrow.ledger.model.Request.HoldCall.Action.EXTEND;
import static dev.escrow.ledger.model.Request.HoldCall.Action.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.HoldCall;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A minted ID makes one hold and one charge, whichever of their records is forgotten first. */
class HeldIdsTest {
  private static final int SITE = 0;
  private static final Key ACME = Sites.key("acme");
  private static final int HOUR = 3_600;
  private static final int DAY = 24 * HOUR;

  /** When the site moves to the second version. */
  enum Upgraded {
    BEFORE_BOTH_CALLS,
    BETWEEN_THE_CALLS,
    AFTER_BOTH_CALLS
  }

  private final Sites sites = new Sites(1, 50, new NoLoans());
  private RequestId job = sites.minted("job", SITE);

  HeldIdsTest() {
    sites.version = ProtocolVersion.FIRST;
    sites.settle(SITE, new Request.Purchase(ACME, "name", sites.minted("order", SITE), 100, SITE));
  }

  @ParameterizedTest
  @EnumSource
  void aLateCaptureAddsNoChargeToARedemptionThatFollowedItsHold(Upgraded when) {
    inTurn(when, this::hold, this::redeem);
    pass(3 * DAY);

    assertChargedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void aLateCaptureAddsNoChargeToARedemptionThatPrecededItsHold(Upgraded when) {
    inTurn(when, this::redeem, this::hold);
    pass(3 * DAY);

    assertChargedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void anExtendedHoldCarriesTheChargeAndLetsItsRecordGo(Upgraded when) {
    inTurn(when, this::hold, this::redeem);
    pass(2 * DAY);
    call(EXTEND, Request.MAX_HOLD_SECONDS);
    pass(6 * DAY);

    assertThat(sites.remembers(SITE, job.key())).isFalse();
    assertChargedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void aLateCaptureOfACancelledIdIsRefused(Upgraded when) {
    inTurn(when, this::hold, () -> sites.settle(SITE, new Request.Cancel(ACME, job)));
    pass(3 * DAY);

    assertThat(call(CAPTURE, 30)).isEqualTo(No.CANCELLED);
  }

  @ParameterizedTest
  @EnumSource
  void aLateCaptureOfAnUnusedIdIsChargedThoughItsNeighboursWereRedeemed(Upgraded when) {
    inTurn(when, this::hold, () -> sites.settle(SITE, new Redeem(ACME, neighbour(), 1)));
    pass(3 * DAY);

    assertThat(call(CAPTURE, 30)).isInstanceOf(Yes.class);
    assertThat(sites.ledger(SITE).held(ACME)).isEqualTo(69);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCaptureIsExpiredIfTheFirstVersionMayHaveForgottenItsCharge(boolean extended) {
    hold();
    redeem();
    pass(2 * DAY);
    upgrade();
    if (extended) {
      call(EXTEND, Request.MAX_HOLD_SECONDS);
    }

    assertThat(call(CAPTURE, 30)).isEqualTo(No.EXPIRED);
    assertThat(call(RELEASE, 0)).isInstanceOf(Yes.class);
    assertThat(sites.ledger(SITE).held(ACME)).isEqualTo(70);
  }

  @Test
  @ExpectedToFail(
      value = "version 11 has forgotten what would tell this ID from a charged one",
      withExceptions = KnownBug.class)
  void anUnusedIdIsCapturedThoughTheFirstVersionHasForgottenItsNeighbours() {
    hold();
    sites.settle(SITE, new Redeem(ACME, neighbour(), 1));
    pass(2 * DAY);
    upgrade();

    assertThat(KnownBug.showsAs(No.EXPIRED, call(CAPTURE, 30))).isInstanceOf(Yes.class);
  }

  @Test
  void fullDisksForgetTheIdsThatAnUntrackedHoldHadKept() {
    inTurn(Upgraded.AFTER_BOTH_CALLS, this::hold, this::redeem);
    pass(2 * DAY);
    sites.disksFull = true;
    pass(HOUR);

    assertThat(sites.remembers(SITE, job.key())).isFalse();
    assertThat(call(CAPTURE, 30)).isEqualTo(No.EXPIRED);
  }

  @ParameterizedTest
  @EnumSource
  void aLongerRetentionPeriodLetsNoIdMakeASecondHold(Upgraded when) {
    inTurn(when, this::hold, () -> call(RELEASE, 0));
    pass(2 * DAY);
    sites.setRetention(SITE, 30 * DAY);

    assertThat(hold()).isEqualTo(No.EXPIRED);
  }

  @Test
  void norAnIdWhoseHoldTheFirstVersionHadForgotten() {
    hold();
    call(RELEASE, 0);
    pass(2 * DAY);
    upgrade();
    sites.setRetention(SITE, 30 * DAY);

    assertThat(hold()).isEqualTo(No.EXPIRED);
  }

  @ParameterizedTest
  @EnumSource
  void anIdThatWasMintedAheadOfTimeMakesOneHoldUnderAShortPeriod(Upgraded when) {
    sites.setRetention(SITE, 600);
    job = new RequestId(job.key(), SITE, sites.wallMillis + 2_000L * HOUR);
    inTurn(when, this::hold, () -> call(RELEASE, 0));

    assertThatItMakesNoSecondHoldWithin(6 * HOUR);
  }

  @Test
  void soDoesAnIdFromAClockThatWasDaysAhead() {
    upgrade();
    sites.wallErrorMillis[SITE] = 3_000L * DAY;
    job = new RequestId(job.key(), SITE, sites.wallMillis + 3_000L * DAY);
    assertThat(hold()).isInstanceOf(Yes.class);
    call(RELEASE, 0);
    sites.wallErrorMillis[SITE] = 0;

    assertThatItMakesNoSecondHoldWithin(3 * DAY);
    assertThat(sites.settle(SITE, Redeem.hold(ACME, neighbour(), 1, 60))).isInstanceOf(Yes.class);
  }

  @Test
  void aMomentOfAFastClockAfterTheUpgradeExpiresNoFreshHold() {
    hold();
    upgrade();
    sites.wallErrorMillis[SITE] = 2_000L * DAY;
    sites.elapse(2_000);
    sites.wallErrorMillis[SITE] = 0;
    sites.elapse(2_000);

    var fresh = Redeem.hold(ACME, sites.minted("fresh", SITE), 1, 60);
    assertThat(sites.settle(SITE, fresh)).isInstanceOf(Yes.class);
  }

  private void assertThatItMakesNoSecondHoldWithin(int seconds) {
    for (int step = 0; step < 72; step++) {
      sites.elapse(1000L * seconds / 72);
      hold();
      assertThat(sites.ledger(SITE).reserved(ACME)).isZero();
    }
  }

  private void assertChargedOnce() {
    assertThat(call(CAPTURE, 20)).isEqualTo(No.ID_REUSED);
    assertThat(call(CAPTURE, 30)).isInstanceOf(Yes.class);
    assertThat(sites.ledger(SITE).held(ACME)).isEqualTo(70);
    assertThat(sites.ledger(SITE).reserved(ACME)).isZero();
  }

  private void inTurn(Upgraded when, Runnable first, Runnable second) {
    if (when == Upgraded.BEFORE_BOTH_CALLS) {
      upgrade();
    }
    first.run();
    if (when == Upgraded.BETWEEN_THE_CALLS) {
      upgrade();
    }
    second.run();
    upgrade();
  }

  private void upgrade() {
    sites.version = ProtocolVersion.SECOND;
    sites.elapse(0);
  }

  private void pass(int seconds) {
    for (int hour = 0; hour < seconds / HOUR; hour++) {
      sites.elapse(1000L * HOUR);
      sites.reload(SITE);
    }
  }

  private RequestId neighbour() {
    return new RequestId(Sites.key("neighbour"), SITE, job.mintedMillis());
  }

  private @Nullable Answer hold() {
    return sites.settle(SITE, Redeem.hold(ACME, job, 50, Request.MAX_HOLD_SECONDS));
  }

  private void redeem() {
    assertThat(sites.settle(SITE, new Redeem(ACME, job, 30))).isEqualTo(new Yes(30, SITE, false));
  }

  private @Nullable Answer call(HoldCall.Action action, long amount) {
    return sites.settle(SITE, new HoldCall(ACME, job, SITE, action, amount));
  }
}
