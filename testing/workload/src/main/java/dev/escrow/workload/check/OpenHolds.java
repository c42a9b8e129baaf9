package dev.escrow.workload.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/**
 * The holds that may be open for all that clients know, and when the first of them may time out.
 */
final class OpenHolds {
  private record Asked(Request hold, long timeoutNanos) {}

  /** A hold that is known to be over stays until it is the first of its queue. */
  private final Long2ObjectMap<PriorityQueue<Asked>> byPlace = new Long2ObjectOpenHashMap<>();

  /**
   * @param place stands for the hold's account and site
   */
  void add(long place, Request hold, long sentNanos) {
    byPlace
        .computeIfAbsent(
            place, _ -> new PriorityQueue<>(2, Comparator.comparingLong(Asked::timeoutNanos)))
        .add(new Asked(hold, sentNanos + TimeUnit.SECONDS.toNanos(hold.call.timeoutSeconds())));
  }

  /** The hold has closed, or was refused. */
  void remove(long place, Request hold) {
    hold.isOver = true;
    PriorityQueue<Asked> holds = byPlace.get(place);
    while (holds != null && !holds.isEmpty() && holds.element().hold.isOver) {
      holds.remove();
    }
    if (holds != null && holds.isEmpty()) {
      byPlace.remove(place);
    }
  }

  boolean mayHaveTimedOut(long place, long nowNanos) {
    PriorityQueue<Asked> holds = byPlace.get(place);
    return holds != null && holds.element().timeoutNanos <= nowNanos;
  }
}
