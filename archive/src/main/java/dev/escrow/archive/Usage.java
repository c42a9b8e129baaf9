package dev.escrow.archive;

import static java.util.stream.Collectors.partitioningBy;

import dev.escrow.archive.Catalogue.Run;
import dev.escrow.archive.Catalogue.Slice;
import dev.escrow.archive.Catalogue.Span;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The units that an account has bought and used in some time. A duplicate undoes a charge, and any
 * of its refunds, that another site has too.
 */
public record Usage(long purchased, long redeemed, long refunded, long withdrawn) {
  /** The columns of a file of totals, from the rows of events. */
  static final String SUMS =
      """
      count(*) AS events,
      sum(if(type = 'purchase', units, 0))::BIGINT AS purchased,
      sum(CASE WHEN type = 'redemption' THEN units WHEN type = 'duplicate' AND NOT undoes_withdrawal THEN -units ELSE 0 END)::BIGINT AS redeemed,
      sum(if(type = 'refund', units, 0) - refunded)::BIGINT AS refunded,
      sum(CASE WHEN type = 'withdrawal' THEN units WHEN undoes_withdrawal THEN -units ELSE 0 END)::BIGINT AS withdrawn,
      sum(change)::BIGINT AS change
      """;

  private static final String SUMS_OF_TOTALS =
      """
      sum(events) AS events, sum(purchased)::BIGINT AS purchased, sum(redeemed)::BIGINT AS redeemed,
      sum(refunded)::BIGINT AS refunded, sum(withdrawn)::BIGINT AS withdrawn, sum(change) AS change
      """;

  /** Takes an account's usage. */
  public interface Sink {
    void accept(String account, Usage usage);
  }

  /** What is left to pay for. */
  public long billed() {
    return redeemed - refunded;
  }

  Usage plus(Usage other) {
    return new Usage(
        purchased + other.purchased,
        redeemed + other.redeemed,
        refunded + other.refunded,
        withdrawn + other.withdrawn);
  }

  /**
   * Hands over, in order, each account that has events in that month by UTC. The folder's archiver
   * may be running.
   *
   * @param goesOn is told the sites whose events of that month the archive may lack, and nothing is
   *     handed over unless it agrees
   */
  public static void ofMonth(
      Path folder, YearMonth month, Predicate<List<String>> goesOn, Sink out) {
    long firstDay = month.atDay(1).toEpochDay();
    long endDay = month.plusMonths(1).atDay(1).toEpochDay();
    try (Tables tables = Tables.forReading(folder)) {
      if (!goesOn.test(
          tables
              .coverage()
              .incompleteSites(firstDay * Catalogue.DAY_MILLIS, endDay * Catalogue.DAY_MILLIS))) {
        return;
      }
      for (Scan range : rowsOf(tables, firstDay, endDay, Span.ALL).ranges()) {
        sumsOf(range, "account").forEach(out::accept);
      }
    }
  }

  /** By day and site, the account's usage from the first day until before the second. */
  static SortedMap<LocalDate, Map<String, Usage>> ofAccount(
      Tables tables, String account, long firstDay, long endDay) {
    SortedMap<LocalDate, Map<String, Usage>> days = new TreeMap<>();
    sumsOf(
            rowsOf(tables, firstDay, endDay, Span.ofAccounts(account, account)),
            "regexp_extract(filename, 'day=([^/]*)/[^/]*$', 1) || ' ' || site")
        .forEach(
            (key, usage) -> {
              String[] dayAndSite = key.split(" ", 2);
              days.computeIfAbsent(LocalDate.parse(dayAndSite[0]), _ -> new TreeMap<>())
                  .put(dayAndSite[1], usage);
            });
    return days;
  }

  /** By account and site, all that those accounts have ever been charged, less duplicates. */
  static void forEachSpending(
      Tables tables, Set<String> accounts, BiConsumer<String, Map<String, Long>> action) {
    if (accounts.isEmpty()) {
      return;
    }
    var span = Span.ofAccounts(Collections.min(accounts), Collections.max(accounts));
    for (Scan range : rowsOf(tables, Long.MIN_VALUE, Long.MAX_VALUE, span).ranges()) {
      Map<String, Map<String, Long>> spent = new HashMap<>();
      sumsOf(range, "site || ' ' || account")
          .forEach(
              (key, usage) -> {
                String[] siteAndAccount = key.split(" ", 2);
                spent
                    .computeIfAbsent(siteAndAccount[1], _ -> new HashMap<>())
                    .put(siteAndAccount[0], usage.redeemed + usage.withdrawn);
              });
      spent.keySet().retainAll(accounts);
      spent.forEach(action);
    }
  }

  /** A run that has totals is read from those. */
  private static Scan rowsOf(Tables tables, long firstDay, long endDay, Span accounts) {
    Catalogue catalogue = tables.events().catalogue();
    List<Slice> slices = new ArrayList<>();
    for (Run run : catalogue.runs()) {
      if (run.day() >= firstDay && run.day() < endDay) {
        StoredFile totals = catalogue.totalsOf(run);
        slices.addAll(
            totals == null ? catalogue.slicesOf(run) : List.of(new Slice(totals, Span.ALL)));
      }
    }
    return new Scan(tables.events().folder(), slices, accounts);
  }

  /** By that expression, in order. */
  private static Map<String, Usage> sumsOf(Scan rows, String key) {
    Map<String, Usage> byKey = new TreeMap<>();
    rows.slices().stream()
        .collect(partitioningBy(slice -> slice.file().path().startsWith(Folder.TOTALS)))
        .forEach(
            (areTotals, slices) ->
                new Scan(rows.folder(), slices, rows.span())
                    .forEach(
                        "SELECT " + key + ", " + (areTotals ? SUMS_OF_TOTALS : SUMS),
                        "GROUP BY 1 ORDER BY 1",
                        row -> Map.entry(row.getString(1), read(row)),
                        each -> byKey.merge(each.getKey(), each.getValue(), Usage::plus)));
    return byKey;
  }

  private static Usage read(ResultSet row) throws SQLException {
    return new Usage(row.getLong(3), row.getLong(4), row.getLong(5), row.getLong(6));
  }
}
