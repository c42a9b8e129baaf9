package dev.escrow.ledger.dedup;

import static dev.escrow.ledger.dedup.IndexReport.MAX_MATCHES;
import static dev.escrow.ledger.model.ChargeRecord.WINDOW;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One replica at the steward, site 0. Its reads finish only when a test says so. */
class DuplicateIndexTest {
  private final Deque<Runnable> reads = new ArrayDeque<>();
  private final MemoryIndexStorage storage = new MemoryIndexStorage(reads::add);
  private FakeLog log = new FakeLog(0);
  private DuplicateIndex index = restart();

  private DuplicateIndex restart() {
    return new DuplicateIndex(0, storage, log, () -> {});
  }

  private void work() {
    index.advance(log);
    while (!reads.isEmpty()) {
      reads.removeFirst().run();
    }
  }

  private void settle() {
    work();
    for (int rounds = 0; index.isBusy() || index.report() != null; rounds++) {
      assertThat(rounds).isLessThan(10_000);
      log.log(index.report());
      work();
    }
  }

  @Test
  void twoChargesOfOneIdMatchInTheirOwnOrderWhicheverArrivesFirst() {
    ChargeRecord first = log.charge(2, 7);
    ChargeRecord second = log.charge(0, 7);
    settle();
    log.feed(index, 2);
    settle();
    assertThat(log.matches).containsExactly(new Match(first, second));
  }

  @Test
  void twoChargesInOneBatchMatch() {
    settle();
    var match = new Match(log.charge(1, 7), log.charge(1, 7));
    log.feed(index, 1);
    settle();
    assertThat(log.matches).containsExactly(match);
  }

  @Test
  void chargesAndAsksMatchOnlyWithinTheWindow() {
    ChargeRecord first = log.charge(0, 7);
    log.charge(0, 8);
    log.charge(0, 9);
    log.generation = WINDOW;
    long ask = log.ask(7);
    ChargeRecord second = log.charge(0, 7);
    log.generation++;
    log.charge(0, 8);
    log.ask(9);
    settle();
    assertThat(log.matches).containsExactly(new Match(first, second));
    assertThat(log.answers).hasSize(1).containsEntry(ask, first);
  }

  @Test
  void watermarksWaitForTheOldestUnfinishedLookup() {
    log.charge(0, 7);
    settle();
    log.charge(1, 7);
    log.charge(2, 8);
    log.feed(index, 1);
    log.feed(index, 2);
    reads.removeLast().run();
    assertThat(index.report()).isNull();
    reads.removeLast().run();
    IndexReport report = requireNonNull(index.report());
    assertThat(report.matches()).hasSize(1);
    assertThat(report.watermarks().payers().toList()).containsExactly(1L, 1L, 1L);
  }

  @Test
  void aMatchThatWasNotLoggedIsFoundAgainAfterARestartAndALoggedOneIsNot() {
    log.charge(0, 7);
    log.charge(0, 7);
    ChargeRecord first = log.charge(0, 8);
    settle();
    ChargeRecord second = log.charge(1, 8);
    log.feed(index, 1);
    work();
    index = restart();
    work();
    assertThat(requireNonNull(index.report()).matches()).containsExactly(new Match(first, second));
  }

  @Test
  void anOpenAskMatchesAChargeThatArrivesAfterIt() {
    long ask = log.ask(7);
    settle();
    assertThat(log.logged(0, 0).asks()).isEqualTo(ask);
    ChargeRecord charge = log.charge(3, 7);
    log.feed(index, 3);
    settle();
    assertThat(log.answers).containsEntry(ask, charge);
  }

  @Test
  void twelveThousandOpenAsksAreReadAFewTimesEachAndNotOnceAnEntry() {
    int entries = 2_000;
    int asksPerEntry = 60;
    for (int entry = 0; entry < entries; entry++) {
      for (int i = 0; i < asksPerEntry; i++) {
        log.ask((long) entry * asksPerEntry + i);
        if (log.asks.size() > 12_000) {
          log.asks.pollFirstEntry();
        }
      }
      settle();
    }
    assertThat(log.asksRead).isLessThan(2L * entries * asksPerEntry);
  }

  @Test
  void moreMatchesThanAReportHoldsAreLoggedInPartsAheadOfTheirWatermarks() {
    int ids = 3 * MAX_MATCHES;
    for (int id = 0; id < ids; id++) {
      log.charge(0, id);
      log.charge(1, id);
    }
    settle();
    log.feed(index, 1);
    work();
    assertThat(index.hasRoom()).isFalse();
    log.log(index.report());
    assertThat(log.matches).hasSize(MAX_MATCHES);
    assertThat(log.logged(0, 0).of(1)).isZero();
    settle();
    assertThat(log.matches).hasSize(ids);
    assertThat(log.logged(0, 0).of(1)).isEqualTo(ids);
    assertThat(index.hasRoom()).isTrue();
  }

  @Test
  void aBatchBeyondTheCursorIsStoredWithoutMovingIt() {
    ChargeRecord skipped = log.charge(1, 7);
    ChargeRecord kept = log.charge(1, 8);
    assertThat(index.accept(log.batch(1, skipped.position(), 10))).isTrue();
    assertThat(storage.records()).containsExactly(kept);
    assertThat(index.cursor(1)).isEqualTo(Position.START);
  }

  @Test
  void recordsAreKeptUntilAWindowOfLaterGenerationsIsSettled() {
    log.charge(0, 7);
    log.settled = WINDOW - 1;
    settle();
    assertThat(storage.records()).hasSize(1);
    log.settled++;
    index.standBy(log);
    assertThat(storage.records()).isEmpty();
  }

  @Test
  void aReaderThatBecomesStewardComparesWhatItStoredUnlessThatIsSettled() {
    log = new FakeLog(1);
    index = restart();
    log.charge(2, 7);
    log.charge(3, 7);
    ChargeRecord first = log.charge(0, 8);
    log.generation = 1;
    log.settled = 0;
    ChargeRecord second = log.charge(1, 8);
    List.of(0, 2, 3).forEach(payer -> log.feed(index, payer));
    settle();
    assertThat(log.logged(0, 0)).isEqualTo(Watermarks.NONE);
    log.fence(0);
    settle();
    assertThat(log.matches).containsExactly(new Match(first, second));
  }

  @Test
  void aFencedPayersBatchIsDropped() {
    log.charge(3, 7);
    log.fence(3);
    work();
    assertThat(log.feed(index, 3)).isFalse();
    assertThat(storage.records()).isEmpty();
  }

  /** A replica elsewhere that has all of site 3's stream so far. */
  private DuplicateIndex source(MemoryIndexStorage its) {
    var source = new DuplicateIndex(0, its, log, () -> {});
    log.feed(source, 3);
    return source;
  }

  /** Returns how many records came. */
  private int fetchPage(int member, DuplicateIndex source) {
    var pages = new ArrayDeque<RecoveryPage>();
    source.standBy(log);
    source.serve(requireNonNull(index.recoveryRequest(member, 0)), 10, pages::add);
    index.accept(member, 0, pages.element());
    return pages.element().records().size();
  }

  private int fetchAll(int member, DuplicateIndex source) {
    int records = 0;
    while (index.recoveryRequest(member, 0) != null) {
      records += fetchPage(member, source);
    }
    return records;
  }

  @Test
  void recoveryEndsOnlyAfterEverySourceAndMovesEachRecordOnce() {
    for (int id = 0; id < 100; id++) {
      log.charge(3, id);
    }
    DuplicateIndex behind = source(new MemoryIndexStorage());
    var match = new Match(log.charge(3, 100), log.charge(0, 100));
    DuplicateIndex ahead = source(new MemoryIndexStorage());
    log.fence(3);
    settle();
    index.expectSources(0, 0, Coverage.NONE);
    index.expectSources(1, 1, Coverage.NONE);
    assertThat(fetchAll(1, behind)).isEqualTo(100);
    settle();
    assertThat(log.logged(0, 0).recoveredUnder()).isNull();
    index.expectSources(2, 1, Coverage.NONE);
    assertThat(fetchAll(2, ahead)).isEqualTo(1);
    assertThat(index.report()).as("before the last page is compared").isNull();
    settle();
    assertThat(log.logged(0, 0).recoveredUnder()).isEqualTo(log.topology.configuration());
    assertThat(log.matches).containsExactly(match);
  }

  @Test
  void aSourceThatHasNotAppliedTheFenceServesNothing() {
    DuplicateIndex source = source(new MemoryIndexStorage());
    log.fence(3);
    work();
    assertThat(source.serve(requireNonNull(index.recoveryRequest(1, 0)), 10, _ -> {})).isFalse();
  }

  @Test
  void aSourceThatLosesItsDiskMidwayHidesNothingOfTheNextSource() {
    for (int id = 0; id < 100; id++) {
      log.charge(3, id);
    }
    var doomed = new MemoryIndexStorage();
    DuplicateIndex first = source(doomed);
    DuplicateIndex second = source(new MemoryIndexStorage());
    log.fence(3);
    work();
    fetchPage(1, first);
    doomed.lose();
    fetchAll(1, first);
    fetchAll(2, second);
    assertThat(storage.records()).hasSize(100);
  }

  @Test
  void aRestartedReplicaDoesNotUndoALoggedRecovery() {
    log.fence(3);
    work();
    List.of(0, 1, 2).forEach(member -> index.expectSources(member, 0, Coverage.NONE));
    settle();
    index = restart();
    var match = new Match(log.charge(0, 7), log.charge(0, 7));
    settle();
    assertThat(log.logged(0, 0).recoveredUnder()).isEqualTo(log.topology.configuration());
    assertThat(log.matches).containsExactly(match);
  }
}
