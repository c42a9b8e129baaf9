package dev.escrow.simulator;

import dev.escrow.world.World;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Advances something that has no clock of its own, whenever it says that it is due. */
final class Alarm {
  private final World world;
  private final LongSupplier nextDueNanos;
  private final LongConsumer advance;
  private long setForNanos = Long.MAX_VALUE;

  Alarm(World world, LongSupplier nextDueNanos, LongConsumer advance) {
    this.world = world;
    this.nextDueNanos = nextDueNanos;
    this.advance = advance;
  }

  /** Call this whenever the due time may have come forward. */
  void set() {
    long dueNanos = Math.max(nextDueNanos.getAsLong(), world.nanos());
    if (dueNanos < setForNanos) {
      setForNanos = dueNanos;
      world.schedule(dueNanos - world.nanos(), () -> ring(dueNanos));
    }
  }

  /** It never rings again. */
  void cancel() {
    setForNanos = Long.MIN_VALUE;
  }

  private void ring(long dueNanos) {
    if (dueNanos != setForNanos) return;
    advance.accept(dueNanos);
    setForNanos = Long.MAX_VALUE;
    set();
  }
}
