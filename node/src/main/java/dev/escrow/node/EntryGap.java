package dev.escrow.node;

/**
 * How far apart entries begin. However little it holds, an entry costs every node a sync, some
 * packets and as many wake-ups, and entries that follow at once take whatever time the machines
 * have. A burst then finds none to spare.
 *
 * <p>So large sites make fewer. And commits that take longer than they can show that processors or
 * disks have queues, as in TCP Vegas. Entries then stand further apart, which shortens the queues.
 *
 * <p>A large site's leader that has links to keep too has less time for entries, so each link lets
 * them stand further apart, and makes them wait for more requests.
 *
 * <p>Processors that would only idle are better spent on short waits, so a node with some to spare
 * keeps a small, fixed gap.
 */
final class EntryGap {
  private static final long NANOS_PER_NODE = 300_000;
  private static final long BRISK_NANOS_PER_NODE = 80_000;
  private static final long SHORTEST_NANOS = Millis.toNanos(2);
  private static final long LARGE_SITE_NANOS = Millis.toNanos(6);
  private static final long LONGEST_NANOS = Millis.toNanos(8);
  private static final long NANOS_PER_LINK = 700_000;
  private static final int REST_PER_QUEUEING = 4;
  private static final int SMOOTHED_ENTRIES = 8;

  /** This many cost more than their entry does, so little is saved by waiting for more. */
  private static final int WORTHY_REQUESTS = 512;

  private static final int WORTHY_REQUESTS_PER_LINK = 128;
  private static final int OVERLAPPING_REQUESTS = 128;

  private final boolean large;
  private final long calmNanos;
  private final long longestNanos;
  private final int worthyRequests;
  private long fastestNanos = Long.MAX_VALUE;
  private long queueingNanos;
  private long nanos;

  EntryGap(int nodes, int links, boolean spareProcessors) {
    calmNanos =
        spareProcessors
            ? Math.min(BRISK_NANOS_PER_NODE * nodes, LARGE_SITE_NANOS)
            : Math.clamp(NANOS_PER_NODE * nodes, SHORTEST_NANOS, LARGE_SITE_NANOS);
    large = NANOS_PER_NODE * nodes >= LARGE_SITE_NANOS;
    int burdens = large ? links : 0;
    longestNanos = spareProcessors ? calmNanos : LONGEST_NANOS + burdens * NANOS_PER_LINK;
    worthyRequests = WORTHY_REQUESTS + burdens * WORTHY_REQUESTS_PER_LINK;
    nanos = calmNanos;
  }

  long nanos() {
    return nanos;
  }

  /**
   * Whether so many requests should have an entry while the last is still out. A large site's
   * commit is mostly travel through its relays, which they need not sit out.
   */
  boolean overlaps(int requests) {
    return large && requests >= OVERLAPPING_REQUESTS;
  }

  void committed(int requests, long tookNanos) {
    fastestNanos = Math.min(fastestNanos, tookNanos);
    long excessNanos = Math.min(tookNanos - fastestNanos, LONGEST_NANOS);
    queueingNanos += (excessNanos - queueingNanos) / SMOOTHED_ENTRIES;
    long restedNanos = calmNanos + REST_PER_QUEUEING * queueingNanos;
    long worthyNanos = nanos * worthyRequests / Math.max(1, requests);
    nanos = Math.clamp(Math.min(restedNanos, worthyNanos), calmNanos, longestNanos);
  }
}
