package dev.escrow.node;

import dev.escrow.host.Loop;

/**
 * When a leader's next entry may begin. However little it holds, an entry costs every node a sync
 * and some packets, so entries that followed each other at once would use up the machine.
 *
 * <p>The gap is therefore as long as the processors need to idle for {@link #REST_NANOS} in all. It
 * widens with whatever keeps them busy, and so leaves room for bursts. A node with processors to
 * spare keeps a short, fixed gap instead.
 */
final class EntryGap {
  private static final long REST_NANOS = Millis.toNanos(3);
  private static final long LONGEST_NANOS = Millis.toNanos(12);
  private static final long BRISK_NANOS_PER_NODE = 80_000;

  private final Loop loop;
  private final int nodes;
  private long nanos;
  private long dueNanos;

  EntryGap(Loop loop, int nodes) {
    this.loop = loop;
    this.nodes = nodes;
    dueNanos = loop.nanos();
  }

  long nanos() {
    return nanos;
  }

  long dueNanos() {
    return dueNanos;
  }

  /** An entry that is a little late does not delay the next, since followers time calls by it. */
  void entryBegan(long nowNanos) {
    nanos =
        loop.hasSpareProcessors()
            ? BRISK_NANOS_PER_NODE * nodes
            : (long) Math.min(REST_NANOS / loop.idleProcessors(), (double) LONGEST_NANOS);
    long lateNanos = nowNanos - dueNanos;
    dueNanos = nanos + (lateNanos >= 0 && lateNanos < nanos / 2 ? dueNanos : nowNanos);
  }
}
