package dev.escrow.node;

import dev.escrow.core.Lane;

/** How much a {@link LaneSender} may have on its way, and in what pieces. */
sealed interface Window {
  int bytes();

  int frameBytes();

  /** A frame has arrived, which left with so many bytes on their way, its own included. */
  default void arrived(int inFlightBytes, boolean alone, long tookNanos, long nowNanos) {}

  default void forgetIfStale(long nowNanos) {}

  record Fixed(int bytes, int frameBytes) implements Window {}

  /**
   * Keeps a short queue on a link of any speed, by the delay that its frames meet (as LEDBAT does,
   * RFC 6817). It starts small, since a queue cannot be taken back, and doubles with each round
   * trip that finds none.
   */
  final class Probing implements Window {
    private static final int FIRST_BYTES = 8 << 10;
    private static final int MIN_FRAME_BYTES = 2 << 10;
    private static final int MAX_FRAME_BYTES = 64 << 10;

    /** A link is silent while a frame crosses it, so none may take much longer than a heartbeat. */
    private static final long FRAME_NANOS = Millis.toNanos(30);

    /** The word that a frame has arrived waits for a heartbeat, so this much is no queue. */
    private static final long NOISE_NANOS = Millis.toNanos(40);

    private static final long QUEUE_NANOS = Millis.toNanos(100);

    /** After a cut or a lull this long, it may be another link. */
    private static final long GAP_NANOS = Millis.toNanos(1_000);

    private final Lane lane;
    private int bytes = FIRST_BYTES;
    private long fastestNanos = GAP_NANOS;
    private long arrivedNanos;

    Probing(Lane lane) {
      this.lane = lane;
    }

    /** Both lanes share a connection, and it is the IDs that give way. */
    @Override
    public int bytes() {
      return lane == Lane.URGENT ? Integer.MAX_VALUE : bytes;
    }

    @Override
    public void forgetIfStale(long nowNanos) {
      if (nowNanos - arrivedNanos > fastestNanos + GAP_NANOS) {
        bytes = Math.min(bytes, FIRST_BYTES);
      }
    }

    @Override
    public int frameBytes() {
      long share = bytes * FRAME_NANOS / (fastestNanos + QUEUE_NANOS);
      return Math.clamp(share, MIN_FRAME_BYTES, MAX_FRAME_BYTES);
    }

    /** A frame sent {@code alone} queued behind no other, so it shows what the route takes now. */
    @Override
    public void arrived(int inFlightBytes, boolean alone, long tookNanos, long nowNanos) {
      arrivedNanos = nowNanos;
      fastestNanos = alone ? tookNanos : Math.min(fastestNanos, tookNanos);
      long queueNanos = tookNanos - fastestNanos;
      if (queueNanos < NOISE_NANOS) {
        bytes = Math.clamp(2L * inFlightBytes, bytes, LaneSender.MAX_UNAPPLIED_BYTES);
      } else if (queueNanos > QUEUE_NANOS) {
        long fittingBytes = inFlightBytes * (fastestNanos + QUEUE_NANOS) / tookNanos;
        bytes = Math.clamp(fittingBytes, MIN_FRAME_BYTES, bytes);
      }
    }
  }
}
