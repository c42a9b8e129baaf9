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

  private long budgetBytes;
  private final List<SortedFile> runs = new ArrayList<>();

  /** The run of which more is being read. */
  private @Nullable SortedFile loading;

  public Filters(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  public void setBudget(long bytes) {
    budgetBytes = bytes;
    rebalance();
  }

  /** What one run's filter could use: so many planes, each of so many bytes. */
  public record Demand(int planes, long planeBytes) {
    public static Demand of(Shape shape, Slice slice) {
      return new Demand(shape.planes(), shape.partitionsIn(slice) * shape.partitionPlaneBytes());
    }

    private static Demand of(SortedFile run) {
      return of(run.shape(), run.filter().slice());
    }
  }

  /** How many planes of each run fit in so many bytes, with the fewest false matches in all. */
  public static int[] share(List<Demand> demands, long bytes) {
    int[] planes = demands.stream().mapToInt(Demand::planes).toArray();
    long excess = demands.stream().mapToLong(d -> d.planes() * d.planeBytes()).sum() - bytes;
    while (excess > 0) {
      int cheapest = 0;
      long greatest = 0;
      for (int i = 0; i < planes.length; i++) {
        long bytesPerMatch = planes[i] == 0 ? 0 : demands.get(i).planeBytes() << planes[i];
        if (bytesPerMatch > greatest) {
          greatest = bytesPerMatch;
          cheapest = i;
        }
      }
      planes[cheapest]--;
      excess -= demands.get(cheapest).planeBytes();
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
  public int planesAfterMerge(List<? extends SortedFile> inputs, Demand output) {
    Stream<Demand> others = runs.stream().filter(run -> !inputs.contains(run)).map(Demand::of);
    return share(Stream.concat(Stream.of(output), others).toList(), budgetBytes)[0];
  }

  private List<Demand> demands() {
    return runs.stream().map(Demand::of).toList();
  }

  /** Drops and loads planes to suit the runs, and the slices of their filters, as they are now. */
  public void rebalance() {
    int[] most = share(demands(), budgetBytes);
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
    int[] wanted = share(demands(), (long) (LOADING_SHARE * budgetBytes));
    List<SortedFile> lacking = new ArrayList<>();
    for (int i = 0; i < runs.size(); i++) {
      if (!runs.get(i).hasFences() || runs.get(i).filter().planes().length < wanted[i]) {
        lacking.add(runs.get(i));
      }
    }
    lacking.stream()
        .min(comparingLong(run -> Demand.of(run).planeBytes() << run.filter().planes().length))
        .ifPresent(this::loadMoreOf);
  }

  private void loadMoreOf(SortedFile run) {
    int partitions = run.shape().partitions();
    Filter begun = run.filter();
    int plane = begun.planes().length;
    loading = run;
    run.file().retain();
    if (!run.hasFences()) {
      load(run, new int[partitions][], 0, partitions, run::readFences, run::keep);
      return;
    }
    load(
        run,
        new long[partitions][],
        begun.firstResident(),
        begun.endResident(),
        partition -> run.readPlane(partition, plane),
        loaded -> {
          // Planes may have been dropped meanwhile, or the slice changed.
          if (run.filter().planes().length == plane && run.filter().slice().equals(begun.slice())) {
            run.keep(run.filter().withPlane(loaded));
          }
        });
  }

  private <T> void load(
      SortedFile run, T[] parts, int first, int endOfAll, IntFunction<T> read, Consumer<T[]> done) {
    int end = Math.min(endOfAll, first + PARTITIONS_PER_STEP);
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
              if (end < endOfAll) {
                load(run, filled, end, endOfAll, read, done);
              } else {
                done.accept(filled);
                run.file().release();
                loading = null;
                rebalance();
              }
            });
  }
}
