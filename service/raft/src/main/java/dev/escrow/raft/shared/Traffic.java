package dev.escrow.raft.shared;

import static dev.escrow.raft.RaftLog.TICK_NANOS;

/** How many bytes a second a part logs, which tells its sequencer how hard its team works. */
final class Traffic {
  /** A call takes about 38 bytes on small machines, so this is 2,000 calls a second. */
  static final double BUSY_BYTES = 76_000;

  /** The calls that these bytes stand for cost a front about a third of a small machine's core. */
  private static final double BYTES_PER_FRONT = 950_000;

  private static final double TICKS_PER_SECOND = 1e9 / TICK_NANOS;
  private static final double PEAK_LASTS_TICKS = 120 * TICKS_PER_SECOND;

  private long tickBytes;
  private double recentBytes;
  private double peakBytes;

  void add(long bytes) {
    tickBytes += bytes;
  }

  void tick() {
    recentBytes += tickBytes - recentBytes / TICKS_PER_SECOND;
    peakBytes = Math.max(recentBytes, peakBytes - peakBytes / PEAK_LASTS_TICKS);
    tickBytes = 0;
  }

  /** Whether a cold primary would keep many callers waiting. */
  boolean isBusy() {
    return recentBytes >= BUSY_BYTES;
  }

  /** The most that it has lately logged in a second, which falls over minutes. */
  double peakBytes() {
    return peakBytes;
  }

  /** It falls only slowly, since a new front runs cold code. */
  int extraFronts() {
    return (int) (peakBytes / BYTES_PER_FRONT);
  }
}
