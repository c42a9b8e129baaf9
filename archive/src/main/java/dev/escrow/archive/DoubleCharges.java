package dev.escrow.archive;

import static java.util.stream.Collectors.joining;

import dev.escrow.archive.Catalogue.Span;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs that two sites have charged, and whose duplicates the cluster has yet to return. If it
 * is lost it never will, so an export does. See journal/bug-export-charged-a-job-twice.md.
 */
record DoubleCharges(Tables tables) {
  private static final Logger LOG = LoggerFactory.getLogger(DoubleCharges.class);

  /** A connected cluster returns a duplicate in far less. */
  private static final long MARGIN_MILLIS = Duration.ofMinutes(1).toMillis();

  /** A cut's duplicates are taken to be returned once it has been over for as long as it lasted. */
  private static final String IS_UNSETTLED = "2 * until_ms - since_ms + " + MARGIN_MILLIS + " >= ?";

  /** Some site is cut off from another now. */
  void noteCut() {
    Database database = tables.database();
    long throughMillis = tables.coverage().throughMillis();
    database.update("DELETE FROM last_cut WHERE NOT " + IS_UNSETTLED, throughMillis);
    database.update(
        """
        INSERT INTO last_cut SELECT 1, ?, max(through_ms) FROM sites WHERE true
        ON CONFLICT DO UPDATE SET until_ms = excluded.until_ms
        """,
        throughMillis);
  }

  /**
   * Hands over what is owed back to each account.
   *
   * @return false if a damaged file has cut that short, which is no reason to give no export
   */
  boolean findAll(BiConsumer<String, Long> owed) {
    try {
      search(owed);
      return true;
    } catch (UnreadableFile e) {
      LOG.warn("Some jobs may be charged twice: {}", e.getMessage());
      return false;
    }
  }

  /** A fenced site's charges are left to its write-off. */
  private void search(BiConsumer<String, Long> owed) {
    long throughMillis = tables.coverage().throughMillis();
    long sinceMillis =
        tables
                .database()
                .number(
                    "SELECT coalesce(min(since_ms), ?) FROM last_cut WHERE " + IS_UNSETTLED,
                    throughMillis,
                    throughMillis)
            - MARGIN_MILLIS;
    String members =
        tables.coverage().cursors().entrySet().stream()
            .filter(feed -> !feed.getValue().isFenced())
            .map(feed -> Duck.text(FeedName.parse(feed.getKey()).site()))
            .distinct()
            .collect(joining(",", "[", "]::TEXT[]"));
    var span = new Span("", Catalogue.LAST_ACCOUNT, sinceMillis, Long.MAX_VALUE);
    for (Scan range : tables.events().in(span).ranges()) {
      // A job costs its largest charge, less the most that any site has refunded.
      range.forEach(
          """
          WITH by_site AS (SELECT account, ref,
            sum(if(type IN ('redemption', 'withdrawal'), units, 0)) AS charged,
            sum(if(type = 'refund', units, 0)) AS refunds, sum(change) AS net
          """,
          """
          AND type IN ('redemption', 'withdrawal', 'refund', 'duplicate') AND list_contains(%s, site)
          GROUP BY account, ref, site),
          by_job AS (SELECT account, max(refunds) - max(charged) - sum(net) AS owed FROM by_site
            GROUP BY account, ref HAVING count_if(charged > 0) > 1)
          SELECT account, sum(owed)::BIGINT FROM by_job WHERE owed > 0 GROUP BY account
          """
              .formatted(members),
          row -> Map.entry(row.getString(1), row.getLong(2)),
          account -> owed.accept(account.getKey(), account.getValue()));
    }
  }
}
