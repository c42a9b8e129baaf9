package dev.escrow.node.wan;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Has a link's next packet leave before its heartbeat is due, if someone waits for it. */
public final class Pacer {
  public static final long HEARTBEAT_NANOS = Millis.toNanos(40);

  /** The pause while a site is in doubt, when news of it must survive the loss of a few packets. */
  static final long FAST_HEARTBEAT_NANOS = Millis.toNanos(20);

  /** A packet's headers outweigh its messages, so a busy link gathers them for this long. */
  private static final long HURRY_GAP_NANOS = Millis.toNanos(15);

  /** It gathers them for as little as this when a request is close to its limit. */
  private static final long RUSH_GAP_NANOS = Millis.toNanos(3);

  private final Loop loop;
  private final LongSupplier leastGapNanos;
  private final LongConsumer send;
  private long hurriedNanos;
  private boolean scheduled;
  private long dueNanos;
  private boolean stopped;

  /**
   * @param leastGapNanos for how long even the most pressing messages may be gathered
   */
  Pacer(Loop loop, LongSupplier leastGapNanos, LongConsumer send) {
    this.leastGapNanos = leastGapNanos;
    this.loop = loop;
    this.send = send;
    hurriedNanos = loop.nanos() - HEARTBEAT_NANOS;
  }

  /** Any packet takes the place of the one that was scheduled. */
  void sent() {
    scheduled = false;
  }

  void hurry() {
    sendWithin(HURRY_GAP_NANOS);
  }

  void rush() {
    sendWithin(RUSH_GAP_NANOS);
  }

  void sendWithin(long spareNanos) {
    long now = loop.nanos();
    long gapNanos =
        Math.max(
            leastGapNanos.getAsLong(), Math.clamp(spareNanos, RUSH_GAP_NANOS, HURRY_GAP_NANOS));
    long waitNanos = Math.max(0, hurriedNanos + gapNanos - now);
    if (scheduled && dueNanos - now <= waitNanos) {
      return;
    }
    scheduled = true;
    dueNanos = now + waitNanos;
    Runnable task = () -> sendIfStillDue(now + waitNanos);
    if (waitNanos > 0) {
      loop.schedule(waitNanos, task);
    } else {
      loop.execute(task);
    }
  }

  void stop() {
    stopped = true;
  }

  private void sendIfStillDue(long wasDueNanos) {
    if (scheduled && dueNanos == wasDueNanos && !stopped) {
      long now = loop.nanos();
      // A quiet link has a packet in hand, so that two in a row need not wait.
      long gapNanos = Math.max(leastGapNanos.getAsLong(), HURRY_GAP_NANOS);
      hurriedNanos = now - Math.clamp(now - hurriedNanos - gapNanos, 0, gapNanos);
      send.accept(now);
    }
  }
}
