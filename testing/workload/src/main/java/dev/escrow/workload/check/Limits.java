package dev.escrow.workload.check;

/** The contract's figures. */
final class Limits {
  static final long CONNECTED_NANOS = 500_000_000;
  static final long PARTITIONED_NANOS = 200_000_000;

  /** How long a partitioned site must wait for a reachable one before it says "unavailable". */
  static final long FETCH_NANOS = 150_000_000;

  /** What it allows for a cut, a heal, a detour or a failover to be dealt with. */
  static final long ADJUST_NANOS = 1_000_000_000;

  /** Delay that is added this soon after a heal may hold up the first news of that heal. */
  static final long FIRST_NEWS_OF_HEAL_NANOS = 50_000_000;

  /** A cut longer than this, at a higher rate than that, may leave a backlog. */
  static final long LONG_CUT_NANOS = 600_000_000_000L;

  static final double BACKLOG_PER_S = 100_000;

  private Limits() {}
}
