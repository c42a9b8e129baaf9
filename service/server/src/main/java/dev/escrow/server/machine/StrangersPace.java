package dev.escrow.server.machine;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Keeps a port's requests that lack a good token to about 2,000 a second, after a burst. */
final class StrangersPace {
  private static final long REQUEST_NANOS = MICROSECONDS.toNanos(500);
  private static final long BURST_NANOS = SECONDS.toNanos(1);

  private long paidUntilNanos;

  StrangersPace(long nowNanos) {
    paidUntilNanos = nowNanos;
  }

  /** Counts a request, and returns how long its connection, one of so many, should go unread. */
  long pauseNanos(int connections, long nowNanos) {
    long debtNanos = Math.clamp(paidUntilNanos - nowNanos, 0, 2 * BURST_NANOS) + REQUEST_NANOS;
    paidUntilNanos = nowNanos + debtNanos;
    return debtNanos > BURST_NANOS ? connections * REQUEST_NANOS : 0;
  }
}
