package dev.escrow.node.wan;

import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.Reachability;

/**
 * A sign that a path loses datagrams. A node that is short of processor time loses them too, or
 * reads them late, so the sign counts only once it has lasted while both ends ran steadily.
 */
final class Symptom {
  /** A leader that has not ticked or sent for so long has stood still. */
  static final long STALL_NANOS = Millis.toNanos(200);

  private final long lastingNanos;
  private long notedNanos;
  private long doubtedNanos;
  private boolean proven;

  Symptom(long lastingNanos, long nowNanos) {
    this.lastingNanos = lastingNanos;
    notedNanos = doubtedNanos = nowNanos;
  }

  /**
   * On each tick.
   *
   * @param farResumedNanos when the other end was last seen to have stood still
   */
  void note(boolean present, long farResumedNanos, long nowNanos) {
    doubtedNanos = present && nowNanos - notedNanos < STALL_NANOS ? doubtedNanos : nowNanos;
    notedNanos = nowNanos;
    long sinceNanos = Reachability.later(doubtedNanos, farResumedNanos);
    proven = present && (proven || nowNanos - sinceNanos >= lastingNanos);
  }

  boolean isProven() {
    return proven;
  }
}
