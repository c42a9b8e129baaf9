package dev.escrow.node.leader;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import dev.escrow.raft.model.Cadence;

/**
 * When a leader's next entry may begin. However little it holds, an entry costs every node a sync
 * and some packets, so entries that followed each other at once would use up the machine.
 *
 * <p>The gap is therefore as long as the processors need to idle for {@link #REST_NANOS} in all. It
 * widens with whatever keeps them busy, and so leaves room for bursts. A node with processors to
 * spare keeps a short, fixed gap instead, and a part's primary {@linkplain #keep keeps} its site's.
 */
public final class EntryGap {
  private static final long REST_NANOS = Millis.toNanos(3);

  /** A burst finds the gap as it was before, since idleness is known only a moment later. */
  private static final long SHORTEST_NANOS = Millis.toNanos(2);

  /** A request that needs other sites waits for several entries, so the gap has a limit. */
  private static final long LONGEST_NANOS = Millis.toNanos(8);

  /** A longer gap would save a small site little: see journal/where-the-peak-goes.md. */
  private static final long SMALL_SITES_LONGEST_NANOS = Millis.toNanos(4);

  /** A leader that is nearly full goes up to twice as far as its limit, to get this much rest. */
  private static final long LEAST_REST_NANOS = Millis.toNanos(1);

  private static final double THRIFTY_IDLE_PROCESSORS = 0.9;
  private static final int LARGE_SITE_NODES = 8;
  private static final long BRISK_NANOS_PER_NODE = 80_000;

  /** Just under the gap between a client's batches, so that a lone client's calls wait for none. */
  private static final long SHORTEST_BRISK_NANOS = 900_000;

  private final Loop loop;
  private final int nodes;
  private long nanos;
  private boolean isThrifty;
  private boolean isShared;
  private long dueNanos;

  EntryGap(Loop loop, int nodes) {
    this.loop = loop;
    this.nodes = nodes;
    dueNanos = loop.nanos();
  }

  public long nanos() {
    return nanos;
  }

  public long dueNanos() {
    return dueNanos;
  }

  /**
   * A large site's commit is mostly travel through its relays, which calls need not sit out. A
   * shared log's has twice the hops.
   */
  int mostInFlight() {
    return !isLarge() ? 1 : isShared ? 6 : 3;
  }

  /** Whether a small site is so short of processor time that it should save wakings and packets. */
  boolean isThrifty() {
    return isThrifty;
  }

  private boolean isLarge() {
    return nodes >= LARGE_SITE_NODES;
  }

  private long restfulNanos(double idleProcessors) {
    long limitNanos = isLarge() ? LONGEST_NANOS : SMALL_SITES_LONGEST_NANOS;
    long longestNanos =
        Math.clamp((long) (LEAST_REST_NANOS / idleProcessors), limitNanos, 2 * limitNanos);
    return Math.clamp((long) (REST_NANOS / idleProcessors), SHORTEST_NANOS, longestNanos);
  }

  /** Takes the place of {@link #entryBegan} in a log that other leaders share. */
  void keep(Cadence cadence, long nowNanos) {
    isShared = true;
    nanos = cadence.gapNanos();
    dueNanos = cadence.slotAfter(nowNanos);
  }

  /** An entry that is a little late does not delay the next, since followers time calls by it. */
  void entryBegan(long nowNanos) {
    if (loop.hasSpareProcessors()) {
      nanos = Math.max(SHORTEST_BRISK_NANOS, BRISK_NANOS_PER_NODE * nodes);
    } else {
      double idleProcessors = loop.idleProcessors();
      nanos = restfulNanos(idleProcessors);
      isThrifty = !isLarge() && idleProcessors < THRIFTY_IDLE_PROCESSORS;
    }
    long lateNanos = nowNanos - dueNanos;
    dueNanos = nanos + (lateNanos >= 0 && lateNanos < nanos / 2 ? dueNanos : nowNanos);
  }
}
