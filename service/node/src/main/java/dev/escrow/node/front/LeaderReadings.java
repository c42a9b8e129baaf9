package dev.escrow.node.front;

import dev.escrow.node.config.Millis;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Marks;
import dev.escrow.node.request.OtherClock;
import java.util.OptionalLong;

/**
 * The readings of one leader's clock that a follower has got, with every heartbeat, entry and
 * answer. A call that came after a reading came after all that the leader had heard from other
 * sites by then. That holds whatever either node's clock has done since.
 */
final class LeaderReadings {
  /** These span under a second, so that a slewed clock can hide little of a suspension. */
  private static final int RECENT_READINGS = 32;

  final long term;
  private final Marks<Long> marks = new Marks<>();
  private final OtherClock recent = new OtherClock(RECENT_READINGS);

  LeaderReadings(long term) {
    this.term = term;
  }

  void note(long nowNanos, long leaderNanos) {
    Long latest = marks.latest();
    if (latest == null || leaderNanos - latest > 0) {
      marks.add(nowNanos, leaderNanos);
      recent.note(nowNanos, millisOf(leaderNanos));
    }
  }

  /** A reading that had come before that moment of this node's. */
  OptionalLong before(long nanos) {
    Long leaderNanos = marks.before(nanos);
    return leaderNanos == null ? OptionalLong.empty() : OptionalLong.of(leaderNanos);
  }

  /**
   * See {@link OtherClock#backdate}. Returns false if no recent reading is older than the attempt.
   *
   * @param leaderNanos the best reading, which came at {@code readNanos}
   */
  boolean backdate(Attempt attempt, long readNanos, long leaderNanos) {
    if (!recent.wasReadBefore(attempt.awaitedNanos)) {
      return false;
    }
    var latest = new OtherClock.Reading(readNanos, millisOf(leaderNanos));
    recent.backdate(attempt, latest, Long.MIN_VALUE);
    return true;
  }

  /**
   * The attempt's deadline, brought forward by any time that this machine has been seen to miss
   * since the reading by which its caller set it. The other parameters are as in {@link #backdate}.
   */
  long deadlineOf(Attempt attempt, long readNanos, long leaderNanos) {
    long sinceNanos = attempt.surelyAwaitedNanos();
    if (!attempt.datedByCaller || attempt.awaitsDecision || readNanos - sinceNanos < 0) {
      return attempt.deadlineNanos;
    }
    var latest = new OtherClock.Reading(readNanos, millisOf(leaderNanos));
    return attempt.deadlineNanos - recent.missedNanos(sinceNanos, latest, Long.MIN_VALUE);
  }

  private static long millisOf(long nanos) {
    return Math.floorDiv(nanos, Millis.toNanos(1));
  }
}
