package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.archive.Catalogue.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What each account's events come to. The table {@code totals} is a checkpoint. The sums of later
 * events come from the {@link RecentEvents}, or else from the newest files.
 */
final class Totals {
  /** A checkpoint of so few accounts is made at every commit. */
  private static final int FEW_ACCOUNTS = 2_000;

  /** The sums of so many take 300 MB. */
  private static final int MOST_ACCOUNTS = 3_000_000;

  /** A start reads up to so many events again. */
  private static final long MOST_UNTOTALLED = 16_000_000;

  /** What some events add to an account's figures. */
  record Sum(long purchased, long remaining) {
    static final Sum ZERO = new Sum(0, 0);

    /** See {@link Entry#PURCHASED}. */
    static Sum of(Event event) {
      long gain =
          switch (event.type()) {
            case PURCHASE, REFUND, CREDIT, SPENT_BEFORE -> event.units();
            default -> 0;
          };
      return new Sum(gain - event.refunded(), event.change());
    }

    Sum plus(Sum other) {
      return new Sum(purchased + other.purchased, remaining + other.remaining);
    }
  }

  private final Database database;
  private final Events events;

  /** The writer's, if it is in this process. */
  private @Nullable RecentEvents recent;

  Totals(Database database, Events events, @Nullable RecentEvents recent) {
    this.database = database;
    this.events = events;
    this.recent = recent;
  }

  private long totalledPosition() {
    return database.number("SELECT totalled_position FROM progress");
  }

  /** Reads all the events since the checkpoint, unless that has been done. */
  RecentEvents load() {
    if (recent == null) {
      Map<String, Sum> sums = new HashMap<>();
      for (Scan range : untotalled(Span.ALL).ranges()) {
        forEachUntotalled(range, Integer.MAX_VALUE, sums::put);
      }
      recent =
          new RecentEvents(
              totalledPosition(), events.lastPosition(), sums, events.catalogue().lastMillis());
    }
    return recent;
  }

  @Nullable RecentEvents recent() {
    return recent;
  }

  private Scan untotalled(Span accounts) {
    return events.after(totalledPosition(), accounts);
  }

  private void forEachUntotalled(Scan range, int most, BiConsumer<String, Sum> action) {
    Events.forEachSum(range, "position > " + totalledPosition(), most, action);
  }

  Sum of(String account) {
    return of(List.of(account)).getOrDefault(account, Sum.ZERO);
  }

  Map<String, Sum> of(List<String> accounts) {
    Map<String, Sum> sums = untotalledOf(accounts);
    for (String account : accounts) {
      sums.putIfAbsent(account, Sum.ZERO);
      database.forEach(
          "SELECT purchased, remaining FROM totals WHERE account = ?",
          row -> new Sum(row.getLong(1), row.getLong(2)),
          stored -> sums.merge(account, stored, Sum::plus),
          account);
    }
    return sums;
  }

  private Map<String, Sum> untotalledOf(List<String> accounts) {
    long totalled = totalledPosition();
    long last = events.lastPosition();
    Map<String, Sum> sums = new HashMap<>();
    if (totalled == last) {
      return sums;
    }
    for (String account : accounts) {
      Sum sum = recent == null ? null : recent.sumOf(account, totalled, last);
      if (sum == null) {
        return events.sumsAfter(totalled, accounts, "true");
      }
      sums.put(account, sum);
    }
    return sums;
  }

  /** Hands over every account that has had an event or a comparison, in order. */
  void forEach(BiConsumer<String, Sum> action) {
    for (Scan range :
        untotalled(Span.ofAccounts(Span.after(""), Catalogue.LAST_ACCOUNT)).ranges()) {
      var later = new TreeMap<String, Sum>();
      forEachUntotalled(range, Integer.MAX_VALUE, later::put);
      forEachStored(
          range.span(),
          Integer.MAX_VALUE,
          (account, stored) -> {
            later.merge(account, stored, Sum::plus);
            Map<String, Sum> ready = later.headMap(account, true);
            ready.forEach(action);
            ready.clear();
          });
      later.forEach(action);
    }
  }

  private void forEachStored(Span accounts, int most, BiConsumer<String, Sum> action) {
    database.forEach(
        "SELECT account, purchased, remaining FROM totals WHERE account BETWEEN ? AND ? ORDER BY account LIMIT ?",
        row -> Map.entry(row.getString(1), new Sum(row.getLong(2), row.getLong(3))),
        stored -> action.accept(stored.getKey(), stored.getValue()),
        accounts.firstAccount(),
        accounts.lastAccount(),
        most);
  }

  /** The last account that a page covers, and the sums of those that it does. */
  record Page(String lastAccount, SortedMap<String, Sum> sums) {}

  /** Up to so many of the checkpoint's accounts after that one, and as many newer ones. */
  Page pageAfter(String account, int most) {
    String first = Span.after(account);
    var sums = new TreeMap<String, Sum>();
    forEachStored(Span.ofAccounts(first, Catalogue.LAST_ACCOUNT), most, sums::put);
    String last = sums.size() < most ? Catalogue.LAST_ACCOUNT : sums.lastKey();
    var later = new TreeMap<String, Sum>();
    for (Scan range : untotalled(Span.ofAccounts(first, last)).ranges()) {
      forEachUntotalled(range, most - later.size(), later::put);
      if (later.size() == most) {
        last = later.lastKey();
        break;
      }
    }
    later.forEach((name, sum) -> sums.merge(name, sum, Sum::plus));
    return new Page(last, sums.headMap(last, true));
  }

  /** Takes up the cluster's figure, and returns by how much it exceeds that of the events. */
  long notePurchased(String account, long units) {
    long more = units - of(account).purchased;
    database.update(
        "INSERT INTO totals VALUES (?1, 0, ?2) ON CONFLICT DO UPDATE SET purchased = purchased + ?2",
        account,
        more);
    return more;
  }

  /** Under load a checkpoint rewrites most of the table, so it is rare then. */
  void checkpointIfDue() {
    if (load().untotalledAccounts() <= FEW_ACCOUNTS
        || load().untotalledAccounts() > MOST_ACCOUNTS
        || events.lastPosition() - totalledPosition() > MOST_UNTOTALLED) {
      checkpoint();
    }
  }

  /** Makes a checkpoint unless the last one has the events up to that position. */
  void checkpointThrough(long position) {
    if (totalledPosition() < position) {
      checkpoint();
    }
  }

  void checkpoint() {
    if (load().untotalledAccounts() == 0) {
      return;
    }
    database.keepChanges();
    List<Object[]> rows = new ArrayList<>();
    load()
        .forEachUntotalled(
            (account, sum) -> rows.add(new Object[] {account, sum.remaining, sum.purchased}));
    database.updateAll(
        """
        INSERT INTO totals VALUES %s ON CONFLICT DO UPDATE
        SET remaining = remaining + excluded.remaining, purchased = purchased + excluded.purchased
        """,
        rows);
    database.update("UPDATE progress SET totalled_position = ?", events.lastPosition());
    load().noteTotalled(events.lastPosition());
  }
}
