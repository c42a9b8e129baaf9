package dev.escrow.node.wan;

import dev.escrow.host.Loop;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import java.util.stream.IntStream;

/**
 * When a link saves packets for the sake of a large site's busy leader at either end, and how long
 * it may gather messages to do so.
 *
 * <p>The promised waits allow for each site's longest link. A shorter link spends part of the
 * difference, and is then still no slower than that one. See journal/the-leaders-packets.md.
 */
record Thrift(boolean ownSiteIsLarge, boolean farSiteIsLarge, boolean isDivided, long gapNanos) {
  private static final int LARGE_SITE_NODES = 8;
  private static final double BUSY_IDLE_PROCESSORS = 0.5;

  /** A primary among many sites needs nearly half of a small machine at any load. */
  private static final double PRIMARYS_BUSY_IDLE_PROCESSORS = 0.75;

  /** A heartbeat leaves soon after this in any case. */
  private static final long LONGEST_GAP_MILLIS = 30;

  /** A request may cross a link twice in each direction. */
  private static final int CROSSINGS = 4;

  static Thrift of(Cluster cluster, int own, int far) {
    Topology topology = cluster.topology();
    long spareMillis =
        Math.min(longestMillis(topology, own), longestMillis(topology, far))
            - topology.rttMillis(own, far);
    return new Thrift(
        cluster.members().get(own).size() >= LARGE_SITE_NODES,
        cluster.members().get(far).size() >= LARGE_SITE_NODES,
        cluster.parts() > 1,
        Millis.toNanos(Math.clamp(spareMillis / CROSSINGS, 0, LONGEST_GAP_MILLIS)));
  }

  private static long longestMillis(Topology topology, int site) {
    return IntStream.range(0, topology.size())
        .mapToLong(other -> topology.rttMillis(site, other))
        .max()
        .orElseThrow();
  }

  boolean isNeeded(Loop loop, double farIdleProcessors) {
    double busyIdleProcessors = isDivided ? PRIMARYS_BUSY_IDLE_PROCESSORS : BUSY_IDLE_PROCESSORS;
    return (farSiteIsLarge && farIdleProcessors < busyIdleProcessors)
        || (ownSiteIsLarge && loop.idleProcessors() < busyIdleProcessors);
  }
}
