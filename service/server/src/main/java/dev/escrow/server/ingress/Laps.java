package dev.escrow.server.ingress;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.escrow.host.Loop;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Times a door thread's trips round its sockets. Calls that it has yet to read are in no queue that
 * the node can count, but each waits for up to a lap. For use on that thread.
 */
final class Laps {
  private final Loop clock;
  private final ScheduledExecutorService thread;
  private final Backlog backlog = new Backlog();
  private boolean timing;
  private long startNanos;

  Laps(Loop clock, ScheduledExecutorService thread) {
    this.clock = clock;
    this.thread = thread;
  }

  /** Whether this lap has taken in all the calls that it should. */
  boolean isFull(long nowNanos) {
    if (!timing) {
      start(nowNanos);
    }
    return backlog.turnsAway(nowNanos - startNanos, nowNanos);
  }

  boolean areShort() {
    return backlog.isDrained();
  }

  private void start(long nowNanos) {
    timing = true;
    startNanos = nowNanos;
    var _ = thread.schedule(this::finish, 0, NANOSECONDS); // Timers come after the sockets.
  }

  private void finish() {
    long now = clock.nanos();
    backlog.note(now - startNanos, now);
    timing = false;
    if (now - startNanos >= Backlog.DRAINED_NANOS) {
      start(now);
    }
  }
}
