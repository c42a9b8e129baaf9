package dev.escrow.archive;

import dev.escrow.archive.Catalogue.Slice;
import dev.escrow.archive.Catalogue.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * The rows of some files that lie in a span. Every query of stored rows goes through this, which
 * checks the files before DuckDB meets them, and again before the result counts.
 */
record Scan(Folder folder, List<Slice> slices, Span span) {
  /** A query that groups so many rows needs up to some 300 MB. */
  private static final long ROWS_PER_RANGE = 1 << 20;

  Scan {
    slices = slices.stream().filter(slice -> slice.span().meets(span)).toList();
  }

  /** Whether a query or a file has failed, which leaves the archive itself as it was. */
  static boolean isItsFailure(Throwable failure) {
    return failure instanceof UnreadableFile || failure instanceof Duck.Failure;
  }

  /** Its span must lie within this one's. */
  Scan within(Span part) {
    return new Scan(folder, slices, part);
  }

  /**
   * The same rows by ranges of accounts, in order. A query that groups or lists many accounts goes
   * by these, so that its memory does not grow with the archive.
   */
  Iterable<Scan> ranges() {
    return ranges(ROWS_PER_RANGE);
  }

  Iterable<Scan> ranges(long rows) {
    return () -> new AccountRanges(this, rows);
  }

  /** The action gets the rows as what follows a {@code FROM}, up to the end of a {@code WHERE}. */
  <T> T read(BiFunction<Duck, String, T> action) {
    check();
    String files =
        Duck.rowsOf(
            slices.stream().map(slice -> folder.root().resolve(slice.file().path())).toList());
    T result;
    try (var duck = Duck.forReading()) {
      result = action.apply(duck, files + " WHERE " + span.condition());
    } catch (Duck.Failure e) {
      slices.forEach(slice -> slice.file().checkIn(folder.root()));
      throw e;
    }
    check();
    return result;
  }

  private void check() {
    slices.forEach(slice -> folder.checks().check(slice.file(), span));
  }

  /**
   * Runs a query, which is given as its part before the {@code FROM} and that after the span's
   * condition.
   */
  <T> List<T> list(String select, String rest, Database.RowReader<T> reader) {
    List<T> all = new ArrayList<>();
    forEach(select, rest, reader, all::add);
    return all;
  }

  <T> void forEach(String select, String rest, Database.RowReader<T> reader, Consumer<T> action) {
    if (!slices.isEmpty()) {
      var _ =
          read(
              (duck, rows) -> {
                duck.forEach(select + " FROM " + rows + " " + rest, reader, action);
                return true;
              });
    }
  }

  /** Cuts one day's events into times of about so many each, in order. */
  List<Span> cutByTime(long events) {
    return list(
        "WITH counts AS (SELECT count(*) AS n, min(time_ms) AS first_ms, max(time_ms) AS last_ms",
        """
        GROUP BY time_ms // 100)
        SELECT min(first_ms), max(last_ms)
        FROM (SELECT *, (sum(n) OVER (ORDER BY first_ms) - 1) // %d AS piece FROM counts)
        GROUP BY piece ORDER BY 1
        """
            .formatted(events),
        row -> new Span(span.firstAccount(), span.lastAccount(), row.getLong(1), row.getLong(2)));
  }
}
