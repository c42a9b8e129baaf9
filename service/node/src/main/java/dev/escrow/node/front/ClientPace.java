package dev.escrow.node.front;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;

/**
 * The gap that a front asks each client to leave between its batches. A batch and its reply cost as
 * much as dozens of calls, so a hundred clients can fill a front whose calls alone would not.
 *
 * <p>The gap widens while batches are many and the machine is nearly full, and narrows otherwise. A
 * few clients are thus never slowed, and nor are many on a network whose packets are cheap. See
 * journal/pacing-clients.md.
 */
public final class ClientPace {
  /** Clients hear of a change within about this time. */
  private static final long REVIEW_EVERY_NANOS = Millis.toNanos(200);

  /** Fewer batches than this take under a fifth of a core, even on a costly network. */
  private static final int MANY_BATCHES_PER_SECOND = 800;

  private static final double LEAST_IDLE_PROCESSORS = 0.25;
  private static final long SHORTEST_NANOS = Millis.toNanos(4);
  private static final long LONGEST_NANOS = Millis.toNanos(24);

  private static final long BUSY_RECORD_GAP_NANOS = Millis.toNanos(16);

  private final Loop loop;
  private long reviewedNanos;
  private long batches;
  private long gapNanos;

  public ClientPace(Loop loop) {
    this.loop = loop;
    reviewedNanos = loop.nanos();
  }

  /**
   * The least gap in a divided site whose records are so far apart. That is half as long while its
   * machines have time to spare, and as long once they have none.
   */
  public static long beside(long recordGapNanos) {
    return Math.clamp(
        recordGapNanos * recordGapNanos / BUSY_RECORD_GAP_NANOS,
        recordGapNanos / 2,
        recordGapNanos);
  }

  public void noteBatch(long nowNanos) {
    batches++;
    long spanNanos = nowNanos - reviewedNanos;
    if (spanNanos < REVIEW_EVERY_NANOS) {
      return;
    }
    boolean many = batches * Millis.toNanos(1_000) > MANY_BATCHES_PER_SECOND * spanNanos;
    if (many && loop.idleProcessors() < LEAST_IDLE_PROCESSORS) {
      gapNanos = Math.clamp(2 * gapNanos, SHORTEST_NANOS, LONGEST_NANOS);
    } else {
      double narrowed = gapNanos * Math.pow(0.9, (double) spanNanos / REVIEW_EVERY_NANOS);
      gapNanos = narrowed < SHORTEST_NANOS ? 0 : (long) narrowed;
    }
    batches = 0;
    reviewedNanos = nowNanos;
  }

  /** Zero leaves the pace to the client. */
  public long gapNanos() {
    return gapNanos;
  }
}
