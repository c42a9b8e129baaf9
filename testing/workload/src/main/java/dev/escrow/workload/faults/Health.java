package dev.escrow.workload.faults;

/** A node, as the contract's checks see it. Only a member counts towards its site's majority. */
record Health(boolean serves, boolean excused, long syncDelayNanos, boolean member) {
  static final Health WELL = new Health(true, false, 0, true);

  /** Stopped, paused, unplugged, or restarted and not yet ready. */
  static final Health FAILED = new Health(false, true, 0, true);

  /** Restarted, and still not ready when the contract's allowance for that ran out. */
  static final Health OVERDUE = new Health(false, false, 0, true);

  static Health withSlowDisk(long syncDelayNanos) {
    return new Health(true, true, syncDelayNanos, true);
  }

  Health withMembership(boolean isMember) {
    return new Health(serves, excused, syncDelayNanos, isMember);
  }
}
