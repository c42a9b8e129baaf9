package dev.escrow.workload.load;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The retries that are due for one site. While they come to nothing, only so many are under way and
 * the rest wait here at no cost, so that a backlog of millions does not take the processors of the
 * nodes that it waits for. The newest goes first, since it alone may still be in time.
 *
 * <p>Each final answer adds a spare place, which lasts until its retry is futile or none waits. So
 * the places double with each round trip while the site answers, and a backlog leaves as fast as
 * the site takes it, at the price of at most one futile retry for each answer.
 */
final class RetryLine {
  /** A retry that comes to nothing keeps its place this long, or instant refusals would spin. */
  private static final long FUTILE_NANOS = 100_000_000;

  /** Sends a retry, and says at its end whether it had a final answer. */
  interface Retry {
    void send(Consumer<Boolean> onEnd);
  }

  private final Dispatcher dispatcher;
  private final ArrayDeque<Retry> due = new ArrayDeque<>();
  private int places;

  RetryLine(Dispatcher dispatcher, int places) {
    this.dispatcher = dispatcher;
    this.places = places;
  }

  void add(Retry retry) {
    if (places > 0) {
      places--;
      send(retry, /* inSparePlace= */ false);
    } else {
      due.addLast(retry);
    }
  }

  private void send(Retry retry, boolean inSparePlace) {
    long heldUntilNanos = dispatcher.now() + FUTILE_NANOS;
    retry.send(
        wasFinal -> {
          if (!inSparePlace && (wasFinal || dispatcher.now() >= heldUntilNanos)) {
            passPlaceOn();
          } else if (!inSparePlace) {
            dispatcher.after(heldUntilNanos - dispatcher.now(), this::passPlaceOn);
          } else if (wasFinal) {
            fillSparePlace();
          }
          if (wasFinal) {
            fillSparePlace();
          }
        });
  }

  private void fillSparePlace() {
    if (!due.isEmpty()) {
      send(due.removeLast(), /* inSparePlace= */ true);
    }
  }

  private void passPlaceOn() {
    if (due.isEmpty()) {
      places++;
    } else {
      send(due.removeLast(), /* inSparePlace= */ false);
    }
  }
}
