package dev.escrow.archive;

import static java.util.stream.Collectors.groupingBy;

import dev.escrow.archive.Catalogue.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps an archive's runs few. Those of one day and of a like size are merged once there are many,
 * and all of a day's are once every site has been read past its end. The smallest merge goes first,
 * so that a day's does not hold up the others. See journal/archive-in-parquet.md.
 */
final class Merger implements Task {
  static final String WORK = "merge files";

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration AFTER_A_FAILURE = Duration.ofMinutes(1);

  /**
   * @param smallEvents the runs with fewer events are of the first size, and each further size is
   *     {@code fanIn} times the one before
   * @param largeEvents the runs with so many wait for the end of their day
   */
  record Shape(long smallEvents, int fanIn, long largeEvents, long eventsPerFile) {
    static final Shape USUAL = new Shape(1 << 13, 32, 1 << 28, 1 << 20);

    int sizeOf(Run run) {
      int size = 0;
      for (long events = smallEvents; events <= run.events(); events *= fanIn) {
        size++;
      }
      return size;
    }

    /** The smallest runs cost little to merge, and as much as any to open. */
    int fanInAt(int size) {
      return size == 0 ? Math.min(fanIn, 8) : fanIn;
    }
  }

  private final Archive archive;
  private final Shape shape;
  private final ReplacedFiles replaced;
  private final List<Merge> merges = new ArrayList<>();

  /** The runs of the merges that have failed lately. */
  private final Set<Long> resting = new HashSet<>();

  private long restedNanos = System.nanoTime();

  Merger(Archive archive, Shape shape) {
    this.archive = archive;
    this.shape = shape;
    replaced = new ReplacedFiles(archive);
  }

  /** A damaged file or a want of space stops only that merge, since copying matters more. */
  @Override
  public Duration step() {
    replaced.deleteUnread();
    if (System.nanoTime() - restedNanos > AFTER_A_FAILURE.toNanos()) {
      resting.clear();
    }
    try (Tables committed = archive.snapshot()) {
      plan(committed);
    }
    Merge merge = merges.stream().min(Comparator.comparingLong(Merge::events)).orElse(null);
    if (merge == null) {
      return PAUSE;
    }
    try {
      if (!merge.step()) {
        return Duration.ZERO;
      }
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      archive.setbacks().note(WORK, e);
      merge.abandon();
      merges.remove(merge);
      merge.runs().forEach(run -> resting.add(run.id()));
      restedNanos = System.nanoTime();
      return PAUSE;
    }
    archive.change(merge::install);
    archive.commit();
    merges.remove(merge);
    return Duration.ZERO;
  }

  private void plan(Tables tables) {
    long today = Catalogue.dayOf(tables.coverage().throughMillis());
    Set<Long> taken = new HashSet<>(resting);
    merges.forEach(merge -> merge.runs().forEach(run -> taken.add(run.id())));
    Map<Long, List<Run>> byDay =
        tables.events().catalogue().unprunedRuns().stream()
            .filter(run -> !taken.contains(run.id()))
            .collect(groupingBy(Run::day));
    byDay.forEach(
        (day, runs) -> {
          List<Run> untotalled = runs.stream().filter(run -> !run.hasTotals()).toList();
          if (day >= today || untotalled.isEmpty()) {
            mergeLikeSizes(tables, runs, day < today);
          } else if (merges.stream().noneMatch(merge -> merge.day() == day)) {
            merges.add(new Merge(tables, untotalled, true, shape.eventsPerFile));
          }
        });
  }

  private void mergeLikeSizes(Tables tables, List<Run> runs, boolean isOver) {
    runs.stream()
        .filter(run -> run.events() < shape.largeEvents)
        .collect(groupingBy(shape::sizeOf))
        .forEach(
            (size, alike) -> {
              if (alike.size() >= shape.fanInAt(size)) {
                merges.add(new Merge(tables, alike, isOver, shape.eventsPerFile));
              }
            });
  }
}
