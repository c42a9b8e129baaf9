package dev.escrow.node.detector;

import static dev.escrow.node.detector.Reachability.SILENT_AFTER_NANOS;
import static dev.escrow.node.detector.Reachability.later;

import dev.escrow.base.Encoder;
import dev.escrow.node.wire.HandoverState;
import java.util.stream.LongStream;

/** When one site's packets last came, and which of this site's it has echoed. It judges nothing. */
final class Contact {
  private long heardNanos;
  private long heardDirectNanos;

  /** When the latest packet was sent that it is known to have got. */
  private long echoedNanos;

  /** The same, by what this leader has seen itself. No pause of this node moves it. */
  private long reachedNanos;

  /** How long the latest echo took. It is 0 until this site's leader has had one. */
  private long roundTripNanos;

  /** When that echo came. */
  private long echoCameNanos;

  Contact(long roundTripNanos, long longAgoNanos, long nowNanos) {
    this.roundTripNanos = roundTripNanos;
    heardNanos = heardDirectNanos = echoedNanos = reachedNanos = longAgoNanos;
    echoCameNanos = nowNanos;
  }

  void heard(boolean direct, long nanos) {
    heardNanos = later(heardNanos, nanos);
    heardDirectNanos = direct ? later(heardDirectNanos, nanos) : heardDirectNanos;
  }

  /** Takes the echo of a packet that was sent at that time, and tells whether it is news. */
  boolean echoed(long sentNanos, long nowNanos) {
    if (sentNanos - echoedNanos <= 0) {
      return false;
    }
    reachedNanos = echoedNanos = sentNanos;
    roundTripNanos = nowNanos - sentNanos;
    echoCameNanos = nowNanos;
    return true;
  }

  /** A pause of this node never ages a packet, and ages an echo only in a cut. */
  void excuse(long pauseNanos, boolean isCut) {
    heardNanos += pauseNanos;
    heardDirectNanos += pauseNanos;
    echoedNanos += isCut ? 0 : pauseNanos;
  }

  boolean isHeard(long nowNanos) {
    return nowNanos - heardNanos < SILENT_AFTER_NANOS;
  }

  boolean isHeardDirectly(long nowNanos) {
    return nowNanos - heardDirectNanos < SILENT_AFTER_NANOS;
  }

  long roundTripNanos() {
    return roundTripNanos;
  }

  boolean wasReachedAfter(long nanos) {
    return reachedNanos - nanos > 0;
  }

  long reachedNanos() {
    return reachedNanos;
  }

  long heardNanos() {
    return heardNanos;
  }

  long heardDirectNanos() {
    return heardDirectNanos;
  }

  long echoedNanos() {
    return echoedNanos;
  }

  long echoCameNanos() {
    return echoCameNanos;
  }

  void brief(Encoder out, long nowNanos) {
    LongStream.of(heardNanos, heardDirectNanos, echoedNanos, echoCameNanos)
        .forEach(nanos -> out.signed(nanos - nowNanos));
    out.signed(roundTripNanos);
  }

  void takeBriefing(HandoverState handoverState) {
    heardNanos = handoverState.time();
    heardDirectNanos = handoverState.time();
    echoedNanos = handoverState.time();
    echoCameNanos = handoverState.time();
    roundTripNanos = handoverState.in().signed();
  }
}
