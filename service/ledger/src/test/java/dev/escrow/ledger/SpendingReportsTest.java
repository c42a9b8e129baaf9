package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.HoldCall;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.steward.Book;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write-off leaves out what a connected site had spent a second before it was lost. */
class SpendingReportsTest extends LossStories {
  private static final long BOUGHT = 90_000;

  SpendingReportsTest() {
    sites = new Sites(4, 50, new NoPlacing(false));
  }

  private static final class NoPlacing extends EvenSplit {
    private final boolean wantsReports;

    NoPlacing(boolean wantsReports) {
      this.wantsReports = wantsReports;
    }

    @Override
    public void place(Book book) {}

    @Override
    public boolean worthReporting(long held, long spent, long requests) {
      return wantsReports;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {EAST, STEWARD})
  void aSmallRedemptionIsNotWrittenOff(int payer) {
    buyAndSpendTenAt(payer);
    pass(1_000);
    fence(payer);

    assertThat(writtenOff()).isEqualTo(BOUGHT - 10);
  }

  @Test
  void norIsACapture() {
    sites.settle(EAST, mintedOrder(EAST, BOUGHT));
    RequestId job = sites.minted("job", EAST);
    sites.settle(EAST, Redeem.hold(ACME, job, 50, 600));
    pass(5_000);
    sites.settle(EAST, new HoldCall(ACME, job, EAST, HoldCall.Action.CAPTURE, 10));
    pass(1_000);
    fence(EAST);

    assertThat(writtenOff()).isEqualTo(BOUGHT - 10);
  }

  @Test
  void norIsSpendingFromACutThatHasHealed() {
    sites.settle(EAST, mintedOrder(EAST, BOUGHT));
    sites.isolate(EAST);
    spendTenAt(EAST);
    pass(5_000);
    sites.reload(EAST);
    sites.heal();
    pass(1_000);
    fence(EAST);

    assertThat(writtenOff()).isEqualTo(BOUGHT - 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsAStewardsSpendingFromACutThatHasHealed(boolean isReportedForPlacement) {
    sites = new Sites(4, 50, new NoPlacing(isReportedForPlacement));
    sites.settle(STEWARD, mintedOrder(STEWARD, BOUGHT));
    sites.isolate(STEWARD);
    spendTenAt(STEWARD);
    pass(5_000);
    sites.heal();
    pass(1_000);
    fence(STEWARD);

    assertThat(writtenOff()).isEqualTo(BOUGHT - 10);
  }

  @Test
  void norIsAGrantThatAStewardSpentWhileItsHeirWasCutOff() {
    sites.settle(EAST, mintedOrder(EAST, BOUGHT));
    sites.isolate(HEIR);
    var job = new Redeem(ACME, sites.minted("job", STEWARD), 10);
    assertThat(sites.settle(STEWARD, job)).isInstanceOf(Answer.Yes.class);
    pass(5_000);
    sites.heal();
    pass(1_000);
    assertThat(sites.ledger(STEWARD).held(ACME)).isZero();

    fence(STEWARD);

    assertThat(sites.ledger(HEIR).writtenOff(0).losses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {EAST, STEWARD})
  void ownIdsThatHaveYetToBeCopiedAreNotCalledReported(int payer) {
    int receiver = payer == STEWARD ? HEIR : STEWARD;
    long spent = spendUnderAnOwnIdThatIsNotCopied(payer);

    assertThat(sites.ledger(receiver).reportedMillis().getOrDefault(payer, 0L))
        .isLessThanOrEqualTo(spent);
    beginToFence(payer);
    sites.stoppedIndexes = 0;
    pass(1_000);
    sites.logWhatIsStored(receiver);
    assertThat(writtenOff()).isEqualTo(BOUGHT);
    assertThat(sites.ledger(receiver).reportedMillis().get(payer)).isLessThanOrEqualTo(spent);
  }

  @ParameterizedTest
  @ValueSource(ints = {EAST, STEWARD})
  void theyAreOnceTheirCopiesAreOnDisk(int payer) {
    int receiver = payer == STEWARD ? HEIR : STEWARD;
    long spent = spendUnderAnOwnIdThatIsNotCopied(payer);
    sites.reload(receiver);
    sites.stoppedIndexes = 0;
    sites.runUntilSettled();
    sites.logWhatIsStored(receiver);
    fence(payer);

    assertThat(sites.ledger(receiver).reportedMillis().get(payer)).isGreaterThan(spent + HOUR / 2);
    assertThat(writtenOff()).isEqualTo(BOUGHT - 10);
  }

  private long spendUnderAnOwnIdThatIsNotCopied(int payer) {
    sites.settle(payer, mintedOrder(payer, BOUGHT));
    pass(61_000);
    sites.isolate(payer);
    assertThat(sites.send(payer, new Redeem(ACME, Sites.own("job"), 10)).isYes()).isTrue();
    long spent = sites.wallMillis;
    sites.stoppedIndexes = ~0;
    sites.heal();
    pass(HOUR);
    return spent;
  }

  @Test
  void norIsAnOwnIdThatIsSettledBeforeAnySweep() {
    IntStream.range(0, sites.count()).forEach(site -> sites.setRetention(site, 160));
    sites.settle(EAST, mintedOrder(EAST, BOUGHT));
    assertThat(sites.send(EAST, redeem("job", 10)).isYes()).isTrue();
    pass(100_000);
    fence(EAST);

    assertThat(writtenOff()).isEqualTo(BOUGHT - 10);
  }

  @Test
  void norIsSpendingFromBeforeAnUpgrade() {
    sites.version = ProtocolVersion.FIRST;
    buyAndSpendTenAt(EAST);
    pass(5_000);
    assertThat(reportedAccounts(List.of(ACME))).isZero();
    sites.version = ProtocolVersion.SECOND;
    pass(2_000);
    fence(EAST);

    assertThat(writtenOff()).isEqualTo(BOUGHT - 10);
  }

  @Test
  void theLastReportIsFromBeforeWhatALostSiteSpentInItsCut() {
    long began = sites.wallMillis;
    buyAndSpendTenAt(EAST);
    pass(3_000);
    long cut = sites.wallMillis;
    sites.isolate(EAST);
    spendTenAt(EAST);
    pass(120_000);
    fence(EAST);
    sites.reload(STEWARD);

    assertThat(sites.ledger(STEWARD).reportedMillis().get(EAST)).isBetween(began + 1, cut);
  }

  @Test
  void anHeirVouchesForNoReportThatWentToTheLostSteward() {
    sites.settle(STEWARD, new Request.Move(WEST));
    buyAndSpendTenAt(EAST);
    pass(3_000);
    assertThat(sites.ledger(WEST).reportedMillis()).containsKey(EAST);
    sites.settle(WEST, new Request.Move(STEWARD));
    pass(3_000);

    loseAndFence(STEWARD, HEIR, EAST);

    assertThat(sites.ledger(WEST).reportedMillis()).doesNotContainKey(EAST);
  }

  @Test
  void aCutsBacklogIsReportedAtABoundedRateAndNotCalledReportedEarly() {
    List<Key> accounts = openAccounts(8_000);
    sites.isolate(EAST);
    spendFrom(accounts);
    sites.heal();
    long spent = sites.wallMillis;

    pass(1_000);
    pass(1_000);
    assertThat(reportedAccounts(accounts)).isBetween(4_000L, 5_200L);
    assertThat(sites.ledger(STEWARD).reportedMillis()).containsEntry(EAST, spent);

    pass(2_000);
    pass(1_000);
    assertThat(reportedAccounts(accounts)).isEqualTo(8_000);
    assertThat(sites.ledger(STEWARD).reportedMillis().get(EAST)).isGreaterThan(spent);
  }

  @Test
  void aBurstOverManyAccountsIsReportedWithinASecond() {
    List<Key> accounts = openAccounts(8_000);
    spendFrom(accounts);
    sites.reload(EAST);
    pass(1_000);

    assertThat(reportedAccounts(accounts)).isEqualTo(accounts.size());
  }

  @Test
  void soIsASteadyLoadOnFortyThousandAccountsASecond() {
    List<Key> accounts = openAccounts(80_000);
    for (int tenth = 0; tenth < 20; tenth++) {
      spendFrom(accounts.subList(4_000 * tenth, 4_000 * (tenth + 1)));
      pass(100);
    }

    assertThat(reportedAccounts(accounts.subList(0, 44_000))).isEqualTo(44_000);
  }

  @Test
  void butReportsGiveWayWhileTheStewardIsBehind() {
    assertThat(reportedInASecondBehindAQueue()).isBetween(400L, 1_600L);
  }

  @Test
  @ExpectedToFail(
      value = "callers go first: see journal/bug-a-credit-paid-for-spent-units.md",
      withExceptions = KnownBug.class)
  void spendingIsReportedWithinASecondBehindAQueue() {
    KnownBug.showsIf(reportedInASecondBehindAQueue() < 8_000, "some spending is unreported");
  }

  @Test
  void onlyTheFeedHasWhatASiteSpentBehindAQueue() {
    List<Key> accounts = openAccounts(8_000);
    spendBehindAQueue(accounts);
    sites.isolate(EAST);
    long unreported = accounts.size() - reportedAccounts(accounts);
    fence(EAST);

    long spentByTheFeed = sites.eventsAt(1 << EAST, EventType.REDEMPTION).sum();
    assertThat(unreported).isPositive();
    assertThat(spentByTheFeed).isEqualTo(8_000);
    assertThat(sites.writeOffEventsAt(~0).sum() - unreported).isEqualTo(8_000 * 99);
  }

  private long reportedInASecondBehindAQueue() {
    List<Key> accounts = openAccounts(8_000);
    spendBehindAQueue(accounts);
    return reportedAccounts(accounts);
  }

  private void spendBehindAQueue(List<Key> accounts) {
    spendFrom(accounts.subList(0, 1));
    IntStream.range(0, 20).forEach(_ -> sites.elapse(100));
    spendFrom(accounts);
    IntStream.range(0, 10).forEach(_ -> sites.elapse(100));
    sites.runUntilQuiet();
  }

  @Test
  @ExpectedToFail(
      value = "a cut-off site must serve: see journal/bug-a-credit-paid-for-spent-units.md",
      withExceptions = KnownBug.class)
  void aSiteThatWasOnlyCutOffSpendsNothingThatHasBeenCredited() {
    sites.settle(EAST, mintedOrder(EAST, BOUGHT));
    fence(EAST);
    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, BOUGHT)))
        .isInstanceOf(Answer.Yes.class);

    var job = new Redeem(ACME, sites.minted("job", EAST), 10);
    KnownBug.showsIf(sites.send(EAST, job).isYes(), "it has spent credited units");
  }

  private List<Key> openAccounts(int count) {
    List<Key> accounts = IntStream.range(0, count).mapToObj(n -> Sites.key("a" + n)).toList();
    for (int first = 0; first < count; first += 8_000) {
      sites.sendAll(
          EAST,
          accounts.subList(first, first + 8_000).stream()
              .<Request>map(
                  each ->
                      new Request.Purchase(
                          each, "name", sites.minted("order" + each, EAST), 100, EAST))
              .toList());
      pass(3_000);
    }
    return accounts;
  }

  private void spendFrom(List<Key> accounts) {
    sites.sendAll(
        EAST,
        accounts.stream()
            .<Request>map(each -> new Redeem(each, sites.minted("job" + each, EAST), 1))
            .toList());
  }

  private long reportedAccounts(List<Key> accounts) {
    return accounts.stream()
        .filter(each -> sites.ledger(STEWARD).parts.books.read(each).totals(EAST).spent() > 0)
        .count();
  }

  @Override
  long writtenOff() {
    return sites
        .ledger(Integer.numberOfTrailingZeros(~lost))
        .writtenOff(0)
        .losses()
        .getFirst()
        .units();
  }

  private void buyAndSpendTenAt(int site) {
    sites.settle(site, mintedOrder(site, BOUGHT));
    spendTenAt(site);
  }

  private void spendTenAt(int site) {
    var job = new Redeem(ACME, sites.minted("job" + sites.wallMillis, site), 10);
    assertThat(sites.send(site, job).isYes()).isTrue();
  }
}
