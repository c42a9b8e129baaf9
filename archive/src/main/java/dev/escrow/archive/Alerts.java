package dev.escrow.archive;

import dev.escrow.api.Event;
import java.time.Instant;
import java.util.List;

/**
 * An archive's thresholds, the balances of the accounts that have one, and their {@link Alert}s.
 */
record Alerts(Database database) {

  /** Follows these events, which have just been appended after that position. */
  void follow(long position, List<Event> events) {
    if (database.number("SELECT EXISTS (SELECT * FROM thresholds)") != 0) {
      // An account has recovered if it reached its threshold after any one of the events.
      database.update(
          """
          UPDATE thresholds
          SET remaining = remaining + rise.total, alerted = alerted AND remaining + rise.peak < threshold
          FROM (
            SELECT account, sum(change) AS total, max(so_far) AS peak FROM (
              SELECT account, change, sum(change) OVER (PARTITION BY account ORDER BY time_ms, position) AS so_far
              FROM events CROSS JOIN thresholds USING (account) WHERE position > ?)
            GROUP BY account) AS rise
          WHERE thresholds.account = rise.account
          """,
          position);
    }
    List<Event> settings =
        events.stream().filter(event -> event.type() == Event.Type.THRESHOLD).toList();
    if (!settings.isEmpty()) {
      var totals = new Events(database);
      totals.addToTotals();
      settings.forEach(setting -> set(setting, totals.totalOf(setting.account())));
    }
  }

  /** Of two sites' settings, the later counts. */
  private void set(Event setting, long remaining) {
    database.update(
        """
        INSERT INTO thresholds VALUES (?1, ?2, ?3, ?4, 0) ON CONFLICT DO UPDATE
        SET threshold = ?2, set_ms = ?3, alerted = alerted AND max(remaining, 0) < ?2 WHERE set_ms <= ?3
        """,
        setting.account(),
        setting.units(),
        setting.time().toEpochMilli(),
        remaining);
  }

  /** The accounts that are below their thresholds, and have had no alert for that. */
  List<String> newlyLow() {
    return database.list(
        "SELECT account FROM thresholds WHERE newly_low = 1", row -> row.getString(1));
  }

  /** Does nothing unless the account is still {@link #newlyLow}. */
  void raise(String account, long nowMillis, boolean complete) {
    String stillLow = " WHERE account = ?1 AND newly_low = 1";
    database.update(
        "INSERT INTO alerts SELECT NULL, ?2, account, threshold, max(remaining, 0), ?3 FROM thresholds"
            + stillLow,
        account,
        nowMillis,
        complete);
    database.update("UPDATE thresholds SET alerted = 1" + stillLow, account);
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
