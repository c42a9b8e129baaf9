package dev.escrow.ledger.feed;

import dev.escrow.ledger.proto.FeedState.ClockError;
import java.util.ArrayList;
import java.util.List;

/**
 * The times in which this site has found events' dates to be out of order. To stay short, the list
 * merges its spans, which can only overstate an error.
 */
public final class ClockErrors {
  private static final int MOST_SPANS = 32;

  /** The span that was last changed comes last. */
  private final List<ClockError> spans = new ArrayList<>();

  /** Notes that clocks differed by up to so much while this site's showed those times. */
  public void add(long sinceMillis, long untilMillis, long mostMillis) {
    ClockError span = of(sinceMillis - mostMillis, untilMillis + mostMillis, mostMillis);
    for (int i = spans.size() - 1; i >= 0; i--) {
      if (areAlike(spans.get(i), span)) {
        span = merge(spans.remove(i), span);
      }
    }
    spans.add(span);
    if (spans.size() > MOST_SPANS) {
      spans.addFirst(merge(spans.removeFirst(), spans.removeFirst()));
    }
  }

  public List<ClockError> all() {
    return List.copyOf(spans);
  }

  void load(List<ClockError> saved) {
    spans.addAll(saved);
  }

  /** Whether they overlap, and neither error is over twice the other. */
  private static boolean areAlike(ClockError one, ClockError other) {
    return one.getSinceMillis() <= other.getUntilMillis()
        && other.getSinceMillis() <= one.getUntilMillis()
        && one.getMostMillis() <= 2 * other.getMostMillis()
        && other.getMostMillis() <= 2 * one.getMostMillis();
  }

  private static ClockError merge(ClockError one, ClockError other) {
    return of(
        Math.min(one.getSinceMillis(), other.getSinceMillis()),
        Math.max(one.getUntilMillis(), other.getUntilMillis()),
        Math.max(one.getMostMillis(), other.getMostMillis()));
  }

  private static ClockError of(long sinceMillis, long untilMillis, long mostMillis) {
    return ClockError.newBuilder()
        .setSinceMillis(sinceMillis)
        .setUntilMillis(untilMillis)
        .setMostMillis(mostMillis)
        .build();
  }
}
