package dev.escrow.archive;

import static java.util.Objects.requireNonNullElse;

import dev.escrow.api.Event;
import java.time.Instant;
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

  /** It knows of the wrong clocks from that time on. */
  static DebitTimes since(long millis, Database database) {
    return new DebitTimes(
        new Identity(database).stamps(),
        database.list(
            "SELECT since_ms, until_ms, most_ms FROM clock_errors WHERE until_ms >= ?",
            row -> new Skew(row.getLong(1), row.getLong(2), row.getLong(3)),
            millis));
  }

  /**
   * By its own site's clock. For a capture it is the time of its hold, or 0 if that is not known.
   * Under protocol version 11, any redemption may be such a capture.
   */
  long datedMillis(Event debit) {
    long millis = debit.time().toEpochMilli();
    boolean mayBeCapture =
        debit.type() == Event.Type.REDEMPTION
            && millis <= stamps.getOrDefault(debit.site(), Long.MAX_VALUE);
    return debit.isCapture() || mayBeCapture
        ? requireNonNullElse(debit.heldAt(), Instant.EPOCH).toEpochMilli()
        : millis;
  }

  /** By the slowest clock. A credit that is dated from then on may have come after the debit. */
  long earliestMillis(Event debit) {
    long millis = datedMillis(debit);
    return millis
        - skews.stream()
            .filter(skew -> skew.sinceMillis <= millis && millis <= skew.untilMillis)
            .mapToLong(Skew::mostMillis)
            .max()
            .orElse(0);
  }
}
