package dev.escrow.node.status;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;

/** A node's tick, which dozes while there is nothing to do, and tells when the node was paused. */
public final class Ticker {
  /** A tick that is this late shows that the node was not running. */
  public static final long PAUSE_NANOS = Millis.toNanos(200);

  /** One that is this late has used up most of a caller's slack. */
  private static final long STALL_NANOS = Millis.toNanos(30);

  private final Loop loop;
  private final Counters counters;
  private final Runnable tick;
  private long ticksSet;
  private long dueNanos;
  private boolean resuming;
  private boolean dozing;

  public Ticker(Loop loop, Counters counters, Runnable tick) {
    this.loop = loop;
    this.counters = counters;
    this.tick = tick;
    dueNanos = loop.nanos();
  }

  /** Takes the place of any tick that is set already. */
  public void set(long wantedNanos) {
    long lateNanos = loop.nanos() - dueNanos;
    if (lateNanos >= STALL_NANOS) {
      counters.stalledMillis += lateNanos / Millis.toNanos(1);
    }
    resuming = isOverdue();
    long delayNanos = resuming ? Timing.TICK_NANOS : wantedNanos;
    dozing = delayNanos > Timing.TICK_NANOS;
    dueNanos = loop.nanos() + delayNanos;
    long number = ++ticksSet;
    loop.schedule(
        delayNanos,
        () -> {
          if (number == ticksSet) {
            tick.run();
          }
        });
  }

  public void wake() {
    if (dozing) {
      set(Timing.TICK_NANOS);
    }
  }

  /**
   * Whether what the node reads now may have lain in its sockets through a pause. The loop reads
   * them between two ticks, however long the first takes.
   */
  public boolean justResumed() {
    return isOverdue() || resuming;
  }

  private boolean isOverdue() {
    return loop.nanos() - dueNanos >= PAUSE_NANOS;
  }
}
