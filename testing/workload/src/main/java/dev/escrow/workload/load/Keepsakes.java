package dev.escrow.workload.load;

import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.faults.Timeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The few requests that outlive their answers, for the audit to ask about again: every one in
 * doubt, an even sample of yeses and of refusals, and each site's last yeses before each change in
 * the faults, since those are the ones that a crash would lose.
 */
final class Keepsakes {
  private static final int LAST_YESES_PER_SITE = 8;

  /** Between half of {@code LIMIT} and all of it, evenly spaced through what was offered. */
  private static final class Sample<T> {
    private static final int LIMIT = 1024;

    private List<T> kept = new ArrayList<>();
    private long offered;
    private long spacing = 1;

    void offer(T item) {
      if ((offered++ & (spacing - 1)) != 0) {
        return;
      }
      kept.add(item);
      if (kept.size() == LIMIT) {
        List<T> half = new ArrayList<>();
        for (int i = 0; i < LIMIT; i += 2) {
          half.add(kept.get(i));
        }
        kept = half;
        spacing *= 2;
      }
    }
  }

  private final Timeline timeline;
  private final List<Job> doubts = new ArrayList<>();
  private final Sample<Attempt> yeses = new Sample<>();
  private final Sample<Job> refusals = new Sample<>();
  private final Set<Attempt> beforeFaults = new LinkedHashSet<>();
  private final Attempt[][] lastYeses;
  private final int[] nextSlot;
  private int erasSeen = 1;

  Keepsakes(int sites, Timeline timeline) {
    this.timeline = timeline;
    lastYeses = new Attempt[sites][LAST_YESES_PER_SITE];
    nextSlot = new int[sites];
  }

  void yes(Attempt attempt) {
    if (attempt.reply() instanceof Reply.Freeze) {
      return; // It would not replay, but take effect again.
    }
    keepLastIfFaultsChanged();
    yeses.offer(attempt);
    int site = attempt.site();
    lastYeses[site][nextSlot[site]] = attempt;
    nextSlot[site] = (nextSlot[site] + 1) % LAST_YESES_PER_SITE;
  }

  void finished(Job job) {
    if (job.isCorrection()) {
      return;
    }
    if (!job.doubtfulUnits().isEmpty()) {
      doubts.add(job);
    } else if (!job.hadYes && !job.isPurchase() && !job.isAboutHold()) {
      refusals.offer(job);
    }
  }

  List<Job> doubts() {
    return doubts;
  }

  List<Job> refusals() {
    return refusals.kept;
  }

  Collection<Attempt> yeses() {
    keepLastIfFaultsChanged();
    Set<Attempt> all = new LinkedHashSet<>(beforeFaults);
    all.addAll(yeses.kept);
    return all;
  }

  private void keepLastIfFaultsChanged() {
    int eras = timeline.eras().size();
    if (eras == erasSeen) {
      return;
    }
    erasSeen = eras;
    for (Attempt[] site : lastYeses) {
      for (Attempt yes : site) {
        if (yes != null) {
          beforeFaults.add(yes);
        }
      }
    }
  }
}
