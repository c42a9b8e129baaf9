package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets the tasks that are due at about the same time share a timer. In an overload a client holds
 * many seconds of calls. With a timer each, a call that only waits would cost more than one that is
 * served, just when processors are short.
 */
final class SharedTimers {
  /** A task is late by no more than this. */
  private static final long GRAIN_NANOS = MILLISECONDS.toNanos(2);

  private final Timers timers;
  private final Map<Long, List<Runnable>> tasksByDueNanos = new HashMap<>();

  SharedTimers(Timers timers) {
    this.timers = timers;
  }

  void schedule(long delayNanos, Runnable task) {
    long nowNanos = timers.nanos();
    long dueNanos = nowNanos + delayNanos + Math.floorMod(-(nowNanos + delayNanos), GRAIN_NANOS);
    List<Runnable> tasks = tasksByDueNanos.computeIfAbsent(dueNanos, due -> new ArrayList<>());
    tasks.add(task);
    if (tasks.size() == 1) {
      timers.schedule(
          dueNanos - nowNanos,
          () -> {
            tasksByDueNanos.remove(dueNanos);
            tasks.forEach(Runnable::run);
          });
    }
  }
}
