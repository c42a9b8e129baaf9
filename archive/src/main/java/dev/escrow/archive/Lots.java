package dev.escrow.archive;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.ClockError;
import dev.escrow.api.Event;
import dev.escrow.api.Parts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * An archive's {@link Lot}s. A {@link LotReplay} takes the debits off, and goes on from the
 * account's {@linkplain LotCheckpoints checkpoint}. The table changes only when a lot is due.
 */
final class Lots {
  private final Tables tables;
  private final Database database;

  Lots(Tables tables) {
    this.tables = tables;
    database = tables.database();
  }

  LotCheckpoints checkpoints() {
    return new LotCheckpoints(database);
  }

  /** A purchase whose time has passed already expires at once. */
  void add(Event purchase) {
    long boughtMillis = purchase.time().toEpochMilli();
    database.update(
        "INSERT OR IGNORE INTO lots VALUES (?, ?, ?, ?, NULL, ?)",
        purchase.account(),
        purchase.ref(),
        Math.max(boughtMillis + 1, requireNonNull(purchase.expiresAt()).toEpochMilli()),
        purchase.units(),
        boughtMillis);
  }

  /** In order, so many of the accounts after that one which have a lot that is due by that time. */
  List<String> accountsDue(long millis, String after, int most) {
    return database.list(
        """
        SELECT DISTINCT account FROM lots INDEXED BY lots_by_expiry LEFT JOIN postponements USING (account)
        WHERE expires_ms <= ?1 AND coalesce(until_ms, 0) <= ?1 AND account > ?2 ORDER BY account LIMIT ?3
        """,
        row -> row.getString(1),
        millis,
        after,
        most);
  }

  /** So many of the accounts whose whole replay would start before that time. */
  List<String> accountsReplayedFromBefore(long millis, int most) {
    return database.list(
        """
        SELECT account FROM lot_lives WHERE coalesce(as_of_ms, first_ms) < ?1
        UNION SELECT account FROM written_off_lots WHERE as_of_ms < ?1 LIMIT ?2
        """,
        row -> row.getString(1),
        millis,
        most);
  }

  /** The account is not due before that time. */
  void postpone(String account, long untilMillis) {
    database.update("REPLACE INTO postponements VALUES (?, ?)", account, untilMillis);
  }

  /**
   * What all the events leave of the lots that are due by that time. A site that has been read
   * further may have a lot's withdrawal, or late spending of it.
   */
  Map<String, List<Lot>> dueBy(Collection<String> accounts, long millis) {
    Map<String, List<Lot>> due = leftAt(accounts, Long.MAX_VALUE);
    due.replaceAll(
        (_, lots) ->
            lots.stream().filter(lot -> lot.units() > 0 && lot.expiresMillis() <= millis).toList());
    return due;
  }

  /**
   * By account, what the events before that time leave of the lots that were bought before it. A
   * lot with no units is listed if some are written off.
   */
  Map<String, List<Lot>> leftAt(Collection<String> accounts, long untilMillis) {
    Map<String, List<Lot>> left = new HashMap<>();
    accounts.forEach(account -> left.put(account, List.of()));
    replay(
        accounts, untilMillis, (account, replay) -> left.put(account, replay.leftAt(untilMillis)));
    return left;
  }

  /** In order, the accounts with lots that have had events since the last sweep. */
  List<String> accountsToSweep(long untilMillis) {
    long sweptMillis = checkpoints().sweptMillis();
    List<String> accounts = new ArrayList<>();
    if (sweptMillis < untilMillis && database.number("SELECT EXISTS (SELECT * FROM lots)") != 0) {
      database.forEachOfAll(
          "SELECT column1 FROM (VALUES %s) WHERE EXISTS (SELECT * FROM lots WHERE account = column1)",
          tables.events().accountsBetween(sweptMillis, untilMillis).stream()
              .map(account -> new Object[] {account})
              .toList(),
          row -> row.getString(1),
          accounts::add);
    }
    return accounts;
  }

  /** The accounts' checkpoints at that time, for the writer to save. */
  Map<String, LotCheckpoints.Saved> advance(List<String> accounts, long untilMillis) {
    Map<String, LotCheckpoints.Saved> advanced = new TreeMap<>();
    replay(
        accounts,
        untilMillis,
        (account, replay) ->
            advanced.put(
                account,
                new LotCheckpoints.Saved(
                    checkpoints().of(account).drops(),
                    replay.startsBefore(untilMillis) ? replay.checkpointAt(untilMillis) : null)));
    return advanced;
  }

  /** Hands over the replay up to that time of each account that has lots. */
  private void replay(
      Collection<String> accounts, long untilMillis, BiConsumer<String, LotReplay> action) {
    List<DebitTimes> timesByPart =
        IntStream.range(0, tables.identity().parts())
            .mapToObj(part -> DebitTimes.of(database, part))
            .toList();
    boolean hasGaps = tables.coverage().gaps() > 0;
    long sweptMillis = checkpoints().sweptMillis();
    Map<String, Long> sinceMillis = new HashMap<>();
    Map<String, Function<History, LotReplay>> replays = new HashMap<>();
    for (String account : accounts) {
      List<Lot> lots = storedOf(account);
      if (lots.isEmpty()) {
        continue;
      }
      var premises =
          new LotPremises(
              lots,
              tables.writeOffs().unheard(account),
              hasGaps,
              timesByPart
                  .get(Parts.of(account, timesByPart.size()))
                  .since(lots.stream().mapToLong(Lot::expiresMillis).min().orElseThrow()));
      ReplayCheckpoint from = checkpoints().of(account).checkpoint();
      if (from != null && from.untilMillis() <= untilMillis && premises.agreeWith(from)) {
        long nextMillis = Math.max(from.untilMillis(), sweptMillis);
        sinceMillis.put(account, nextMillis);
        replays.put(account, history -> premises.resume(from, history, nextMillis, untilMillis));
      } else {
        sinceMillis.put(account, premises.sinceMillis());
        replays.put(account, history -> premises.replay(history, untilMillis));
      }
    }
    Histories.forEach(
        tables,
        sinceMillis,
        history ->
            action.accept(
                history.account(), requireNonNull(replays.get(history.account())).apply(history)));
  }

  /** As they are in the table, with the earliest {@link Lot#asOfMillis} first. */
  List<Lot> storedOf(String account) {
    return database.list(
        """
        SELECT ref, expires_ms, units,
          (SELECT units FROM written_off_lots WHERE account = ?1 AND ref = lot_lives.ref),
          coalesce(as_of_ms, first_ms) AS since, first_ms, last_ms
        FROM lot_lives WHERE account = ?1 ORDER BY since
        """,
        row ->
            new Lot(
                row.getString(1),
                row.getLong(2),
                row.getLong(3),
                row.getLong(4),
                row.getLong(5),
                row.getLong(6),
                row.getLong(7)),
        account);
  }

  /** Makes a result of {@link #leftAt} final, so that no later news changes it. */
  void store(Map<String, List<Lot>> left, long untilMillis) {
    Map<String, Long> writtenOff = new HashMap<>();
    left.forEach(
        (account, lots) -> {
          store(account, untilMillis, lots);
          if (database.number("SELECT count(*) FROM written_off_lots WHERE account = ?", account)
              > 0) {
            writtenOff.put(account, untilMillis);
          }
        });
    Histories.forEach(
        tables,
        writtenOff,
        history ->
            history.forEach(
                untilMillis,
                Long.MAX_VALUE,
                event -> {
                  if (LotReplay.mayRestore(event)) {
                    reopen(history.account());
                  }
                }));
  }

  private void store(String account, long untilMillis, List<Lot> left) {
    checkpoints().drop(account);
    storeWriteOffs(account, untilMillis, left);
    database.update(
        """
        UPDATE lots SET units = 0, as_of_ms = max(coalesce(as_of_ms, 0), ?2)
        WHERE account = ?1 AND ref IN (SELECT ref FROM lot_lives WHERE account = ?1 AND first_ms < ?2)
        """,
        account,
        untilMillis);
    for (Lot lot : left) {
      database.update(
          "UPDATE lots SET units = ? WHERE account = ? AND ref = ?",
          lot.units(),
          account,
          lot.ref());
    }
    database.update("DELETE FROM lots WHERE account = ? AND units = 0", account);
  }

  /**
   * A write-off may never be credited, so its empty lots are kept apart, where they are never due.
   * One that {@link #reopen} has brought back since the replay is in no list, and stays as it is.
   */
  private void storeWriteOffs(String account, long untilMillis, List<Lot> left) {
    for (Lot lot : left) {
      database.update(
          """
          REPLACE INTO written_off_lots
          SELECT account, ref, expires_ms, ?3, 0, bought_ms FROM lots WHERE account = ?1 AND ref = ?2
          """,
          account,
          lot.ref(),
          lot.writtenOff());
    }
    database.update("DELETE FROM written_off_lots WHERE account = ? AND units = 0", account);
    database.update(
        "UPDATE written_off_lots SET as_of_ms = max(as_of_ms, ?) WHERE account = ?",
        untilMillis,
        account);
  }

  /** Has the next replay take in the lots that a write-off has emptied. */
  void reopen(String account) {
    database.update(
        """
        INSERT OR IGNORE INTO lots
        SELECT account, ref, expires_ms, 0, as_of_ms, bought_ms FROM written_off_lots WHERE account = ?
        """,
        account);
  }

  /**
   * Wrong clocks can date a debit before the purchase that paid for it, or after its expiry. So a
   * lot that is bought or expires in that time also takes the debits that are so far outside its
   * life.
   */
  void allowFor(ClockError error) {
    database.update(
        "INSERT INTO clock_errors VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET until_ms = ?2 WHERE until_ms < ?2",
        error.since().toEpochMilli(),
        error.until().toEpochMilli(),
        error.most().toMillis());
  }

  /** So many units came by lost events, which may have had expiry times. */
  void noteUndated(String account, long units) {
    database.update(
        "INSERT INTO undated VALUES (?1, ?2) ON CONFLICT DO UPDATE SET units = units + ?2",
        account,
        units);
  }

  long undatedUnitsOf(String account) {
    return database.number("SELECT units FROM undated WHERE account = ?", account);
  }

  /** A lot with a part in a write-off is left for {@link #store}, which keeps that part. */
  void remove(String account, Lot lot) {
    if (lot.writtenOff() == 0) {
      checkpoints().drop(account);
      database.update("DELETE FROM lots WHERE account = ? AND ref = ?", account, lot.ref());
      database.update(
          "DELETE FROM written_off_lots WHERE account = ? AND ref = ?", account, lot.ref());
    }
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
