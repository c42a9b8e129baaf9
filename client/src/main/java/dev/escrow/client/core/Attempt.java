package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.Window;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call on its way to one node. */
final class Attempt extends Alarms.Alarm {
  /** An attempt expires after its deadline, by no more than this. */
  static final long EXPIRY_SLACK_NANOS = MILLISECONDS.toNanos(3);

  /** One clock may be slewed forward by a twelfth and another back, so they differ by 2 in 13. */
  private static final long SLEW_ONE_IN = 6;

  /** A call that has waited this long would miss the promised 500 ms. */
  private static final long MOST_FRESH_NANOS = MILLISECONDS.toNanos(450);

  final long tag;
  final Call call;
  final AttemptListener listener;

  /** It must not enter the log after this, even if clocks are being slewed. It waits until then. */
  final long promisedNanos;

  private final Consumer<Attempt> onAlarm;

  long startedNanos;
  long deadlineNanos;

  /** Until then its answer is awaited even past its deadline, unless the node falls silent. */
  long awaitedUntilNanos;

  /** Null until it is pinned or sent. */
  @Nullable Link link;

  /** Null until it is sent. */
  @Nullable Window window;

  /** Whether the node is to be told that it is a retry. */
  boolean isRetry;

  /** What {@link Unresolved#find} gave when it began. */
  long knownHash;

  /** Whether its time has been stopped, to begin again when it is sent. */
  boolean isParked;

  boolean ended;

  // Its place while it waits.
  @Nullable Line line;
  @Nullable Attempt older;
  @Nullable Attempt newer;

  Attempt(
      long tag,
      Call call,
      long promisedNanos,
      AttemptListener listener,
      Consumer<Attempt> onAlarm) {
    this.tag = tag;
    this.call = call;
    this.promisedNanos = promisedNanos;
    this.listener = listener;
    this.onAlarm = onAlarm;
  }

  @Override
  void ring() {
    onAlarm.accept(this);
  }

  /** Gives it as much time as it had at first, or what its call has left. */
  void restart(long nowNanos) {
    long leftNanos = promisedNanos - nowNanos;
    deadlineNanos = nowNanos + Math.min(deadlineNanos - startedNanos, leftNanos);
    awaitedUntilNanos = nowNanos + Math.min(awaitedUntilNanos - startedNanos, leftNanos);
    startedNanos = nowNanos;
    isParked = false;
  }

  /** Whether it has waited too long to be answered in time, or for half of its own time. */
  boolean isStale(long nowNanos) {
    return nowNanos - startedNanos > Math.min(MOST_FRESH_NANOS, (deadlineNanos - startedNanos) / 2);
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
