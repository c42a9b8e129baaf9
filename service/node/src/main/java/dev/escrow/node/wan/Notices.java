package dev.escrow.node.wan;

import static dev.escrow.node.detector.Reachability.earlier;
import static dev.escrow.node.detector.Reachability.later;

import dev.escrow.node.config.Millis;
import dev.escrow.node.wire.Packet;
import dev.escrow.node.wire.Packet.Notice;
import java.util.ArrayDeque;
import java.util.OptionalLong;

/**
 * The {@link Notice notices} on one link. In a partition, each packet promises that no top-up which
 * is not yet in the stream will be acknowledged for a while. So the receiver knows up to which
 * moment it has heard of all that were, whatever has been lost or delayed (a closed timestamp, as
 * in Taft et al., "CockroachDB", 2020). See {@code TopUpDelays} for their use.
 *
 * <p>The receiver dates a notice by the packet of its own that it echoes, which took at least the
 * usual time to get there. The sender makes its promise longer by any delay that it has measured.
 */
public final class Notices {
  /** A refusal waits for so much of the way, and for a heartbeat. A purchase waits for the rest. */
  private static final long REFUSALS_SHARE_NANOS = Millis.toNanos(55);

  /** A round trip that is longer than usual by no more than this is not delayed. */
  private static final long JITTER_NANOS = Millis.toNanos(15);

  /** So that no notice which has waited out a suspension covers a call that came after it. */
  private static final long LEAST_AGE_NANOS = Millis.toNanos(20);

  private static final long MAX_LAG_NANOS = Millis.toNanos(1_000);
  private static final int MAX_UNAPPLIED = 64;

  private record Unapplied(long urgentEnd, long untilNanos) {}

  private final long usualNanos;
  private final long inheritedNanos;
  private final ArrayDeque<Unapplied> unapplied = new ArrayDeque<>();

  // What was added to the last two round trips. One slow packet is no lasting delay.
  private long lagNanos;
  private long earlierLagNanos;

  private long shortestTripNanos;

  /** When a round trip seemed too short, if no packet since has been echoed. */
  private OptionalLong doubtedNanos = OptionalLong.empty();

  private long promisedNanos;
  private long informedNanos;

  /**
   * @param usualNanos the time that a packet takes, one way
   */
  Notices(long usualNanos, long nowNanos) {
    this.usualNanos = usualNanos;
    shortestTripNanos = 2 * usualNanos;
    inheritedNanos = nowNanos + holdNanos();
    promisedNanos = nowNanos;
    informedNanos = nowNanos - MAX_LAG_NANOS;
  }

  private long holdNanos() {
    return Math.max(0, usualNanos + Math.min(lagNanos, earlierLagNanos) - REFUSALS_SHARE_NANOS);
  }

  Notice give(long urgentEnd, long echoArrivedNanos, long nowNanos) {
    promisedNanos = later(promisedNanos, nowNanos + holdNanos());
    return new Notice(urgentEnd, millis(nowNanos - echoArrivedNanos), millis(holdNanos()));
  }

  private static int millis(long nanos) {
    return Math.clamp(nanos / Millis.toNanos(1), 0, Packet.ECHO_MILLIS - 1);
  }

  /** A top-up that is credited now may not be acknowledged before this. */
  public long promisedNanos() {
    return promisedNanos;
  }

  /** What an earlier leader may have promised, if the link was not delayed. */
  public long inheritedNanos() {
    return inheritedNanos;
  }

  void take(Notice notice, long echoedNanos, long nowNanos) {
    long sentNanos = echoedNanos + usualNanos + Millis.toNanos(notice.echoHeldMillis());
    if (!isDatable(nowNanos - sentNanos + usualNanos, echoedNanos, nowNanos)) {
      return;
    }
    earlierLagNanos = lagNanos;
    lagNanos = Math.clamp(nowNanos - sentNanos - usualNanos - JITTER_NANOS, 0, MAX_LAG_NANOS);
    if (unapplied.size() < MAX_UNAPPLIED) {
      long untilNanos = earlier(sentNanos, nowNanos) + Millis.toNanos(notice.holdMillis());
      untilNanos = earlier(untilNanos, nowNanos - LEAST_AGE_NANOS);
      unapplied.add(new Unapplied(notice.urgentEnd(), untilNanos));
    }
  }

  /**
   * A round trip that seems too short may have spanned a time in which this machine's clocks stood
   * still. Then only the echo of a later packet can be dated.
   */
  private boolean isDatable(long tripNanos, long echoedNanos, long nowNanos) {
    if (doubtedNanos.isPresent()) {
      if (echoedNanos - doubtedNanos.getAsLong() < 0) {
        return false;
      }
      doubtedNanos = OptionalLong.empty();
      shortestTripNanos = Math.min(shortestTripNanos, tripNanos);
    }
    if (tripNanos < shortestTripNanos - JITTER_NANOS) {
      doubtedNanos = OptionalLong.of(nowNanos);
    }
    return doubtedNanos.isEmpty();
  }

  /** The ledger has so much of the other site's urgent lane. */
  void applied(long cursor) {
    while (!unapplied.isEmpty() && unapplied.getFirst().urgentEnd <= cursor) {
      informedNanos = later(informedNanos, unapplied.removeFirst().untilNanos);
    }
  }

  /** The ledger knows of every top-up that the other site has acknowledged before this. */
  public long informedNanos() {
    return informedNanos;
  }
}
