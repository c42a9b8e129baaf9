package dev.escrow.archive;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares the sites' clocks, by the {@code through} of each page that reached its feed's end. */
final class SiteClocks {
  /** A page's journey to the archiver can explain this much of a difference. */
  private static final long TOLERANCE_MILLIS = 500;

  /** An event may have happened this long before it is stored. */
  private static final long MARGIN_MILLIS = 2_000;

  /** Events that happen about now may be dated anywhere between these times. */
  record Spread(long earliestMillis, long latestMillis) {}

  private final Map<String, Long> leadBySite = new HashMap<>();

  void note(String site, Instant through, long receivedMillis) {
    leadBySite.put(site, through.toEpochMilli() - receivedMillis);
  }

  void forgetIf(Predicate<String> isFenced) {
    leadBySite.keySet().removeIf(isFenced);
  }

  /** Null while the clocks agree. */
  @Nullable Spread spreadAt(long nowMillis) {
    var leads = leadBySite.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return leads.getCount() < 2 || leads.getMax() - leads.getMin() <= TOLERANCE_MILLIS
        ? null
        : new Spread(
            nowMillis + leads.getMin() - MARGIN_MILLIS, nowMillis + leads.getMax() + MARGIN_MILLIS);
  }
}
