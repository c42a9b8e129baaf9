package dev.escrow.store.ids;

import dev.escrow.ledger.model.IdKind;
import dev.escrow.store.Sizing;
import dev.escrow.store.ids.Growth.Expiry;
import java.util.List;
import java.util.stream.Stream;

/**
 * How the space that one kind of ID takes will grow, if IDs keep coming at their recent rate. A
 * trend of the free space cannot tell that, since it does not know when old runs will expire.
 *
 * @param keptSeconds how long an ID is kept
 */
public record Forecast(IdKind kind, List<SSTable> oldestFirst, long nowSecond, long keptSeconds) {
  /** The recent rate is that of this share of the time for which IDs are kept: about an hour. */
  private static final int RECENT_PER_KEPT = 24;

  public double idsPerSecond() {
    long sinceSecond = nowSecond - keptSeconds / RECENT_PER_KEPT;
    long puts = 0;
    for (SSTable run : oldestFirst.reversed()) {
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

  public Growth growth() {
    return new Growth(bytesPerSecond(), keptSeconds, expiries().toList());
  }
}
