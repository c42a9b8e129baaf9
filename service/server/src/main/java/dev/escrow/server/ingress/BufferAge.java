package dev.escrow.server.ingress;

import java.util.ArrayDeque;

/**
 * Dates what is taken from buffers that may never be found empty. They hold only so many bytes, so
 * a call came after the calls that far ahead of it were taken.
 */
public final class BufferAge {
  private static final int MARKS = 64;

  /** No more than so many bytes had been taken by then. */
  private record Mark(long bytes, long nanos) {}

  private final int capacityBytes;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private long takenBytes;

  public BufferAge(int capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public void take(long bytes) {
    takenBytes += bytes;
  }

  /** Notes that a message has been taken, and improves on the earliest that it can have come. */
  public long earliestOfTaken(long earliestNanos, long nowNanos) {
    long latestNanos = earliestNanos;
    while (!marks.isEmpty() && takenBytes - marks.getFirst().bytes > capacityBytes) {
      long markNanos = marks.removeFirst().nanos;
      latestNanos = markNanos - latestNanos > 0 ? markNanos : latestNanos;
    }
    if (marks.isEmpty() || takenBytes - marks.getLast().bytes >= capacityBytes / MARKS) {
      marks.add(new Mark(takenBytes, nowNanos));
    }
    return latestNanos;
  }
}
