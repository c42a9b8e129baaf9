package dev.escrow.client.core;

import dev.escrow.api.Call;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that have not ended, by tag and by deadline, at a constant cost each.
 *
 * <p>Tags count up, and most attempts end within milliseconds, so a ring finds them; the few that
 * it laps move to a map. A run of consecutive tags with nearly the same deadline shares one timer,
 * which keeps none of them alive.
 */
final class OpenAttempts {
  /** An attempt expires after its deadline, by no more than this. */
  static final long EXPIRY_SLACK_NANOS = 3_000_000;

  private static final long RUN_WIDTH_NANOS = 2_000_000;
  private static final int RING_SIZE = 1 << 14;

  private final Timers timers;
  private final Consumer<Attempt> onExpiry;
  private final @Nullable Attempt[] ring = new Attempt[RING_SIZE];
  private final Map<Long, Attempt> lapped = new LinkedHashMap<>();
  private @Nullable Run lastRun;
  private long nextTag;

  OpenAttempts(Timers timers, Consumer<Attempt> onExpiry) {
    this.timers = timers;
    this.onExpiry = onExpiry;
  }

  Attempt open(Call call, long deadlineNanos, AttemptListener listener) {
    var attempt = new Attempt(nextTag++, call, timers.nanos(), deadlineNanos, listener);
    Attempt straggler = ring[slot(attempt.tag)];
    if (straggler != null) {
      lapped.put(straggler.tag, straggler);
    }
    ring[slot(attempt.tag)] = attempt;

    if (lastRun == null || !lastRun.takes(deadlineNanos)) {
      lastRun = new Run(attempt.tag, deadlineNanos);
      timers.schedule(Math.max(0, deadlineNanos + EXPIRY_SLACK_NANOS - timers.nanos()), lastRun);
    }
    lastRun.lastTag = attempt.tag;
    return attempt;
  }

  @Nullable Attempt find(long tag) {
    Attempt attempt = ring[slot(tag)];
    if (attempt != null && attempt.tag == tag) {
      return attempt;
    }
    return lapped.isEmpty() ? null : lapped.get(tag);
  }

  void end(Attempt attempt) {
    attempt.ended = true;
    if (ring[slot(attempt.tag)] == attempt) {
      ring[slot(attempt.tag)] = null;
    } else {
      lapped.remove(attempt.tag);
    }
  }

  /** A copy, oldest first. */
  List<Attempt> all() {
    var all = new ArrayList<>(lapped.values());
    for (long tag = Math.max(0, nextTag - RING_SIZE); tag < nextTag; tag++) {
      Attempt attempt = ring[slot(tag)];
      if (attempt != null) {
        all.add(attempt);
      }
    }
    return all;
  }

  private static int slot(long tag) {
    return (int) tag & (RING_SIZE - 1);
  }

  private final class Run implements Runnable {
    private final long firstTag;
    private final long firstDeadlineNanos;
    private long lastTag;
    private boolean expired;

    Run(long firstTag, long firstDeadlineNanos) {
      this.firstTag = firstTag;
      this.firstDeadlineNanos = firstDeadlineNanos;
    }

    boolean takes(long deadlineNanos) {
      long laterNanos = deadlineNanos - firstDeadlineNanos;
      return !expired && laterNanos >= 0 && laterNanos <= RUN_WIDTH_NANOS;
    }

    @Override
    public void run() {
      expired = true;
      for (long tag = firstTag; tag <= lastTag; tag++) {
        Attempt attempt = find(tag);
        if (attempt != null) {
          onExpiry.accept(attempt);
        }
      }
    }
  }
}
