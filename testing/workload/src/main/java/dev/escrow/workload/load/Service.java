package dev.escrow.workload.load;

import dev.escrow.workload.check.Attempt;

/** The cluster under test, as a {@code Driver} sees it. */
public interface Service {
  /**
   * Makes one attempt, from a client inside {@link Attempt#site}, and does not retry it. Tell the
   * attempt its node with {@link Attempt#sentTo} as soon as that is known. Then, on the driver's
   * thread, call exactly one of {@code Driver.answered} and {@code Driver.timedOut}: the latter
   * when the workload's {@code client().timeoutNanos(call)} have passed.
   */
  void send(Attempt attempt);
}
