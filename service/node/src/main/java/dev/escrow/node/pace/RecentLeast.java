package dev.escrow.node.pace;

/** The least of the times that have been noted in this period and the last. */
final class RecentLeast {
  private static final long NONE = Long.MAX_VALUE;

  private long ofThisPeriod = NONE;
  private long ofLastPeriod = NONE;
  private long nanos;

  void note(long tookNanos) {
    ofThisPeriod = Math.min(ofThisPeriod, tookNanos);
    nanos = Math.min(ofThisPeriod, ofLastPeriod);
  }

  /** It is 0 until a time has been noted, and changes only with another. */
  long nanos() {
    return nanos;
  }

  /** Whether the next time will be taken for the least, however long it is. */
  boolean isOutdated() {
    return ofThisPeriod == NONE && ofLastPeriod == NONE;
  }

  /** Begins a period, and returns the least of the one that has ended, or 0 if it had none. */
  long nextPeriod() {
    ofLastPeriod = ofThisPeriod;
    ofThisPeriod = NONE;
    return ofLastPeriod == NONE ? 0 : ofLastPeriod;
  }
}
