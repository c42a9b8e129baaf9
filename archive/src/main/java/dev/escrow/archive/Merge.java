package dev.escrow.archive;

import dev.escrow.archive.Catalogue.Run;
import dev.escrow.archive.Catalogue.Slice;
import dev.escrow.archive.Catalogue.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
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
  private final Scan inputs;
  private final Iterator<Scan> unplanned;
  private final boolean wantsTotals;
  private final long eventsPerFile;

  private final Deque<Span> unwritten = new ArrayDeque<>();
  private final DraftRun merged;
  private final List<Slice> draftTotals = new ArrayList<>();
  private @Nullable StoredFile totals;

  Merge(Tables tables, List<Run> runs, boolean wantsTotals, long eventsPerFile) {
    folder = tables.events().folder();
    merged = new DraftRun(folder);
    this.runs = runs;
    inputs =
        new Scan(
            folder,
            runs.stream()
                .flatMap(run -> tables.events().catalogue().slicesOf(run).stream())
                .toList(),
            Span.ALL);
    if (events() <= eventsPerFile) {
      unwritten.add(Span.ALL);
      unplanned = Collections.emptyIterator();
    } else {
      // A range has some more rows than it is asked for, and should still fit into one file.
      unplanned = inputs.ranges(eventsPerFile * 3 / 4).iterator();
    }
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
    if (unwritten.isEmpty()) {
      plan(unplanned.next());
    }
    if (!unwritten.isEmpty()) {
      write(unwritten.removeFirst());
    }
    if (!unwritten.isEmpty() || unplanned.hasNext()) {
      return false;
    }
    if (wantsTotals) {
      totals =
          new Scan(folder, draftTotals, Span.ALL)
              .read((duck, rows) -> folder.draft(duck, "FROM " + rows));
      deleteDraftTotals();
    }
    return true;
  }

  private void plan(Scan range) {
    record Count(Span span, long events) {}
    // Small accounts that end within the same multiple of a file's size share a file.
    for (Count count :
        range.list(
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
        unwritten.addAll(range.within(count.span).cutByTime(eventsPerFile));
      } else {
        unwritten.add(count.span);
      }
    }
  }

  private void write(Span span) {
    Slice file =
        inputs
            .within(span)
            .read(
                (duck, rows) ->
                    merged.add(duck, "FROM " + rows + " ORDER BY account, time_ms, position"));
    if (wantsTotals) {
      var _ =
          new Scan(folder, List.of(file), Span.ALL)
              .read(
                  (duck, rows) ->
                      draftTotals.add(
                          new Slice(folder.draft(duck, TOTALS.formatted(rows)), Span.ALL)));
    }
  }

  private void deleteDraftTotals() {
    draftTotals.forEach(draft -> folder.delete(draft.file().path()));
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
    deleteDraftTotals();
    if (totals != null) {
      folder.delete(totals.path());
    }
  }
}
