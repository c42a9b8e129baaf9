package dev.escrow.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A lower bound on a node's monotonic clock, from the readings that it has sent.
 *
 * <p>A reading was taken before it arrived, so the node's clock is at least the reading plus the
 * time since, less what the two clocks may have drifted. A call that is dated by that bound never
 * seems newer than it is.
 */
public final class NodeClock {
  /** Take a new reading this often, since the bound falls behind as the last one ages. */
  public static final long FRESH_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A caller dates no call further than this beyond a reading that it has got, since the node's
   * clock may have stood still. So the node knows a moment that surely came before the call.
   */
  public static final long MOST_AHEAD_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A time service slews the monotonic clock along with the wall clock, in chrony's case by up to a
   * twelfth. So two clocks' rates may differ by one part in this many.
   */
  private static final long DRIFT = 5;

  private long readingNanos;
  private long arrivalNanos;

  public NodeClock(long readingNanos, long nowNanos) {
    this.readingNanos = readingNanos;
    this.arrivalNanos = nowNanos;
  }

  /** Returns false, and ignores it, if the reading was held up: it would cut deadlines short. */
  public boolean read(long readingNanos, long nowNanos) {
    boolean better = readingNanos - atLeast(nowNanos) > 0;
    if (better) {
      this.readingNanos = readingNanos;
      this.arrivalNanos = nowNanos;
    }
    return better;
  }

  /** The least that the node's clock shows at this time of ours, which may be in the past. */
  public long atLeast(long ourNanos) {
    long sinceNanos = ourNanos - arrivalNanos;
    return readingNanos + sinceNanos - mostDrift(sinceNanos);
  }

  /** How far two clocks may drift apart in so long. */
  public static long mostDrift(long nanos) {
    return Math.abs(nanos) / DRIFT;
  }
}
