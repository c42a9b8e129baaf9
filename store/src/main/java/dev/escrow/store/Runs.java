package dev.escrow.store;

import dev.escrow.core.Charge;
import dev.escrow.core.bytes.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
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
 * <p>Each filter probed is a cache miss, and merging small runs over and over to keep them few
 * costs as much again. So the newest runs stay as they were written, under one {@link Cover}. When
 * the next cover takes over they are merged, all at once, and most charges are written just twice.
 *
 * <p>When the filters outgrow their budget the largest is folded in half, as often as it takes.
 * That costs more reads of the disk, and never a wrong answer.
 */
final class Runs {
  private static final Logger LOG = LoggerFactory.getLogger(Runs.class);

  /** Frequent checkpoints make many small runs, and a restore has no cover for them. */
  private static final int MAX_RUNS_UNDER_COVER = 64;

  /** No run outgrows this fraction of the filters' budget, or of the retention period. */
  private static final int LARGEST_RUN_DIVISOR = 4;

  private final Workspace workspace;
  private final long filterBudgetBytes;
  private final List<Run> oldestFirst = new ArrayList<>();
  private final Set<FrameFile> beingMerged = new HashSet<>();

  /** The fewest filters that between them speak for every run. */
  private Filter[] filters = new Filter[0];

  private long horizonSecond;
  private boolean folding;

  Runs(Workspace workspace, long filterBudgetBytes) {
    this.workspace = workspace;
    this.filterBudgetBytes = filterBudgetBytes;
  }

  long touch(long[] highs, int count) {
    long sum = 0;
    for (Filter filter : filters) {
      sum += filter.touch(highs, count);
    }
    return sum;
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

  long charges() {
    return oldestFirst.stream().mapToLong(run -> run.extent().charges()).sum();
  }

  long maxRunCharges() {
    return filterBudgetBytes / LARGEST_RUN_DIVISOR / Filter.BYTES_PER_KEY;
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
    int firstYoung = firstUnderNewestCover();
    dropLoneCovers(firstYoung);
    maybeMerge(oldestFirst.subList(0, firstYoung), null);
    if (oldestFirst.size() - firstYoung > MAX_RUNS_UNDER_COVER) {
      maybeMerge(
          oldestFirst.subList(firstYoung, oldestFirst.size()), oldestFirst.getLast().cover());
    }
    maybeFold();
    filters = oldestFirst.stream().map(Run::outerFilter).distinct().toArray(Filter[]::new);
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

  private int firstUnderNewestCover() {
    List<@Nullable Filter> covers = covers();
    return covers.isEmpty() || covers.getLast() == null
        ? covers.size()
        : covers.indexOf(covers.getLast());
  }

  /** An old cover with one run left under it saves no probe, and wastes its memory. */
  private void dropLoneCovers(int end) {
    List<@Nullable Filter> covers = covers();
    for (int i = 0; i < end; i++) {
      if (Collections.frequency(covers, covers.get(i)) == 1) {
        oldestFirst.set(i, oldestFirst.get(i).withCover(null));
      }
    }
  }

  private List<@Nullable Filter> covers() {
    return oldestFirst.stream().<@Nullable Filter>map(Run::cover).toList();
  }

  /** A long merge of old runs does not hold up one of newer runs. */
  private void maybeMerge(List<Run> runs, @Nullable Filter cover) {
    int firstFree = runs.size();
    while (firstFree > 0
        && !beingMerged.contains(runs.get(firstFree - 1).file())
        && !isForgotten(runs.get(firstFree - 1))) {
      firstFree--;
    }
    var policy = new MergePolicy(maxRunCharges(), retentionSeconds() / LARGEST_RUN_DIVISOR);
    List<Run> inputs = policy.choose(runs.subList(firstFree, runs.size()));
    if (!inputs.isEmpty() && diskHasRoomToMerge(inputs)) {
      merge(inputs, cover);
    }
  }

  /** The period shows only once something has been forgotten. */
  private long retentionSeconds() {
    return horizonSecond == 0 || oldestFirst.isEmpty()
        ? Long.MAX_VALUE
        : oldestFirst.getLast().extent().lastSecond() - horizonSecond;
  }

  /** A merge can wait, so it leaves at least as much room as it takes. */
  private boolean diskHasRoomToMerge(List<Run> inputs) {
    return workspace.disk().freeBytes() / 2 > inputs.stream().mapToLong(r -> r.file().size()).sum();
  }

  private void merge(List<Run> inputs, @Nullable Filter cover) {
    List<FrameFile> files = inputs.stream().map(Run::file).toList();
    beingMerged.addAll(files);
    long horizon = horizonSecond;
    RunWriter.write(
        workspace,
        inputs.stream().map(Run::extent).reduce(Run.Extent::followedBy).orElseThrow(),
        () -> new MergeCursor(inputs, horizon),
        merged -> {
          int first = positionOf(files.getFirst());
          oldestFirst.subList(first, first + files.size()).clear();
          oldestFirst.add(first, merged.withCover(cover));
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
      oldestFirst.set(position, folded.withCover(oldestFirst.get(position).cover()));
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
