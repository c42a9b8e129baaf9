package dev.escrow.archive;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How many units an account has gained in any time. It reads each event once, and only if asked.
 */
final class Inflows {
  private final History history;

  /** By time, all that has come from then on. It is known from its first key on. */
  private final NavigableMap<Long, Long> sums = new TreeMap<>(Map.of(Long.MAX_VALUE, 0L));

  Inflows(History history) {
    this.history = history;
  }

  /** Both times are included. */
  long between(long firstMillis, long lastMillis) {
    if (firstMillis < sums.firstKey()) {
      readBackTo(firstMillis);
    }
    return sums.ceilingEntry(firstMillis).getValue() - sums.higherEntry(lastMillis).getValue();
  }

  private void readBackTo(long millis) {
    NavigableMap<Long, Long> gains = new TreeMap<>(Map.of(millis, 0L));
    history.forEach(
        millis,
        sums.firstKey(),
        event -> {
          if (event.change() > 0) {
            gains.merge(event.time().toEpochMilli(), event.change(), Long::sum);
          }
        });
    gains.reversed().forEach((time, units) -> sums.put(time, units + sums.firstEntry().getValue()));
  }
}
