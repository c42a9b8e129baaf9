package dev.escrow.ledger.dedup;

import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.dedup.RecountPage.Sum;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Position;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a steward's {@link DuplicateIndex} that tells the ledger which charges of fenced
 * payers have survived. One scan finds their duplicates, and a second adds them up by account.
 *
 * <p>It offers one page at a time, until its own ledger lacks nothing of that page. So the log sets
 * the pace, and what another replica has reported is not reported again.
 */
final class Recounter {
  /** Keeps a page at about 20 KB. */
  static final int MAX_SUMS = 512;

  private static final int RECORDS_PER_STEP = 4096;

  private final IndexStorage storage;
  private final Configuration configuration;
  private final long settled;
  private final Runnable wake;
  private final List<Match> duplicates = new ArrayList<>();
  private final ChargeSums allSums = new ChargeSums();
  private final List<Sum> sums = new ArrayList<>();
  private RecountInput books;
  private long duplicatesPoint;
  private long sumsPoint;
  private boolean awaitsScan;

  Recounter(
      IndexStorage storage,
      Configuration configuration,
      long settled,
      RecountInput books,
      Runnable wake) {
    this.storage = storage;
    this.configuration = configuration;
    this.settled = settled;
    this.books = books;
    this.wake = wake;
  }

  /** Drops what the log has taken, and does a bounded step of work. */
  void advance(RecountInput latest) {
    books = latest;
    nextDuplicates().removeIf(match -> !books.lacks(match));
    dropCountedSums();
    if (awaitsScan || duplicates.size() >= IndexReport.MAX_MATCHES) {
      return;
    }
    if (duplicatesPoint < IndexStorage.SCAN_END) {
      awaitsScan = true;
      storage.scanRepeated(fencedFrom(settled + 1), duplicatesPoint, this::takeRepeated);
    } else if (sumsPoint < IndexStorage.SCAN_END) {
      // A generation can be settled before its payers have reported its last charges.
      awaitsScan = true;
      storage.scan(
          storage.ranges(),
          fencedFrom(Math.max(0, settled)),
          sumsPoint,
          RECORDS_PER_STEP,
          this::addUp);
    } else if (sums.isEmpty() && !allSums.isEmpty()) {
      sums.addAll(allSums.take(MAX_SUMS));
      dropCountedSums();
      wake.run();
    }
  }

  private List<Match> nextDuplicates() {
    return duplicates.subList(0, Math.min(duplicates.size(), IndexReport.MAX_MATCHES));
  }

  private void dropCountedSums() {
    sums.removeIf(sum -> !books.lacks(sum));
  }

  private Positions fencedFrom(long generation) {
    return Positions.byPayer(
        payer ->
            configuration.roster().isFenced(payer) ? Position.of(generation, 0) : Long.MAX_VALUE);
  }

  private void takeRepeated(IndexStorage.Page page) {
    Matcher.pairUp(
        page.records(),
        match -> {
          if (books.lacks(match)) {
            duplicates.add(match);
          }
        });
    duplicatesPoint = page.next();
    awaitsScan = false;
    wake.run();
  }

  private void addUp(IndexStorage.Page page) {
    for (ChargeRecord charge : new LinkedHashSet<>(page.records())) {
      if (charge.position() > books.countedThrough(charge.account(), charge.payer())) {
        allSums.add(charge);
      }
    }
    sumsPoint = page.next();
    awaitsScan = false;
    wake.run();
  }

  /** Every duplicate precedes the sums, so that no charge ever counts for more than it costs. */
  @Nullable RecountPage page() {
    if (!duplicates.isEmpty()) {
      return new RecountPage(configuration, List.copyOf(nextDuplicates()), List.of(), 0);
    }
    if (!sums.isEmpty()) {
      return new RecountPage(configuration, List.of(), List.copyOf(sums), 0);
    }
    boolean isDone = sumsPoint == IndexStorage.SCAN_END && allSums.isEmpty();
    return isDone ? new RecountPage(configuration, List.of(), List.of(), storage.ranges()) : null;
  }
}
