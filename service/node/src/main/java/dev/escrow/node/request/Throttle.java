package dev.escrow.node.request;

import dev.escrow.api.Behind;
import dev.escrow.api.Priority;
import dev.escrow.api.Window;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Answer;
import dev.escrow.node.config.Millis;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The attempts for one leader that wait for room in the {@link Window} of their priority. The
 * {@linkplain Attempt#modest modest} ones have windows of their own, which no flood of others
 * fills.
 */
public final class Throttle {
  private static final int MAX_BEHIND_MILLIS = 1_000;

  private record Flow(Window window, ArrayDeque<Attempt> held) {}

  private final Attempts attempts;

  /** Two for each priority, of which the modest one comes first. */
  private final List<Flow> flows;

  public Throttle(Attempts attempts, long nowNanos) {
    this.attempts = attempts;
    List<Window> modest = Window.forEachPriority(nowNanos);
    List<Window> others = Window.forEachPriority(nowNanos);
    flows =
        Priority.ALL.stream()
            .flatMap(p -> Stream.of(modest.get(p.ordinal()), others.get(p.ordinal())))
            .map(window -> new Flow(window, new ArrayDeque<>()))
            .toList();
  }

  public void add(Attempt attempt) {
    flow(attempt.priority, attempt.modest).held.add(attempt);
  }

  private Flow flow(Priority priority, boolean modest) {
    return flows.get(2 * priority.ordinal() + (modest ? 0 : 1));
  }

  public boolean isEmpty() {
    for (Flow flow : flows) {
      if (!flow.held.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  public void steer(Behind behind, long nowNanos) {
    flows.forEach(flow -> flow.window.steer(behind, nowNanos));
  }

  /** Sends those that there is room for, and turns away those that have waited too long. */
  public void release(long nowNanos, Consumer<Attempt> send) {
    for (Flow flow : flows) {
      while (!flow.held.isEmpty() && flow.window.hasRoom()) {
        Attempt attempt = flow.held.remove();
        if (!attempt.done) {
          if (attempt.calls() > flow.window.room()) {
            flow.held.addFirst(attempts.divide(attempt, flow.window.room()));
          }
          attempt.occupy(flow.window);
          send.accept(attempt);
        }
      }
      flow.window.noteHolding(!flow.held.isEmpty(), nowNanos);
      while (!flow.held.isEmpty()
          && flow.window.turnsAway(flow.held.getFirst().arrivedNanos, nowNanos)) {
        attempts.answer(flow.held.remove(), Answer.No.OVERLOADED);
      }
    }
  }

  public Behind behind(long nowNanos) {
    return new Behind(heldNanos(Priority.FRESH, nowNanos), heldNanos(Priority.OVERDUE, nowNanos));
  }

  private long heldNanos(Priority priority, long nowNanos) {
    return Math.max(
        heldNanos(flow(priority, /* modest= */ true), nowNanos),
        heldNanos(flow(priority, /* modest= */ false), nowNanos));
  }

  private static long heldNanos(Flow flow, long nowNanos) {
    Attempt oldest = flow.held.peek();
    return oldest == null ? 0 : flow.window.heldNanos(oldest.arrivedNanos, nowNanos);
  }

  public static Encoder encode(Behind behind, Encoder out) {
    for (Priority priority : Priority.ALL) {
      out.count(Math.clamp(behind.nanos(priority) / Millis.toNanos(1), 0, MAX_BEHIND_MILLIS));
    }
    return out;
  }

  public static Behind decodeBehind(Decoder in) {
    int bound = MAX_BEHIND_MILLIS + 1;
    return new Behind(Millis.toNanos(in.below(bound)), Millis.toNanos(in.below(bound)));
  }

  public void forgetAnswered() {
    flows.forEach(flow -> flow.held.removeIf(attempt -> attempt.done));
  }

  public List<Attempt> held() {
    return flows.stream().flatMap(flow -> flow.held.stream()).toList();
  }
}
