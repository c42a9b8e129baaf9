package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The moments at which this site's wall clock moved against its ledger's by more than tolerable
 * errors explain, while the site seemed to be running. A leap ahead was a suspension, or a clock
 * being set.
 *
 * <p>Another ledger's clock shows which, unless that one has lost as much. So if two sites that are
 * out of touch both leap ahead, at different moments, that time may have passed unseen by either.
 */
final class Leaps {
  private static final long LEAST_MILLIS = 2 * Clocks.WALL_ERROR_MILLIS;

  /** Forgetting one leaves the dates as the ledgers' clocks give them. */
  private static final int MAX_KEPT = 32;

  /**
   * @param millis the ledger's clock then
   * @param lostMillis what that was then known to have lost
   * @param seconds how far the wall clock went ahead, which is negative if it went back
   * @param placedSeconds how much of that has since been put on the {@link Timeline}
   */
  record Leap(long millis, long lostMillis, long seconds, long placedSeconds) {}

  private final Site site;
  private final Timeline timeline;

  /** The newest comes first. */
  private final List<Leap> leaps = new ArrayList<>();

  /** The wall clock's lead at the last leap, less the known outages. */
  private long leadMillis;

  private boolean begun;

  Leaps(Site site) {
    this.site = site;
    timeline = site.timeline;
  }

  void follow(long wallMillis, long lostMillis) {
    long gainedMillis = wallMillis - site.nowMillis - lostMillis - leadMillis;
    if (begun && Math.abs(gainedMillis) > LEAST_MILLIS) {
      long seconds = gainedMillis / 1000;
      if (!leaps.isEmpty() && leaps.getFirst().millis == site.nowMillis) {
        seconds += leaps.removeFirst().seconds;
      }
      leaps.addFirst(new Leap(site.nowMillis, lostMillis, seconds, 0));
      leaps.subList(Math.min(leaps.size(), MAX_KEPT), leaps.size()).clear();
      leadMillis += gainedMillis;
    } else if (!begun) {
      leadMillis = gainedMillis;
      begun = true;
    }
  }

  /** The leaps ahead since the ledger's clock showed that. */
  List<Leap> aheadSince(long millis) {
    return leaps.stream()
        .filter(leap -> leap.millis >= millis && 1000 * leap.seconds > LEAST_MILLIS)
        .toList();
  }

  /** Whether this site leapt within so many seconds of that moment. */
  boolean anyNear(long moment, long seconds) {
    return leaps.stream()
        .anyMatch(leap -> Math.abs(timeline.earliest(leap.millis / 1000) - moment) <= seconds);
  }

  /** Takes up to so many seconds of the leaps ahead since that moment, for the timeline. */
  long placeSince(long moment, long seconds) {
    long left = seconds;
    for (int i = 0;
        i < leaps.size() && timeline.latest(leaps.get(i).millis / 1000) >= moment;
        i++) {
      Leap leap = leaps.get(i);
      long taken = Math.clamp(leap.seconds - leap.placedSeconds, 0, left);
      leaps.set(
          i, new Leap(leap.millis, leap.lostMillis, leap.seconds, leap.placedSeconds + taken));
      left -= taken;
    }
    return seconds - left;
  }

  void save(Encoder out) {
    out.flag(begun).signed(leadMillis);
    out.all(
        leaps,
        leap ->
            out.count(leap.millis)
                .count(leap.lostMillis)
                .signed(leap.seconds)
                .count(leap.placedSeconds));
  }

  void load(Decoder in) {
    begun = in.flag();
    leadMillis = in.signed();
    leaps.addAll(in.all(() -> new Leap(in.count(), in.count(), in.signed(), in.count())));
  }
}
