package dev.escrow.client.core;

import dev.escrow.api.Call;
import dev.escrow.api.Window;
import org.jspecify.annotations.Nullable;

/** One call on its way to one node. */
final class Attempt {
  /** One clock may be slewed forward by a twelfth and another back, so they differ by 2 in 13. */
  private static final long SLEW_ONE_IN = 6;

  final long tag;
  final Call call;
  final long startedNanos;
  final long deadlineNanos;
  final AttemptListener listener;

  /** Null until it is pinned or sent. */
  @Nullable Link link;

  /** Until then its answer is awaited even past its deadline, unless the node falls silent. */
  long awaitedUntilNanos;

  /** It must not enter the log after this, even if clocks are being slewed. */
  long promisedNanos;

  /** Null until it is sent. */
  @Nullable Window window;

  boolean ended;

  Attempt(long tag, Call call, long startedNanos, long deadlineNanos, AttemptListener listener) {
    this.tag = tag;
    this.call = call;
    this.startedNanos = startedNanos;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
  }

  /** The time that it has left to enter the log, as the nodes' clocks will count it. */
  long timeoutNanos(long nowNanos) {
    long leftNanos = promisedNanos - nowNanos;
    return Math.min(deadlineNanos - nowNanos, leftNanos - leftNanos / SLEW_ONE_IN);
  }

  boolean isSent() {
    return window != null;
  }
}
