package dev.escrow.node.detector;

import static dev.escrow.node.detector.Reachability.earlier;
import static dev.escrow.node.detector.Reachability.later;

import dev.escrow.base.Encoder;
import dev.escrow.node.config.Millis;
import dev.escrow.node.wire.HandoverState;
import java.util.stream.LongStream;

/**
 * How long refusals are held back after a site is declared cut, in case its link has only slowed.
 */
final class RefusalDelay {
  /**
   * A call that comes a second into a cut is owed its verdict, but may wait 150 ms for it. So
   * refusals are held for this long after the cut began.
   */
  private static final long REFUSE_AFTER_NANOS = Millis.toNanos(1_090);

  /** That beginning is only estimated, so they are held no longer than this. */
  private static final long LONGEST_DOUBT_NANOS = Millis.toNanos(150);

  /**
   * From a moment when the link surely worked, they are held until the last moment for that call,
   * less a tick and the trip to a follower.
   */
  private static final long REFUSE_BY_NANOS = Millis.toNanos(1_170);

  /** When packets last left, each way, that crossed straight. No pause of this node moves them. */
  private long workedOutNanos;

  private long workedInNanos;

  private long endNanos;

  RefusalDelay(long longAgoNanos, long nowNanos) {
    workedOutNanos = workedInNanos = longAgoNanos;
    endNanos = nowNanos;
  }

  void linkWorked(long outNanos, long inNanos) {
    workedOutNanos = outNanos;
    workedInNanos = inNanos;
  }

  /**
   * @param beganNanos an estimate of when the cut began
   * @param wayOutWentFirst whether the direction to the other site was the first to fail
   */
  void begin(long beganNanos, boolean wayOutWentFirst, long nowNanos) {
    endNanos =
        later(
            earlier(beganNanos + REFUSE_AFTER_NANOS, nowNanos + LONGEST_DOUBT_NANOS),
            (wayOutWentFirst ? workedOutNanos : workedInNanos) + REFUSE_BY_NANOS);
  }

  long remainingNanos(long nowNanos) {
    return Math.max(0, endNanos - nowNanos);
  }

  void brief(Encoder out, long nowNanos) {
    LongStream.of(workedOutNanos, workedInNanos, endNanos)
        .forEach(nanos -> out.signed(nanos - nowNanos));
  }

  void takeBriefing(HandoverState handoverState) {
    workedOutNanos = handoverState.time();
    workedInNanos = handoverState.time();
    endNanos = handoverState.time();
  }
}
