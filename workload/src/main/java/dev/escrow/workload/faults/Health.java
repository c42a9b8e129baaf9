package dev.escrow.workload.faults;

/** A node, as the contract's checks see it. */
enum Health {
  WELL(true, false),
  /** Its disk is slow. */
  SLOW(true, true),
  /** Stopped, paused, unplugged, or restarted and not yet ready. */
  FAILED(false, true),
  /** Restarted, and still not ready when the contract's allowance for that ran out. */
  OVERDUE(false, false);

  final boolean serves;
  final boolean excused;

  Health(boolean serves, boolean excused) {
    this.serves = serves;
    this.excused = excused;
  }
}
