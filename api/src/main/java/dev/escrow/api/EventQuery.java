package dev.escrow.api;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Which of a site's events to read. Any query can be built; {@link #problem} tells whether it is
 * valid.
 *
 * @param after only later events are read. If it is empty, reading starts at the oldest that is
 *     kept
 * @param last in place of that, reading starts with the site's last so many events
 * @param account the only account of interest, or null for all
 * @param patience how long the node waits if there is no such event yet. It waits a minute at most
 */
public record EventQuery(
    OptionalLong after,
    OptionalLong last,
    long limit,
    @Nullable String account,
    Duration patience) {
  public static final int DEFAULT_LIMIT = 1_000;
  public static final int MAX_LIMIT = 10_000;

  /** Starts at the oldest event that the site keeps. */
  public static EventQuery fromOldest() {
    return new EventQuery(
        OptionalLong.empty(), OptionalLong.empty(), DEFAULT_LIMIT, null, Duration.ZERO);
  }

  public EventQuery withAfter(long seq) {
    return new EventQuery(OptionalLong.of(seq), OptionalLong.empty(), limit, account, patience);
  }

  public EventQuery withLast(long events) {
    return new EventQuery(OptionalLong.empty(), OptionalLong.of(events), limit, account, patience);
  }

  public EventQuery withLimit(long events) {
    return new EventQuery(after, last, events, account, patience);
  }

  public EventQuery withAccount(@Nullable String name) {
    return new EventQuery(after, last, limit, name, patience);
  }

  public EventQuery withPatience(Duration wait) {
    return new EventQuery(after, last, limit, account, wait);
  }

  /** How long the node will wait, in whole seconds. */
  public int waitSeconds() {
    long most = TimeUnit.NANOSECONDS.toSeconds(CallBatches.MAX_TIMEOUT_NANOS);
    return patience.compareTo(Duration.ZERO) <= 0
        ? 0
        : (int) Math.min(most, Math.max(1, patience.toSeconds()));
  }

  /** What the caller must change, or null if nothing. */
  public @Nullable String problem() {
    if (after.orElse(0) < 0) {
      return "after must be a whole number from 0";
    }
    if (last.orElse(0) < 0) {
      return "last must be a whole number from 0";
    }
    if (after.isPresent() && last.isPresent()) {
      return "give either after or last";
    }
    if (limit < 1 || limit > MAX_LIMIT) {
      return "limit must be a whole number from 1 to " + MAX_LIMIT;
    }
    return account == null ? null : Call.balance(account).problem();
  }
}
