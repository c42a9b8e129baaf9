package dev.escrow.raft.shared;

import dev.escrow.host.Loop;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Joins the items that wait at a sequencer into entries, when the {@link Metronome} says so. */
final class Proposals {
  private static final int ENTRY_BYTES = 512 << 10;

  private final Loop loop;
  private final ReplicatedLog log;
  private final Metronome metronome;
  private final ArrayDeque<Item> queue = new ArrayDeque<>();

  /** When the timer that counts will ring, if there is one. */
  private long timerNanos;

  private boolean isScheduled;
  private boolean isUrgent;
  private boolean hasEnded;

  Proposals(Loop loop, ReplicatedLog log, Metronome metronome) {
    this.loop = loop;
    this.log = log;
    this.metronome = metronome;
  }

  void add(Item item) {
    queue.add(item);
    resume();
  }

  /** Has an entry made without a gap, even an empty one, which tells every node of the last. */
  void hurry() {
    isUrgent = true;
    loop.execute(this::propose);
  }

  /** Timers come after the sockets, so offers that arrive together share an entry. */
  void resume() {
    if (isUrgent || !queue.isEmpty()) {
      long now = loop.nanos();
      proposeAt(isUrgent ? now : metronome.dueNanos(now));
    }
  }

  private void proposeAt(long dueNanos) {
    if (isScheduled && timerNanos - dueNanos <= 0) {
      return;
    }
    isScheduled = true;
    timerNanos = dueNanos;
    loop.schedule(
        Math.max(0, dueNanos - loop.nanos()),
        () -> {
          if (isScheduled && timerNanos == dueNanos) {
            isScheduled = false;
            propose();
          }
        });
  }

  void end() {
    hasEnded = true;
  }

  /** Appends an item in this very task, so that nothing comes between it and its grounds. */
  boolean tryAtOnce(Item item) {
    if (mayAppend()) {
      log.append(Item.join(List.of(item)));
      return true;
    }
    return false;
  }

  private boolean mayAppend() {
    return !hasEnded && log.leads() && !log.paused();
  }

  private void propose() {
    if (!mayAppend() || (!isUrgent && queue.isEmpty())) {
      return;
    }
    List<Item> items = new ArrayList<>();
    long bytes = 0;
    while (!queue.isEmpty()
        && (items.isEmpty() || bytes + queue.element().weight() <= ENTRY_BYTES)) {
      bytes += queue.element().weight();
      items.add(queue.remove());
    }
    isUrgent = !queue.isEmpty();
    isScheduled = false;
    metronome.entered(loop.nanos());
    log.append(Item.join(items));
    resume();
  }
}
