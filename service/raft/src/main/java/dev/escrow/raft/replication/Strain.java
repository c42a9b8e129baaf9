package dev.escrow.raft.replication;

import java.util.concurrent.TimeUnit;

/**
 * A leaky bucket of lost time, which tells a lasting slowness from one stall. It overflows in about
 * a second if 40% of the time is lost, and then stays set for a while, so that roles do not flap.
 */
final class Strain {
  private static final double TOLERATED_SHARE = 0.15;
  private static final long CAPACITY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A longer span counts as this long, since one pause says little of the next second. */
  private static final long LONGEST_SPAN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long LASTS_NANOS = TimeUnit.SECONDS.toNanos(30);

  private double levelNanos;
  private long remainingNanos;

  /** So much time has passed, of which that share was lost. */
  void note(long spanNanos, double lostShare) {
    double addedNanos = Math.min(spanNanos, LONGEST_SPAN_NANOS) * (lostShare - TOLERATED_SHARE);
    levelNanos = Math.clamp(levelNanos + addedNanos, 0.0, (double) CAPACITY_NANOS);
    remainingNanos = levelNanos >= CAPACITY_NANOS ? LASTS_NANOS : remainingNanos - spanNanos;
  }

  boolean isSet() {
    return remainingNanos > 0;
  }
}
