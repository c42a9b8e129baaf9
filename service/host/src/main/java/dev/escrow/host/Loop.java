package dev.escrow.host;

import java.util.random.RandomGenerator;

/**
 * The one thread that owns a node's state. A task that throws stops the node for good.
 *
 * <p>{@link #execute} and the clocks may be used from any thread, the rest only from the loop.
 */
public interface Loop {
  /** Monotonic time. It runs on through a pause, and means nothing to another process. */
  long nanos();

  /** The wall clock, which may be wrong and may jump. */
  long wallMillis();

  RandomGenerator random();

  /** Whether the machine has more processors than a node can keep busy at an ordinary load. */
  boolean hasSpareProcessors();

  /**
   * How many of the node's processors were idle, on average, in the last few tenths of a second.
   */
  double idleProcessors();

  /**
   * How many processors the host of a virtual machine has withheld from it, on average, in the last
   * two seconds. They may have counted as idle.
   */
  default double stolenProcessors() {
    return 0;
  }

  /**
   * The processor time that this machine takes for a fixed piece of work, or 0 if that is not known
   * yet. It serves only to compare machines, so it is less for one that has several processors. It
   * changes only when the difference lasts.
   */
  int referenceNanos();

  /** The processor time that all of the process's threads have had, to within about 10 ms. */
  long processorNanos();

  /** Runs the task after those already queued. */
  void execute(Runnable task);

  void schedule(long delayNanos, Runnable task);

  /** Runs slow work off the loop, and {@code then} back on it. Two works may run at once. */
  void offload(Runnable work, Runnable then);

  /**
   * Runs a few reads of the disk that a caller is waiting for, and {@code then} back on the loop.
   * Dozens of these may run at once, and none waits behind slow work.
   */
  void offloadReads(Runnable work, Runnable then);
}
