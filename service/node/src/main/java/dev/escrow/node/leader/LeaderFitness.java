package dev.escrow.node.leader;

import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.Reachability;
import dev.escrow.raft.model.ReplicatedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands the lead over if this node is too slow for it in a way that the log cannot see. */
final class LeaderFitness {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderFitness.class);

  /** A loop that has not run for this long has stalled. */
  static final long STALL_NANOS = Millis.toNanos(40);

  /**
   * A lookup that only waited for a stalled loop gets this long to end before it counts as slow.
   */
  private static final long AFTER_STALL_NANOS = Millis.toNanos(250);

  /** All of a site's nodes may be as slow, so each leads for this long before it hands over. */
  private static final long LEAST_TERM_NANOS = Millis.toNanos(5_000);

  /** So many long stalls, with no time between them to meet another site, are no accident. */
  private static final int CHRONIC_STALLS = 3;

  private static final long STALLS_APART_NANOS = Millis.toNanos(1_000);

  private final ReplicatedLog log;
  private final long electedNanos;
  private long runningNanos;
  private long resumedNanos;
  private int longStallsInARow;

  LeaderFitness(ReplicatedLog log, long electedNanos) {
    this.log = log;
    this.electedNanos = electedNanos;
    runningNanos = electedNanos;
    resumedNanos = electedNanos;
  }

  /** Returns the time since the last call. */
  long noteRunning(long nowNanos) {
    long stalledNanos = nowNanos - runningNanos;
    runningNanos = nowNanos;
    resumedNanos = stalledNanos >= STALL_NANOS ? nowNanos : resumedNanos;
    longStallsInARow += stalledNanos >= Reachability.AWAY_NANOS ? 1 : 0;
    return stalledNanos;
  }

  /** The log would not notice a disk that reads slowly, since no entry is waiting for a sync. */
  void onSlowLookups(long nowNanos) {
    if (nowNanos - electedNanos >= LEAST_TERM_NANOS
        && nowNanos - resumedNanos >= AFTER_STALL_NANOS
        && !log.paused()
        && !log.followersInTouch().isEmpty()) {
      handOver("this node's lookups of request IDs are slow");
    }
  }

  /**
   * A leader that stalls again and again is kept in place by its pulse, although it must meet the
   * other sites anew after each stall.
   */
  void handOverIfStallsRecur(boolean isolated, long nowNanos) {
    if (!isolated || nowNanos - resumedNanos >= STALLS_APART_NANOS) {
      longStallsInARow = 0;
    } else if (longStallsInARow >= CHRONIC_STALLS && !log.followersInTouch().isEmpty()) {
      longStallsInARow = 0;
      handOver("this node keeps stalling");
    }
  }

  private void handOver(String why) {
    log.handOver(() -> {});
    if (log.paused()) {
      LOG.info("Handing over the lead of term {}, since {}", log.term(), why);
    }
  }
}
