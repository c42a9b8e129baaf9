package dev.escrow.store;

import java.util.List;

/**
 * How the runs of one kind of ID will grow, if IDs keep coming at their recent rate. A trend of the
 * free space cannot tell that, since it does not know when old runs will expire.
 *
 * @param keptSeconds how long an ID is kept
 */
record Forecast(List<Run> oldestFirst, long nowSecond, long keptSeconds) {
  /** The recent rate is that of this share of the time for which IDs are kept: about an hour. */
  private static final int RECENT_PER_KEPT = 24;

  double idsPerSecond() {
    long sinceSecond = nowSecond - keptSeconds / RECENT_PER_KEPT;
    long puts = 0;
    for (Run run : oldestFirst.reversed()) {
      if (run.extent().lastSecond() >= sinceSecond) {
        puts += run.extent().puts();
        sinceSecond = Math.min(sinceSecond, run.extent().firstSecond());
      }
    }
    return (double) puts / (nowSecond - sinceSecond + 1);
  }

  /** How long it takes the runs to grow by so many bytes, or infinity if they never will. */
  double secondsToGrowBy(long bytes) {
    double bytesPerSecond = idsPerSecond() * Sizing.DISK_BYTES_PER_ID;
    double roomBytes = Math.max(1, bytes);
    for (Run run : oldestFirst) {
      long secondsToExpiry = run.extent().lastSecond() + keptSeconds - nowSecond;
      if (roomBytes / bytesPerSecond < secondsToExpiry) {
        break;
      }
      roomBytes += run.file().size();
    }
    double seconds = roomBytes / bytesPerSecond;
    long longestKeptSeconds = keptSeconds + keptSeconds / MergePolicy.GENERATIONS;
    return seconds < longestKeptSeconds ? seconds : Double.POSITIVE_INFINITY;
  }
}
