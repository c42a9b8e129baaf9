package dev.escrow.client.core;

import dev.escrow.api.Call;
import dev.escrow.api.Window;
import org.jspecify.annotations.Nullable;

/** One call on its way to one node. */
final class Attempt {
  final long tag;
  final Call call;
  final long startedNanos;
  final long deadlineNanos;
  final AttemptListener listener;

  /** Null until it is pinned or sent. */
  @Nullable Link link;

  /** Until then its answer is awaited even past its deadline, unless the node falls silent. */
  long awaitedUntilNanos;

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

  boolean isSent() {
    return window != null;
  }
}
