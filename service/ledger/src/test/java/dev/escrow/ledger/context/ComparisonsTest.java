package dev.escrow.ledger.context;

import static dev.escrow.ledger.Sites.own;
import static dev.escrow.ledger.model.ChargeRecord.ALL_RANGES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.Watermarks;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test writes the reports in place of the steward's index. */
class ComparisonsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(3, 250, new EvenSplit());

  @BeforeEach
  void buyNinetyUnits() {
    sites.stoppedIndexes = ~0;
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 90, STEWARD));
  }

  private static Watermarks marks(long east, long west) {
    return new Watermarks(Positions.fromList(List.of(0L, east, west)), 0, null);
  }

  private void log(int ranges, Watermarks marks, Match... matches) {
    sites.log(
        STEWARD, List.of(new IndexReport(0, ranges, 0, 0, marks, List.of(matches), List.of())));
    sites.runUntilQuiet();
  }

  private Watermarks logged(int range) {
    return sites.ledger(STEWARD).indexInput().logged(0, range);
  }

  private ChargeRecord charge(int site, long units) {
    assertThat(sites.send(site, new Request.Redeem(ACME, own("a"), units)).isYes()).isTrue();
    return sites.ledger(site).indexInput().ownStreams().read(0, 0, 1).records().getFirst();
  }

  @Test
  void watermarksOfWhichOneWouldFallAreIgnoredWhole() {
    log(ALL_RANGES, marks(1, 0));
    log(ALL_RANGES, marks(0, 1));
    assertThat(logged(0)).isEqualTo(marks(1, 0));
  }

  @Test
  void eachRangeKeepsItsOwnWatermarksThroughASnapshot() {
    log(0b011, marks(1, 0));
    log(0b110, marks(0, 1));
    sites.reload(STEWARD);
    assertThat(List.of(logged(0), logged(1), logged(2), logged(3)))
        .containsExactly(marks(1, 0), marks(1, 0), marks(0, 1), Watermarks.NONE);
  }

  @Test
  void spendingCountsTowardsARefusalOnlyOnceEveryRangeHasPassedIt() {
    charge(EAST, 5);
    Pending tooMuch = sites.send(WEST, new Request.Redeem(ACME, sites.minted("b", WEST), 86));
    log(ALL_RANGES >> 1, marks(1, 0));
    assertThat(tooMuch.answer).isNull();
    log(ALL_RANGES, marks(1, 0));
    assertThat(tooMuch.answer).isEqualTo(Answer.No.INSUFFICIENT);
  }

  @Test
  void spendingCountsOnlyOnceEveryMembersWatermarkHasReachedItsGeneration() {
    sites.elapse(sites.ledger(EAST).site.generations.millisUntilReady());
    sites.runUntilSettled();
    long position = charge(EAST, 5).position();
    Pending tooMuch = sites.send(WEST, new Request.Redeem(ACME, sites.minted("b", WEST), 86));
    log(ALL_RANGES, marks(position, 0));
    assertThat(tooMuch.answer).isNull();
    log(
        ALL_RANGES,
        new Watermarks(
            Positions.byPayer(payer -> payer == EAST ? position : position - 1), 0, null));
    assertThat(tooMuch.answer).isEqualTo(Answer.No.INSUFFICIENT);
  }

  @Test
  void aMatchThatIsLoggedEarlyAndThenAgainReturnsItsUnitsOnce() {
    Match match = Match.of(charge(EAST, 5), charge(WEST, 5));
    log(0, Watermarks.NONE, match);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(85);
    assertThat(sites.ledger(STEWARD).indexInput().lastLoggedMatches()).containsExactly(match);
    log(ALL_RANGES, marks(1, 1), match);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(85);
  }

  @Test
  void aStewardsChargeIsOrderedAfterEveryChargeThatItsIndexHasReported() {
    long tick = 1_000_000;
    sites.log(
        STEWARD, List.of(new IndexReport(0, 0, 0, tick, Watermarks.NONE, List.of(), List.of())));
    assertThat(charge(STEWARD, 5).tick()).isGreaterThan(tick);
  }

  @Test
  void afterASecondFenceARefusalWaitsForASecondRecovery() {
    fence(WEST);
    logRecovery();
    fence(EAST);
    Pending tooMuch = sites.send(STEWARD, new Request.Redeem(ACME, own("b"), 91));
    assertThat(tooMuch.answer).isNull();
    logRecovery();
    assertThat(tooMuch.answer).isEqualTo(Answer.No.INSUFFICIENT);
  }

  @Test
  void afterAFenceAGenerationIsSettledOnlyOnceTheIndexHasRecovered() {
    sites.elapse(sites.ledger(EAST).site.generations.millisUntilReady());
    sites.runUntilSettled();
    fence(WEST);
    Ledger steward = sites.ledger(STEWARD);
    Positions ends = Positions.byPayer(_ -> Position.of(1, 0));
    log(ALL_RANGES, new Watermarks(ends, 0, null));
    assertThat(steward.indexInput().settled(0)).isEqualTo(-1);
    sites.stoppedIndexes = 0;
    sites.runUntilSettled();
    assertThat(steward.indexInput().settled(0)).isZero();
  }

  private void fence(int lost) {
    sites.isolate(lost);
    assertThat(sites.send(STEWARD, new Request.Fence(lost, true)).isYes()).isTrue();
    sites.runUntilSettled();
  }

  /** The report also covers the first ask. */
  private void logRecovery() {
    log(
        ALL_RANGES,
        new Watermarks(Positions.START, 1, sites.ledger(STEWARD).topology().configuration()));
  }
}
