package dev.escrow.node;

import dev.escrow.core.Frame;
import dev.escrow.core.Outbox;
import java.util.ArrayDeque;
import java.util.OptionalLong;

/** Sends one outbox in order, and goes back to the first missing record when one is lost. */
final class LaneSender {
  /**
   * It bounds what the receiver holds in memory for its log. With less, a far link would bring a
   * backlog more slowly than the log takes it in.
   */
  static final int MAX_UNAPPLIED_BYTES = 8 << 20;

  private record Sent(long end, int bytes, Window.Flight flight, long nanos) {}

  private final Outbox outbox;
  private final Window window;
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();

  /** Those that the receiver has taken, on their way into its log. */
  private final ArrayDeque<Sent> queued = new ArrayDeque<>();

  private int inFlightBytes;
  private int queuedBytes;
  private long next;
  private long taken;

  LaneSender(Outbox outbox, Window window) {
    this.outbox = outbox;
    this.window = window;
    next = outbox.start();
    taken = next;
  }

  boolean hasMore() {
    return Math.max(next, outbox.start()) < outbox.end()
        && inFlightBytes < window.bytes()
        && inFlightBytes + queuedBytes < MAX_UNAPPLIED_BYTES;
  }

  int inFlightBytes() {
    return inFlightBytes;
  }

  Frame nextFrame(long nowNanos) {
    next = Math.max(next, outbox.start());
    Frame frame = outbox.frame(next, window.frameBytes());
    next = frame.end();
    int bytes = frame.bytes();
    inFlightBytes += bytes;
    long spanNanos = inFlight.isEmpty() ? 0 : nowNanos - inFlight.getFirst().nanos;
    var flight = new Window.Flight(inFlightBytes, spanNanos, inFlight.isEmpty());
    inFlight.add(new Sent(next, bytes, flight, nowNanos));
    return frame;
  }

  void heard(Packet.Position position, OptionalLong echoedNanos, long routeNanos, long nowNanos) {
    long takenBefore = taken;
    taken = position.received() + position.queued();
    if (taken < takenBefore) {
      rewind(); // The far site has let go of frames that it had taken, as in a handover.
    }
    next = Math.max(next, taken);
    while (!inFlight.isEmpty() && inFlight.getFirst().end <= taken) {
      Sent sent = inFlight.removeFirst();
      inFlightBytes -= sent.bytes;
      queued.add(sent);
      queuedBytes += sent.bytes;
      // Another copy may be the one that arrived. The echo tells, as in TCP (RFC 7323).
      if (echoedNanos.isPresent()
          && sent.nanos - echoedNanos.getAsLong() < Packet.ECHO_STEP_NANOS) {
        window.arrived(sent.flight, nowNanos - sent.nanos, routeNanos);
      }
    }
    while (!queued.isEmpty() && queued.getFirst().end <= position.received()) {
      queuedBytes -= queued.removeFirst().bytes;
    }
  }

  /**
   * Packets arrive in order, so a frame that a later packet has overtaken is lost (as in TCP's
   * RACK, RFC 8985). No timeout has to guess, and a slow link is never sent the same frame twice.
   *
   * @return when the lost frame was sent
   */
  OptionalLong rewindIfOvertaken(long arrivedSentNanos) {
    if (inFlight.isEmpty() || arrivedSentNanos - inFlight.getFirst().nanos <= 0) {
      return OptionalLong.empty();
    }
    long lostNanos = inFlight.getFirst().nanos;
    rewind();
    return OptionalLong.of(lostNanos);
  }

  /** What was on its way into a cut would take as long as the cut, and say nothing of the link. */
  void startOver() {
    rewind();
    window.startOver();
  }

  void rewind() {
    next = taken;
    inFlight.clear();
    inFlightBytes = 0;
    while (!queued.isEmpty() && queued.getLast().end > taken) {
      queuedBytes -= queued.removeLast().bytes;
    }
  }
}
