package dev.escrow.raft.model;

/**
 * When a log that several leaders share makes its entries, by this node's clock.
 *
 * @param slotNanos any one of the moments at which a record should leave. They are a gap apart
 */
public record Cadence(long gapNanos, long slotNanos) {
  /** The slot after the one to which this moment is nearest. */
  public long slotAfter(long nanos) {
    long fromNanos = nanos + gapNanos / 2;
    return fromNanos + gapNanos - Math.floorMod(fromNanos - slotNanos, gapNanos);
  }
}
