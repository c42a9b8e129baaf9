package dev.escrow.archive;

import dev.escrow.archive.Catalogue.Run;
import dev.escrow.archive.Catalogue.Slice;
import dev.escrow.archive.Catalogue.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The making of one run from several of one day. It writes a file at a time, each for a range of
 * accounts or of one busy account's times, so its memory is bounded however large the day is.
 */
final class Merge {
  /** What {@link Usage} reads of a day that is over. */
  private static final String TOTALS =
      "SELECT account, site, "
          + Usage.SUMS
          + " FROM %s GROUP BY account, site ORDER BY account, site";

  private final Folder folder;
  private final List<Run> runs;
  private final List<Slice> inputs;
  private final boolean wantsTotals;
  private final long eventsPerFile;

  private final Deque<Span> unwritten = new ArrayDeque<>();
  private final DraftRun merged;
  private final List<StoredFile> draftTotals = new ArrayList<>();
  private @Nullable StoredFile totals;
  private boolean isPlanned;

  Merge(Tables tables, List<Run> runs, boolean wantsTotals, long eventsPerFile) {
    folder = tables.events().folder();
    merged = new DraftRun(folder);
    this.runs = runs;
    inputs =
        runs.stream().flatMap(run -> tables.events().catalogue().slicesOf(run).stream()).toList();
    this.wantsTotals = wantsTotals;
    this.eventsPerFile = eventsPerFile;
  }

  List<Run> runs() {
    return runs;
  }

  long day() {
    return runs.getFirst().day();
  }

  long events() {
    return runs.stream().mapToLong(Run::events).sum();
  }

  /** Does some of the work, and returns whether the run is ready to be installed. */
  boolean step() {
    if (!isPlanned) {
      inputs.forEach(slice -> folder.check(slice.file()));
      plan();
      isPlanned = true;
    }
    write(unwritten.removeFirst());
    if (!unwritten.isEmpty()) {
      return false;
    }
    if (wantsTotals) {
      totals = folder.read(draftTotals, (duck, rows) -> folder.draft(duck, "FROM " + rows));
      draftTotals.forEach(file -> folder.delete(file.path()));
    }
    return true;
  }

  private void plan() {
    if (events() <= eventsPerFile) {
      unwritten.add(Span.ofAccounts("", Catalogue.LAST_ACCOUNT));
      return;
    }
    record Count(Span span, long events) {}
    // Small accounts that end within the same multiple of a file's size share a file.
    for (Count count :
        folder.list(
            Catalogue.filesOf(inputs),
            """
            WITH counts AS (SELECT account, count(*) AS n, min(time_ms) AS first_ms, max(time_ms) AS last_ms
            """,
            """
            GROUP BY account)
            SELECT min(account), max(account), min(first_ms), max(last_ms), sum(n)::BIGINT
            FROM (SELECT *, (sum(n) OVER (ORDER BY account) - 1) // %1$d AS file FROM counts)
            GROUP BY file, n > %1$d ORDER BY 1
            """
                .formatted(eventsPerFile),
            row ->
                new Count(
                    new Span(row.getString(1), row.getString(2), row.getLong(3), row.getLong(4)),
                    row.getLong(5)))) {
      if (count.events > eventsPerFile
          && count.span.firstAccount().equals(count.span.lastAccount())) {
        unwritten.addAll(Catalogue.cutByTime(folder, inputs, count.span, eventsPerFile));
      } else {
        unwritten.add(count.span);
      }
    }
  }

  private void write(Span span) {
    String rest = " WHERE " + span.condition() + " ORDER BY account, time_ms, position";
    StoredFile file =
        folder.read(
            Catalogue.filesOf(inputs, span),
            (duck, rows) -> folder.draft(duck, "FROM " + rows + rest));
    merged.add(file);
    if (wantsTotals) {
      draftTotals.add(
          folder.read(List.of(file), (duck, rows) -> folder.draft(duck, TOTALS.formatted(rows))));
    }
  }

  /**
   * Puts the new run in the place of the old ones, unless one of them has been pruned meanwhile.
   */
  void install(Tables tables) {
    long lastPosition = runs.stream().mapToLong(Run::lastPosition).max().orElseThrow();
    Catalogue catalogue = tables.events().catalogue();
    if (!Set.copyOf(catalogue.unprunedRuns()).containsAll(runs)) {
      abandon();
      return;
    }
    long run = merged.publish(day(), events(), lastPosition, catalogue);
    if (totals != null) {
      catalogue.addTotals(run, folder.publish(totals, Folder.TOTALS, day(), Long.toString(run)));
      folder.sync(Folder.dayFolder(Folder.TOTALS, day()));
    }
    catalogue.replace(runs, run);
    // Or the events since the checkpoint would have to be picked out of this large run.
    tables.totals().checkpointThrough(lastPosition);
  }

  void abandon() {
    merged.abandon();
    draftTotals.forEach(file -> folder.delete(file.path()));
    if (totals != null) {
      folder.delete(totals.path());
    }
  }
}
