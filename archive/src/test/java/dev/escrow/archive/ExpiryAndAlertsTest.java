package dev.escrow.archive;

import static dev.escrow.api.Event.Type.FREEZE;
import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static dev.escrow.api.Event.Type.REFUND;
import static dev.escrow.api.Event.Type.THRESHOLD;
import static dev.escrow.api.Event.Type.WITHDRAWAL;
import static dev.escrow.api.Event.Type.WITNESSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.ClockError;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an archive says is due to expire, and which accounts it finds low. */
class ExpiryAndAlertsTest {
  private static final String ACME = "acme";
  private static final int MONTH_MINUTES = 30 * 24 * 60;

  private final Path folder;
  @AutoClose private final Archive archive;
  private final FakeFeed east = new FakeFeed("east");
  private final FakeFeed west = new FakeFeed("west");

  ExpiryAndAlertsTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east", "west")));
    east.stamp = 1;
    west.stamp = 1;
  }

  private void buy(long millis, String id, long units, long expiresMillis) {
    east.add(millis, PURCHASE, ACME, id, units, Instant.ofEpochMilli(expiresMillis));
  }

  private void copyThrough(long millis) {
    for (FakeFeed feed : List.of(east, west)) {
      feed.throughMillis = Math.max(millis, feed.throughMillis);
      feed.copyTo(archive);
    }
  }

  private List<Lot> lotsDueAt(long millis) {
    copyThrough(millis);
    return Expirer.dueLots(archive, List.of(ACME)).getOrDefault(ACME, List.of());
  }

  private List<Long> dueAt(long millis) {
    return lotsDueAt(millis).stream().map(Lot::units).toList();
  }

  @Test
  void eachDebitUsesTheUnexpiredPurchaseThatExpiresSoonestAndRefundsNeverExpire() {
    east.add(1, PURCHASE, ACME, "lasting", 1_000);
    buy(2, "later", 100, 200);
    west.add(3, REDEMPTION, ACME, "job-1", 10);
    buy(4, "sooner", 50, 100);
    west.add(5, REDEMPTION, ACME, "job-2", 20);
    west.add(6, REFUND, ACME, "job-2", 20);
    assertThat(dueAt(99)).isEmpty();
    west.add(100, REDEMPTION, ACME, "job-3", 5);

    assertThat(dueAt(101)).containsExactly(30L);
    west.add(110, WITHDRAWAL, ACME, "expiry:" + FakeFeed.refOf("sooner"), 30);
    copyThrough(150);

    List<Balances.Line> lines = new ArrayList<>();
    Balances.export(folder, lines::add);
    assertThat(lines)
        .containsExactly(
            new Balances.Line(ACME, 1_020, null),
            new Balances.Line(ACME, 85, Instant.ofEpochMilli(200)));
    assertThat(dueAt(200)).containsExactly(85L);
  }

  @Test
  void nothingIsDueWhileOneSiteHasNotBeenReadUpToTheExpiry() {
    buy(1, "lot", 50, 100);
    east.throughMillis = 500;

    assertThat(dueAt(99)).isEmpty();
  }

  @Test
  void unitsThatWereSpentLateOrByASlowClockAreNotTakenFromAnotherPurchase() {
    west.add(5, REDEMPTION, ACME, "early", 20);
    buy(10, "lot", 50, 100);
    west.add(150, REDEMPTION, ACME, "late", 25);
    east.add(160, PURCHASE, ACME, "lasting", 1_000);

    assertThat(dueAt(200)).containsExactly(5L);
  }

  @Test
  void debitsThatWrongClocksDateOutsideALotsLifeUseItUpThoughNoArchiverRanThen() {
    west.add(1, PURCHASE, ACME, "lasting", 900);
    west.add(2, REDEMPTION, ACME, "truly-before-the-purchase", 5);
    buy(3_700_000, "lot", 100, 3_700_500);
    west.add(100_010, REDEMPTION, ACME, "dated-before-the-purchase", 60);
    east.add(3_700_900, REDEMPTION, ACME, "dated-after-the-expiry", 30);
    west.clockErrors.add(
        new ClockError(Instant.EPOCH, Instant.ofEpochMilli(3_800_000), Duration.ofHours(1)));

    assertThat(dueAt(4_000_000)).containsExactly(10L);
  }

  /** See journal/bug-a-lot-was-known-by-its-id.md. */
  @Test
  void aWitnessThatIsDatedBeforeItsPurchaseHidesNoLateSpending() {
    west.add(4_500, WITNESSED, ACME, "lot", 300, Instant.ofEpochMilli(13_000));
    buy(5_000, "lot", 300, 13_000);
    west.add(14_000, REDEMPTION, ACME, "job", 150);
    west.add(15_000, PURCHASE, ACME, "top-up", 1_000);
    westIsSlow();

    assertThat(dueAt(20_000)).containsExactly(150L);
  }

  @ParameterizedTest
  @ValueSource(ints = {28, 30})
  void anIdBuysASecondLotOnlyOnceItCanHaveBeenForgotten(int days) {
    long dayMillis = Catalogue.DAY_MILLIS;
    buy(1, "renewal", 100, 50 * dayMillis);
    buy(days * dayMillis, "renewal", 500, 40 * dayMillis);

    assertThat(dueAt(60 * dayMillis)).isEqualTo(days < 29 ? List.of(100L) : List.of(500L, 100L));
  }

  @Test
  void aLotThatAnotherArchiverHasExpiredInPartIsNotDueAgain() {
    buy(1, "lot", 50, 100);
    west.add(900, WITHDRAWAL, ACME, "expiry:" + FakeFeed.refOf("lot"), 10);

    assertThat(dueAt(200)).isEmpty();
  }

  @Test
  void afterAGapExpiryWaitsForTheAdjustmentAndAllowsForDebitsThatALostPurchaseHides() {
    buy(1, "lot", 50, 100);
    copyThrough(2);
    west.add(10, PURCHASE, ACME, "lost-order", 30);
    west.add(11, REDEMPTION, ACME, "lost-job", 30);
    west.add(12, REDEMPTION, ACME, "job", 1);
    west.trimmed = 2;
    assertThat(dueAt(200)).isEmpty();

    archive.change(
        tables -> {
          tables.coverage().noteListed(1);
          Reconciler.adjust(tables, ACME, new Totals.Sum(80, 49), OptionalLong.empty());
        });

    assertThat(dueAt(200)).containsExactly(19L);
  }

  private static Reconciler.Report unfrozen(FeedSums sums) {
    return new Reconciler.Report(sums, Map.of(ACME, false), false);
  }

  /** See journal/bug-busy-account-is-never-adjusted.md. */
  @Test
  void anAccountThatIsNeverIdleGetsItsAdjustment() {
    buy(1, "lot", 50, 100);
    copyThrough(2);
    west.add(10, REDEMPTION, ACME, "lost-job", 30);
    west.trimmed = 1;
    copyThrough(20);
    archive.change(tables -> tables.coverage().noteListed(1));
    archive.change(tables -> tables.coverage().markUnreconciled(ACME, 0));

    long position = archive.call(tables -> tables.events().lastPosition());
    for (int job = 1; job <= 10; job++) {
      west.add(20 + job, REDEMPTION, ACME, "job-" + job, 1);
    }
    Set<String> members = Set.of("east", "west");
    var atEast = unfrozen(new FeedSums(1, members, List.of(new FeedSums.Part(50, 50, true))));
    var afterFourJobs =
        unfrozen(new FeedSums(5, members, List.of(new FeedSums.Part(0, -34, false))));
    copyThrough(40);

    archive.change(
        tables -> Reconciler.adjustAll(tables, List.of(ACME), Map.of("east", atEast), position));
    assertThat(dueAt(200)).as("without a member's part").isEmpty();
    var all = Map.of("east", atEast, "west", afterFourJobs);
    archive.change(tables -> Reconciler.adjustAll(tables, List.of(ACME), all, position));

    assertThat(archive.<Long>call(tables -> tables.historyOf(ACME).balanceAt(300))).isEqualTo(10);
    assertThat(dueAt(200)).containsExactly(10L);
  }

  /** See journal/bug-capture-under-version-11.md. A feed has no stamp until the finalize. */
  @ParameterizedTest
  @ValueSource(longs = {0, 300})
  void aCaptureUnderVersion11UsesTheExpiredUnits(long stamp) {
    east.stamp = stamp;
    buy(1, "lot", 100, 100);
    east.add(150, PURCHASE, ACME, "top-up", 500);
    east.add(160, REDEMPTION, ACME, "held-job", 100);

    assertThat(dueAt(400)).isEmpty();
  }

  @Test
  void aLostDebitDoesNotHideThatTheAccountWasLaterEmpty() {
    east.add(1, PURCHASE, ACME, "order", 1_000);
    west.add(2, REDEMPTION, ACME, "lost-job", 1_000);
    west.trimmed = 1;
    copyThrough(3);
    buy(10, "lot", 100, 100);
    west.add(150, REDEMPTION, ACME, "job", 99);
    east.add(160, PURCHASE, ACME, "top-up", 500);
    copyThrough(200);

    archive.change(
        tables -> {
          tables.coverage().markArchivedAccounts();
          assertThat(tables.coverage().unreconciledAfter("", 9)).containsExactly(ACME);
          tables.coverage().noteListed(1);
          tables.totals().checkpoint();
          Reconciler.adjust(tables, ACME, new Totals.Sum(1_600, 501), OptionalLong.empty());
        });

    assertThat(dueAt(300)).containsExactly(1L);
  }

  private void westIsSlow() {
    west.clockErrors.add(
        new ClockError(
            Instant.ofEpochMilli(4_000), Instant.ofEpochMilli(12_000), Duration.ofMillis(2_500)));
  }

  /** See journal/bug-slow-clock-hides-an-empty-account.md. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "2999-01-01T00:00:00Z")
  void aTopUpThatASlowClockDatesBeforeALateJobIsNotTaken(@Nullable Instant itsExpiry) {
    buy(1, "lot", 100, 100);
    east.add(9_000, REDEMPTION, ACME, "job", 100);
    west.add(7_100, PURCHASE, ACME, "top-up", 500, itsExpiry);
    westIsSlow();

    assertThat(dueAt(20_000)).isEmpty();
  }

  /** See journal/bug-expiry-met-a-heal.md. The sites compare their clocks as the cut ends. */
  @Test
  void aClocksErrorThatIsFoundAtAHealIsReadBeforeAnythingIsFinal() throws InterruptedException {
    buy(1, "lot", 500, 5_000);
    east.add(2, PURCHASE, ACME, "lasting", 3_000);
    west.add(6_000, REDEMPTION, ACME, "job", 400);
    Function<Call, Reply> healing =
        _ -> {
          westIsSlow();
          return new Reply.Balance(3_500, 400, Map.of());
        };
    Sources.CatchingUp feeds =
        () -> {
          copyThrough(20_000);
          return true;
        };

    assertThat(Sources.knowsTheOrder(healing, ACME, feeds)).isTrue();

    assertThat(Expirer.dueLots(archive, List.of(ACME)).get(ACME))
        .map(Lot::units)
        .containsExactly(100L);
  }

  @Test
  void norIsOneThatItDatesBeforeALateHoldAndAStoredReplay() {
    buy(1, "lot", 100, 100);
    west.add(7_100, PURCHASE, ACME, "top-up", 500);
    westIsSlow();
    assertThat(dueAt(15_000)).containsExactly(100L);
    east.addCapture(16_000, ACME, "job", 100, Instant.ofEpochMilli(9_000));

    assertThat(dueAt(20_000)).isEmpty();
  }

  @Test
  void norIsALaterLotThatCountsEarlyBecauseOfThatClock() {
    buy(1, "lot", 100, 100);
    east.add(9_000, REDEMPTION, ACME, "job", 100);
    buy(9_100, "top-up", 500, 99_000);
    westIsSlow();

    assertThat(dueAt(20_000)).isEmpty();
  }

  @Test
  void aTopUpFromBeforeTheClocksErrorPaysForALateJob() {
    buy(1, "lot", 100, 100);
    east.add(9_000, REDEMPTION, ACME, "job", 100);
    west.add(6_400, PURCHASE, ACME, "top-up", 500);
    westIsSlow();

    assertThat(dueAt(20_000)).containsExactly(100L);
  }

  /** See journal/bug-turnover-beside-a-late-hold.md. */
  @Test
  void turnoverBesideALateHoldLeavesTheExpiredUnitsDue() {
    buy(1, "lot", 100, 100);
    east.add(2, PURCHASE, ACME, "lasting", 1_000);
    east.add(160, PURCHASE, ACME, "top-up", 2_000);
    east.add(170, REDEMPTION, ACME, "job", 2_000);
    east.addCapture(180, ACME, "held-job", 100, Instant.ofEpochMilli(150));

    assertThat(dueAt(200)).containsExactly(100L);
  }

  @Test
  void lateHoldsThatOverlapEachOtherAndAnExpiryLeaveATopUpWhole() {
    buy(1, "lot", 100, 100);
    east.add(160, PURCHASE, ACME, "top-up", 500);
    east.add(165, WITHDRAWAL, ACME, "expiry:" + FakeFeed.refOf("lot") + ":part", 20);
    east.addCapture(170, ACME, "job-1", 40, Instant.ofEpochMilli(151));
    assertThat(dueAt(175)).containsExactly(40L);
    east.addCapture(180, ACME, "job-2", 40, Instant.ofEpochMilli(150));

    assertThat(dueAt(200)).isEmpty();
  }

  /** West drops all its events, and then tells that it has 100 units of the account. */
  private void loseAndAdjust(boolean isFrozen, boolean nothingExpires, Runnable meanwhile) {
    loseWestAndAdjust(new FeedSums.Part(100, 100, true), isFrozen, nothingExpires, meanwhile);
  }

  private void loseWestAndAdjust(
      FeedSums.Part part, boolean isFrozen, boolean nothingExpires, Runnable meanwhile) {
    west.trimmed = west.events.size();
    copyThrough(20);
    archive.change(tables -> tables.coverage().noteListed(1));
    long position = archive.call(tables -> tables.events().lastPosition());
    var sums = new FeedSums(west.trimmed, Set.of("west"), List.of(part));
    var report = new Reconciler.Report(sums, Map.of(ACME, isFrozen), nothingExpires);
    meanwhile.run();
    copyThrough(40);
    archive.change(
        tables -> Reconciler.adjustAll(tables, List.of(ACME), Map.of("west", report), position));
    archive.commit();
  }

  private List<String> frozenAccounts() {
    return archive.call(tables -> tables.freezes().accounts());
  }

  /** See journal/bug-export-after-a-gap.md. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostFreezeOrUnfreezeIsTakenFromTheSites(boolean isFrozen) {
    west.add(1, FREEZE, ACME, "", isFrozen ? 0 : 1);
    copyThrough(2);
    west.add(3, FREEZE, ACME, "", isFrozen ? 1 : 0);

    loseAndAdjust(isFrozen, true, () -> {});

    assertThat(frozenAccounts().contains(ACME)).isEqualTo(isFrozen);
  }

  /** See journal/bug-export-believed-a-retired-site.md. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastSiteToLeaveSaysWhetherAnAccountIsFrozen(boolean isFrozen) {
    west.add(900, FREEZE, ACME, "", isFrozen ? 0 : 1);
    copyThrough(2);
    archive.change(tables -> tables.coverage().noteRetired("west", 1));
    east.add(3, FREEZE, ACME, "", isFrozen ? 1 : 0);
    copyThrough(4);
    archive.change(tables -> tables.coverage().noteSite("north"));
    archive.change(tables -> tables.coverage().noteRetired("east", 1));

    assertThat(frozenAccounts().contains(ACME)).isEqualTo(isFrozen);
  }

  @Test
  void aFreezeThatFollowsTheSitesWordStands() {
    west.add(1, PURCHASE, ACME, "order", 100);

    loseAndAdjust(false, true, () -> west.add(30, FREEZE, ACME, "", 1));

    assertThat(frozenAccounts()).containsExactly(ACME);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportOfALostPurchaseIsCompleteOnlyIfNothingExpires(boolean nothingExpires) {
    west.add(1, PURCHASE, ACME, "order", 100);
    loseAndAdjust(false, nothingExpires, () -> {});

    Balances.Basis basis = Balances.export(folder, _ -> {});

    assertThat(basis.complete()).isEqualTo(nothingExpires);
    assertThat(basis.undated()).isEqualTo(nothingExpires ? Map.of() : Map.of(ACME, 100L));
  }

  /** See journal/what-expiry-cannot-know.md. No site witnesses a purchase before version 13. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aLostPurchaseExpiresThoughNoSiteWitnessedIt() {
    west.add(1, PURCHASE, ACME, "lot", 100, Instant.ofEpochMilli(100));
    loseAndAdjust(false, false, () -> {});

    assertThat(KnownBug.showsAs(List.of(), dueAt(200))).isEqualTo(List.of(100L));
  }

  private void witness(long millis, String id, long units) {
    east.add(millis, WITNESSED, ACME, id, units, Instant.ofEpochMilli(100));
  }

  @Test
  void aPurchaseWhoseEventIsLostExpires() {
    west.add(1, PURCHASE, ACME, "lot", 100, Instant.ofEpochMilli(100));
    witness(2, "lot", 100);
    witness(3, "lot", 100);
    loseAndAdjust(false, false, () -> {});

    assertThat(dueAt(200)).containsExactly(100L);
    assertThat(archive.<Long>call(tables -> tables.historyOf(ACME).balanceAt(300))).isEqualTo(100);
    assertThat(Balances.export(folder, _ -> {}).complete()).isTrue();
  }

  /** A witness may repeat itself at any time, but not with another expiry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneUnderAForgottenId(boolean isNew) {
    long laterMillis = 40 * Catalogue.DAY_MILLIS;
    west.add(1, PURCHASE, ACME, "lot", 100, Instant.ofEpochMilli(100));
    west.add(2, REDEMPTION, ACME, "job", 100);
    assertThat(dueAt(laterMillis)).isEmpty();
    Instant expiry = Instant.ofEpochMilli(isNew ? laterMillis + 100 : 100);
    west.add(
        laterMillis + 1, PURCHASE, ACME, isNew ? "lot" : "lasting", 100, isNew ? expiry : null);
    east.add(laterMillis + 2, WITNESSED, ACME, "lot", 100, expiry);
    west.trimmed = 3;
    copyThrough(0);
    archive.change(tables -> tables.coverage().markUnreconciled(ACME, laterMillis));

    loseWestAndAdjust(new FeedSums.Part(200, 100, true), false, false, () -> {});

    assertThat(dueAt(laterMillis + 200)).isEqualTo(isNew ? List.of(100L) : List.of());
  }

  @Test
  void itPaysForLostDebitsAndForThoseBeforeItsWitnessHeardOfIt() {
    east.add(1, PURCHASE, ACME, "lasting", 1_000);
    copyThrough(2);
    west.add(3, PURCHASE, ACME, "lot", 100, Instant.ofEpochMilli(100));
    west.add(4, REDEMPTION, ACME, "lost-job", 30);
    east.add(5, REDEMPTION, ACME, "job", 20);
    witness(9, "lot", 100);

    loseWestAndAdjust(new FeedSums.Part(1_100, 1_050, true), false, false, () -> {});

    assertThat(dueAt(200)).containsExactly(50L);
  }

  /** See journal/bug-restored-purchase-hid-late-spending.md. */
  @Test
  void itHidesNoEarlierSpendingOfExpiredUnits() {
    buy(1, "expired", 50, 3);
    copyThrough(2);
    east.add(4, REDEMPTION, ACME, "late job", 50);
    west.add(5, PURCHASE, ACME, "lot", 100, Instant.ofEpochMilli(100));
    witness(6, "lot", 100);
    east.add(7, PURCHASE, ACME, "lasting", 1_000);
    east.add(8, REDEMPTION, ACME, "job", 100);

    loseWestAndAdjust(new FeedSums.Part(1_150, 1_000, true), false, false, () -> {});

    assertThat(dueAt(200)).isEmpty();
  }

  @Test
  void aLateWitnessBringsNoSpentLotBackThoughALastingPurchaseIsLost() {
    west.add(1, PURCHASE, ACME, "lot", 100, Instant.ofEpochMilli(5));
    west.add(2, REDEMPTION, ACME, "job", 100);
    assertThat(dueAt(6)).isEmpty();
    witness(7, "lot", 100);
    west.add(8, PURCHASE, ACME, "lasting", 100);

    loseWestAndAdjust(new FeedSums.Part(200, 100, true), false, false, () -> {});

    assertThat(dueAt(200)).isEmpty();
  }

  @Test
  void aRestoreRepeatsNoPurchaseOfAFencedSiteThatAdjustmentsStandFor() {
    copyThrough(100);
    archive.change(tables -> tables.coverage().noteFence("west", 200));
    archive.change(tables -> tables.coverage().noteListed(1));
    copyThrough(300);

    assertThat(Balances.export(folder, _ -> {}).sites())
        .contains(new Balances.Progress("west", 0, Instant.ofEpochMilli(300), true));
  }

  @Test
  void anExportDoesNotWalkThroughOtherAccountsMinutes() {
    for (int account = 0; account < 100; account++) {
      east.add(1, PURCHASE, "a" + account, "lot", 1, Instant.ofEpochSecond(9_000_000));
    }
    for (long minute = 0; minute < MONTH_MINUTES; minute += 60) {
      east.add(1 + minute * 60_000, PURCHASE, "hourly", "order", 1);
    }
    copyThrough(0);
    long before = exportNanos();
    for (long minute = 0; minute < MONTH_MINUTES; minute++) {
      west.add(1 + minute * 60_000, PURCHASE, "busy", "order", 1);
    }
    copyThrough(0);

    assertThat(exportNanos()).as("a walk takes 60 times as long").isLessThan(12 * before);
  }

  /** The least of three runs, in this thread's own time, which a crowded machine hardly changes. */
  private long exportNanos() {
    archive.change(tables -> tables.totals().checkpoint());
    archive.commit();
    var clock = ManagementFactory.getThreadMXBean();
    long least = Long.MAX_VALUE;
    for (int run = 0; run < 3; run++) {
      long begun = clock.getCurrentThreadCpuTime();
      Balances.export(folder, _ -> {});
      least = Math.min(least, clock.getCurrentThreadCpuTime() - begun);
    }
    return least;
  }

  private List<Long> alertsAt(long millis) {
    copyThrough(millis);
    archive.change(tables -> tables.alerts().judgeRises(Long.MAX_VALUE));
    archive.change(
        tables ->
            tables
                .alerts()
                .newlyLow()
                .forEach(
                    account -> tables.alerts().raise(account, millis, OptionalLong.empty(), true)));
    return archive.call(tables -> tables.alerts().after(0, 10)).stream()
        .map(Alert::remaining)
        .toList();
  }

  @Test
  void anAccountHasOneAlertUntilItRecoversHoweverBriefly() {
    east.add(1, PURCHASE, ACME, "order", 100);
    west.add(2, THRESHOLD, ACME, "", 100);
    assertThat(alertsAt(3)).isEmpty();
    west.add(4, REDEMPTION, ACME, "job-1", 1);
    assertThat(alertsAt(5)).containsExactly(99L);
    west.add(6, REDEMPTION, ACME, "job-2", 9);
    east.add(7, THRESHOLD, ACME, "", 100);
    assertThat(alertsAt(8)).containsExactly(99L);

    east.add(9, PURCHASE, ACME, "top-up", 10);
    east.add(10, REDEMPTION, ACME, "job-3", 30);

    assertThat(alertsAt(11)).containsExactly(99L, 70L);
  }

  @Test
  void theLaterOfTwoSitesThresholdsCountsWhicheverIsArchivedFirst() {
    west.add(1, THRESHOLD, ACME, "", 100);
    east.add(2, THRESHOLD, ACME, "", 0);

    assertThat(alertsAt(3)).isEmpty();
  }

  private void alertAtFifty() {
    east.add(1, PURCHASE, ACME, "order", 50);
    east.add(2, THRESHOLD, ACME, "", 100);
    assertThat(alertsAt(3)).containsExactly(50L);
  }

  @Test
  void aRecoveryCountsThoughItsPurchaseIsArchivedAfterTheNextDebit() {
    alertAtFifty();
    west.add(10, PURCHASE, ACME, "top-up", 100);
    east.add(20, REDEMPTION, ACME, "job", 100);

    assertThat(alertsAt(30)).containsExactly(50L, 50L);
  }

  @Test
  void aPurchaseThatIsArchivedBeforeAnEarlierDebitIsNoRecovery() {
    alertAtFifty();
    west.add(10, REDEMPTION, ACME, "job", 40);
    east.add(20, PURCHASE, ACME, "top-up", 60);

    assertThat(alertsAt(30)).containsExactly(50L);
  }

  @Test
  void aLatePurchaseFromBeforeTheFallIsNoRecovery() {
    east.add(1, PURCHASE, ACME, "order", 500);
    east.add(2, THRESHOLD, ACME, "", 100);
    east.add(20, REDEMPTION, ACME, "job", 450);
    assertThat(alertsAt(30)).containsExactly(50L);
    west.add(10, PURCHASE, ACME, "in-a-cut", 10);

    assertThat(alertsAt(40)).containsExactly(50L);
  }

  /** See journal/bug-alerts-repeated-after-a-fast-clock.md. */
  @Test
  void nothingThatAFastClockDatesAfterATopUpMakesItARecovery() {
    east.add(1, PURCHASE, ACME, "order", 500);
    east.add(2, THRESHOLD, ACME, "", 100);
    west.add(60_000, REDEMPTION, ACME, "job", 450);
    assertThat(alertsAt(30)).containsExactly(50L);
    east.add(40, PURCHASE, ACME, "small", 1);
    assertThat(alertsAt(50)).containsExactly(50L);

    east.add(60, PURCHASE, ACME, "enough", 49);
    east.add(70, REDEMPTION, ACME, "next job", 1);

    assertThat(alertsAt(80)).containsExactly(50L, 99L);
  }

  @Test
  void anAdjustmentCountsTowardsAnAlert() {
    east.add(1, PURCHASE, ACME, "order", 500);
    east.add(2, THRESHOLD, ACME, "", 100);
    assertThat(alertsAt(3)).isEmpty();

    archive.change(
        tables -> Reconciler.adjust(tables, ACME, new Totals.Sum(500, 30), OptionalLong.empty()));

    assertThat(alertsAt(4)).containsExactly(30L);
  }
}
