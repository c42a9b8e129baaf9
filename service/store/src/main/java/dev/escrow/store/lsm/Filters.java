package dev.escrow.store.lsm;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares one budget of memory among the {@link Filter}s of all runs, and loads their planes in the
 * background.
 *
 * <p>A lookup probes every run, and a plane halves a run's false matches at a cost that grows with
 * the run. So the fewest reads come from giving a run one plane less for each doubling of its size
 * (Dayan, Athanassoulis and Idreos, 2017). A smaller budget costs more reads, and never an answer.
 */
public final class Filters {
  /**
   * Planes are loaded only up to this share of the budget, so that none is dropped again at once.
   */
  private static final double LOADING_SHARE = 0.95;

  private static final int PARTITIONS_PER_STEP = 16;

  private final long budgetBytes;
  private final List<SortedFile> runs = new ArrayList<>();

  /** The run of which more is being read. */
  private @Nullable SortedFile loading;

  public Filters(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** How many planes of each shape fit in so many bytes, with the fewest false matches in all. */
  public static int[] share(List<Shape> shapes, long bytes) {
    int[] planes = shapes.stream().mapToInt(Shape::planes).toArray();
    long excess = shapes.stream().mapToLong(s -> s.planes() * s.planeBytes()).sum() - bytes;
    while (excess > 0) {
      int cheapest = 0;
      long greatest = 0;
      for (int i = 0; i < planes.length; i++) {
        long bytesPerMatch = planes[i] == 0 ? 0 : shapes.get(i).planeBytes() << planes[i];
        if (bytesPerMatch > greatest) {
          greatest = bytesPerMatch;
          cheapest = i;
        }
      }
      planes[cheapest]--;
      excess -= shapes.get(cheapest).planeBytes();
    }
    return planes;
  }

  /** Whether planes that there is room for are still being read, as they are after a restart. */
  public boolean isLoading() {
    return loading != null;
  }

  public void add(List<? extends SortedFile> added) {
    runs.addAll(added);
    rebalance();
  }

  /** The memory is shared out again when the next run is added. */
  public void remove(List<? extends SortedFile> removed) {
    runs.removeAll(removed);
  }

  /** Gives the memory of abandoned workspaces' runs to the others. */
  public void removeAbandoned() {
    runs.removeIf(run -> run.file().workspace().isAbandoned());
    if (loading != null && loading.file().workspace().isAbandoned()) {
      loading = null;
    }
    rebalance();
  }

  /**
   * How many planes the output of a merge may keep. Its filter grows as those of the inputs shrink,
   * and being larger it gets no more planes than they have, so it needs no memory set aside.
   */
  public int planesAfterMerge(List<? extends SortedFile> inputs, Shape output) {
    Stream<Shape> others =
        runs.stream().filter(run -> !inputs.contains(run)).map(SortedFile::shape);
    return share(Stream.concat(Stream.of(output), others).toList(), budgetBytes)[0];
  }

  private List<Shape> shapes() {
    return runs.stream().map(SortedFile::shape).toList();
  }

  private void rebalance() {
    int[] most = share(shapes(), budgetBytes);
    for (int i = 0; i < runs.size(); i++) {
      Filter filter = runs.get(i).filter();
      if (filter.planes().length > most[i]) {
        runs.get(i).keep(filter.firstPlanes(most[i]));
      }
    }
    if (loading == null) {
      loadNext();
    }
  }

  /** Loads the plane that saves the most reads for its size, so that lookups speed up soonest. */
  private void loadNext() {
    int[] wanted = share(shapes(), (long) (LOADING_SHARE * budgetBytes));
    List<SortedFile> lacking = new ArrayList<>();
    for (int i = 0; i < runs.size(); i++) {
      if (!runs.get(i).hasFences() || runs.get(i).filter().planes().length < wanted[i]) {
        lacking.add(runs.get(i));
      }
    }
    lacking.stream()
        .min(comparingLong(run -> run.shape().planeBytes() << run.filter().planes().length))
        .ifPresent(this::loadMoreOf);
  }

  private void loadMoreOf(SortedFile run) {
    int partitions = run.shape().partitions();
    int plane = run.filter().planes().length;
    loading = run;
    run.file().retain();
    if (!run.hasFences()) {
      load(run, new int[partitions][], 0, run::readFences, run::keep);
      return;
    }
    load(
        run,
        new long[partitions][],
        0,
        partition -> run.readPlane(partition, plane),
        loaded -> {
          if (run.filter().planes().length == plane) { // Planes may have been dropped meanwhile.
            run.keep(run.filter().withPlane(loaded));
          }
        });
  }

  private <T> void load(
      SortedFile run, T[] parts, int first, IntFunction<T> read, Consumer<T[]> done) {
    int end = Math.min(parts.length, first + PARTITIONS_PER_STEP);
    run.file()
        .workspace()
        .compute(
            () -> {
              T[] filled = Arrays.copyOf(parts, parts.length);
              for (int partition = first; partition < end; partition++) {
                filled[partition] = read.apply(partition);
              }
              return filled;
            },
            filled -> {
              if (end < filled.length) {
                load(run, filled, end, read, done);
              } else {
                done.accept(filled);
                run.file().release();
                loading = null;
                rebalance();
              }
            });
  }
}
