package dev.escrow.archive;

import static java.util.stream.Collectors.joining;

import dev.escrow.api.Event;
import dev.escrow.api.Parts;
import dev.escrow.archive.Catalogue.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An archive's events, as one connection sees them. New ones go into Parquet files at the next
 * commit or query.
 */
final class Events {
  private final Database database;
  private final Folder folder;
  private final List<NewRuns.Placed> unwritten = new ArrayList<>();

  Events(Database database, Folder folder) {
    this.database = database;
    this.folder = folder;
  }

  Folder folder() {
    return folder;
  }

  /** It lists every event that has been appended. */
  Catalogue catalogue() {
    write();
    return new Catalogue(database);
  }

  long lastPosition() {
    return unwritten.isEmpty()
        ? new Catalogue(database).lastPosition()
        : unwritten.getLast().lastPosition();
  }

  /** The batch's positions rise by one from that, which is after the last. */
  void append(Batch batch, long firstPosition) {
    database.keepChanges();
    var undoingWithdrawals = new BitSet();
    for (Batch.Notable notable : batch.notables()) {
      Event event = notable.event();
      if (event.type() == Event.Type.WITHDRAWAL) {
        database.update("INSERT OR IGNORE INTO withdrawals VALUES (?)", event.ref());
      } else if (event.type() == Event.Type.DUPLICATE
          && database.number("SELECT count(*) FROM withdrawals WHERE ref = ?", event.ref()) > 0) {
        undoingWithdrawals.set(notable.index());
      }
    }
    if (batch.size() > 0) {
      unwritten.add(new NewRuns.Placed(batch, firstPosition, undoingWithdrawals));
    }
  }

  /** Makes a durable run of each day's new events. The catalogue's next commit makes them count. */
  void write() {
    if (!unwritten.isEmpty()) {
      database.keepChanges();
      write(new NewRuns(folder, unwritten));
    }
  }

  /** The same with drafts that were made beforehand, unless they have any other rows. */
  void write(NewRuns drafts) {
    database.keepChanges();
    if (drafts.batches().equals(unwritten)) {
      drafts.publish(new Catalogue(database));
      unwritten.clear();
    } else {
      drafts.abandon();
      write();
    }
  }

  /** The events of that span. */
  Scan in(Span span) {
    return new Scan(folder, catalogue().slicesIn(span), span);
  }

  /** Those of the accounts' files that may have events from after that position. */
  Scan after(long position, Span accounts) {
    return new Scan(folder, catalogue().slicesAfter(position, accounts), accounts);
  }

  /** The sums of those accounts' events after that position and after their sites' numbers. */
  Map<String, Totals.Sum> sumsAfter(
      long position, Map<String, Long> seqsBySite, List<String> accounts) {
    String feeds =
        seqsBySite.entrySet().stream()
            .map(
                site ->
                    "site = %s AND seq > %d".formatted(Duck.text(site.getKey()), site.getValue()))
            .collect(joining(" OR ", "(", ")"));
    return sumsAfter(position, accounts, feeds);
  }

  /** The sums of those accounts' events after that position that meet the condition. */
  Map<String, Totals.Sum> sumsAfter(long position, List<String> accounts, String condition) {
    Map<String, Totals.Sum> sums = new HashMap<>();
    forEachSum(
        after(position, Span.ofAccounts(Collections.min(accounts), Collections.max(accounts))),
        "position > %d AND %s AND account IN (SELECT unnest(%s))"
            .formatted(
                position,
                condition,
                accounts.stream().map(Duck::text).collect(joining(",", "[", "]"))),
        accounts.size(),
        sums::put);
    return sums;
  }

  /** In order, the first so many accounts' sums of the rows that meet the condition. */
  static void forEachSum(
      Scan rows, String condition, int most, BiConsumer<String, Totals.Sum> action) {
    rows.forEach(
        "SELECT account, sum(" + Entry.PURCHASED + ")::BIGINT, sum(change)::BIGINT",
        "AND " + condition + " GROUP BY account ORDER BY account LIMIT " + most,
        row -> Map.entry(row.getString(1), new Totals.Sum(row.getLong(2), row.getLong(3))),
        sum -> action.accept(sum.getKey(), sum.getValue()));
  }

  /**
   * Hands over, in order and some at a time, the accounts that have events from the first time
   * until before the second.
   */
  void forAccountsBetween(long sinceMillis, long untilMillis, Consumer<List<String>> action) {
    forAccountsIn(
        in(new Span("", Catalogue.LAST_ACCOUNT, sinceMillis, untilMillis - 1)), "true", action);
  }

  private static void forAccountsIn(Scan rows, String condition, Consumer<List<String>> action) {
    for (Scan range : rows.ranges()) {
      action.accept(
          range.list(
              "SELECT DISTINCT account",
              "AND " + condition + " ORDER BY 1",
              row -> row.getString(1)));
    }
  }

  Set<String> accountsWrittenOffOrFrozenAfter(long position) {
    Set<String> accounts = new HashSet<>();
    forAccountsIn(
        after(position, Span.ALL),
        "position > %d AND type IN ('write_off', 'freeze')".formatted(position),
        accounts::addAll);
    return accounts;
  }

  /** The feed's events with those numbers and up to that time, in the order of their arrival. */
  List<Event> ofFeed(FeedName feed, long firstSeq, long lastSeq, long lastMillis) {
    int parts = new Identity(database).parts();
    return new Scan(folder, catalogue().slicesOfFeed(feed.site(), firstSeq, lastSeq), Span.ALL)
            .list(
                "SELECT " + Entry.READ,
                "AND site = %s AND seq BETWEEN %d AND %d AND time_ms <= %d ORDER BY position"
                    .formatted(Duck.text(feed.site()), firstSeq, lastSeq, lastMillis),
                row -> Entry.read(row).event())
            .stream()
            .filter(event -> Parts.of(event.account(), parts) == feed.part())
            .toList();
  }

  /** The highest number among the site's events up to the day of that time, or 0. */
  long lastSeqOf(String site, long lastMillis) {
    write();
    return database.number(
        "SELECT max(last_seq) FROM runs CROSS JOIN run_feeds USING (run) WHERE site = ? AND day <= ?",
        site,
        Catalogue.dayOf(lastMillis));
  }
}
