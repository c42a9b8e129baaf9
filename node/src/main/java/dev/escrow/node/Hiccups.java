package dev.escrow.node;

import static dev.escrow.node.Reachability.later;

import dev.escrow.core.Topology;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Knows when any link between sites last broke or healed, however briefly. A request that this has
 * held up must still be answered in 500 ms. One that a link's added delay holds up has longer, and
 * is better left to wait.
 *
 * <p>Both begin as a gap in the heartbeats. After a break they come on time again, and after a step
 * in delay they stay as much behind as the gap was long.
 */
final class Hiccups {
  private static final long GAP_NANOS = Millis.toNanos(50);

  /** What a gap owes to the usual pause between two heartbeats. */
  private static final long PAUSE_NANOS = Millis.toNanos(40);

  /** Packets that were held back come all at once, so the next to tell anything is this late. */
  private static final long BURST_NANOS = Millis.toNanos(10);

  /** The second that the contract gives a link to recover, less a connection's time to resume. */
  private static final long RECOVERY_NANOS = Millis.toNanos(750);

  /** One byte of these tells of any hiccup that can still matter. */
  private static final long CALM_UNIT_NANOS = Millis.toNanos(20);

  static final int MAX_CALM = 127;

  /** The link from one site. Its times are those at which the news arrived here. */
  private static final class Link {
    final long oneWayNanos;
    long heardNanos;

    /** To a new leader, a link that has long been cut or slow is no news. */
    boolean everHeard;

    long transitNanos;
    long healedNanos;
    long reportedNanos;

    /** The last gap, until it is known what it was. */
    long gapNanos;

    long gapEndNanos;
    long transitBeforeGapNanos;

    Link(long oneWayNanos, long nowNanos) {
      this.oneWayNanos = oneWayNanos;
      heardNanos = nowNanos + 2 * oneWayNanos + Reachability.FINDING_NANOS;
      healedNanos = nowNanos - MAX_CALM * CALM_UNIT_NANOS;
      reportedNanos = healedNanos;
    }

    long lastHiccupNanos(long nowNanos) {
      boolean inDoubt = gapNanos > 0 || (everHeard && nowNanos - heardNanos >= GAP_NANOS);
      return (inDoubt ? heardNanos : healedNanos) - oneWayNanos;
    }
  }

  private final int self;
  private final List<Link> links;

  Hiccups(Topology topology, int self, long nowNanos) {
    this.self = self;
    links =
        IntStream.range(0, topology.size())
            .mapToObj(
                site -> new Link(Millis.toNanos(topology.rttMillis(self, site)) / 2, nowNanos))
            .toList();
  }

  /** The two clocks differ by a constant, so only a change in the time of transit means much. */
  void heardDirectly(int site, long theirClockNanos, long nowNanos) {
    Link link = links.get(site);
    long transitNanos = nowNanos - theirClockNanos;
    if (link.gapNanos > 0 && nowNanos - link.gapEndNanos >= BURST_NANOS) {
      if (Math.abs(transitNanos - link.transitBeforeGapNanos - link.gapNanos) > PAUSE_NANOS) {
        link.healedNanos = link.gapEndNanos;
      }
      link.gapNanos = 0;
    }
    if (link.everHeard && nowNanos - link.heardNanos >= GAP_NANOS) {
      link.gapNanos = nowNanos - link.heardNanos;
      link.gapEndNanos = nowNanos;
      link.transitBeforeGapNanos = link.transitNanos;
    }
    link.heardNanos = later(link.heardNanos, nowNanos);
    link.everHeard = true;
    link.transitNanos = transitNanos;
  }

  /** The site is between leaders, so the gap in its heartbeats is not the link's doing. */
  void heardSpokesman(int site, long nowNanos) {
    Link link = links.get(site);
    if (nowNanos - link.heardNanos < Reachability.SILENT_AFTER_NANOS) {
      link.heardNanos = later(link.heardNanos, nowNanos);
    }
  }

  /** For how long the links to this site have had no hiccup, as heartbeats tell the others. */
  int calm(long nowNanos) {
    long calmNanos = Long.MAX_VALUE;
    for (int site = 0; site < links.size(); site++) {
      if (site != self) {
        calmNanos = Math.min(calmNanos, nowNanos - links.get(site).lastHiccupNanos(nowNanos));
      }
    }
    return Math.clamp(calmNanos / CALM_UNIT_NANOS, 0, MAX_CALM);
  }

  void told(int site, int calm, long nowNanos) {
    links.get(site).reportedNanos = nowNanos - calm * CALM_UNIT_NANOS;
  }

  /** Whether any link, here or elsewhere, has had one since shortly before that time. */
  boolean anyAround(long nanos, long nowNanos) {
    long lastNanos = nowNanos - calm(nowNanos) * CALM_UNIT_NANOS;
    for (Link link : links) {
      lastNanos = later(lastNanos, link.reportedNanos - link.oneWayNanos);
    }
    return nanos - lastNanos < RECOVERY_NANOS;
  }
}
