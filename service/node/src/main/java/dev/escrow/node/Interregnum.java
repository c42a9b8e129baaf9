package dev.escrow.node;

import dev.escrow.base.Decoder;
import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import dev.escrow.node.request.Attempt;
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
  private static final long KEEP_NANOS = Millis.toNanos(60);

  private record Held(Runnable delivery, long nanos) {}

  private final Loop loop;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private @Nullable HandoverState handoverState;
  private long term = -1;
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
    handoverState = new HandoverState(forTerm, contents, termBeganNanos, loop.nanos());
  }

  @Nullable HandoverState takeBriefing() {
    HandoverState taken = handoverState;
    handoverState = null;
    return taken != null
            && taken.term() == term
            && loop.nanos() - taken.earliestNanos() < KEEP_NANOS
        ? taken
        : null;
  }

  void hold(Runnable delivery) {
    dropOld();
    held.add(new Held(delivery, loop.nanos()));
  }

  void release() {
    dropOld();
    List<Held> due = List.copyOf(held);
    held.clear();
    due.forEach(message -> message.delivery.run());
  }

  private void dropOld() {
    while (!held.isEmpty() && loop.nanos() - held.getFirst().nanos >= KEEP_NANOS) {
      held.removeFirst();
    }
  }
}
