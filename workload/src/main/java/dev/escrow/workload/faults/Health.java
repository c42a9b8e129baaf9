package dev.escrow.workload.faults;

/** A node, as the contract's checks see it. */
record Health(boolean serves, boolean excused, long syncDelayNanos) {
  static final Health WELL = new Health(true, false, 0);

  /** Stopped, paused, unplugged, or restarted and not yet ready. */
  static final Health FAILED = new Health(false, true, 0);

  /** Restarted, and still not ready when the contract's allowance for that ran out. */
  static final Health OVERDUE = new Health(false, false, 0);

  static Health withSlowDisk(long syncDelayNanos) {
    return new Health(true, true, syncDelayNanos);
  }
}
