package dev.escrow.archive;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * When this archiver last read each feed to its end. It goes by elapsed time, since a site's clock
 * says nothing of that. Thread-safe.
 */
final class Readings {
  /** An idle site's feed is read every second. */
  private static final Duration LATELY = Duration.ofSeconds(5);

  private final Map<String, Long> nanosByFeed = new ConcurrentHashMap<>();

  /** All of the feed's events from before that moment have been committed. */
  void note(String feed, long nanos) {
    nanosByFeed.put(feed, nanos);
  }

  /** The feeds that any snapshot from now on has up to a few seconds ago. */
  Set<String> currentAt(long nowNanos) {
    return nanosByFeed.entrySet().stream()
        .filter(feed -> nowNanos - feed.getValue() <= LATELY.toNanos())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
