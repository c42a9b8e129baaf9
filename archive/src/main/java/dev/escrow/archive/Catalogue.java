package dev.escrow.archive;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which files hold an archive's events. A <em>run</em> is some of one day's events, sorted by
 * account and time and cut into files. Every event is in exactly one run. Each commit adds a run,
 * and the {@link Merger} replaces many with one.
 */
record Catalogue(Database database) {
  static final long DAY_MILLIS = 86_400_000;

  /** The first and last of some events' accounts and times. */
  record Span(String firstAccount, String lastAccount, long firstMillis, long lastMillis) {
    static final Span ALL = ofAccounts("", LAST_ACCOUNT);

    static Span ofAccounts(String first, String last) {
      return new Span(first, last, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** It sorts after that account, and before any later one. */
    static String after(String account) {
      return account + "\1";
    }

    boolean hasAllAccounts() {
      return firstAccount.isEmpty() && lastAccount.equals(LAST_ACCOUNT);
    }

    /** In SQL. It fits a file of totals too, if the span has all times. */
    String condition() {
      String accounts =
          firstAccount.equals(lastAccount)
              ? "account = " + Duck.text(firstAccount)
              : "account BETWEEN %s AND %s"
                  .formatted(Duck.text(firstAccount), Duck.text(lastAccount));
      return firstMillis == Long.MIN_VALUE && lastMillis == Long.MAX_VALUE
          ? accounts
          : accounts + " AND time_ms BETWEEN " + firstMillis + " AND " + lastMillis;
    }

    boolean meets(Span other) {
      return firstAccount.compareTo(other.lastAccount) <= 0
          && other.firstAccount.compareTo(lastAccount) <= 0
          && firstMillis <= other.lastMillis
          && other.firstMillis <= lastMillis;
    }
  }

  /** One file of a run. */
  record Slice(StoredFile file, Span span) {}

  /**
   * @param hasTotals whether a file has its sums by account and site, as it does once its day is
   *     over
   */
  record Run(long id, long day, long events, long lastPosition, boolean hasTotals) {}

  /** The files of each run from the first that reaches account ?1 to the last that has ?2. */
  private static final String SLICES =
      """
      SELECT path, checksum, first_account, last_account, first_ms, last_ms
      FROM runs CROSS JOIN files USING (run)
      WHERE last_account >= ?1 AND first_account <= ?2 AND last_account <= coalesce(
        (SELECT min(last_account) FROM files WHERE run = runs.run AND last_account > ?2), ?2)
      """;

  /** It sorts after every account, since those are printable ASCII. */
  static final String LAST_ACCOUNT = "\177";

  static long dayOf(long millis) {
    return Math.floorDiv(millis, DAY_MILLIS);
  }

  long lastPosition() {
    return database.number("SELECT last_position FROM catalogue");
  }

  /** The time of the latest event. */
  long lastMillis() {
    return database.number(
        "SELECT max(last_ms) FROM runs CROSS JOIN files USING (run) WHERE day = (SELECT max(day) FROM runs)");
  }

  /** Returns the number of the new run, which has no files yet. */
  long addRun(long day, long events, long lastPosition) {
    database.update(
        "UPDATE catalogue SET last_run = last_run + 1, last_position = max(last_position, ?)",
        lastPosition);
    long run = database.number("SELECT last_run FROM catalogue");
    database.update(
        "INSERT INTO runs VALUES (?, ?, ?, ?, NULL, NULL)", run, day, events, lastPosition);
    return run;
  }

  void addFile(long run, StoredFile file, Span span) {
    database.update(
        "INSERT INTO files VALUES (?, ?, ?, ?, ?, ?, ?)",
        run,
        span.lastAccount,
        file.path(),
        file.checksum(),
        span.firstAccount,
        span.firstMillis,
        span.lastMillis);
  }

  void addFeeds(long run, Map<String, LongSummaryStatistics> seqsBySite) {
    seqsBySite.forEach(
        (site, seqs) ->
            database.update(
                "INSERT INTO run_feeds VALUES (?, ?, ?, ?)",
                run,
                site,
                seqs.getMin(),
                seqs.getMax()));
  }

  void addTotals(long run, StoredFile totals) {
    database.update(
        "UPDATE runs SET totals_path = ?, totals_checksum = ? WHERE run = ?",
        totals.path(),
        totals.checksum(),
        run);
  }

  /** The new run has the events of the old ones, whose files are deleted once nobody reads them. */
  void replace(List<Run> old, long run) {
    for (Run each : old) {
      database.update(
          """
          INSERT INTO run_feeds SELECT ?1, site, first_seq, last_seq FROM run_feeds WHERE run = ?2
          ON CONFLICT DO UPDATE
          SET first_seq = min(first_seq, excluded.first_seq), last_seq = max(last_seq, excluded.last_seq)
          """,
          run,
          each.id);
      database.update(
          """
          INSERT INTO replaced SELECT path FROM files WHERE run = ?1
          UNION SELECT totals_path FROM runs WHERE run = ?1 AND totals_path NOT NULL
          """,
          each.id);
      for (String table : List.of("files", "run_feeds", "runs")) {
        database.update("DELETE FROM " + table + " WHERE run = ?", each.id);
      }
    }
  }

  /** The runs before that day that have both their totals and their events. */
  List<Run> prunable(long day) {
    return unprunedRuns().stream().filter(run -> run.day < day && run.hasTotals).toList();
  }

  /** The run keeps its totals. Its events' files are deleted once nobody reads them. */
  void prune(Run run) {
    database.update("INSERT INTO pruned VALUES (?, ?)", run.id, run.day);
    database.update("INSERT INTO replaced SELECT path FROM files WHERE run = ?", run.id);
    database.update("DELETE FROM files WHERE run = ?", run.id);
    database.update("DELETE FROM run_feeds WHERE run = ?", run.id);
  }

  /** No event from this time on has been deleted. It is 0 if none at all has. */
  long keptSinceMillis() {
    return database.number("SELECT max(day) + 1 FROM pruned") * DAY_MILLIS;
  }

  List<String> replacedPaths() {
    return database.list("SELECT path FROM replaced", row -> row.getString(1));
  }

  void noteDeleted(String path) {
    database.update("DELETE FROM replaced WHERE path = ?", path);
  }

  /** Oldest first. */
  List<Run> runs() {
    return runsWhere("true");
  }

  /**
   * Whether it has as many events of each day as the other, or had before it deleted them, and has
   * each site's from as early in that day. An archive that was begun anew in its place has not.
   */
  boolean covers(Catalogue other) {
    Map<Long, Long> events = eventsByDay();
    Map<Start, Long> firstSeqs = firstSeqs();
    long firstKeptDay = keptSinceMillis() == 0 ? Long.MIN_VALUE : dayOf(keptSinceMillis());
    return other.eventsByDay().entrySet().stream()
            .allMatch(day -> day.getValue() <= events.getOrDefault(day.getKey(), 0L))
        && other.firstSeqs().entrySet().stream()
            .filter(start -> start.getKey().day >= firstKeptDay)
            .allMatch(
                start ->
                    start.getValue() >= firstSeqs.getOrDefault(start.getKey(), Long.MAX_VALUE));
  }

  private Map<Long, Long> eventsByDay() {
    return runs().stream().collect(groupingBy(Run::day, summingLong(Run::events)));
  }

  private record Start(long day, String site) {}

  private Map<Start, Long> firstSeqs() {
    Map<Start, Long> seqs = new HashMap<>();
    database.forEach(
        "SELECT day, site, min(first_seq) FROM runs JOIN run_feeds USING (run) GROUP BY day, site",
        row -> Map.entry(new Start(row.getLong(1), row.getString(2)), row.getLong(3)),
        start -> seqs.put(start.getKey(), start.getValue()));
    return seqs;
  }

  List<Run> unprunedRuns() {
    return runsWhere("run NOT IN (SELECT run FROM pruned)");
  }

  private List<Run> runsWhere(String condition) {
    return database.list(
        "SELECT run, day, events, last_position, totals_path NOT NULL FROM runs WHERE %s ORDER BY run"
            .formatted(condition),
        row ->
            new Run(
                row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4), row.getBoolean(5)));
  }

  /** Those of events and those of totals. */
  List<StoredFile> files() {
    return database.list(
        """
        SELECT path, checksum FROM files
        UNION ALL SELECT totals_path, totals_checksum FROM runs WHERE totals_path NOT NULL
        """,
        Catalogue::fileOf);
  }

  List<Slice> slicesOf(Run run) {
    return database.list(SLICES + "AND run = ?3", Catalogue::sliceOf, "", LAST_ACCOUNT, run.id);
  }

  @Nullable StoredFile totalsOf(Run run) {
    return run.hasTotals
        ? database
            .list(
                "SELECT totals_path, totals_checksum FROM runs WHERE run = ?",
                Catalogue::fileOf,
                run.id)
            .getFirst()
        : null;
  }

  /** The files that may have events of that span, in the order of their first times. */
  List<Slice> slicesIn(Span span) {
    return database.list(
        SLICES + "AND day BETWEEN ?3 AND ?4 AND last_ms >= ?5 AND first_ms <= ?6 ORDER BY first_ms",
        Catalogue::sliceOf,
        span.firstAccount,
        span.lastAccount,
        dayOf(span.firstMillis),
        dayOf(span.lastMillis),
        span.firstMillis,
        span.lastMillis);
  }

  /** The files that may have events of those accounts from after that position. */
  List<Slice> slicesAfter(long position, Span accounts) {
    return database.list(
        SLICES + "AND last_position > ?3",
        Catalogue::sliceOf,
        accounts.firstAccount,
        accounts.lastAccount,
        position);
  }

  /** The files that may have the site's events with those numbers. */
  List<Slice> slicesOfFeed(String site, long firstSeq, long lastSeq) {
    return database.list(
        """
        SELECT path, checksum, first_account, last_account, first_ms, last_ms
        FROM run_feeds CROSS JOIN files USING (run) WHERE site = ? AND last_seq >= ? AND first_seq <= ?
        """,
        Catalogue::sliceOf,
        site,
        firstSeq,
        lastSeq);
  }

  /** Those of which it has events, and the empty name if it has made any itself. */
  List<String> sites() {
    return database.list("SELECT DISTINCT site FROM run_feeds", row -> row.getString(1));
  }

  private static StoredFile fileOf(ResultSet row) throws SQLException {
    return new StoredFile(row.getString(1), row.getLong(2));
  }

  private static Slice sliceOf(ResultSet row) throws SQLException {
    return new Slice(
        fileOf(row), new Span(row.getString(3), row.getString(4), row.getLong(5), row.getLong(6)));
  }
}
