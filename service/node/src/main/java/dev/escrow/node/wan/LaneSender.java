package dev.escrow.node.wan;

import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.node.wire.Packet;
import java.util.ArrayDeque;
import java.util.OptionalLong;

/**
 * Sends an outbox or a {@link Pipe} in order, and goes back to the first missing record when one is
 * lost.
 *
 * @param <F> the frames in which the records travel
 */
final class LaneSender<F> {
  /**
   * It bounds what the receiver holds in memory for its log. With less, a far link would bring a
   * backlog more slowly than the log takes it in.
   */
  static final int MAX_UNAPPLIED_BYTES = 8 << 20;

  /**
   * So little may be sent again on a mere suspicion, or sent in datagrams before any has arrived.
   * More could swamp a link or a leader that is only slow.
   */
  static final int FEW_BYTES = 32 << 10;

  private static final int MAX_DATAGRAM_FLIGHT_BYTES = 512 << 10;

  private record Sent(long end, int bytes, Window.Flight flight, Channel channel, long nanos) {}

  /** Numbered records, of which those from {@code start} and before {@code end} may be sent. */
  interface Source<F> {
    long start();

    long end();

    /** At least one record, and otherwise about so many bytes at most. */
    Slice<F> slice(long first, int maxBytes);
  }

  /** A frame, with the number of the record after it and its sizes. */
  record Slice<F>(F frame, long end, int bytes, int wireBytes) {}

  private record Lane(Outbox outbox) implements Source<Frame> {
    @Override
    public long start() {
      return outbox.start();
    }

    @Override
    public long end() {
      return outbox.end();
    }

    @Override
    public Slice<Frame> slice(long first, int maxBytes) {
      Frame frame = outbox.frame(first, maxBytes);
      return new Slice<>(frame, frame.end(), frame.bytes(), frame.wireBytes());
    }
  }

  private final Source<F> source;
  private final Window window;
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();

  /** Those that the receiver has taken, on their way into its log. */
  private final ArrayDeque<Sent> queued = new ArrayDeque<>();

  private int inFlightBytes;
  private int queuedBytes;

  /** Nothing else holds datagrams back. This doubles in a round trip, and a loss halves it. */
  private int datagramFlightBytes = FEW_BYTES;

  private long next;
  private long taken;

  static LaneSender<Frame> of(Outbox outbox, Window window) {
    return new LaneSender<>(new Lane(outbox), window);
  }

  LaneSender(Source<F> source, Window window) {
    this.source = source;
    this.window = window;
    next = source.start();
    taken = next;
  }

  long firstUnsent() {
    return Math.max(next, source.start());
  }

  boolean isDrained() {
    return firstUnsent() >= source.end();
  }

  boolean hasMore() {
    return !isDrained()
        && inFlightBytes < window.bytes()
        && inFlightBytes + queuedBytes < MAX_UNAPPLIED_BYTES;
  }

  /** How much more the window would let leave now. */
  int spareBytes() {
    return Math.max(0, window.bytes() - inFlightBytes);
  }

  boolean hasRoomInDatagrams() {
    return inFlightBytes < datagramFlightBytes;
  }

  int inFlightBytes() {
    return inFlightBytes;
  }

  /** How much could leave now. It is exact up to the limit, and beyond it if much is in flight. */
  int waitingBytes(int limit) {
    if (!hasMore()) {
      return 0;
    }
    Slice<F> frame = source.slice(firstUnsent(), limit);
    return frame.end() == source.end() && inFlightBytes <= FEW_BYTES
        ? frame.wireBytes()
        : limit + 1;
  }

  /** A record is never split, so a frame of one may be larger than it was asked to be. */
  Slice<F> nextFrame(Channel channel, int maxBytes, long nowNanos) {
    next = firstUnsent();
    Slice<F> frame = source.slice(next, Math.min(maxBytes, window.frameBytes()));
    next = frame.end();
    int bytes = frame.bytes();
    inFlightBytes += bytes;
    long spanNanos = inFlight.isEmpty() ? 0 : nowNanos - inFlight.getFirst().nanos;
    var flight = new Window.Flight(inFlightBytes, spanNanos, inFlight.isEmpty());
    inFlight.add(new Sent(next, bytes, flight, channel, nowNanos));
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
      if (sent.channel.isDatagram() && 2 * sent.flight.bytes() >= datagramFlightBytes) {
        datagramFlightBytes = Math.min(datagramFlightBytes + sent.bytes, MAX_DATAGRAM_FLIGHT_BYTES);
      }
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
   * Packets on one channel arrive in order, so a frame that a later one has overtaken is lost (as
   * in TCP's RACK, RFC 8985). No timeout has to guess, and a slow link is never sent a frame twice.
   *
   * @return when the lost frame was sent
   */
  OptionalLong rewindIfOvertaken(Channel channel, long arrivedSentNanos) {
    Sent first = inFlight.peekFirst();
    if (first == null || first.channel != channel || arrivedSentNanos - first.nanos <= 0) {
      return OptionalLong.empty();
    }
    datagramFlightBytes = Math.max(FEW_BYTES, datagramFlightBytes / 2);
    rewind();
    return OptionalLong.of(first.nanos);
  }

  /** What was on its way into a cut would take as long as the cut, and say nothing of the link. */
  void startOver() {
    rewind();
    datagramFlightBytes = FEW_BYTES;
    window.startOver();
  }

  /** A trickle may have opened the window wider than the link can bear. */
  void expectBacklog() {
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
