package dev.escrow.archive;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.escrow.api.Event;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An archive's thresholds, the balances of the accounts that have one, and their {@link Alert}s.
 */
final class Alerts {
  /**
   * An account that has gained units since its alert, from one time up to another.
   *
   * @param excess by how much it now exceeds its threshold
   * @param toldMillis the alert has told of no later event
   * @param toldPosition and of all up to this position
   */
  private record Risen(
      String account,
      long excess,
      long firstMillis,
      long lastMillis,
      long toldMillis,
      long toldPosition) {
    boolean hasRecovered(History history) {
      var changes = new LongSummaryStatistics();
      var rises = new LongSummaryStatistics();
      rises.accept(0);
      forEachUntold(
          history,
          event -> {
            changes.accept(event.change());
            if (event.time().toEpochMilli() <= lastMillis) {
              rises.accept(changes.getSum());
            }
          });
      return excess - changes.getSum() + rises.getMax() >= 0;
    }

    /** Only the files have positions, and they are slower to read than recent events. */
    private void forEachUntold(History history, Consumer<Event> action) {
      if (firstMillis > toldMillis) {
        history.forEach(firstMillis, Long.MAX_VALUE, action);
      } else {
        history.forEachEntry(
            firstMillis,
            Long.MAX_VALUE,
            entry -> {
              if (entry.position() > toldPosition) {
                action.accept(entry.event());
              }
            });
      }
    }
  }

  private static final String NEXT_SEQ =
      "max((SELECT coalesce(max(seq), 0) + 1 FROM alerts), (SELECT coalesce(max(seq), 0) FROM least_alerts))";

  private final Tables tables;
  private final Database database;

  Alerts(Tables tables) {
    this.tables = tables;
    database = tables.database();
  }

  /** Follows a batch that has just been appended from that position on. */
  void follow(Batch batch, long firstPosition) {
    if (database.number("SELECT EXISTS (SELECT * FROM thresholds)") == 0) {
      return;
    }
    database.updateAll(
        "UPDATE thresholds SET remaining = remaining + column2 FROM (VALUES %s) WHERE account = column1",
        IntStream.range(0, batch.accounts().size())
            .mapToObj(i -> new Object[] {batch.accounts().get(i), batch.sumOf(i).remaining()})
            .toList());
    database.updateAll(
        """
        INSERT INTO rises SELECT column1, account, column3
        FROM (VALUES %s) CROSS JOIN thresholds ON account = column2 WHERE alerted
        """,
        batch.notables().stream()
            .filter(each -> each.event().change() > 0)
            .map(
                each ->
                    new Object[] {
                      firstPosition + each.index(),
                      each.event().account(),
                      batch.columns().millisOf(each.index())
                    })
            .toList());
  }

  /** Of two sites' settings, the later counts. */
  void set(Event setting) {
    database.update(
        """
        INSERT INTO thresholds VALUES (?1, ?2, ?3, ?4, 0) ON CONFLICT DO UPDATE
        SET threshold = ?2, set_ms = ?3, alerted = alerted AND max(remaining, 0) < ?2 WHERE set_ms <= ?3
        """,
        setting.account(),
        setting.units(),
        setting.time().toEpochMilli(),
        tables.totals().of(setting.account()).remaining());
  }

  /** The position of the last event that awaits {@link #judgeRises}, or 0. */
  long lastRise() {
    return database.number("SELECT max(position) FROM rises");
  }

  /**
   * Finds the accounts that have recovered by the events up to that position, however briefly. It
   * goes by the events' times, so the other sites' earlier events should have been archived. Those
   * that an alert has told of come first, however they are dated.
   */
  void judgeRises(long position) {
    List<Risen> accounts =
        database.list(
            """
            SELECT account, remaining - threshold, min(time_ms), max(time_ms), as_of_ms, lows.position
            FROM rises CROSS JOIN thresholds USING (account) LEFT JOIN lows USING (account)
            WHERE rises.position <= ? AND alerted GROUP BY account
            """,
            row ->
                new Risen(
                    row.getString(1),
                    row.getLong(2),
                    row.getLong(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getLong(6)),
            position);
    Map<String, Risen> byAccount = accounts.stream().collect(toMap(Risen::account, each -> each));
    Histories.forEach(
        tables,
        accounts.stream().collect(toMap(Risen::account, Risen::firstMillis)),
        history -> {
          Risen risen = requireNonNull(byAccount.get(history.account()));
          if (risen.hasRecovered(history)) {
            database.update("UPDATE thresholds SET alerted = 0 WHERE account = ?", risen.account);
          }
        });
    database.update("DELETE FROM rises WHERE position <= ?", position);
  }

  /** The accounts that are below their thresholds, and have had no alert for that. */
  List<String> newlyLow() {
    return database.list(
        "SELECT account FROM thresholds WHERE newly_low = 1", row -> row.getString(1));
  }

  long thresholdOf(String account) {
    return database.number("SELECT threshold FROM thresholds WHERE account = ?", account);
  }

  /**
   * Does nothing unless the account is still {@link #newlyLow}.
   *
   * @param remaining the cluster's figure, which is told instead of the archive's
   */
  void raise(String account, long nowMillis, OptionalLong remaining, boolean complete) {
    String stillLow = " WHERE account = ?1 AND newly_low = 1";
    database.update(
        "INSERT INTO alerts SELECT "
            + NEXT_SEQ
            + ", ?2, account, threshold, max(iif(?4, ?5, remaining), 0), ?3 FROM thresholds"
            + stillLow,
        account,
        nowMillis,
        complete,
        remaining.isPresent(),
        remaining.orElse(0));
    database.update(
        "REPLACE INTO lows SELECT account, (SELECT coalesce(max(max(through_ms, coalesce(seq_time_ms, 0))), 0) FROM sites), ?2 FROM thresholds"
            + stillLow,
        account,
        tables.events().lastPosition());
    database.update(
        "DELETE FROM rises WHERE account IN (SELECT account FROM thresholds" + stillLow + ")",
        account);
    database.update("UPDATE thresholds SET alerted = 1" + stillLow, account);
  }

  /** No later alert has a smaller number. */
  void numberFrom(long seq) {
    database.update("INSERT OR IGNORE INTO least_alerts VALUES (?)", seq);
  }

  List<Alert> after(long seq, int most) {
    return database.list(
        "SELECT * FROM alerts WHERE seq > ? ORDER BY seq LIMIT ?",
        row ->
            new Alert(
                row.getLong(1),
                Instant.ofEpochMilli(row.getLong(2)),
                row.getString(3),
                row.getLong(4),
                row.getLong(5),
                row.getBoolean(6)),
        seq,
        most);
  }

  List<Alert> undelivered(int most) {
    return after(database.number("SELECT delivered_alerts FROM progress"), most);
  }

  void noteDelivered(Alert alert) {
    database.update("UPDATE progress SET delivered_alerts = ?", alert.seq());
  }
}
