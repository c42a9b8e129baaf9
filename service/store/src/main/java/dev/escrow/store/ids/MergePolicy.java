package dev.escrow.store.ids;

import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses runs to merge, by time windows on the ledger's clock. The time for which charges are kept
 * is divided into 8 <em>generations</em>, each of those into 12 windows, and each of those into 12
 * more. When a window has ended, its runs are merged into one.
 *
 * <p>So a charge is written four times, a generation expires as a whole without being rewritten,
 * and every replica arrives at the same files, which a copy between them can then skip.
 */
public record MergePolicy(long keptSeconds) {
  /** More generations would cost more false matches, and fewer would keep more expired charges. */
  public static final int GENERATIONS = 8;

  public static final int WINDOWS_PER_LEVEL = 12;

  /** Level 0 is the generations. */
  public static final int LEVELS = 3;

  /** Each checkpoint ends a run, so the newest window can have many before it has ended. */
  private static final int MAX_OPEN_RUNS = 16;

  private static final int MIN_GROWTH = 4;

  /** No run may hold two seconds for which this is false. */
  boolean shareSmallestWindow(long second, long otherSecond) {
    return windowOf(second, LEVELS - 1) == windowOf(otherSecond, LEVELS - 1);
  }

  private long windowOf(long second, int level) {
    long windows = (long) GENERATIONS * Math.powExact(WINDOWS_PER_LEVEL, level);
    return second * windows / keptSeconds;
  }

  /** The runs of the oldest window of this level that has ended and can be merged, or none. */
  List<SSTable> chooseEnded(
      List<SSTable> oldestFirst, int level, Predicate<List<SSTable>> canMerge) {
    int first = 0;
    for (int end = 1; end < oldestFirst.size(); end++) {
      long window = windowOf(oldestFirst.get(first).extent().firstSecond(), level);
      if (windowOf(oldestFirst.get(end).extent().lastSecond(), level) != window) {
        if (end - first > 1 && canMerge.test(oldestFirst.subList(first, end))) {
          return List.copyOf(oldestFirst.subList(first, end));
        }
        first = end;
      }
    }
    return List.of();
  }

  /**
   * Some of the newest window's runs, if it has too many. The oldest of them is a small part of the
   * result, so that a charge is seldom rewritten.
   */
  List<SSTable> chooseOpen(List<SSTable> oldestFirst, Predicate<List<SSTable>> canMerge) {
    if (oldestFirst.size() <= MAX_OPEN_RUNS) {
      return List.of();
    }
    Extent newest = oldestFirst.getLast().extent();
    List<SSTable> open =
        oldestFirst.stream()
            .dropWhile(run -> !shareSmallestWindow(run.extent().firstSecond(), newest.lastSecond()))
            .toList();
    for (int first = 0; open.size() > MAX_OPEN_RUNS && first < open.size(); first++) {
      Extent oldest = open.get(first).extent();
      List<SSTable> runs = open.subList(first, open.size());
      if (oldest.followedBy(newest).puts() >= MIN_GROWTH * oldest.puts() && canMerge.test(runs)) {
        return runs;
      }
    }
    return List.of();
  }
}
