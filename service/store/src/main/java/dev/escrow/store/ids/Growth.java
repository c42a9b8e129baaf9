package dev.escrow.store.ids;

import static java.util.Comparator.comparingLong;

import java.util.List;

/**
 * How some files will grow if IDs keep coming at their recent rate.
 *
 * @param keptSeconds how long an ID is kept
 */
public record Growth(double bytesPerSecond, long keptSeconds, List<Expiry> expiries) {
  /** So many bytes are freed so long from now. */
  public record Expiry(long seconds, double bytes) {}

  /** How long it takes all these to grow by so many bytes, or infinity if they never will. */
  public static double secondsToGrowBy(List<Growth> kinds, long bytes) {
    double bytesPerSecond = kinds.stream().mapToDouble(Growth::bytesPerSecond).sum();
    double roomBytes = Math.max(1, bytes);
    List<Expiry> soonestFirst =
        kinds.stream()
            .flatMap(each -> each.expiries.stream())
            .sorted(comparingLong(Expiry::seconds))
            .toList();
    for (Expiry expiry : soonestFirst) {
      if (roomBytes / bytesPerSecond < expiry.seconds) {
        break;
      }
      roomBytes += expiry.bytes;
    }
    double seconds = roomBytes / bytesPerSecond;
    long keptSeconds =
        kinds.stream()
            .filter(each -> each.bytesPerSecond > 0)
            .mapToLong(Growth::keptSeconds)
            .max()
            .orElse(0);
    long longestKeptSeconds = keptSeconds + keptSeconds / MergePolicy.GENERATIONS;
    return seconds < longestKeptSeconds ? seconds : Double.POSITIVE_INFINITY;
  }
}
