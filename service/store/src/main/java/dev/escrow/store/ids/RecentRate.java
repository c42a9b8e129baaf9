package dev.escrow.store.ids;

/** A rate of events, averaged over about the last hour, or since the first if that is shorter. */
public final class RecentRate {
  private static final double MEMORY_SECONDS = 3600;

  // Both sums decay exponentially.
  private double events;
  private double seconds;
  private long lastNanos;

  public void add(long count, long nowNanos) {
    // The first events are taken to have gathered for one second.
    double elapsed = seconds == 0 ? 1 : (nowNanos - lastNanos) / 1e9;
    double kept = Math.exp(-elapsed / MEMORY_SECONDS);
    events = events * kept + count;
    seconds = seconds * kept + MEMORY_SECONDS * (1 - kept);
    lastNanos = nowNanos;
  }

  public double perSecond(long nowNanos) {
    if (seconds == 0) {
      return 0;
    }
    add(0, nowNanos);
    return events / seconds;
  }
}
