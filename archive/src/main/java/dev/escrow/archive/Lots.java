package dev.escrow.archive;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.ClockError;
import dev.escrow.api.Event;
import dev.escrow.api.Parts;
import dev.escrow.archive.LotReplay.Standing;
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
  private static final long AFTER_A_CREDIT = Long.MAX_VALUE;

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
        """
        INSERT INTO lots SELECT ?1, ?2, ?3, ?4, NULL, ?5, ?3, 0 WHERE NOT EXISTS
          (SELECT * FROM lots WHERE account = ?1 AND ref = ?2 AND abs(bought_ms - ?5) < ?6)
        """,
        purchase.account(),
        purchase.ref(),
        Math.max(boughtMillis + 1, requireNonNull(purchase.expiresAt()).toEpochMilli()),
        purchase.units(),
        boughtMillis,
        Lot.SAME_PURCHASE_MILLIS);
  }

  /** In order, so many of the accounts after that one which have a lot that is due by that time. */
  List<String> accountsDue(long millis, String after, int most) {
    return database.list(
        "SELECT DISTINCT account FROM lots INDEXED BY lots_by_expiry WHERE due_ms <= ? AND account > ? ORDER BY account LIMIT ?",
        row -> row.getString(1),
        millis,
        after,
        most);
  }

  /** So many of the accounts whose whole replay would start before that time. */
  List<String> accountsReplayedFromBefore(long millis, int most) {
    return database.list(
        "SELECT DISTINCT account FROM lot_lives WHERE coalesce(as_of_ms, first_ms) < ? LIMIT ?",
        row -> row.getString(1),
        millis,
        most);
  }

  /** When the next account is due, or 0 if none will be. */
  long nextDueMillis() {
    return database.number("SELECT min(due_ms) FROM lots WHERE due_ms < ?", AFTER_A_CREDIT);
  }

  /** The account's lots are due as they expire, but not before that time. */
  void postpone(String account, long untilMillis) {
    database.update(
        "UPDATE lots SET due_ms = max(expires_ms, ?) WHERE account = ?", untilMillis, account);
  }

  /**
   * What all the events leave of the lots that are due by that time. A site that has been read
   * further may have a lot's withdrawal, or late spending of it.
   */
  Map<String, List<Lot>> dueBy(Collection<String> accounts, long millis) {
    return mapped(standingsAt(accounts, Long.MAX_VALUE), standing -> standing.dueBy(millis));
  }

  /** The same for the writer. Expired lots that are all written off are set aside for a credit. */
  Map<String, List<Lot>> siftDueBy(Collection<String> accounts, long millis) {
    Map<String, Standing> standings = standingsAt(accounts, Long.MAX_VALUE);
    standings.forEach(
        (account, standing) -> {
          if (standing.awaitsACredit() && standing.dueBy(millis).isEmpty()) {
            database.update(
                "UPDATE lots SET due_ms = ? WHERE account = ? AND expires_ms <= ?",
                AFTER_A_CREDIT,
                account,
                millis);
          }
        });
    return mapped(standings, standing -> standing.dueBy(millis));
  }

  /** By account, what the events before that time leave to be spent of the lots. */
  Map<String, List<Lot>> leftAt(Collection<String> accounts, long untilMillis) {
    return mapped(standingsAt(accounts, untilMillis), Standing::spendable);
  }

  private static Map<String, List<Lot>> mapped(
      Map<String, Standing> standings, Function<Standing, List<Lot>> lotsOf) {
    Map<String, List<Lot>> lots = new HashMap<>();
    standings.forEach((account, standing) -> lots.put(account, lotsOf.apply(standing)));
    return lots;
  }

  /** By account, what the events before that time make of the lots that were bought before it. */
  Map<String, Standing> standingsAt(Collection<String> accounts, long untilMillis) {
    Map<String, Standing> standings = new HashMap<>();
    accounts.forEach(account -> standings.put(account, Standing.EMPTY));
    replay(
        accounts,
        untilMillis,
        (account, replay) -> standings.put(account, replay.standingAt(untilMillis)));
    return standings;
  }

  /** In order, the accounts with lots that have had events since the last sweep. */
  List<String> accountsToSweep(long untilMillis) {
    long sweptMillis = checkpoints().sweptMillis();
    List<String> accounts = new ArrayList<>();
    if (sweptMillis < untilMillis && database.number("SELECT EXISTS (SELECT * FROM lots)") != 0) {
      tables
          .events()
          .forAccountsBetween(
              sweptMillis,
              untilMillis,
              some ->
                  database.forEachOfAll(
                      "SELECT column1 FROM (VALUES %s) WHERE EXISTS (SELECT * FROM lots WHERE account = column1)",
                      some.stream().map(account -> new Object[] {account}).toList(),
                      row -> row.getString(1),
                      accounts::add));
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
          premisesOf(
              account, lots, hasGaps, timesByPart.get(Parts.of(account, timesByPart.size())));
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

  LotPremises premisesOf(String account, List<Lot> lots, boolean hasGaps, DebitTimes all) {
    DebitTimes times = all.since(lots.stream().mapToLong(Lot::expiresMillis).min().orElseThrow());
    return database
        .list(
            "SELECT uncredited, heard, as_of_ms, unheard FROM lot_losses WHERE account = ?",
            row -> {
              var losses = new LotLosses(row.getLong(1), row.getLong(2));
              return new LotPremises(lots, losses, row.getLong(3), row.getLong(4), hasGaps, times);
            },
            account)
        .stream()
        .findAny()
        .orElseGet(() -> new LotPremises(lots, LotLosses.NONE, 0, 0, hasGaps, times));
  }

  /** As they are in the table, with the earliest {@link Lot#asOfMillis} first. */
  List<Lot> storedOf(String account) {
    return database.list(
        """
        SELECT ref, expires_ms, units, lost, bought_ms, coalesce(as_of_ms, first_ms) AS since, first_ms, last_ms
        FROM lot_lives WHERE account = ? ORDER BY since
        """,
        row ->
            new Lot(
                row.getString(1),
                row.getLong(2),
                row.getLong(3),
                row.getLong(4),
                row.getLong(5),
                row.getLong(6),
                row.getLong(7),
                row.getLong(8)),
        account);
  }

  /** Makes a result of {@link #standingsAt} final, so that no later news changes it. */
  void store(Map<String, Standing> standings, long untilMillis) {
    standings.forEach(
        (account, standing) -> {
          checkpoints().drop(account);
          storeLots(account, standing.lots(), untilMillis);
          storeLosses(account, standing.losses(), untilMillis);
        });
  }

  private void storeLots(String account, List<Lot> left, long untilMillis) {
    database.update(
        """
        UPDATE lots SET units = 0, lost = 0, as_of_ms = max(coalesce(as_of_ms, 0), ?2) WHERE account = ?1
        AND (ref, bought_ms) IN (SELECT ref, bought_ms FROM lot_lives WHERE account = ?1 AND first_ms < ?2)
        """,
        account,
        untilMillis);
    for (Lot lot : left) {
      database.update(
          "UPDATE lots SET units = ?, lost = ? WHERE account = ? AND ref = ? AND bought_ms = ?",
          lot.units(),
          lot.lost(),
          account,
          lot.ref(),
          lot.purchaseMillis());
    }
    database.update("DELETE FROM lots WHERE account = ? AND units = 0", account);
  }

  private void storeLosses(String account, LotLosses losses, long untilMillis) {
    if (!losses.equals(LotLosses.NONE) || hasLosses(account)) {
      database.update(
          """
          INSERT INTO lot_losses VALUES (?1, ?2, ?3, ?4, 0) ON CONFLICT DO UPDATE
          SET uncredited = ?2, heard = ?3, as_of_ms = max(as_of_ms, ?4)
          """,
          account,
          losses.uncredited(),
          losses.heard(),
          untilMillis);
      database.update(
          """
          DELETE FROM lot_losses WHERE account = ?1
          AND NOT EXISTS (SELECT * FROM lots WHERE account = ?1 AND (lost > 0 OR heard < unheard))
          """,
          account);
    }
  }

  private boolean hasLosses(String account) {
    return database.number("SELECT count(*) FROM lot_losses WHERE account = ?", account) > 0;
  }

  /** So much of the adjustment at that time stands for spending that has been written off too. */
  void allowForUnheard(String account, long units, long millis) {
    database.update(
        """
        INSERT INTO lot_losses SELECT ?1, 0, 0, 0, ?2
        WHERE ?2 > 0 AND EXISTS (SELECT * FROM lots WHERE account = ?1 AND bought_ms <= ?3)
        ON CONFLICT DO UPDATE SET unheard = unheard + ?2
        """,
        account,
        units,
        millis);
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

  /** The lots of an account with losses are left to {@link #store}, since a credit may come. */
  void remove(String account, Lot lot) {
    if (!hasLosses(account)) {
      checkpoints().drop(account);
      database.update(
          "DELETE FROM lots WHERE account = ? AND ref = ? AND bought_ms = ?",
          account,
          lot.ref(),
          lot.purchaseMillis());
    }
  }

  /**
   * Lost debits have no times, so any lot from before the last gap's end may have paid for them
   * all.
   */
  void allowForLostDebits(String account, long units) {
    database.update(
        """
        UPDATE lots SET units = max(0, units - ?1), lost = min(lost, max(0, units - ?1))
        WHERE account = ?2 AND bought_ms <= (SELECT max(until_ms) FROM gaps)
        """,
        Math.max(0, units),
        account);
  }
}
