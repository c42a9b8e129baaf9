package dev.escrow.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells a standing queue from a burst by how long calls have waited in it, after CoDel (Nichols and
 * Jacobson, 2012). What piles up during a pause is served, since it soon drains. But once the queue
 * has stood for a while, calls that are already stale are turned away, so that the rest are prompt.
 */
final class Backlog {
  /** A wait this short shows that the queue has drained. */
  static final long DRAINED_NANOS = MILLISECONDS.toNanos(20);

  private static final long STANDING_NANOS = MILLISECONDS.toNanos(400);
  private static final long STALE_NANOS = MILLISECONDS.toNanos(100);

  private boolean drained = true;
  private long queuedSinceNanos;
  private long notedNanos;

  /** Takes note of a wait that has just ended. */
  void note(long waitedNanos, long nowNanos) {
    boolean foundItEmpty = nowNanos - notedNanos > waitedNanos;
    if (drained || foundItEmpty) {
      queuedSinceNanos = nowNanos;
    }
    notedNanos = nowNanos;
    drained = waitedNanos < DRAINED_NANOS;
  }

  boolean isDrained() {
    return drained;
  }

  boolean turnsAway(long waitedNanos, long nowNanos) {
    return !drained && waitedNanos > STALE_NANOS && nowNanos - queuedSinceNanos > STANDING_NANOS;
  }
}
