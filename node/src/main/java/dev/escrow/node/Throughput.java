package dev.escrow.node;

/**
 * What a lane's receipts say of its link: how much it has lately carried, and whether it is full.
 */
final class Throughput {
  private static final long SPAN_NANOS = Millis.toNanos(500);

  /** So long without a receipt is a cut or a lull, which must not be taken for a slow link. */
  private static final long GAP_NANOS = Millis.toNanos(1_000);

  /** Receipts wait for a heartbeat and for an entry, so they vary by half of this anyway. */
  private static final long QUEUE_NANOS = Millis.toNanos(150);

  /** It lets the fastest trip follow a route that has grown longer. */
  private static final long CREEP_NANOS = Millis.toNanos(1);

  private long fastestNanos = Millis.toNanos(1_000);
  private double bytesPerNano;
  private long spanStartNanos;
  private long confirmedNanos;
  private long spanBytes;
  private boolean queuedAllSpan;
  private boolean full;

  /** A frame sent {@code alone} queued behind no other, so it shows what the route takes now. */
  void confirmed(int bytes, boolean alone, long tookNanos, long nowNanos) {
    fastestNanos = alone ? tookNanos : Math.min(fastestNanos, tookNanos);
    if (nowNanos - confirmedNanos > GAP_NANOS) {
      spanBytes = 0;
      queuedAllSpan = false;
      full = false;
    }
    confirmedNanos = nowNanos;
    long spanNanos = nowNanos - spanStartNanos;
    if (spanBytes == 0 || spanNanos >= SPAN_NANOS) {
      bytesPerNano = spanBytes == 0 ? 0 : (double) spanBytes / (double) spanNanos;
      full |= queuedAllSpan;
      queuedAllSpan = true;
      fastestNanos += CREEP_NANOS;
      spanStartNanos = nowNanos;
      spanBytes = 0;
    }
    spanBytes += bytes;
    queuedAllSpan &= tookNanos > fastestNanos + QUEUE_NANOS;
  }

  /** Whether the link has been found too slow for a backlog that has not yet cleared. */
  boolean full() {
    return full;
  }

  void backlogCleared() {
    full = false;
  }

  /** What the link has shown that it can carry in this time. */
  long bytesIn(long nanos) {
    return (long) (bytesPerNano * (double) nanos);
  }

  long fastestNanos() {
    return fastestNanos;
  }
}
