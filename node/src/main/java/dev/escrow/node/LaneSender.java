package dev.escrow.node;

import dev.escrow.core.Frame;
import dev.escrow.core.Lane;
import dev.escrow.core.Outbox;
import java.util.ArrayDeque;

/** Sends one outbox in order, and goes back to the first missing record when one is lost. */
final class LaneSender {
  private static final int MIN_FRAME_BYTES = 2 << 10;
  private static final int MAX_FRAME_BYTES = 64 << 10;

  /** A link is silent while a frame crosses it, so none may take much longer than a heartbeat. */
  private static final long FRAME_NANOS = Millis.toNanos(30);

  /** Both lanes share a connection, so on a full link IDs keep only this much queue in it. */
  private static final long BULK_QUEUE_NANOS = Millis.toNanos(100);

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
    int frameBytes = Math.clamp(throughput.bytesIn(FRAME_NANOS), MIN_FRAME_BYTES, MAX_FRAME_BYTES);
    Frame frame = outbox.frame(next, frameBytes);
    next = frame.end();
    unapplied.add(new Sent(next, frame.bytes(), unapplied.isEmpty(), nowNanos));
    unappliedBytes += unapplied.getLast().bytes;
    return frame;
  }

  void heard(Packet.Position position, long usualRttNanos, long nowNanos) {
    taken = position.received() + position.queued();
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

  /**
   * Packets arrive in order, so a frame that a later packet has overtaken is lost (as in TCP's
   * RACK, RFC 8985). No timeout has to guess, and a slow link is never sent the same frame twice.
   */
  void rewindIfOvertaken(long arrivedSentNanos) {
    for (Sent sent : unapplied) {
      if (sent.end > taken) {
        if (arrivedSentNanos - sent.nanos > 0) {
          rewind();
        }
        return;
      }
    }
  }

  void rewind() {
    next = taken;
    while (!unapplied.isEmpty() && unapplied.getLast().end > taken) {
      unappliedBytes -= unapplied.removeLast().bytes;
    }
  }
}
