package dev.escrow.node;

import dev.escrow.core.Frame;
import dev.escrow.core.Lane;
import dev.escrow.core.Outbox;
import java.util.ArrayDeque;

/** Sends one outbox in order, and goes back to the first missing record when progress stops. */
final class LaneSender {
  private static final int MIN_FRAME_BYTES = 2 << 10;
  private static final int MAX_FRAME_BYTES = 64 << 10;

  /** A link is silent while a frame crosses it, so none may take much longer than a heartbeat. */
  private static final long FRAME_NANOS = Millis.toNanos(30);

  /** Both lanes share a connection, so on a full link IDs keep only this much queue in it. */
  private static final long BULK_QUEUE_NANOS = Millis.toNanos(100);

  private static final long SLACK_NANOS = Millis.toNanos(150);
  private static final int MAX_DOUBLINGS = 4;

  private record Sent(long end, int bytes, boolean alone, long nanos) {}

  private final Lane lane;
  private final Outbox outbox;

  /** It also bounds what the receiver holds in memory for its log. */
  private final int windowBytes;

  private final ArrayDeque<Sent> unapplied = new ArrayDeque<>();
  private final Throughput throughput = new Throughput();
  private int unappliedBytes;
  private long next;
  private long taken;
  private long progressNanos;
  private long usualRttNanos;
  private int doublings;

  LaneSender(Lane lane, Outbox outbox) {
    this.lane = lane;
    this.outbox = outbox;
    windowBytes = lane == Lane.URGENT ? 2 << 20 : 1 << 20;
    next = outbox.start();
    taken = next;
  }

  boolean hasMore() {
    return Math.max(next, outbox.start()) < outbox.end() && unappliedBytes < window();
  }

  private long window() {
    if (lane == Lane.URGENT || !throughput.full()) {
      return windowBytes;
    }
    long bytes = throughput.bytesIn(throughput.fastestNanos() + BULK_QUEUE_NANOS);
    return Math.clamp(bytes, MIN_FRAME_BYTES, windowBytes);
  }

  Frame nextFrame(long nowNanos) {
    next = Math.max(next, outbox.start());
    if (next <= taken) {
      progressNanos = nowNanos;
    }
    int frameBytes = Math.clamp(throughput.bytesIn(FRAME_NANOS), MIN_FRAME_BYTES, MAX_FRAME_BYTES);
    Frame frame = outbox.frame(next, frameBytes);
    next = frame.end();
    unapplied.add(new Sent(next, frame.bytes(), unapplied.isEmpty(), nowNanos));
    unappliedBytes += unapplied.getLast().bytes;
    return frame;
  }

  void heard(Packet.Position position, long nowNanos) {
    long nowTaken = position.received() + position.queued();
    if (nowTaken > taken) {
      progressNanos = nowNanos;
      doublings = 0;
    }
    taken = nowTaken;
    next = Math.max(next, taken);
    while (!unapplied.isEmpty() && unapplied.getFirst().end <= position.received()) {
      Sent sent = unapplied.removeFirst();
      unappliedBytes -= sent.bytes;
      // A resent frame may be confirmed for its earlier copy, sooner than any trip could take.
      long tookNanos = Math.max(nowNanos - sent.nanos, usualRttNanos);
      throughput.confirmed(sent.bytes, sent.alone, tookNanos, nowNanos);
    }
    if (next == outbox.end() && unappliedBytes < window()) {
      throughput.backlogCleared();
    }
  }

  void rewindIfStuck(long nowNanos, long rttNanos) {
    usualRttNanos = rttNanos;
    if (next > taken && nowNanos - progressNanos > (rttNanos + SLACK_NANOS) << doublings) {
      int soFar = doublings;
      rewind();
      doublings = Math.min(MAX_DOUBLINGS, soFar + 1);
    }
  }

  void rewind() {
    next = taken;
    doublings = 0;
    while (!unapplied.isEmpty() && unapplied.getLast().end > taken) {
      unappliedBytes -= unapplied.removeLast().bytes;
    }
  }
}
