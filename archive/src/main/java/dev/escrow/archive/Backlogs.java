package dev.escrow.archive;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How far the feeds with a backlog have been read. Statements, expiry and sweeps wait for the last
 * of them, so a busy writer takes that one's pages first. Thread-safe.
 */
final class Backlogs {
  private static final long MOST_LEAD_MILLIS = 1_000;

  /** A feed that has been silent for so long is slow for reasons of its own. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private record Reading(long throughMillis, long atNanos) {}

  private final Map<String, Reading> readings = new ConcurrentHashMap<>();

  void note(String feed, long throughMillis, boolean hasMore, long nowNanos) {
    if (hasMore) {
      readings.put(feed, new Reading(throughMillis, nowNanos));
    } else {
      readings.remove(feed);
    }
  }

  /** Whether that feed has a backlog, and yet is well ahead of another. */
  boolean isAhead(String feed, long nowNanos) {
    Reading own = readings.get(feed);
    return own != null
        && readings.values().stream()
            .anyMatch(
                other ->
                    nowNanos - other.atNanos < SILENCE_NANOS
                        && other.throughMillis + MOST_LEAD_MILLIS < own.throughMillis);
  }
}
