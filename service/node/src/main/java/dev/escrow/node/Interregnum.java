package dev.escrow.node;

import dev.escrow.base.Decoder;
import dev.escrow.host.Loop;
import dev.escrow.host.Network.Channel;
import dev.escrow.node.config.Millis;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.status.Ticker;
import dev.escrow.node.wire.HandoverState;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps for its site's next leader, so that a handover costs callers only the few
 * milliseconds that it takes: the last leader's {@link HandoverState}, and the messages that come
 * meanwhile. Nothing is kept for long, since old news of the links would pass for new.
 */
final class Interregnum {
  /** An older beacon could put off the proof of a cut. */
  private static final long KEEP_BEACON_NANOS = Millis.toNanos(60);

  /** Any node takes packets for new that have lain in its sockets for this long. */
  private static final long KEEP_PACKET_NANOS = Ticker.PAUSE_NANOS;

  private record Held(Runnable delivery, long untilNanos) {}

  private final Loop loop;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private @Nullable HandoverState handoverState;
  private long term = -1;
  private long briefedTerm = -1;
  private long termBeganNanos;

  Interregnum(Loop loop) {
    this.loop = loop;
  }

  /** Returns whether the term is new. */
  boolean begin(long nextTerm) {
    if (nextTerm == term) {
      return false;
    }
    term = nextTerm;
    termBeganNanos = loop.nanos();
    return true;
  }

  boolean isFromEarlierTerm(Attempt attempt) {
    return attempt.arrivedNanos - termBeganNanos < 0;
  }

  /** It was written after this node had stood for the term. */
  void keep(long forTerm, Decoder contents) {
    briefedTerm = forTerm;
    handoverState = new HandoverState(forTerm, contents, termBeganNanos, loop.nanos());
  }

  boolean hasBriefingFor(long nextTerm) {
    return briefedTerm == nextTerm;
  }

  @Nullable HandoverState takeBriefing() {
    HandoverState taken = handoverState;
    handoverState = null;
    return taken != null
            && taken.term() == term
            && loop.nanos() - taken.earliestNanos() < KEEP_PACKET_NANOS
        ? taken
        : null;
  }

  void hold(Channel channel, Runnable delivery) {
    while (!held.isEmpty() && !isFresh(held.getFirst())) {
      held.removeFirst();
    }
    long keepNanos = channel == Channel.SITES ? KEEP_PACKET_NANOS : KEEP_BEACON_NANOS;
    held.add(new Held(delivery, loop.nanos() + keepNanos));
  }

  void release() {
    List<Held> due = held.stream().filter(this::isFresh).toList();
    held.clear();
    due.forEach(message -> message.delivery.run());
  }

  private boolean isFresh(Held message) {
    return loop.nanos() - message.untilNanos < 0;
  }
}
