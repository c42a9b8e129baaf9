package dev.escrow.archive;

import static java.util.Objects.requireNonNullElse;

import dev.escrow.api.Event;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When debits got their units, which can be before their events' times.
 *
 * @param stamps by site, the time after which its feed marks captures
 */
record DebitTimes(Map<String, Long> stamps, List<Skew> skews) {
  /** A row of the table {@code clock_errors}. */
  record Skew(long sinceMillis, long untilMillis, long mostMillis) {}

  /** For the accounts of that part. */
  static DebitTimes of(Database database, int part) {
    return database.remembering(
        "times of part " + part, DebitTimes.class, () -> read(database, part));
  }

  private static DebitTimes read(Database database, int part) {
    Map<String, Long> stamps = new HashMap<>();
    new Identity(database)
        .stamps()
        .forEach(
            (name, stamp) -> {
              var feed = FeedName.parse(name);
              if (feed.part() == part) {
                stamps.put(feed.site(), stamp);
              }
            });
    return new DebitTimes(
        stamps,
        database.list(
            "SELECT since_ms, until_ms, most_ms FROM clock_errors ORDER BY since_ms, most_ms",
            row -> new Skew(row.getLong(1), row.getLong(2), row.getLong(3))));
  }

  /** It knows only of the wrong clocks from that time on. */
  DebitTimes since(long millis) {
    return new DebitTimes(
        stamps, skews.stream().filter(skew -> skew.untilMillis >= millis).toList());
  }

  /** All that bears on those sites' debits that are dated up to that time. */
  List<Object> asSeenBy(List<String> sites, long lastMillis) {
    return List.of(
        sites.stream().map(site -> stamps.getOrDefault(site, Long.MAX_VALUE)).toList(),
        skews.stream()
            .filter(skew -> skew.sinceMillis <= lastMillis)
            .map(
                skew ->
                    new Skew(
                        skew.sinceMillis, Math.min(skew.untilMillis, lastMillis), skew.mostMillis))
            .toList());
  }

  /** Whether its site had left protocol version 11 behind. */
  boolean isStamped(Event event) {
    return event.time().toEpochMilli() > stamps.getOrDefault(event.site(), Long.MAX_VALUE);
  }

  /**
   * By its own site's clock. For a capture it is the time of its hold, or 0 if that is not known.
   * Under protocol version 11, any redemption may be such a capture.
   */
  long datedMillis(Event debit) {
    long millis = debit.time().toEpochMilli();
    boolean mayBeCapture = debit.type() == Event.Type.REDEMPTION && !isStamped(debit);
    return debit.isCapture() || mayBeCapture
        ? requireNonNullElse(debit.heldAt(), Instant.EPOCH).toEpochMilli()
        : millis;
  }

  /** By the slowest clock. A credit that is dated from then on may have come after the debit. */
  long earliestMillis(Event debit) {
    long millis = datedMillis(debit);
    long mostMillis = 0;
    for (Skew skew : skews) {
      if (skew.sinceMillis <= millis && millis <= skew.untilMillis) {
        mostMillis = Math.max(mostMillis, skew.mostMillis);
      }
    }
    return millis - mostMillis;
  }
}
