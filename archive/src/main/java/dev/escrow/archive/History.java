package dev.escrow.archive;

import dev.escrow.api.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;

/**
 * One account's archived events, in order of time.
 *
 * @param lastPosition later arrivals are not listed, so that all of a statement's pages agree
 */
record History(Database database, String account, long lastPosition) {
  private static final int EVENTS_PER_BATCH = 100_000;

  /** In order, the minutes from ?1 up to ?2 of the hours in which account ?3 has events. */
  private static final String MINUTES =
      """
      WITH RECURSIVE busy(hour) AS (
        SELECT min(hour) FROM hours WHERE hour >= ?1 / 60
        UNION ALL
        SELECT (SELECT min(hour) FROM hours WHERE hour > busy.hour) FROM busy WHERE hour < ?2 / 60),
      sixty(step) AS (SELECT 0 UNION ALL SELECT step + 1 FROM sixty WHERE step < 59),
      used(minute) AS (
        SELECT hour * 60 + step FROM busy CROSS JOIN hours USING (hour) CROSS JOIN sixty
        WHERE account = ?3 AND hour * 60 + step BETWEEN ?1 AND ?2)
      """;

  /** The positions of the events of minute ?1 and account ?2. */
  private static final String CHAIN =
      """
      WITH RECURSIVE chain(position) AS (
        SELECT last_position FROM minutes WHERE minute = ?1 AND account = ?2
        UNION ALL
        SELECT previous FROM chain CROSS JOIN events USING (position))
      """;

  /** A place in the order of events. Those of one millisecond are in order of arrival. */
  record Place(long millis, long position) {
    static Place before(long millis) {
      return new Place(millis, 0);
    }
  }

  record Entry(Place place, Event event) {}

  /**
   * The sum of all the events before that time. The work grows with the time that has passed since.
   */
  long balanceAt(long millis) {
    // SQLite would work out the view `balances` for every account before it chose one.
    return new Events(database).totalOf(account)
        + database.number("SELECT sum(remaining) FROM untotalled WHERE account = ?", account)
        - changeSince(millis);
  }

  /** The sum of all the events from that time on. */
  long changeSince(long millis) {
    long minute = Events.minuteOf(millis);
    return database.number(
            MINUTES
                + "SELECT sum(change) FROM used CROSS JOIN minutes USING (minute) WHERE account = ?3",
            minute + 1,
            Long.MAX_VALUE,
            account)
        + database.number(
            CHAIN
                + "SELECT sum(change) FROM chain CROSS JOIN events USING (position) WHERE time_ms >= ?3",
            minute,
            account,
            millis);
  }

  /** The most by which the balance exceeded that at the first time, until before the second. */
  long greatestRise(long sinceMillis, long untilMillis) {
    var changes = new LongSummaryStatistics();
    var rises = new LongSummaryStatistics();
    forEach(
        sinceMillis,
        untilMillis,
        event -> {
          changes.accept(event.change());
          rises.accept(changes.getSum());
        });
    return Math.max(0, rises.getMax());
  }

  /** Hands over the events from the first time until before the second. */
  void forEach(long sinceMillis, long untilMillis, Consumer<Event> action) {
    List<Entry> batch = entries(Place.before(sinceMillis), untilMillis, EVENTS_PER_BATCH);
    while (!batch.isEmpty()) {
      batch.forEach(entry -> action.accept(entry.event));
      batch = entries(batch.getLast().place, untilMillis, EVENTS_PER_BATCH);
    }
  }

  /** The first so many events after that place and before that time. */
  List<Entry> entries(Place after, long untilMillis, int most) {
    List<Long> minutes =
        database.list(
            MINUTES
                + "SELECT minute FROM used CROSS JOIN minutes USING (minute) WHERE account = ?3 LIMIT ?4",
            row -> row.getLong(1),
            Events.minuteOf(after.millis),
            Events.minuteOf(untilMillis),
            account,
            most + 1);
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < minutes.size() && entries.size() < most; i++) {
      database.forEach(
          CHAIN
              + """
              SELECT *, held_ms NOT NULL AS capture
              FROM chain CROSS JOIN events USING (position) LEFT JOIN captures USING (position)
              WHERE (time_ms, position) > (?3, ?4) AND time_ms < ?5 AND position <= ?6
              ORDER BY time_ms, position LIMIT ?7
              """,
          row ->
              new Entry(
                  new Place(row.getLong("time_ms"), row.getLong("position")), Events.read(row)),
          entries::add,
          minutes.get(i),
          account,
          after.millis,
          after.position,
          untilMillis,
          lastPosition,
          most - entries.size());
    }
    return entries;
  }
}
