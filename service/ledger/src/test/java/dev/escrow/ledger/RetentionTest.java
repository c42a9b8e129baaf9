package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Objections;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The end of the retention period, with wrong clocks or while something is still open. */
class RetentionTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final long HOUR = 3_600_000;

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  private void buy(String id, long units) {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own(id), units, STEWARD));
  }

  private static Request job(long units) {
    return new Request.Redeem(ACME, own("job"), units);
  }

  /** The steward grants EAST 30 of 100, and EAST is cut off before it hears. */
  private void grantToEastAndCutItOff() {
    buy("first", 100);
    sites.send(EAST, job(30));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    for (int hop = 0; hop < 2; hop++) {
      sites.deliver(STEWARD, WEST, Lane.URGENT);
      sites.deliver(WEST, STEWARD, Lane.URGENT);
    }
    sites.isolate(EAST);
  }

  @Test
  void aGrantWithdrawnAfterADayDoesNotRefundTheRetryThatPaidElsewhere() {
    grantToEastAndCutItOff();
    buy("second", 200);
    assertThat(sites.send(WEST, job(30)).isYes()).as("from local rights").isTrue();
    sites.runUntilQuiet();
    sites.elapse(25 * HOUR);
    sites.heal();
    sites.runUntilQuiet();
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(270);
  }

  private void shareAGrantAndCutOffEastsConfirmation() {
    buy("first", 100);
    Pending east = sites.send(EAST, job(30));
    Pending west = sites.send(WEST, job(30));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    sites.isolate(EAST);
    sites.runUntilQuiet();
    assertThat(List.of(east, west)).allMatch(Pending::isYes);
  }

  @Test
  void aSharedGrantConfirmedADayLateLeavesTheRestRedeemable() {
    shareAGrantAndCutOffEastsConfirmation();
    sites.elapse(25 * HOUR);
    sites.heal();
    sites.runUntilQuiet();
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(70);
    assertThat(sites.settle(WEST, new Request.Redeem(ACME, own("rest"), 70)))
        .isInstanceOf(Yes.class);
  }

  @Test
  void aCheckpointCanBeLoadedAfterALateConfirmationHasAnsweredAWaitingClaim() {
    shareAGrantAndCutOffEastsConfirmation();
    sites.elapse(28 * HOUR);
    sites.heal();
    sites.send(STEWARD, job(70));
    for (int record = 0; record < 4; record++) {
      sites.deliverOneRecord(EAST, STEWARD, Lane.URGENT);
      sites.reload(STEWARD);
    }
  }

  @Test
  void aPurchaseIsRememberedForThirtyDays() {
    var retry = new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD);
    buy("order", 100);
    for (int day = 0; day < 30; day++) {
      sites.elapse(24 * HOUR);
      assertThat(sites.settle(STEWARD, retry)).isEqualTo(new Yes(100, STEWARD, true));
    }

    sites.elapse(2 * 24 * HOUR);
    assertThat(sites.settle(STEWARD, retry)).isEqualTo(new Yes(100, STEWARD, false));
  }

  @Test
  void anOwnIdIsNewOnceEverySiteHasForgottenIt() {
    buy("first", 100);
    sites.settle(EAST, job(5));
    for (int hour = 0; hour < 29; hour++) {
      if (hour <= 24) {
        assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, true));
      }
      pass(2, HOUR / 2);
    }
    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, false));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  private void pass(int steps, long millis) {
    for (int step = 0; step < steps; step++) {
      sites.elapse(millis);
      sites.runUntilQuiet();
    }
  }

  private void setRetentionEverywhere(long seconds) {
    List.of(STEWARD, EAST, WEST).forEach(site -> sites.setRetention(site, seconds));
    pass(2, 0);
  }

  @Test
  void anOwnIdIsNewSoonAfterAShortPeriod() {
    buy("first", 100);
    setRetentionEverywhere(30);
    sites.settle(EAST, job(5));
    pass(30 * 8, 125);
    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, true));
    pass(5 * 8, 125);

    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, false));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void ownIdsAgeOnlyOnceTheirSiteIsBack() {
    var order = new Request.Purchase(ACME, "acme", own("first"), 100, STEWARD);
    buy("first", 100);
    sites.settle(STEWARD, job(5));
    pass(1, HOUR);

    sites.elapseWithout(STEWARD, 60 * 24 * HOUR);
    sites.runUntilQuiet();

    assertThat(sites.settle(STEWARD, job(5))).isEqualTo(new Yes(5, STEWARD, true));
    assertThat(sites.settle(STEWARD, order)).isEqualTo(new Yes(100, STEWARD, true));
    pass(2 * 26, HOUR / 2);
    assertThat(sites.settle(STEWARD, job(5))).isEqualTo(new Yes(5, STEWARD, false));
    pass(30, 24 * HOUR);
    assertThat(sites.settle(STEWARD, order)).isEqualTo(new Yes(100, STEWARD, false));
  }

  @Test
  void anOwnIdDoesNotAgeWhileAnotherSiteIsOff() {
    buy("first", 100);
    sites.settle(EAST, job(5));
    pass(2, 60_000);

    sites.elapseWithout(WEST, 60 * 24 * HOUR);
    sites.runUntilQuiet();

    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, true));
    pass(2 * 27, HOUR / 2);
    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, false));
  }

  @Test
  void anIdThatIsChargedAfterAnOutageLastsTheWholePeriod() {
    buy("first", 100);
    pass(1, HOUR);
    sites.elapseWithout(EAST, 60 * 24 * HOUR);
    assertThat(sites.send(EAST, job(5)).isYes()).isTrue();
    pass(24, HOUR);

    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, true));
  }

  @Test
  void anIdThatIsChargedAfterASuspensionLastsTheWholePeriod() {
    buy("first", 100);
    pass(2, HOUR);
    sites.elapseUnevenly(EAST, 30 * HOUR, 0);
    pass(5, HOUR);
    sites.settle(WEST, job(5));
    sites.settle(EAST, job(5));
    pass(24, HOUR);

    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, true));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(95);
  }

  /** Clocks drift apart by so much while one is being slewed. */
  @ParameterizedTest
  @ValueSource(ints = {999, 990})
  void aSlowClockShortensNoPeriodAndHidesNoDuplicate(int millisInASecond) {
    buy("first", 100);
    setRetentionEverywhere(60);
    for (int second = 0; second < 10_000; second++) {
      sites.cutOff(second > 10 && second < 2_000 ? 1 << EAST : 0);
      sites.elapseUnevenly(EAST, 1_000, millisInASecond);
      sites.runUntilQuiet();
    }
    sites.settle(WEST, job(5));
    sites.settle(EAST, job(5));
    pass(60, 1_000);

    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, true));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(95);
  }

  /** Its disks and its clocks are those of a site that restarts with its wall clock far ahead. */
  @Test
  void ownIdsAgeOnlyOnceTheOnlySiteIsBack() {
    var lone = new Sites(1, 50, new EvenSplit());
    lone.settle(STEWARD, new Request.Purchase(ACME, "acme", own("first"), 100, STEWARD));
    lone.settle(STEWARD, job(5));
    lone.elapseWithout(STEWARD, 60 * 24 * HOUR);

    assertThat(lone.settle(STEWARD, job(5))).isEqualTo(new Yes(5, STEWARD, true));
    for (int step = 0; step < 2 * 27; step++) {
      lone.elapse(HOUR / 2);
    }
    assertThat(lone.settle(STEWARD, job(5))).isEqualTo(new Yes(5, STEWARD, false));
  }

  @Test
  void oneSitesShorterPeriodDropsNoId() {
    buy("first", 100);
    sites.settle(EAST, job(5));
    sites.setRetention(EAST, 8);
    pass(24, HOUR);

    assertThat(sites.settle(EAST, job(5))).isEqualTo(new Yes(5, EAST, true));
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, HOUR})
  void aSitesClockErrorOfAnHourChangesNoYesUnderAPeriodOfMinutes(long errorMillis) {
    buy("first", 100);
    setRetentionEverywhere(20 * 60);
    var fresh = new Request.Redeem(ACME, sites.minted("m", EAST), 1);
    sites.wallMillis += errorMillis;

    assertThat(sites.send(EAST, fresh).answer).isEqualTo(new Yes(1, EAST, false));
  }

  @Test
  void anIdFromAFastCallerReplaysUntilItExpiresAndHarmsNoOther() {
    buy("first", 100);
    setRetentionEverywhere(20 * 60);
    var early = new RequestId(Sites.key("early"), EAST, sites.wallMillis + HOUR);
    assertThat(sites.settle(EAST, new Request.Redeem(ACME, early, 1))).isInstanceOf(Yes.class);
    pass(60, 60_000);

    assertThat(sites.settle(EAST, new Request.Redeem(ACME, early, 1)))
        .isEqualTo(new Yes(1, EAST, true));
    assertThat(sites.settle(EAST, new Request.Redeem(ACME, sites.minted("fresh", EAST), 1)))
        .isEqualTo(new Yes(1, EAST, false));
    pass(21, 60_000);
    assertThat(sites.settle(EAST, new Request.Redeem(ACME, early, 1))).isEqualTo(No.EXPIRED);
  }

  /** The call is, byte for byte, that of a right clock's ID which has outlived the period. */
  @Test
  @ExpectedToFail(
      value = "nothing tells this ID from one that has expired",
      withExceptions = KnownBug.class)
  void aCallersSlowClockChangesNoYesUnderAPeriodOfMinutes() {
    buy("first", 100);
    setRetentionEverywhere(20 * 60);
    var fresh = new RequestId(Sites.key("m"), EAST, sites.wallMillis - HOUR / 2);

    assertThat(KnownBug.showsAs(No.EXPIRED, sites.settle(EAST, new Request.Redeem(ACME, fresh, 1))))
        .isInstanceOf(Yes.class);
  }

  @Test
  void aClockErrorOfAnHourChangesNoYesUnderAShortRetention() {
    var timing =
        new Topology.Timing(
            sites.topology.sites(),
            sites.topology.founders(),
            sites.topology.rttMillis(),
            4 * 3600);
    sites
        .ledger(EAST)
        .apply(
            new Entry(
                0,
                sites.wallMillis,
                View.CONNECTED,
                false,
                Objections.News.NONE,
                timing,
                List.of(),
                List.of(),
                List.of()));
    buy("first", 100);
    var id = new RequestId(Sites.key("m"), EAST, sites.wallMillis + 31 * 60_000);
    assertThat(sites.settle(EAST, new Request.Redeem(ACME, id, 1))).isInstanceOf(Yes.class);
  }
}
