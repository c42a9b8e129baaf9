package dev.escrow.workload.check;

import static dev.escrow.workload.check.Limits.ADJUST_NANOS;
import static dev.escrow.workload.check.Limits.PARTITIONED_NANOS;

import dev.escrow.workload.faults.Era;
import dev.escrow.workload.model.Workload;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An {@link Era}, with the latest time that each kind of change had happened by then. */
final class Stretch {
  static final long NEVER = Long.MIN_VALUE / 2;
  static final long FOR_NOW = Long.MAX_VALUE / 2;

  final Era era;
  @Nullable Stretch next;

  /** By site: when another site last went out of its reach. */
  final long[] cutBeganNanos;

  /** By site: when the last packet across any of those cuts could have arrived. */
  final long[] cutNoticeableNanos;

  /** By site: until when it may believe itself partitioned; {@link #FOR_NOW} while it is. */
  final long[] feelsCutOffUntilNanos;

  /** By site: when it last stopped being partitioned. */
  private final long[] healedNanos;

  /** By site: until when delay that was added just after a heal may hide that heal from it. */
  final long[] healHiddenUntilNanos;

  /** By site: when its leader failed or its majority returned. */
  final long[] failoverNanos;

  /** When it last changed which sites can hear which. */
  long reshapedNanos = NEVER;

  /** How long the longest healed cut was that was long and busy enough to leave a backlog. */
  long backlogNanos;

  private long cutSinceNanos = NEVER;

  Stretch(Era first, int sites) {
    era = first;
    cutBeganNanos = new long[sites];
    Arrays.fill(cutBeganNanos, NEVER);
    cutNoticeableNanos = cutBeganNanos.clone();
    feelsCutOffUntilNanos = cutBeganNanos.clone();
    healedNanos = cutBeganNanos.clone();
    healHiddenUntilNanos = cutBeganNanos.clone();
    failoverNanos = cutBeganNanos.clone();
  }

  Stretch(Era era, Stretch before, Workload workload) {
    this.era = era;
    cutBeganNanos = before.cutBeganNanos.clone();
    cutNoticeableNanos = before.cutNoticeableNanos.clone();
    feelsCutOffUntilNanos = before.feelsCutOffUntilNanos.clone();
    healedNanos = before.healedNanos.clone();
    healHiddenUntilNanos = before.healHiddenUntilNanos.clone();
    failoverNanos = before.failoverNanos.clone();
    long now = era.fromNanos();
    reshapedNanos = before.reshapedNanos;
    long returned = before.era.down() & ~era.down();
    long hearingNanos =
        Math.max(slowestRoundTrip() + PARTITIONED_NANOS, returned == 0 ? 0 : ADJUST_NANOS);
    for (int site = 0; site < workload.sites(); site++) {
      noteCuts(site, before.era);
      noteHeal(site, before.era);
      if (era.isPartitioned(site)) {
        feelsCutOffUntilNanos[site] = FOR_NOW;
      } else if (feelsCutOffUntilNanos[site] == FOR_NOW) {
        feelsCutOffUntilNanos[site] = now + hearingNanos;
      }
      if (has(era.leadersFailed() | returned, site)) {
        failoverNanos[site] = now;
      }
      if (era.audible(site) != before.era.audible(site)) {
        reshapedNanos = now;
      }
    }
    noteBacklog(before, workload);
  }

  static boolean has(long sites, int site) {
    return (sites >>> site & 1) != 0;
  }

  long fromNanos() {
    return era.fromNanos();
  }

  /** The stretch after this one, if it had begun by then. */
  @Nullable Stretch nextBy(long nanos) {
    return next != null && next.fromNanos() <= nanos ? next : null;
  }

  /** The sites whose leader has failed, or whose majority has returned, at that time or later. */
  long failedOverSince(long nanos) {
    long sites = 0;
    for (int site = 0; site < failoverNanos.length; site++) {
      sites |= failoverNanos[site] >= nanos ? 1L << site : 0;
    }
    return sites;
  }

  private void noteCuts(int site, Era before) {
    long lost = era.outOfReach(site) & ~era.absent() & (~before.outOfReach(site) | before.absent());
    for (int other = 0; other < cutBeganNanos.length; other++) {
      if (has(lost, other)) {
        boolean oneWay = era.carries(site, other) || era.carries(other, site);
        long lag = before.travelNanos(other, site) + (oneWay ? before.travelNanos(site, other) : 0);
        cutBeganNanos[site] = fromNanos();
        cutNoticeableNanos[site] =
            Math.max(
                cutNoticeableNanos[site], fromNanos() + (has(before.absent(), other) ? 0 : lag));
      }
    }
  }

  private void noteHeal(int site, Era before) {
    if (before.isPartitioned(site) && !era.isPartitioned(site)) {
      healedNanos[site] = fromNanos();
    } else if (fromNanos() - healedNanos[site] <= Limits.FIRST_NEWS_OF_HEAL_NANOS
        && era.isSlowerThan(before)) {
      long heardNanos = healedNanos[site] + slowestRoundTrip() + PARTITIONED_NANOS;
      healHiddenUntilNanos[site] = Math.max(healHiddenUntilNanos[site], heardNanos);
    }
  }

  private void noteBacklog(Stretch before, Workload workload) {
    backlogNanos = before.backlogNanos;
    long since = before.cutSinceNanos;
    if (Arrays.stream(feelsCutOffUntilNanos).anyMatch(until -> until == FOR_NOW)) {
      cutSinceNanos = since == NEVER ? fromNanos() : since;
    } else if (since != NEVER && fromNanos() - since > Limits.LONG_CUT_NANOS) {
      double arrivals =
          workload.streams().stream()
              .mapToDouble(s -> s.arrivalsBefore(fromNanos() / 1e9) - s.arrivalsBefore(since / 1e9))
              .sum();
      if (arrivals > Limits.BACKLOG_PER_S * (fromNanos() - since) / 1e9) {
        backlogNanos = Math.max(backlogNanos, fromNanos() - since);
      }
    }
  }

  private long slowestRoundTrip() {
    long slowest = 0;
    for (int a = 0; a < cutBeganNanos.length; a++) {
      for (int b = 0; b < a; b++) {
        if (!has(era.outOfReach(a), b)) {
          slowest = Math.max(slowest, era.travelNanos(a, b) + era.travelNanos(b, a));
        }
      }
    }
    return slowest;
  }
}
