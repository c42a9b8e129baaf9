package dev.escrow.client.core;

/**
 * A lower bound on a node's monotonic clock, from the readings on one stream.
 *
 * <p>A reading was taken before it arrived, so the node's clock is at least the reading plus the
 * time since. A deadline stated on that bound passes at the node no later than it does here.
 */
final class NodeClock {
  /** The node's clock may run slower than ours by one part in this many. */
  private static final long DRIFT = 2000;

  private long readingNanos;
  private long arrivalNanos;

  NodeClock(long readingNanos, long nowNanos) {
    this.readingNanos = readingNanos;
    this.arrivalNanos = nowNanos;
  }

  /** Ignores a reading that was held up on its way, which would cut deadlines short. */
  void read(long readingNanos, long nowNanos) {
    if (readingNanos - atLeast(nowNanos) > 0) {
      this.readingNanos = readingNanos;
      this.arrivalNanos = nowNanos;
    }
  }

  long atLeast(long nowNanos) {
    long sinceNanos = nowNanos - arrivalNanos;
    return readingNanos + sinceNanos - sinceNanos / DRIFT;
  }
}
