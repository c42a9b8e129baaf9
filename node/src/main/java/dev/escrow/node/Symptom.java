package dev.escrow.node;

/**
 * A sign that a path loses datagrams. A node that is short of processor time loses them too, or
 * reads them late, so the sign counts only once it has lasted while both ends ran steadily.
 */
final class Symptom {
  private final long lastingNanos;
  private long absentNanos;
  private boolean proven;

  Symptom(long lastingNanos, long nowNanos) {
    this.lastingNanos = lastingNanos;
    absentNanos = nowNanos;
  }

  void note(boolean present, long steadySinceNanos, long nowNanos) {
    absentNanos = present ? absentNanos : nowNanos;
    long sinceNanos = Reachability.later(absentNanos, steadySinceNanos);
    proven = present && (proven || nowNanos - sinceNanos >= lastingNanos);
  }

  boolean isProven() {
    return proven;
  }
}
