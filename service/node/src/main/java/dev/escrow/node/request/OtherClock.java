package dev.escrow.node.request;

import dev.escrow.node.config.Millis;
import java.util.ArrayDeque;

/**
 * Recent readings of a clock that runs on while this machine is suspended: its site's ledger's, its
 * leader's, or another site's. This node's own clocks may stand still then, so that a call which it
 * holds would look new. The other clock shows how much older the call is.
 */
public final class OtherClock {
  private static final long SPACING_NANOS = Millis.toNanos(20);
  private static final int MAX_READINGS = 256;

  /** A reading takes time to come, so a shorter suspension cannot be told from none. */
  private static final long UNSEEN_NANOS = Millis.toNanos(50);

  private static final long DRIFT_ONE_IN = 1_000;

  /** When this node's clock showed {@code nanos}, the other showed {@code millis} at least. */
  public record Reading(long nanos, long millis) {}

  private final ArrayDeque<Reading> readings = new ArrayDeque<>();
  private final int mostReadings;

  public OtherClock() {
    this(MAX_READINGS);
  }

  public OtherClock(int mostReadings) {
    this.mostReadings = mostReadings;
  }

  public void note(long nowNanos, long millis) {
    if (readings.isEmpty() || nowNanos - readings.getLast().nanos >= SPACING_NANOS) {
      readings.add(new Reading(nowNanos, millis));
      if (readings.size() > mostReadings) {
        readings.removeFirst();
      }
    }
  }

  public boolean wasReadBefore(long nanos) {
    return !readings.isEmpty() && nanos - readings.getFirst().nanos > 0;
  }

  public void forget() {
    readings.clear();
  }

  /**
   * Makes the attempt older by any time that this machine has missed since it came.
   *
   * @param steadyMillis the other clock has lost no time since it showed more than this
   */
  public void backdate(Attempt attempt, Reading latest, long steadyMillis) {
    attempt.awaitedNanos -= missedNanos(attempt.awaitedNanos, latest, steadyMillis);
  }

  /**
   * Each reading from before that moment gives a bound, and the least counts. Where the other clock
   * may have lost time, it is taken to have kept up with this one only as far as it is known to
   * have got.
   */
  public long missedNanos(long sinceNanos, Reading latest, long steadyMillis) {
    long leastNanos = Long.MAX_VALUE;
    long reachedMillis = steadyMillis;
    for (Reading earlier : readings.reversed()) {
      if (sinceNanos - earlier.nanos > 0) {
        long ownNanos = latest.nanos - earlier.nanos;
        if (earlier.millis <= steadyMillis) {
          long keptUpNanos = Millis.toNanos(reachedMillis - earlier.millis);
          ownNanos = Math.min(ownNanos, latest.nanos - sinceNanos + keptUpNanos);
        }
        long missedNanos = Millis.toNanos(latest.millis - earlier.millis) - ownNanos;
        if (missedNanos < UNSEEN_NANOS + ownNanos / DRIFT_ONE_IN) {
          return 0;
        }
        leastNanos = Math.min(leastNanos, missedNanos);
      }
      reachedMillis = Math.min(reachedMillis, earlier.millis);
    }
    return leastNanos == Long.MAX_VALUE ? 0 : leastNanos;
  }
}
