package dev.escrow.workload.check;

import static dev.escrow.workload.check.Limits.ADJUST_NANOS;
import static dev.escrow.workload.check.Limits.PARTITIONED_NANOS;

import dev.escrow.api.Code;
import dev.escrow.workload.faults.Era;

/** Names the {@link Cause} of a late attempt from the fault timeline. */
final class Causes {
  /** With a longer round trip, too little of 200 ms is left for a commit and for slack. */
  private static final long FAR_NANOS = 130_000_000;

  /** A smaller step is lost among the pauses between heartbeats. */
  private static final long SMALLEST_STEP_NANOS = 20_000_000;

  /** The step in delay that a service must sit out before it calls a silence a cut. */
  private static final long LARGEST_STEP_NANOS = 700_000_000;

  /** A connection that loses a packet twice is given up, and opened again. */
  private static final int STALL_TRIPS = 3;

  private final Past past;
  private final int sites;

  Causes(Past past) {
    this.past = past;
    sites = past.wan().size();
  }

  Cause of(Attempt attempt) {
    boolean unavailable = attempt.got(Code.UNAVAILABLE);
    if (unavailable && hasFarDecider(attempt)) {
      return Cause.FAR_DECIDER;
    } else if (unavailable && followsDelayStep(attempt)) {
      return Cause.DELAY_STEP;
    } else if (unavailable && followsHalfAHeal(attempt)) {
      return Cause.HALF_A_HEAL;
    } else if (unavailable && followsFarCut(attempt)) {
      return Cause.FAR_CUT;
    } else if (past.ever(attempt.sentNanos, attempt.endedNanos, this::hasSlowSite)) {
      return Cause.SLOW_DISKS;
    }
    return followsLoss(attempt) ? Cause.STALL : Cause.UNEXPLAINED;
  }

  private boolean hasFarDecider(Attempt attempt) {
    int site = attempt.site();
    int decider = attempt.decidingSite();
    Era era = past.at(attempt.endedNanos).era;
    return era.isPartitioned(site)
        && !Stretch.has(era.outOfReach(site), decider)
        && era.travelNanos(site, decider) + era.travelNanos(decider, site) > FAR_NANOS;
  }

  /** The sender hears of the gap last, a round trip after it began. */
  private boolean followsDelayStep(Attempt attempt) {
    return anyChange(
        attempt,
        (before, after, from, to) -> {
          long stepNanos =
              after.link(from, to).addedDelayNanos() - before.link(from, to).addedDelayNanos();
          return stepNanos >= SMALLEST_STEP_NANOS
              && endedWithin(attempt, after, roundTripNanos(after, from, to) + PARTITIONED_NANOS);
        });
  }

  private boolean followsHalfAHeal(Attempt attempt) {
    return anyChange(
        attempt,
        (before, after, from, to) ->
            to == attempt.decidingSite()
                && !before.carries(from, to)
                && after.carries(from, to)
                && !after.carries(to, from)
                && endedWithin(
                    attempt,
                    after,
                    after.travelNanos(from, to)
                        + roundTripNanos(after, from, to)
                        + 2 * PARTITIONED_NANOS));
  }

  private boolean followsFarCut(Attempt attempt) {
    Stretch end = past.at(attempt.endedNanos);
    int site = attempt.decidingSite();
    return end.era.isPartitioned(site)
        && attempt.sentNanos >= end.cutBeganNanos[site] + ADJUST_NANOS
        && attempt.sentNanos < end.cutNoticeableNanos[site] + LARGEST_STEP_NANOS;
  }

  private boolean hasSlowSite(Era era) {
    for (int site = 0; site < sites; site++) {
      if (era.lacksMajority(site) && !Stretch.has(era.down(), site)) {
        return true;
      }
    }
    return false;
  }

  private boolean followsLoss(Attempt attempt) {
    return anyChange(
        attempt,
        (before, after, from, to) ->
            before.isLossy(from, to)
                && !after.isLossy(from, to)
                && attempt.sentNanos - after.fromNanos()
                    < STALL_TRIPS * roundTripNanos(before, from, to) + 2 * PARTITIONED_NANOS);
  }

  private static boolean endedWithin(Attempt attempt, Era era, long nanos) {
    return attempt.endedNanos - era.fromNanos() < nanos;
  }

  private long roundTripNanos(Era era, int a, int b) {
    return 2 * past.wan().oneWayNanos(a, b)
        + era.link(a, b).addedDelayNanos()
        + era.link(b, a).addedDelayNanos();
  }

  private interface Change {
    boolean explains(Era before, Era after, int from, int to);
  }

  /** Whether some change to some link, shortly before the attempt ended, explains it. */
  private boolean anyChange(Attempt attempt, Change change) {
    Stretch before = past.at(attempt.sentNanos - 5 * ADJUST_NANOS);
    for (Stretch after; (after = before.nextBy(attempt.endedNanos)) != null; before = after) {
      for (int from = 0; from < sites; from++) {
        for (int to = 0; to < sites; to++) {
          if (change.explains(before.era, after.era, from, to)) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
