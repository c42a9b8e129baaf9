package dev.escrow.node.wan;

import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.Reachability;

/**
 * Tells links that keep losing packets from a cut and its heal, by how long the breaks go on. The
 * contract sets no time for a call under packet loss, and one that was given up early on every try
 * would never be decided.
 */
public final class LastingLoss {
  private static final long CALM_NANOS = Millis.toNanos(1_000);

  /** Longer than the news of a brief cut, and then of its heal, takes to come from every site. */
  private static final long LASTING_NANOS = Millis.toNanos(3_000);

  private long firstBreakNanos;
  private long lastBreakNanos;

  public LastingLoss(long nowNanos) {
    firstBreakNanos = nowNanos - LASTING_NANOS;
    lastBreakNanos = firstBreakNanos;
  }

  public void noteBreak(long nanos) {
    if (nanos - lastBreakNanos >= CALM_NANOS) {
      firstBreakNanos = nanos;
    }
    lastBreakNanos = Reachability.later(lastBreakNanos, nanos);
  }

  public boolean prevails() {
    return lastBreakNanos - firstBreakNanos >= LASTING_NANOS;
  }
}
