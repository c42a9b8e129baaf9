package dev.escrow.store;

import java.util.List;

/**
 * Chooses runs to merge. Only neighbours in time are merged, so that a run grows old as a whole and
 * is dropped without being rewritten.
 *
 * @param maxCharges bounds the memory and disk that a merge needs
 * @param maxSpanSeconds bounds the space that forgotten charges keep
 */
record MergePolicy(long maxCharges, long maxSpanSeconds) {
  /**
   * The oldest stretch in which the first run is at most half, or none. So a charge is rewritten
   * only when its run at least doubles, or soon after it was first written.
   */
  List<Run> choose(List<Run> oldestFirst) {
    for (int first = 0; first < oldestFirst.size(); first++) {
      Run.Extent oldest = oldestFirst.get(first).extent();
      Run.Extent merged = oldest;
      int end = first + 1;
      while (end < oldestFirst.size() && fits(merged.followedBy(oldestFirst.get(end).extent()))) {
        merged = merged.followedBy(oldestFirst.get(end++).extent());
      }
      if (merged.charges() >= 2 * oldest.charges()) {
        return List.copyOf(oldestFirst.subList(first, end));
      }
    }
    return List.of();
  }

  private boolean fits(Run.Extent run) {
    return run.charges() <= maxCharges && run.lastSecond() - run.firstSecond() <= maxSpanSeconds;
  }
}
