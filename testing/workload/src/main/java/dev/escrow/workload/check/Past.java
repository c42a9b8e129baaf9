package dev.escrow.workload.check;

import dev.escrow.workload.faults.Era;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.model.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The questions that the checks ask of the fault timeline. */
final class Past {
  private final Workload workload;
  private final Timeline timeline;
  private final List<Stretch> stretches = new ArrayList<>();

  Past(Workload workload, Timeline timeline) {
    this.workload = workload;
    this.timeline = timeline;
    stretches.add(new Stretch(timeline.eras().getFirst(), workload.sites()));
  }

  Workload workload() {
    return workload;
  }

  Stretch at(long nanos) {
    List<Era> eras = timeline.eras();
    while (stretches.size() < eras.size()) {
      Stretch last = stretches.getLast();
      last.next = new Stretch(eras.get(stretches.size()), last, workload);
      stretches.add(last.next);
    }
    // Nearly every question is about the last moments, so the search runs backwards.
    int index = stretches.size() - 1;
    while (index > 0 && stretches.get(index).fromNanos() > nanos) {
      index--;
    }
    return stretches.get(index);
  }

  /** Whether this was so at any moment from one time to the other. */
  boolean ever(long fromNanos, long toNanos, Predicate<Era> test) {
    for (Stretch s = at(fromNanos); s != null; s = s.nextBy(toNanos)) {
      if (test.test(s.era)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a link between two of these sites healed or was routed round from one time to the
   * other.
   */
  boolean wasRerouted(long sites, long fromNanos, long toNanos) {
    Stretch s = at(fromNanos - 1);
    for (Stretch next = s.nextBy(toNanos); next != null; next = s.nextBy(toNanos)) {
      if (next.era.reroutedSince(s.era, sites)) {
        return true;
      }
      s = next;
    }
    return false;
  }

  /** Whether the site was partitioned during the attempt, or could not yet know otherwise. */
  boolean mayFeelCutOff(int site, Attempt attempt) {
    return at(attempt.endedNanos).feelsCutOffUntilNanos[site] >= attempt.sentNanos;
  }

  /**
   * Whether the site may answer {@code cut_off}. Delay that is added just after a heal lets it do
   * so for longer than it {@link #mayFeelCutOff}, which is all that the other checks allow for.
   */
  boolean maySayCutOff(int site, Attempt attempt) {
    return mayFeelCutOff(site, attempt)
        || at(attempt.endedNanos).healHiddenUntilNanos[site] >= attempt.sentNanos;
  }

  /**
   * Whether the site of a later attempt must be taken to know of an earlier yes. Among connected
   * sites it must at once. News from a partitioned site needs a path that stays open while it
   * travels and is taken in.
   */
  boolean couldHaveHeard(Attempt yes, Attempt later) {
    int from = yes.site();
    int to = later.decidingSite();
    if (from == to || !mayFeelCutOff(from, yes)) {
      return true;
    }
    long openNanos = 0;
    for (Stretch s = at(yes.endedNanos); s != null; s = s.nextBy(later.sentNanos)) {
      if (!s.era.carries(from, to)) {
        openNanos = 0;
        continue;
      }
      long until = s.next == null ? later.sentNanos : Math.min(later.sentNanos, s.next.fromNanos());
      openNanos += until - Math.max(yes.endedNanos, s.fromNanos());
      if (openNanos >= s.era.travelNanos(from, to) + Limits.PARTITIONED_NANOS) {
        return true;
      }
    }
    return false;
  }
}
