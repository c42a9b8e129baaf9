package dev.escrow.world;

import org.jspecify.annotations.Nullable;

/** Something that happens at one instant. Events of the same instant keep their order of making. */
abstract class Event {
  long atNanos;
  long sequence;
  @Nullable Event nextInSlot;

  abstract void happen();

  final int compareWith(Event other) {
    int order = Long.compare(atNanos, other.atNanos);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }
}
