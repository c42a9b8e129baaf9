package dev.escrow.client.core;

/** The client's clocks, and its one thread. */
public interface Timers {
  long nanos();

  long wallMillis();

  /** Runs the task later, even if the delay is 0. */
  void schedule(long delayNanos, Runnable task);
}
