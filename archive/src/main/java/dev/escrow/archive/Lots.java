package dev.escrow.archive;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Event;
import java.util.List;

/**
 * An archive's {@link Lot}s. Debits are taken off only when a lot is due, by a {@link LotReplay}.
 */
record Lots(Database database) {
  /** A purchase whose time has passed already expires at once. */
  void add(Event purchase) {
    long boughtMillis = purchase.time().toEpochMilli();
    long expiresMillis =
        Math.max(boughtMillis + 1, requireNonNull(purchase.expiresAt()).toEpochMilli());
    insert(
        purchase.account(),
        new Lot(
            purchase.ref(),
            expiresMillis,
            purchase.units(),
            boughtMillis,
            boughtMillis,
            expiresMillis),
        boughtMillis);
  }

  private void insert(String account, Lot lot, long asOfMillis) {
    database.update(
        "INSERT OR IGNORE INTO lots VALUES (?, ?, ?, ?, ?, ?, ?)",
        account,
        lot.ref(),
        lot.expiresMillis(),
        lot.units(),
        asOfMillis,
        lot.boughtMillis(),
        lot.usableMillis());
  }

  /** In order, so many of the accounts after that one which have a lot that is due by that time. */
  List<String> accountsDue(long millis, String after, int most) {
    return database.list(
        "SELECT DISTINCT account FROM lots INDEXED BY lots_by_expiry WHERE expires_ms <= ? AND account > ? ORDER BY account LIMIT ?",
        row -> row.getString(1),
        millis,
        after,
        most);
  }

  /** What the events before that time leave of the lots that were bought before it. */
  List<Lot> leftAt(String account, long untilMillis) {
    List<Lot> lots =
        database.list(
            "SELECT ref, expires_ms, units, as_of_ms, bought_ms, usable_ms FROM lots WHERE account = ? ORDER BY as_of_ms",
            row ->
                new Lot(
                    row.getString(1),
                    row.getLong(2),
                    row.getLong(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getLong(6)),
            account);
    if (lots.isEmpty()) {
      return lots;
    }
    var history = new History(database, account, Long.MAX_VALUE);
    long sinceMillis = lots.getFirst().asOfMillis();
    var replay = new LotReplay(lots, sinceMillis, history.balanceAt(sinceMillis));
    history.forEach(sinceMillis, untilMillis, replay::apply);
    return replay.left();
  }

  /** Keeps a result of {@link #leftAt}, so that those events need not be replayed again. */
  void store(String account, long untilMillis, List<Lot> left) {
    database.update("DELETE FROM lots WHERE account = ? AND bought_ms < ?", account, untilMillis);
    left.forEach(lot -> insert(account, lot, Math.max(lot.asOfMillis(), untilMillis)));
  }

  /**
   * Wrong clocks can date a debit before the purchase that paid for it, or after its expiry. So the
   * lots that these events buy, and those that expire about now, take the debits of the whole
   * spread.
   */
  void allowFor(SiteClocks.Spread spread, List<Event> events) {
    for (Event event : events) {
      if (event.expiresAt() != null) {
        database.update(
            "UPDATE lots SET bought_ms = ?1, as_of_ms = ?1 WHERE account = ?2 AND ref = ?3 AND bought_ms > ?1",
            spread.earliestMillis(),
            event.account(),
            event.ref());
      }
    }
    database.update(
        "UPDATE lots SET usable_ms = ?2 WHERE expires_ms BETWEEN ?1 AND ?2 AND usable_ms < ?2",
        spread.earliestMillis(),
        spread.latestMillis());
  }

  void remove(String account, Lot lot) {
    database.update("DELETE FROM lots WHERE account = ? AND ref = ?", account, lot.ref());
  }

  /**
   * Lost debits have no times, so any lot from before the last gap's end may have paid for them
   * all.
   */
  void allowForLostDebits(String account, long units) {
    database.update(
        "UPDATE lots SET units = max(0, units - ?) WHERE account = ? AND bought_ms <= (SELECT max(until_ms) FROM gaps)",
        Math.max(0, units),
        account);
  }
}
