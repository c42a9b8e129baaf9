package dev.escrow.server.ingress;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Estimates which accounts this node is asked to redeem from most often. For any thread.
 *
 * <p>The busier the node, the fewer calls are sampled, so the rest cost one random number and no
 * lock. Samples go to a fixed number of counters, after Misra and Gries (1982): when all are taken,
 * a newcomer lowers them all instead. So an account's samples are never overcounted, and are
 * undercounted by at most one {@link #COUNTERS}th of all of them.
 */
public final class HotAccounts {
  private static final int COUNTERS = 128;
  private static final int LISTED = 16;
  private static final int SAMPLES_PER_WINDOW = 2_000;
  private static final long WINDOW_NANOS = SECONDS.toNanos(3);

  /** An account, and the redemptions a second that it was asked for. */
  public record Heat(String account, double perSecond) {}

  private final Map<String, Long> counts = new HashMap<>();
  private volatile int callsPerSample = 1;
  private long calls;
  private long windowStartNanos;
  private List<Heat> lastWindow = List.of();

  HotAccounts(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void notice(Call call, long nowNanos) {
    int weight = callsPerSample;
    if ((call.kind() == Call.Kind.REDEEM || call.kind() == Call.Kind.HOLD)
        && ThreadLocalRandom.current().nextInt(weight) == 0
        && call.problem() == null) {
      count(call.account(), weight, nowNanos);
    }
  }

  /** Those of the last whole window, hottest first. */
  synchronized List<Heat> hottest(long nowNanos) {
    closeWindowIfDue(nowNanos);
    return lastWindow;
  }

  private synchronized void count(String account, long weight, long nowNanos) {
    closeWindowIfDue(nowNanos);
    calls += weight;
    callsPerSample = Math.max(callsPerSample, strideFor(calls));
    counts.merge(account, weight, Long::sum);
    if (counts.size() > COUNTERS) {
      long least = counts.values().stream().mapToLong(count -> count).min().orElseThrow();
      counts.replaceAll((_, count) -> count - least);
      counts.values().removeIf(count -> count == 0);
    }
  }

  private void closeWindowIfDue(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    lastWindow =
        counts.entrySet().stream()
            .map(count -> new Heat(count.getKey(), count.getValue() * 1e9 / elapsedNanos))
            .sorted(Comparator.comparingDouble(Heat::perSecond).reversed())
            .limit(LISTED)
            .toList();
    callsPerSample = strideFor(calls);
    counts.clear();
    calls = 0;
    windowStartNanos = nowNanos;
  }

  private static int strideFor(long callsInWindow) {
    return Math.clamp(callsInWindow / SAMPLES_PER_WINDOW, 1, Integer.MAX_VALUE);
  }
}
