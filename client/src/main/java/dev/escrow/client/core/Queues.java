package dev.escrow.client.core;

import dev.escrow.api.Priority;
import java.util.ArrayDeque;

/** Attempts that have not been sent, in a queue for each {@link Priority}. */
final class Queues {
  private final ArrayDeque<Attempt> fresh = new ArrayDeque<>();
  private final ArrayDeque<Attempt> overdue = new ArrayDeque<>();

  ArrayDeque<Attempt> of(Priority priority) {
    return priority == Priority.FRESH ? fresh : overdue;
  }

  int size() {
    return fresh.size() + overdue.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  void forgetEnded() {
    fresh.removeIf(attempt -> attempt.ended);
    overdue.removeIf(attempt -> attempt.ended);
  }
}
