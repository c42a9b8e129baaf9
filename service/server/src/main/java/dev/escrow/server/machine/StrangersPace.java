package dev.escrow.server.machine;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Tells when strangers do something more often than once in an interval, after a burst. */
final class StrangersPace {
  private static final long BURST_NANOS = SECONDS.toNanos(1);

  private final long intervalNanos;
  private long paidUntilNanos;

  StrangersPace(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    paidUntilNanos = nowNanos;
  }

  void count(long nowNanos) {
    long debtNanos = Math.clamp(paidUntilNanos - nowNanos, 0, 2 * BURST_NANOS) + intervalNanos;
    paidUntilNanos = nowNanos + debtNanos;
  }

  boolean isExceeded(long nowNanos) {
    return paidUntilNanos - nowNanos > BURST_NANOS;
  }

  /** Counts a request, and returns how long its connection, one of so many, should go unread. */
  long pauseNanos(int connections, long nowNanos) {
    count(nowNanos);
    return isExceeded(nowNanos) ? connections * intervalNanos : 0;
  }
}
