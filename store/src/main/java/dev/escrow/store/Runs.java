package dev.escrow.store;

import dev.escrow.core.Charge;
import dev.escrow.core.bytes.MalformedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The charges on disk, and their upkeep.
 *
 * <p>Every lookup probes every run's filter, so runs are merged to keep them few: a run joins those
 * after it once they hold three times as much. Only neighbours in time are merged, so a run grows
 * old as a whole and is dropped without being rewritten.
 *
 * <p>When the filters outgrow their budget the largest is folded in half, as often as it takes.
 * That costs more reads of the disk, and never a wrong answer.
 */
final class Runs {
  private static final Logger LOG = LoggerFactory.getLogger(Runs.class);
  private static final int MERGE_WIDTH = 4;

  /**
   * No run outgrows this fraction of the filters' budget or of the retention period, which bounds
   * the memory that a merge needs and the space that forgotten charges keep.
   */
  private static final int LARGEST_RUN_DIVISOR = 4;

  private final Workspace workspace;
  private final long filterBudgetBytes;
  private final List<Run> oldestFirst = new ArrayList<>();
  private final Set<FrameFile> beingMerged = new HashSet<>();

  /** The runs' filters again, one step nearer to the hottest loop of all. */
  private Filter[] filters = new Filter[0];

  private long horizonSecond;
  private boolean folding;

  Runs(Workspace workspace, long filterBudgetBytes) {
    this.workspace = workspace;
    this.filterBudgetBytes = filterBudgetBytes;
  }

  boolean mayHold(long high, long low) {
    for (Filter filter : filters) {
      if (filter.mayHold(high, low)) {
        return true;
      }
    }
    return false;
  }

  /** The newest charge under the key, which may be a forgotten one. */
  @Nullable Charge get(long high, long low) {
    try {
      for (Run run : oldestFirst.reversed()) {
        Charge charge = run.filter().mayHold(high, low) ? run.get(high, low) : null;
        if (charge != null) {
          return charge;
        }
      }
      return null;
    } catch (MalformedException damage) {
      throw workspace.fatal(damage);
    }
  }

  void add(Run newest) {
    oldestFirst.add(newest);
    tidy();
  }

  /** Folds filters on the spot, since a restore brings them faster than the background could. */
  void addRestored(Run newest) {
    oldestFirst.add(newest);
    for (var run = runToFold(); run.isPresent(); run = runToFold()) {
      replace(run.get().withFoldedFilter());
    }
  }

  void forgetBefore(long second) {
    horizonSecond = second;
    tidy();
  }

  Charges.Snapshot snapshot() {
    return new Charges.Snapshot(horizonSecond, List.copyOf(oldestFirst));
  }

  private void tidy() {
    dropForgotten();
    maybeMerge();
    maybeFold();
    filters = oldestFirst.stream().map(Run::filter).toArray(Filter[]::new);
  }

  private void dropForgotten() {
    while (!oldestFirst.isEmpty()
        && isForgotten(oldestFirst.getFirst())
        && !beingMerged.contains(oldestFirst.getFirst().file())) {
      oldestFirst.removeFirst().file().release();
    }
  }

  private boolean isForgotten(Run run) {
    return run.extent().lastSecond() < horizonSecond;
  }

  /** A long merge of old runs does not hold up short ones of newer runs. */
  private void maybeMerge() {
    int firstFree = oldestFirst.size();
    while (firstFree > 0
        && !beingMerged.contains(oldestFirst.get(firstFree - 1).file())
        && !isForgotten(oldestFirst.get(firstFree - 1))) {
      firstFree--;
    }
    for (int first = firstFree; first + MERGE_WIDTH <= oldestFirst.size(); first++) {
      Run.Extent oldest = oldestFirst.get(first).extent();
      Run.Extent merged = oldest;
      int end = first + 1;
      while (end < oldestFirst.size() && fits(merged.followedBy(oldestFirst.get(end).extent()))) {
        merged = merged.followedBy(oldestFirst.get(end++).extent());
      }
      List<Run> inputs = oldestFirst.subList(first, end);
      if (inputs.size() >= MERGE_WIDTH
          && merged.charges() >= MERGE_WIDTH * oldest.charges()
          && diskHasRoomToMerge(inputs)) {
        merge(List.copyOf(inputs), merged);
        return;
      }
    }
  }

  private boolean fits(Run.Extent run) {
    long retentionSeconds = oldestFirst.getLast().extent().lastSecond() - horizonSecond;
    boolean retentionKnown = horizonSecond > 0;
    return run.charges() * Filter.BYTES_PER_KEY <= filterBudgetBytes / LARGEST_RUN_DIVISOR
        && (!retentionKnown
            || run.lastSecond() - run.firstSecond() <= retentionSeconds / LARGEST_RUN_DIVISOR);
  }

  /** A merge can wait, so it leaves at least as much room as it takes. */
  private boolean diskHasRoomToMerge(List<Run> inputs) {
    return workspace.disk().freeBytes() / 2 > inputs.stream().mapToLong(r -> r.file().size()).sum();
  }

  private void merge(List<Run> inputs, Run.Extent extent) {
    List<FrameFile> files = inputs.stream().map(Run::file).toList();
    beingMerged.addAll(files);
    long horizon = horizonSecond;
    RunWriter.write(
        workspace,
        extent,
        () -> new MergeCursor(inputs, horizon),
        merged -> {
          int first = positionOf(files.getFirst());
          oldestFirst.subList(first, first + files.size()).clear();
          oldestFirst.add(first, merged);
          files.forEach(beingMerged::remove);
          files.forEach(FrameFile::release);
          tidy();
        });
  }

  private void maybeFold() {
    Optional<Run> run = folding ? Optional.empty() : runToFold();
    if (run.isPresent()) {
      folding = true;
      workspace.compute(
          run.get()::withFoldedFilter,
          folded -> {
            folding = false;
            replace(folded);
            tidy();
          });
    }
  }

  private Optional<Run> runToFold() {
    if (oldestFirst.stream().mapToLong(run -> run.filter().bytes()).sum() <= filterBudgetBytes) {
      return Optional.empty();
    }
    return oldestFirst.stream()
        .filter(run -> run.filter().canFold())
        .max(Comparator.comparingLong(run -> run.filter().bytes()));
  }

  /** The run may have been merged or dropped while its filter was folded. */
  private void replace(Run folded) {
    int position = positionOf(folded.file());
    if (position >= 0) {
      oldestFirst.set(position, folded);
      LOG.warn(
          "The filters of request IDs outgrow their {} bytes, so lookups read the disk more often."
              + " Give the node more heap, or shorten the retention period.",
          filterBudgetBytes);
    }
  }

  private int positionOf(FrameFile file) {
    return oldestFirst.stream().map(Run::file).toList().indexOf(file);
  }
}
