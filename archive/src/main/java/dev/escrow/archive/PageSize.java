package dev.escrow.archive;

import dev.escrow.api.EventQuery;
import java.time.Duration;

/**
 * How many events to ask a site for. A page that does not arrive within a read's few seconds is
 * lost whole, so its size follows what the link carries.
 */
final class PageSize {
  private static final int LEAST = 16;
  private static final Duration QUICK = Duration.ofMillis(1_200);
  private static final Duration SLOW = Duration.ofSeconds(3);

  private int events = EventQuery.DEFAULT_LIMIT;

  int events() {
    return events;
  }

  void noteRead(int count, Duration took) {
    if (took.compareTo(SLOW) > 0) {
      events = Math.max(LEAST, events / 2);
    } else if (count == events && took.compareTo(QUICK) < 0) {
      events = Math.min(EventQuery.MAX_LIMIT, events * 2);
    }
  }

  void noteFailure() {
    events = Math.max(LEAST, events / 4);
  }
}
