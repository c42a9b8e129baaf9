package dev.escrow.client.core;

import dev.escrow.api.Call;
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

  boolean sent;
  boolean ended;

  Attempt(long tag, Call call, long startedNanos, long deadlineNanos, AttemptListener listener) {
    this.tag = tag;
    this.call = call;
    this.startedNanos = startedNanos;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
  }
}
