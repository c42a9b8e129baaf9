package dev.escrow.archive;

import static dev.escrow.api.Event.Type.CREDIT;
import static dev.escrow.api.Event.Type.DUPLICATE;
import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static dev.escrow.api.Event.Type.REFUND;
import static dev.escrow.api.Event.Type.WITHDRAWAL;
import static dev.escrow.api.Event.Type.WRITE_OFF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Event;
import dev.escrow.api.FeedSums;
import dev.escrow.bugs.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** West is lost. What the archive says it had spent, and when the credited units expire. */
class CreditsTest {
  private static final String ACME = "acme";
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final Path folder;
  @AutoClose private final Archive archive;
  private final FakeFeed east = new FakeFeed("east");
  private final FakeFeed west = new FakeFeed("west");

  CreditsTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east", "west")));
  }

  private void copyThrough(long millis) {
    east.throughMillis = Math.max(millis, east.throughMillis);
    east.copyTo(archive);
  }

  private void fenceWestAt(long millis) {
    copyThrough(millis);
    west.throughMillis = millis;
    west.copyTo(archive);
    archive.change(
        tables -> {
          tables.coverage().noteFence("west", millis);
          tables.coverage().noteListed(1);
        });
  }

  /** The cluster has those figures. */
  private void reconcile(long purchased, long remaining) {
    copyThrough(0);
    archive.change(
        tables -> {
          tables.totals().checkpoint();
          var _ =
              Reconciler.adjust(
                  tables, ACME, new Totals.Sum(purchased, remaining), OptionalLong.empty());
        });
    archive.commit();
  }

  private long spentOf(long writtenOff) {
    try (var spending = new LostSpending(folder, Duration.ofMillis(DAY))) {
      assertThat(spending.isCurrent(List.of("west"), List.of(ACME))).isTrue();
      assertThat(spending.knows(ACME)).isTrue();
      return spending.spentOf(Map.of(ACME, writtenOff)).getOrDefault(ACME, 0L);
    }
  }

  private List<Long> dueAt(long millis) {
    copyThrough(millis);
    return Expirer.dueLots(archive, List.of(ACME)).getOrDefault(ACME, List.of()).stream()
        .map(Lot::units)
        .toList();
  }

  private boolean isLookedAt(long millis) {
    return !archive.call(tables -> tables.lots().accountsDue(millis, "", 1)).isEmpty();
  }

  /** The event may have been lost with its steward, or repeated by the heir. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void onlySpendingThatTheSurvivorsHadNotHeardOfIsLeftOut(int writeOffEvents) {
    east.add(1, PURCHASE, ACME, "order", 900);
    west.add(2, REDEMPTION, ACME, "reported", 50);
    west.add(3, REDEMPTION, ACME, "unheard", 200);
    fenceWestAt(10);
    for (int i = 0; i < writeOffEvents; i++) {
      east.add(11, WRITE_OFF, ACME, "", 250);
    }
    reconcile(900, 600);

    assertThat(spentOf(250)).isEqualTo(200);
  }

  @Test
  void aPurchaseThatTheArchiveMissedIsNoSpending() {
    west.add(1, PURCHASE, ACME, "order", 900);
    west.add(2, REDEMPTION, ACME, "reported", 600);
    west.add(3, REDEMPTION, ACME, "unheard", 200);
    fenceWestAt(10);
    east.add(11, WRITE_OFF, ACME, "", 800);
    reconcile(1_400, 0);

    assertThat(spentOf(800)).isEqualTo(200);
  }

  @Test
  void aRefundThatOutranItsChargeIsNotPaidTwice() {
    west.add(1, PURCHASE, ACME, "order", 10);
    west.add(2, REDEMPTION, ACME, "job", 4);
    west.add(3, REFUND, ACME, "job", 4);
    fenceWestAt(10);
    east.add(11, WRITE_OFF, ACME, "", 14);
    reconcile(14, 0);

    assertThat(spentOf(14)).isEqualTo(4);
  }

  @Test
  void aJobThatASurvivorHasChargedAgainIsPaidForOnce() {
    east.add(1, PURCHASE, ACME, "order", 900);
    east.add(2, REDEMPTION, ACME, "reused", 1);
    west.add(2 * DAY, REDEMPTION, ACME, "returned", 2);
    east.add(2 * DAY, REDEMPTION, ACME, "returned", 2);
    east.add(2 * DAY, DUPLICATE, ACME, "returned", 2);
    west.add(2 * DAY + 1, REDEMPTION, ACME, "retried-in-the-cut", 10);
    west.add(3 * DAY, REDEMPTION, ACME, "retried-later", 20);
    west.add(3 * DAY, REDEMPTION, ACME, "reused", 40);
    east.add(2 * DAY + 2, REDEMPTION, ACME, "retried-in-the-cut", 10);
    fenceWestAt(3 * DAY + 1);
    east.add(3 * DAY + 2, WRITE_OFF, ACME, "", 298);
    reconcile(900, 589);
    assertThat(spentOf(298)).isEqualTo(60);

    east.add(3 * DAY + 9, REDEMPTION, ACME, "retried-later", 20);
    copyThrough(0);
    archive.commit();

    assertThat(spentOf(298)).isEqualTo(40);
  }

  /** See journal/bug-credit-paid-for-a-retry.md. */
  @Test
  void theTwoHalvesOfALargerRetryAreNoSecondCharge() {
    east.add(1, PURCHASE, ACME, "order", 2_000);
    west.add(2, REDEMPTION, ACME, "job", 300);
    east.add(3, REDEMPTION, ACME, "job", 600);
    east.add(4, DUPLICATE, ACME, "job", 300);
    west.add(5, REDEMPTION, ACME, "unheard", 400);
    fenceWestAt(10);
    east.add(11, WRITE_OFF, ACME, "", 500);
    reconcile(2_000, 900);

    assertThat(spentOf(500)).isEqualTo(400);
  }

  @Test
  void aSecondFenceForgetsNoJobThatWasChargedAgainAfterTheFirst() {
    var north = new FakeFeed("north");
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east", "west", "north")));
    east.add(1, PURCHASE, ACME, "order", 900);
    west.add(2, REDEMPTION, ACME, "retried", 20);
    east.add(3, REDEMPTION, ACME, "retried", 20);
    north.add(9 * DAY, REDEMPTION, ACME, "reported", 50);
    north.copyTo(archive);
    fenceWestAt(10);
    archive.change(tables -> tables.coverage().noteFence("north", 9 * DAY));
    archive.change(tables -> tables.coverage().noteListed(2));
    east.add(9 * DAY + 1, WRITE_OFF, ACME, "", 300);
    reconcile(900, 530);

    assertThat(spentOf(300)).isZero();
  }

  /** See journal/bug-credit-after-an-older-gap.md. The gap may also have hidden a write-off. */
  @ParameterizedTest
  @ValueSource(longs = {0, 70})
  void anOlderGapHidesNoSpending(long olderWriteOff) {
    archive.change(tables -> tables.coverage().noteFence("north", 0));
    east.add(1, PURCHASE, ACME, "order", 4_000);
    reconcile(4_000, 3_500 - olderWriteOff);
    west.add(5, REDEMPTION, ACME, "unheard", 400);
    fenceWestAt(10);
    archive.change(tables -> tables.coverage().noteListed(2));
    writeOffAt(east, 11, 1_000, new Event.Totals(1_000 + olderWriteOff, 0, 2));
    reconcileWithEast(4_000, 2_500 - olderWriteOff);
    archive.commit();
    assertThat(spentOf(1_000 + olderWriteOff)).isEqualTo(400);

    reconcileWithEast(4_000, 2_000 - olderWriteOff);
    archive.commit();
    assertThat(spentOf(1_000 + olderWriteOff)).as("after a later gap").isEqualTo(400);
  }

  private void spendWhileEastDrops() {
    east.add(1, PURCHASE, ACME, "order", 4_000);
    copyThrough(0);
    east.add(2, REDEMPTION, ACME, "dropped", 500);
    east.trimmed = east.events.size();
    west.add(3, REDEMPTION, ACME, "reported", 30);
    west.add(5, REDEMPTION, ACME, "unheard", 400);
  }

  private long spentAfterWritingOff(long remaining, Map<String, Long> spent) {
    archive.change(tables -> tables.coverage().noteListed(tables.coverage().gaps()));
    int fenced = spent.size() - 1;
    writeOffAt(east, 11, 1_000, new Event.Totals(1_000, 0, fenced));
    var _ = reconcileWithEast(new FeedSums.Part(4_000, remaining, true, spent, false));
    archive.commit();
    return spentOf(1_000);
  }

  /** See journal/spending-by-site.md. */
  @Test
  void norDoesOneThatIsFirstComparedTogetherWithTheFence() {
    spendWhileEastDrops();
    fenceWestAt(10);

    assertThat(spentAfterWritingOff(2_470, Map.of("east", 500L, "west", 30L))).isEqualTo(400);
  }

  @Test
  void norDoesTheUnreadEndOfAnotherLostSite() {
    east.add(1, PURCHASE, ACME, "order", 4_000);
    west.add(5, REDEMPTION, ACME, "unheard", 400);
    archive.change(tables -> tables.coverage().noteFence("north", 10));
    fenceWestAt(10);

    assertThat(spentAfterWritingOff(2_500, Map.of("east", 0L, "west", 0L, "north", 500L)))
        .isEqualTo(400);
  }

  /** The archive has the same events and figures if west dropped 30 units and all were heard. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void norDoesOneInTheLostSitesOwnFeed() {
    east.add(1, PURCHASE, ACME, "order", 4_000);
    west.copyTo(archive);
    west.add(3, REDEMPTION, ACME, "reported and dropped", 430);
    west.trimmed = west.events.size();
    west.add(5, REDEMPTION, ACME, "unheard", 400);
    fenceWestAt(10);

    long spent = spentAfterWritingOff(2_570, Map.of("east", 0L, "west", 430L));
    assertThat(KnownBug.showsAs(0L, spent)).isEqualTo(400);
  }

  @Test
  void anArchiveIsOfNoUseUntilItHasBeenAdjustedForTheFence() {
    east.add(1, PURCHASE, ACME, "order", 900);
    fenceWestAt(10);
    east.add(11, WRITE_OFF, ACME, "", 300);
    copyThrough(20);
    archive.commit();

    try (var spending = new LostSpending(folder, Duration.ofMillis(DAY))) {
      assertThat(spending.isCurrent(List.of("west"), List.of(ACME))).isFalse();
      assertThat(spending.isCurrent(List.of("west", "north"), List.of())).isFalse();
    }
  }

  /** It had bought 1,400 units, and spent 500 of them. */
  private void migrateAndCompare() {
    east.add(1, CREDIT, ACME, "opening-balance", 900);
    west.throughMillis = 1;
    west.copyTo(archive);
    copyThrough(0);
    var reports = Map.of("east", reportOf(1, 1_400, 900, true), "west", reportOf(0, 0, 0, false));
    archive.change(
        tables ->
            Reconciler.openAll(tables, List.of(ACME), reports, tables.events().lastPosition()));
  }

  private static Reconciler.Report reportOf(
      long seq, long purchased, long remaining, boolean isStewards) {
    var part = new FeedSums.Part(purchased, remaining, isStewards);
    return new Reconciler.Report(
        new FeedSums(seq, Set.of("east", "west"), List.of(part)), Map.of(), false);
  }

  @Test
  void spendingFromBeforeAMigrationHidesNoneThatIsUnheard() {
    migrateAndCompare();
    west.add(3, REDEMPTION, ACME, "unheard", 200);
    fenceWestAt(10);
    east.add(11, WRITE_OFF, ACME, "", 300);
    reconcile(1_400, 600);

    assertThat(spentOf(300)).isEqualTo(200);
  }

  @Test
  void aFenceBeforeThatComparisonLeavesTheArchiveWithNoFigure() {
    east.add(1, CREDIT, ACME, "opening-balance", 900);
    west.add(3, REDEMPTION, ACME, "unheard", 200);
    fenceWestAt(10);
    east.add(11, WRITE_OFF, ACME, "", 300);
    reconcile(1_400, 600);
    reconcile(1_400, 600);

    try (var spending = new LostSpending(folder, Duration.ofMillis(DAY))) {
      assertThat(spending.knows(ACME)).isFalse();
    }
  }

  /** The cluster's write-off includes it, so it would pass for spending. */
  @Test
  void soDoesAWriteOffFromBeforeTheMigration() {
    migrateAndCompare();
    fenceWestAt(10);
    reconcile(1_400, 900);

    try (var spending = new LostSpending(folder, Duration.ofMillis(DAY))) {
      assertThat(spending.knows(ACME)).isFalse();
    }
  }

  @Test
  void spendingFromBeforeAMigrationIsTakenOffNoLaterLot() {
    migrateAndCompare();
    east.add(2, PURCHASE, ACME, "lot", 700, Instant.ofEpochMilli(100));
    fenceWestAt(10);
    reconcile(2_100, 1_600);

    assertThat(dueAt(200)).containsExactly(700L);
  }

  @Test
  void norIsItIfTheFenceComesBeforeTheComparison() {
    east.add(1, Event.Type.SPENT_BEFORE, ACME, "opening-balance", 500);
    east.add(1, CREDIT, ACME, "opening-balance", 900);
    east.add(2, PURCHASE, ACME, "lot", 700, Instant.ofEpochMilli(100));
    fenceWestAt(10);
    reconcile(2_100, 1_600);

    assertThat(dueAt(200)).containsExactly(700L);
  }

  /** East is the steward. It has listed the opening balance, but no earlier spending. */
  private List<Long> dueAfterAMigration(long spentAtEast, long spentAtWest) {
    east.add(1, CREDIT, ACME, "opening-balance", 900);
    east.add(2, PURCHASE, ACME, "lot", 700, Instant.ofEpochMilli(100));
    fenceWestAt(10);
    var spent = Map.of("east", spentAtEast, "west", spentAtWest);
    var _ = reconcileWithEast(new FeedSums.Part(2_100, 1_600, true, spent, false));
    return dueAt(200);
  }

  /** See journal/spending-by-site.md. */
  @Test
  void norIsItIfAnEarlierReleaseMadeTheMigration() {
    assertThat(dueAfterAMigration(500, 0)).containsExactly(700L);
  }

  /** The same whole sums, but the lost site had sold and redeemed those 500 units. */
  @Test
  void lostSpendingAfterAMigrationIsStillTakenOffTheLot() {
    assertThat(dueAfterAMigration(0, 500)).containsExactly(200L);
  }

  @Test
  void soItIsIfTheEarlierSpendingHasItsEvent() {
    east.add(1, Event.Type.SPENT_BEFORE, ACME, "opening-balance", 300);

    assertThat(dueAfterAMigration(300, 200)).containsExactly(500L);
  }

  /** The archive cannot tell this from a steward that sold and redeemed 500 units unread. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void earlierSpendingIsNotTakenOffIfTheLostSiteWasItsSteward() {
    west.add(1, CREDIT, ACME, "opening-balance", 900);
    east.add(2, PURCHASE, ACME, "lot", 700, Instant.ofEpochMilli(100));
    fenceWestAt(10);
    var spent = Map.of("east", 0L, "west", 500L);
    var _ = reconcileWithEast(new FeedSums.Part(2_100, 1_600, true, spent, false));

    assertThat(KnownBug.showsAs(List.of(200L), dueAt(200))).isEqualTo(List.of(700L));
  }

  private void writeOffAt(FakeFeed feed, long millis, long units, Event.Totals totals) {
    feed.events.add(
        new Event(
            feed.site,
            feed.events.size() + 1,
            Instant.ofEpochMilli(millis),
            WRITE_OFF,
            ACME,
            "",
            "",
            units,
            0,
            null,
            false,
            null,
            totals));
    feed.throughMillis = millis + 1;
  }

  /** Returns the events that the archive has added of its own. */
  private List<String> reconcileWithEast(long purchased, long remaining) {
    return reconcileWithEast(new FeedSums.Part(purchased, remaining, true));
  }

  private List<String> reconcileWithEast(FeedSums.Part part) {
    copyThrough(0);
    var sums = new FeedSums(east.events.size(), Set.of("east"), List.of(part));
    var reports = Map.of("east", new Reconciler.Report(sums, Map.of(ACME, false), true));
    archive.change(
        tables ->
            Reconciler.adjustAll(tables, List.of(ACME), reports, tables.events().lastPosition()));
    return archive.call(tables -> Statement.of(tables, ACME, 0, DAY)).events().stream()
        .filter(event -> event.site().isEmpty())
        .map(event -> event.type().text() + " " + event.units())
        .toList();
  }

  @Test
  void aRepeatedWriteOffAndAnUnlistedRefundAreBookedByTheTotals() {
    west.add(1, PURCHASE, ACME, "order", 100);
    west.add(2, REDEMPTION, ACME, "job", 10);
    west.add(3, REFUND, ACME, "job", 1);
    writeOffAt(west, 4, 7, new Event.Totals(7, 0, 0));
    fenceWestAt(10);
    writeOffAt(east, 11, 94, new Event.Totals(94, 4, 1));

    assertThat(reconcileWithEast(104, 0)).containsExactly("refund 3", "write_off -7");
    assertThat(reconcileWithEast(104, 0)).hasSize(2);

    writeOffAt(east, 12, 2, new Event.Totals(96, 6, 1));
    assertThat(reconcileWithEast(106, 0)).containsExactly("refund 3", "write_off -7", "refund 2");
  }

  @Test
  void aRefundThatASurvivorListedBeforeAnUpgradeIsNotBookedAgain() {
    west.add(1, PURCHASE, ACME, "order", 100);
    west.add(2, REDEMPTION, ACME, "job", 10);
    fenceWestAt(10);
    east.add(11, REFUND, ACME, "job", 4);
    east.add(11, WRITE_OFF, ACME, "", 94);
    writeOffAt(east, 12, 2, new Event.Totals(96, 6, 1));

    assertThat(reconcileWithEast(106, 0)).containsExactly("refund 2");
  }

  @Test
  void totalsFromBeforeTheLastFenceAreNotBooked() {
    west.add(1, PURCHASE, ACME, "order", 100);
    west.add(2, REDEMPTION, ACME, "job", 100);
    west.add(3, REFUND, ACME, "job", 4);
    writeOffAt(east, 4, 0, new Event.Totals(0, 0, 0));
    fenceWestAt(10);

    assertThat(reconcileWithEast(104, 4)).isEmpty();
  }

  private void buyALotAndLose(long units) {
    east.add(1, PURCHASE, ACME, "lot", 900, Instant.ofEpochMilli(100));
    east.add(2, PURCHASE, ACME, "lasting", 1_000);
    fenceWestAt(10);
    east.add(11, WRITE_OFF, ACME, "", units);
  }

  @Test
  void creditedUnitsExpireWithTheirLot() {
    buyALotAndLose(300);
    reconcile(1_900, 1_600);
    assertThat(dueAt(20)).isEmpty();
    east.add(30, CREDIT, ACME, "", 300);

    assertThat(dueAt(200)).containsExactly(900L);
  }

  /** See journal/write-offs-as-holds.md. */
  @Test
  void aJobBetweenAWriteOffAndItsCreditIsPaidByTheLot() {
    buyALotAndLose(900);
    reconcile(1_900, 1_000);
    east.add(20, REDEMPTION, ACME, "job", 300);
    east.add(30, CREDIT, ACME, "", 900);

    assertThat(dueAt(200)).containsExactly(600L);
  }

  @Test
  void aPartialCreditOfMoreThanTheLotLeavesTheLotLost() {
    buyALotAndLose(1_200);
    reconcile(1_900, 700);
    east.add(30, CREDIT, ACME, "", 400);

    assertThat(dueAt(200)).containsExactly(100L);
  }

  @Test
  void soDoThoseOfAWriteOffThatHasFallen() {
    buyALotAndLose(300);
    east.add(12, WRITE_OFF, ACME, "", -100);
    reconcile(1_900, 1_700);

    assertThat(dueAt(200)).containsExactly(700L);
  }

  @Test
  void aLotGetsNoMoreThanItLost() {
    buyALotAndLose(1_200);
    reconcile(1_900, 700);
    assertThat(dueAt(20)).isEmpty();
    east.add(30, CREDIT, ACME, "", 1_200);

    assertThat(dueAt(200)).containsExactly(900L);
  }

  @Test
  void creditsAfterTheExpiryAreDueAtOnceAndNothingIsDueBetweenThem() {
    buyALotAndLose(300);
    reconcile(1_900, 1_600);
    assertThat(dueAt(200)).containsExactly(600L);
    east.add(210, WITHDRAWAL, ACME, "expiry:" + FakeFeed.refOf("lot"), 600);
    assertThat(dueAt(300)).isEmpty();

    for (long millis : List.of(400L, 600L)) {
      assertThat(isLookedAt(millis)).isFalse();
      east.add(millis, CREDIT, ACME, "", 150);
      copyThrough(millis + 1);
      assertThat(isLookedAt(millis)).isTrue();
      assertThat(dueAt(millis + 1)).containsExactly(150L);
      east.add(millis + 9, WITHDRAWAL, ACME, "expiry:" + FakeFeed.refOf("lot") + ":" + millis, 150);
      assertThat(dueAt(millis + 99)).isEmpty();
    }
    east.add(900, CREDIT, ACME, "", 5);
    assertThat(dueAt(999)).isEmpty();
  }

  @Test
  void aCreditThatIsArchivedAheadOfAReplayIsNotMissed() {
    buyALotAndLose(900);
    reconcile(1_900, 1_000);
    east.add(30, CREDIT, ACME, "", 900);
    copyThrough(31);
    archive.change(tables -> tables.lots().store(tables.lots().standingsAt(List.of(ACME), 20), 20));

    assertThat(dueAt(200)).containsExactly(900L);
  }

  @Test
  void spendingThatWasAlsoWrittenOffComesOutOfItsLotOnce() {
    west.add(5, REDEMPTION, ACME, "unheard", 200);
    buyALotAndLose(300);
    reconcile(1_900, 1_600);
    east.add(30, CREDIT, ACME, "", 100);

    assertThat(dueAt(200)).containsExactly(700L);
  }

  /** The lost site may have spent the lot, and the account has paid for the other units. */
  @Test
  void theAdjustmentForALostPurchaseRefillsNoLot() {
    buyALotAndLose(900);
    reconcile(2_800, 1_900);

    assertThat(dueAt(200)).isEmpty();
    List<Balances.Line> lines = new ArrayList<>();
    Balances.export(folder, lines::add);
    assertThat(lines).containsExactly(new Balances.Line(ACME, 1_900, null));
  }
}
