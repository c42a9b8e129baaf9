package dev.escrow.ledger.hold;

import dev.escrow.ledger.model.Label;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One search for an open hold whose minted ID is older than the retention period. Version 11 may
 * have forgotten whether such an ID was charged, so a later one would refuse its capture: see
 * {@link dev.escrow.ledger.ids.HeldIds}. The search changes nothing, and goes in small steps.
 */
public final class OldHolds {
  private static final int TIMERS_PER_STEP = 256;

  private final Predicate<String> isOldId;
  private final ArrayDeque<TimerQueue> queues;
  private long next;
  private long end;
  private Optional<Label.Texts> found = Optional.empty();

  public OldHolds(HoldStore holds, Predicate<String> isOldId) {
    this.isOldId = isOldId;
    queues = new ArrayDeque<>(holds.queuesLongestFirst());
    end = queues.element().end();
  }

  /** Tells whether the search has ended. */
  public boolean step() {
    while (next >= end && !queues.isEmpty()) {
      queues.remove();
      next = 0;
      end = queues.isEmpty() ? 0 : queues.element().end();
    }
    if (found.isPresent() || queues.isEmpty()) {
      return true;
    }
    TimerQueue queue = queues.element();
    long from = Math.max(next, queue.end() - queue.size());
    next = queue.visit(from, from + TIMERS_PER_STEP, this::judge);
    return false;
  }

  private void judge(Timer timer) {
    Label.Texts hold = timer.label().unpack();
    if (isOldId.test(hold.id())) {
      found = Optional.of(hold);
    }
  }

  public Optional<Label.Texts> found() {
    return found;
  }
}
