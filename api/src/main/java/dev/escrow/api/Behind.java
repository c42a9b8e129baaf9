package dev.escrow.api;

/** How long a node's calls of each {@link Priority} wait for their turn. It steers the windows. */
public record Behind(long freshNanos, long overdueNanos) {
  public static final Behind NONE = new Behind(0, 0);

  public long nanos(Priority priority) {
    return priority == Priority.FRESH ? freshNanos : overdueNanos;
  }

  public long longestNanos() {
    return Math.max(freshNanos, overdueNanos);
  }

  /** Adds the wait in a queue that both priorities share. */
  public Behind plus(long nanos) {
    return new Behind(freshNanos + nanos, overdueNanos + nanos);
  }
}
