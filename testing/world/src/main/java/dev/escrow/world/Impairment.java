package dev.escrow.world;

import dev.escrow.host.NodeId;
import java.util.function.BiPredicate;

/** What is wrong with the network, and in which directions. */
record Impairment(BiPredicate<NodeId, NodeId> directions, Kind kind) {
  sealed interface Kind {}

  record Cut() implements Kind {}

  record Degraded(long delayNanos, double loss) implements Kind {}

  static final class Bottleneck implements Kind {
    private static final long MAX_QUEUE_NANOS = 2_000_000_000L;

    private final long bytesPerSecond;
    private long freeAtNanos;

    Bottleneck(long bytesPerSecond) {
      this.bytesPerSecond = bytesPerSecond;
    }

    boolean isFull(long nowNanos) {
      return freeAtNanos - nowNanos > MAX_QUEUE_NANOS;
    }

    /** Queues the bytes, and returns how long they take to get through. */
    long pass(long nowNanos, long bytes) {
      freeAtNanos = Math.max(freeAtNanos, nowNanos) + bytes * 1_000_000_000L / bytesPerSecond;
      return freeAtNanos - nowNanos;
    }
  }
}
