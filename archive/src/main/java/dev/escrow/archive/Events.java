package dev.escrow.archive;

import static java.util.stream.Collectors.joining;

import dev.escrow.api.Event;
import dev.escrow.api.Parts;
import dev.escrow.archive.Catalogue.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
      write(new NewRuns(folder, unwritten));
    }
  }

  /** The same with drafts that were made beforehand, unless they have any other rows. */
  void write(NewRuns drafts) {
    if (drafts.batches().equals(unwritten)) {
      drafts.publish(new Catalogue(database));
      unwritten.clear();
    } else {
      drafts.abandon();
      write();
    }
  }

  /** A condition that only those accounts' rows meet. It lets DuckDB skip groups of rows. */
  static String ofAccounts(Collection<String> accounts) {
    List<String> texts = accounts.stream().sorted().map(Duck::text).toList();
    return texts.size() == 1
        ? "account = " + texts.getFirst()
        : "account BETWEEN %s AND %s AND account IN (SELECT unnest([%s]))"
            .formatted(texts.getFirst(), texts.getLast(), String.join(",", texts));
  }

  private List<StoredFile> filesAfter(long position) {
    return catalogue().filesAfter(position, "", Catalogue.LAST_ACCOUNT);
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
    return sumsOf(
        filesAfter(position),
        "position > %d AND %s AND %s".formatted(position, feeds, ofAccounts(accounts)));
  }

  /** By account, the sums of the files' rows that meet the condition. */
  Map<String, Totals.Sum> sumsOf(List<StoredFile> files, String condition) {
    Map<String, Totals.Sum> sums = new HashMap<>();
    folder
        .list(
            files,
            "SELECT account, sum(" + Entry.PURCHASED + ")::BIGINT, sum(change)::BIGINT",
            "WHERE " + condition + " GROUP BY account",
            row -> Map.entry(row.getString(1), new Totals.Sum(row.getLong(2), row.getLong(3))))
        .forEach(sum -> sums.put(sum.getKey(), sum.getValue()));
    return sums;
  }

  /** In order, the accounts that have events from the first time until before the second. */
  List<String> accountsBetween(long sinceMillis, long untilMillis) {
    var span = new Span("", Catalogue.LAST_ACCOUNT, sinceMillis, untilMillis - 1);
    return folder.list(
        Catalogue.filesOf(catalogue().slicesIn(span)),
        "SELECT DISTINCT account",
        "WHERE time_ms >= %d AND time_ms < %d ORDER BY 1".formatted(sinceMillis, untilMillis),
        row -> row.getString(1));
  }

  Set<String> accountsWrittenOffOrFrozenAfter(long position) {
    return Set.copyOf(
        folder.list(
            filesAfter(position),
            "SELECT DISTINCT account",
            "WHERE position > %d AND type IN ('write_off', 'freeze')".formatted(position),
            row -> row.getString(1)));
  }

  /** The feed's events with those numbers and up to that time, in the order of their arrival. */
  List<Event> ofFeed(FeedName feed, long firstSeq, long lastSeq, long lastMillis) {
    int parts = new Identity(database).parts();
    return folder
        .list(
            catalogue().filesOfFeed(feed.site(), firstSeq, lastSeq),
            "SELECT " + Entry.READ,
            "WHERE site = %s AND seq BETWEEN %d AND %d AND time_ms <= %d ORDER BY position"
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
