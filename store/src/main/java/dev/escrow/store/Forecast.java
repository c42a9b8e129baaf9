package dev.escrow.store;

import static java.util.Comparator.comparingLong;

import dev.escrow.core.IdKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * How the space that one kind of ID takes will grow, if IDs keep coming at their recent rate. A
 * trend of the free space cannot tell that, since it does not know when old runs will expire.
 *
 * @param keptSeconds how long an ID is kept
 */
record Forecast(IdKind kind, List<Run> oldestFirst, long nowSecond, long keptSeconds) {
  /** The recent rate is that of this share of the time for which IDs are kept: about an hour. */
  private static final int RECENT_PER_KEPT = 24;

  /** So many bytes are freed so long from now. */
  private record Expiry(long seconds, double bytes) {}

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

  private double bytesPerSecond() {
    return idsPerSecond()
        * (Sizing.DISK_BYTES_PER_ID + (kind == IdKind.OWN ? Sizing.MORE_BYTES_PER_OWN_ID : 0));
  }

  /** Own IDs leave their streams at about the same time as their run expires. */
  private Stream<Expiry> expiries() {
    double listedBytes = kind == IdKind.OWN ? Sizing.STREAM_BYTES_PER_ID : 0;
    return oldestFirst.stream()
        .map(
            run ->
                new Expiry(
                    run.extent().lastSecond() + keptSeconds - nowSecond,
                    run.file().size() + listedBytes * run.extent().puts()));
  }

  /** How long it takes all these to grow by so many bytes, or infinity if they never will. */
  static double secondsToGrowBy(List<Forecast> kinds, long bytes) {
    double bytesPerSecond = kinds.stream().mapToDouble(Forecast::bytesPerSecond).sum();
    double roomBytes = Math.max(1, bytes);
    List<Expiry> soonestFirst =
        kinds.stream().flatMap(Forecast::expiries).sorted(comparingLong(Expiry::seconds)).toList();
    for (Expiry expiry : soonestFirst) {
      if (roomBytes / bytesPerSecond < expiry.seconds) {
        break;
      }
      roomBytes += expiry.bytes;
    }
    double seconds = roomBytes / bytesPerSecond;
    long keptSeconds =
        kinds.stream()
            .filter(each -> each.idsPerSecond() > 0)
            .mapToLong(Forecast::keptSeconds)
            .max()
            .orElse(0);
    long longestKeptSeconds = keptSeconds + keptSeconds / MergePolicy.GENERATIONS;
    return seconds < longestKeptSeconds ? seconds : Double.POSITIVE_INFINITY;
  }
}
