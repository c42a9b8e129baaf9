package dev.escrow.world;

import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A calendar queue (Brown, 1988). Events of the next second wait unsorted in a wheel of short
 * slots, and only the slot whose turn has come is sorted, so the cost of an event does not grow
 * with the number that are waiting.
 */
final class EventQueue {
  private static final int SLOT_NANOS_LOG2 = 16;
  private static final int SLOTS = 1 << 14;
  private static final Comparator<Event> IN_ORDER = Event::compareWith;

  private final PriorityQueue<Event> due = new PriorityQueue<>(IN_ORDER);
  private final PriorityQueue<Event> distant = new PriorityQueue<>(IN_ORDER);
  private final @Nullable Event[] wheel = new Event[SLOTS];
  private final BitSet occupied = new BitSet(SLOTS + 1);
  private long currentSlot;
  private long added;

  EventQueue() {
    // A sentinel ends every search, and saves the set from looking for its new end at each clear.
    occupied.set(SLOTS);
  }

  void add(long atNanos, Event event) {
    event.atNanos = atNanos;
    event.sequence = added++;
    long slot = slotOf(event);
    if (slot <= currentSlot) {
      due.add(event);
    } else if (slot - currentSlot < SLOTS) {
      int index = indexOf(slot);
      event.nextInSlot = wheel[index];
      wheel[index] = event;
      occupied.set(index);
    } else {
      distant.add(event);
    }
  }

  /** Removes the earliest event, unless it comes after the limit. */
  @Nullable Event poll(long limitNanos) {
    if (due.isEmpty()) turn();
    Event first = due.peek();
    return first == null || first.atNanos > limitNanos ? null : due.poll();
  }

  private void turn() {
    long slot = nextSlotInWheel();
    if (!distant.isEmpty()) slot = Math.min(slot, slotOf(distant.peek()));
    if (slot == Long.MAX_VALUE) return;

    currentSlot = slot;
    while (!distant.isEmpty() && slotOf(distant.peek()) == slot) due.add(distant.poll());
    int index = indexOf(slot);
    for (Event event = wheel[index]; event != null; ) {
      Event next = event.nextInSlot;
      event.nextInSlot = null;
      due.add(event);
      event = next;
    }
    wheel[index] = null;
    occupied.clear(index);
  }

  private long nextSlotInWheel() {
    int from = indexOf(currentSlot);
    int index = occupied.nextSetBit(from);
    if (index == SLOTS) index = occupied.nextSetBit(0);
    return index == SLOTS ? Long.MAX_VALUE : currentSlot + indexOf(index - from);
  }

  private static long slotOf(Event event) {
    return event.atNanos >> SLOT_NANOS_LOG2;
  }

  private static int indexOf(long slot) {
    return (int) (slot & (SLOTS - 1));
  }
}
