package dev.escrow.workload.check;

import static dev.escrow.workload.check.Limits.ADJUST_NANOS;
import static dev.escrow.workload.check.Limits.CONNECTED_NANOS;
import static dev.escrow.workload.check.Limits.PARTITIONED_NANOS;

import dev.escrow.api.Code;
import dev.escrow.workload.faults.Era;

/** Names the {@link Cause} of a late attempt from the fault timeline. */
final class Causes {
  /** With a longer round trip, too little of 200 ms is left for a commit and the caller. */
  private static final long FAR_NANOS = 180_000_000;

  /** Any service should have room for a few syncs that are faster than this. */
  private static final long SLOW_SYNC_NANOS = 10_000_000;

  /** The promised 500 ms and one more hop. */
  private static final long LONGEST_GATHERING_NANOS = 700_000_000;

  /** No fault matters for longer after its end. */
  private static final long AFTERMATH_NANOS = 5 * ADJUST_NANOS;

  private final Past past;
  private final Lookalikes lookalikes;
  private final int sites;

  Causes(Past past) {
    this.past = past;
    lookalikes = new Lookalikes(past);
    sites = past.workload().wan().size();
  }

  /** An attempt that ended {@code inTime} was late for want of an answer. */
  Cause of(Attempt attempt, boolean inTime, long allowedNanos) {
    boolean unavailable = attempt.got(Code.UNAVAILABLE);
    Cause lookalike = unavailable ? lookalikes.of(attempt) : null;
    if (inTime && mayLackItsDecider(attempt)) {
      return Cause.ABSENT_DECIDER;
    } else if (unavailable && hasFarDecider(attempt)) {
      return Cause.FAR_DECIDER;
    } else if (lookalike != null) {
      return lookalike;
    } else if (inTime && outlastedItsCaller(attempt)) {
      return Cause.LONG_DELAY;
    } else if (unavailable && wasRacingAsCutBegan(attempt)) {
      return Cause.RACE_CUT_SHORT;
    } else if (unavailable && lookalikes.metStepOnOneLink(attempt)) {
      return Cause.LINK_STEP;
    } else if (hadNoTimeForOneSync(attempt, allowedNanos)) {
      return Cause.SLOW_DISKS;
    } else if (metSlowDisks(attempt)) {
      return Cause.EXTRA_SYNC;
    } else if (tookOneTripMore(attempt)) {
      return Cause.EXTRA_HOP;
    }
    boolean faulty =
        past.ever(attempt.sentNanos - AFTERMATH_NANOS, attempt.endedNanos, Era::hasFault);
    if (!faulty) {
      return Cause.NO_FAULT;
    }
    return attempt.mayNeedOthers() ? Cause.UNEXPLAINED : Cause.BYSTANDER;
  }

  /** A fenced steward's accounts take no new purchase with an own ID until they are reopened. */
  private boolean mayLackItsDecider(Attempt attempt) {
    long absent = past.at(attempt.endedNanos).era.absent();
    boolean stewardDecides = attempt.request.isPurchase() && !attempt.request.isMinted();
    return stewardDecides ? absent != 0 : Stretch.has(absent, attempt.decidingSite());
  }

  private boolean hasFarDecider(Attempt attempt) {
    int site = attempt.site();
    int decider = attempt.answeringSite();
    Era era = past.at(attempt.endedNanos).era;
    return era.isPartitioned(site)
        && !Stretch.has(era.outOfReach(site), decider)
        && era.travelNanos(site, decider) + era.travelNanos(decider, site) > FAR_NANOS;
  }

  private boolean outlastedItsCaller(Attempt attempt) {
    return attempt.endedNanos - attempt.sentNanos >= past.workload().client().timeoutNanos();
  }

  /** Its decider says at once that it cannot know, and has not known since the cut began. */
  private boolean wasRacingAsCutBegan(Attempt attempt) {
    Stretch end = past.at(attempt.endedNanos);
    int decider = attempt.decidingSite();
    long noticedNanos = end.cutNoticeableNanos[decider] + PARTITIONED_NANOS;
    return end.era.isPartitioned(decider)
        && attempt.endedNanos - attempt.sentNanos
            < FAR_NANOS + roundTripNanos(end.era, attempt.site(), decider)
        && attempt.request.earliest(
                a -> a.raced && a.sharesDecider(attempt) && a.sentNanos < noticedNanos)
            != null;
  }

  /** Only a new yes must be written, and a sync that starts once the fault is over is quick. */
  private boolean hadNoTimeForOneSync(Attempt attempt, long allowedNanos) {
    return attempt.isFreshYes()
        && !past.ever(
            attempt.sentNanos,
            attempt.sentNanos + allowedNanos,
            era -> leastWithSlowDisksNanos(attempt, era) <= allowedNanos);
  }

  /** A sync that began slow stays slow, and holds up those behind it. */
  private boolean metSlowDisks(Attempt attempt) {
    return past.ever(
        attempt.sentNanos - CONNECTED_NANOS,
        attempt.endedNanos,
        era -> leastWithSlowDisksNanos(attempt, era) > 0);
  }

  /** What it takes if the rights are at the worst of the slow sites, or 0 if there is none. */
  private long leastWithSlowDisksNanos(Attempt attempt, Era era) {
    int decider = attempt.decidingSite();
    long leastNanos = 0;
    for (int slow = 0; slow < sites; slow++) {
      long syncNanos = era.syncDelayNanos(slow);
      if (syncNanos >= SLOW_SYNC_NANOS) {
        long travelNanos =
            roundTripNanos(era, attempt.site(), decider) + roundTripNanos(era, decider, slow);
        leastNanos = Math.max(leastNanos, syncNanos + travelNanos);
      }
    }
    return leastNanos;
  }

  /** Either its answer came a little late, or it is a retry that found the fetch still going. */
  private boolean tookOneTripMore(Attempt attempt) {
    if (attempt.request.isPurchase()) {
      return false;
    }
    if (attempt.isFinal()) {
      long forwardingNanos =
          roundTripNanos(past.at(attempt.sentNanos).era, attempt.site(), attempt.decidingSite());
      return !past.ever(attempt.sentNanos, attempt.endedNanos, e -> e.isPartitioned(attempt.site()))
          && attempt.endedNanos - attempt.sentNanos < LONGEST_GATHERING_NANOS + forwardingNanos;
    }
    if (!attempt.got(Code.UNAVAILABLE)) {
      return false;
    }
    Attempt first = attempt.request.earliest(a -> a.fetching && a.site() == attempt.site());
    return first != null && attempt.sentNanos - first.sentNanos < LONGEST_GATHERING_NANOS;
  }

  private long roundTripNanos(Era era, int a, int b) {
    if (a == b) {
      return 0;
    }
    return 2 * past.workload().wan().oneWayNanos(a, b)
        + era.link(a, b).addedDelayNanos()
        + era.link(b, a).addedDelayNanos();
  }
}
