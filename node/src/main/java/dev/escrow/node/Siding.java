package dev.escrow.node;

import dev.escrow.core.Frame;
import java.util.function.Consumer;

/**
 * Takes a backlog of IDs off a link's connection. TCP needs several round trips to speed up, and
 * would hold heartbeats and calls behind the IDs for each of them. A trickle stays on the main
 * line, where it costs no packets.
 */
final class Siding {
  /** The siding is left once the IDs have not had to wait for so long. */
  private static final long CLEAR_NANOS = Millis.toNanos(1_000);

  /** Heartbeats overtake it while it connects and speeds up. By more than this, a frame is lost. */
  private static final long LAG_NANOS = Millis.toNanos(1_500);

  private final LaneSender ids;
  private boolean inUse;
  private long queuedNanos;

  Siding(LaneSender ids) {
    this.ids = ids;
  }

  boolean carries(LaneSender lane) {
    return inUse && lane.equals(ids);
  }

  /** Follows each sending on the main line. That gets the IDs back once none can be overtaken. */
  void send(boolean usable, Consumer<Frame> sender, long nowNanos) {
    if (ids.isHeldBack()) {
      queuedNanos = nowNanos;
      inUse = true;
    }
    boolean needed = nowNanos - queuedNanos < CLEAR_NANOS;
    inUse &= usable && (needed || ids.inFlightBytes() > 0);
    while (inUse && needed && ids.hasMore()) {
      sender.accept(ids.nextFrame(nowNanos));
    }
  }

  void echoedOnMainLine(long sentNanos) {
    var _ = ids.rewindIfOvertaken(sentNanos - LAG_NANOS);
  }
}
