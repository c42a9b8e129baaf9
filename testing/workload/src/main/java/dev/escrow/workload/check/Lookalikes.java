package dev.escrow.workload.check;

import static dev.escrow.workload.check.Limits.ADJUST_NANOS;
import static dev.escrow.workload.check.Limits.PARTITIONED_NANOS;

import dev.escrow.workload.faults.Era;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds another history that looks the same to a site, for as long as an attempt may wait, and in
 * which the answer that it lacked would be late or wrong. Then no service could have given it.
 *
 * <p>Each search gives a margin: by how much longer the two look the same than they need to.
 */
final class Lookalikes {
  /** The step in delay that a service must sit out before it calls a silence a cut. */
  private static final long LARGEST_STEP_NANOS = 700_000_000;

  /** A service acts this much early, for the pause between heartbeats and for a busy machine. */
  private static final long SLACK_NANOS = 80_000_000;

  /** No change to the links is mistaken for longer, however slow they are. */
  private static final long LONGEST_DOUBT_NANOS = 5 * ADJUST_NANOS;

  private static final long NONE = Stretch.NEVER;

  private final Past past;
  private final int sites;

  Lookalikes(Past past) {
    this.past = past;
    sites = past.workload().wan().size();
  }

  /** For an attempt that was told {@code unavailable}. */
  @Nullable Cause of(Attempt attempt) {
    long stepNanos =
        best(attempt, (before, after) -> stepAsCut(attempt, before, after, after::quickestNanos));
    long farNanos = cutAsStep(attempt);
    long widerNanos = best(attempt, (before, after) -> widerCutAsHeal(attempt, before, after));
    if (stepNanos >= 0) {
      return Cause.DELAY_STEP;
    } else if (farNanos >= 0) {
      return Cause.FAR_CUT;
    } else if (widerNanos >= 0) {
      return Cause.WIDER_CUT;
    }
    return Math.max(stepNanos, Math.max(farNanos, widerNanos)) >= -SLACK_NANOS ? Cause.SLACK : null;
  }

  /** Whether it would have been a step in delay, or nearly, if news took no detour. */
  boolean metStepOnOneLink(Attempt attempt) {
    return best(attempt, (before, after) -> stepAsCut(attempt, before, after, after::travelNanos))
        >= -SLACK_NANOS;
  }

  /** Had every route been cut instead, either way, an answer would be due before any news came. */
  private long stepAsCut(
      Attempt attempt, Era before, Era after, ToLongBiFunction<Integer, Integer> news) {
    int site = attempt.site();
    long marginNanos = NONE;
    for (int other = 0; other < sites; other++) {
      if (other == site || before.isPartitioned(site) || after.isPartitioned(site)) {
        continue;
      }
      long inNanos = news.applyAsLong(other, site);
      long outNanos = news.applyAsLong(site, other);
      long gapInNanos = gapMargin(attempt, after, before.travelNanos(other, site), inNanos);
      long gapOutNanos =
          gapMargin(attempt, after, before.travelNanos(site, other) + inNanos, outNanos + inNanos);
      marginNanos = Math.max(marginNanos, Math.max(gapInNanos, gapOutNanos));
    }
    return marginNanos;
  }

  /** For news that stops and starts again so long after the era began. */
  private static long gapMargin(Attempt attempt, Era era, long stopsNanos, long startsNanos) {
    long stoppedNanos = era.fromNanos() + stopsNanos;
    long dueNanos = Math.max(attempt.sentNanos, stoppedNanos) + PARTITIONED_NANOS;
    return attempt.endedNanos < stoppedNanos ? NONE : era.fromNanos() + startsNanos - dueNanos;
  }

  /** Had the links only slowed instead, {@code cut_off} would be wrong. */
  private long cutAsStep(Attempt attempt) {
    int site = attempt.decidingSite();
    Stretch end = past.at(attempt.endedNanos);
    long beganNanos = end.cutBeganNanos[site];
    if (!end.era.isPartitioned(site)
        || past.at(beganNanos - 1).era.isPartitioned(site)
        || attempt.sentNanos < beganNanos + ADJUST_NANOS) {
      return NONE;
    }
    return beforeStepEnds(attempt, end.cutNoticeableNanos[site]);
  }

  /**
   * The site knew of its cut only from those who could not hear it. Had the cut healed and their
   * word of that been slowed instead, {@code cut_off} would be wrong.
   */
  private long widerCutAsHeal(Attempt attempt, Era before, Era after) {
    int site = attempt.decidingSite();
    long marginNanos = before.isPartitioned(site) ? Long.MAX_VALUE : NONE;
    for (int other = 0; other < sites; other++) {
      if (!Stretch.has(before.outOfReach(site), other)) {
        continue;
      }
      if (!before.carries(other, site) || after.carries(other, site)) {
        return NONE;
      }
      long stoppedNanos = after.fromNanos() + before.travelNanos(other, site);
      // Any site may take that long to hear of a heal.
      long overdueNanos = attempt.sentNanos - stoppedNanos - PARTITIONED_NANOS;
      marginNanos =
          Math.min(marginNanos, Math.min(overdueNanos, beforeStepEnds(attempt, stoppedNanos)));
    }
    return marginNanos;
  }

  private static long beforeStepEnds(Attempt attempt, long newsStoppedNanos) {
    return newsStoppedNanos + LARGEST_STEP_NANOS - attempt.sentNanos - PARTITIONED_NANOS;
  }

  private long best(Attempt attempt, ToLongBiFunction<Era, Era> margin) {
    long bestNanos = NONE;
    Stretch before = past.at(attempt.sentNanos - LONGEST_DOUBT_NANOS);
    for (Stretch after; (after = before.nextBy(attempt.endedNanos)) != null; before = after) {
      bestNanos = Math.max(bestNanos, margin.applyAsLong(before.era, after.era));
    }
    return bestNanos;
  }
}
