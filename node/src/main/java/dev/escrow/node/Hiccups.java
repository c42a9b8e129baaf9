package dev.escrow.node;

import static dev.escrow.node.Reachability.later;

import dev.escrow.core.Topology;
import dev.escrow.core.bytes.Encoder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Knows when any link between sites last broke or healed, however briefly. A request that this has
 * held up must still be answered in 500 ms. One that a link's added delay holds up has longer, and
 * is better left to wait.
 *
 * <p>Both begin as a gap in the heartbeats. After a break they come on time again, and after a step
 * in delay they stay as much behind as the gap was long. A gap in which either leader was not
 * running is neither.
 */
final class Hiccups {
  private static final long GAP_NANOS = Millis.toNanos(50);

  /**
   * A shorter gap may be only the wait for a heartbeat, and at each end a pause too brief to count.
   */
  private static final long BREAK_NANOS = Millis.toNanos(80);

  /** What a gap owes to the usual pause between two heartbeats. */
  private static final long PAUSE_NANOS = Millis.toNanos(40);

  /** Packets that were held back come all at once, so the next to tell anything is this late. */
  private static final long BURST_NANOS = Millis.toNanos(10);

  /** The second that the contract gives a link to recover, less a connection's time to resume. */
  private static final long RECOVERY_NANOS = Millis.toNanos(750);

  /**
   * By then the longest link has been there and back, so a call that is made later leaves at once.
   */
  private static final long RESUMING_NANOS = Millis.toNanos(400);

  /** One byte of these tells of any hiccup that can still matter. */
  private static final long UNIT_NANOS = Millis.toNanos(20);

  static final int MAX_UNITS = 127;

  /**
   * A short gap is nearly always a busy leader's, and holds nothing up. So until it proves to be a
   * break, a request may use up its slack in waiting.
   */
  static final long DOUBT_NANOS = Millis.toNanos(25);

  /** The link from one site. Its times are those at which the news arrived here. */
  private static final class Link {
    final long oneWayNanos;
    long heardNanos;

    /** To a new leader, a link that has long been cut or slow is no news. */
    boolean everHeard;

    long reign;
    long clockNanos;
    long transitNanos;

    /** When a link to that site last broke, as it tells. */
    long reportedNanos;

    /** The last gap, until it is known what it was. */
    long gapNanos;

    long gapEndNanos;
    long transitBeforeGapNanos;

    Link(long oneWayNanos, long nowNanos) {
      this.oneWayNanos = oneWayNanos;
      heardNanos = nowNanos + 2 * oneWayNanos + Reachability.FINDING_NANOS;
      reportedNanos = nowNanos - MAX_UNITS * UNIT_NANOS;
    }

    /** The length of a gap that may yet prove a break, or none. */
    long doubtfulGapNanos(long nowNanos) {
      return Math.max(gapNanos, everHeard ? nowNanos - heardNanos : 0);
    }
  }

  private final List<Link> links;
  private long ranNanos;
  private long runningSinceNanos;

  /** When a link was last known to be broken. */
  private long brokeNanos;

  Hiccups(Topology topology, int self, long nowNanos) {
    ranNanos = nowNanos;
    runningSinceNanos = nowNanos;
    brokeNanos = nowNanos - MAX_UNITS * UNIT_NANOS;
    links =
        IntStream.range(0, topology.size())
            .mapToObj(
                site -> new Link(Millis.toNanos(topology.rttMillis(self, site)) / 2, nowNanos))
            .toList();
  }

  void brief(Encoder out, long nowNanos) {
    out.signed(lastBreakNanos(Reachability.SILENT_AFTER_NANOS, nowNanos) - nowNanos);
  }

  void takeBriefing(Briefing briefing) {
    brokeNanos = briefing.time();
  }

  /** The two clocks differ by a constant, so only a change in the time of transit means much. */
  void heardDirectly(int site, Packet packet, long nowNanos) {
    Link link = links.get(site);
    if (packet.reign() == link.reign && packet.clockNanos() - link.clockNanos <= 0) {
      return;
    }
    boolean newLeader = packet.reign() != link.reign;
    if (newLeader) {
      link.gapNanos = 0; // The two leaders' clocks cannot be compared.
    }
    link.reign = packet.reign();
    link.clockNanos = packet.clockNanos();
    long transitNanos = nowNanos - packet.clockNanos();
    if (link.gapNanos > 0 && nowNanos - link.gapEndNanos >= BURST_NANOS) {
      if (Math.abs(transitNanos - link.transitBeforeGapNanos - link.gapNanos) > PAUSE_NANOS) {
        brokeNanos = later(brokeNanos, link.gapEndNanos - link.oneWayNanos);
      }
      link.gapNanos = 0;
    }
    long bothRanNanos = Math.min(packet.running(), running(nowNanos)) * UNIT_NANOS;
    // A new leader goes unheard until it has connected, and the contract gives it time for that.
    // And a machine that is busy enough to pause leaves short gaps between its pauses too.
    boolean explicable = newLeader || nowNanos - link.heardNanos < Reachability.SILENT_AFTER_NANOS;
    if (link.everHeard
        && nowNanos - link.heardNanos >= BREAK_NANOS
        && bothRanNanos >= (explicable ? RECOVERY_NANOS : GAP_NANOS)) {
      link.gapNanos = nowNanos - link.heardNanos;
      link.gapEndNanos = nowNanos;
      link.transitBeforeGapNanos = link.transitNanos;
    }
    link.heardNanos = later(link.heardNanos, nowNanos);
    link.everHeard = true;
    link.transitNanos = transitNanos;
  }

  /** Whether a datagram has come ahead of the packet, and by a quicker trip. */
  boolean isOvertaken(int site, Packet packet, long nowNanos) {
    Link link = links.get(site);
    return packet.reign() == link.reign
        && packet.clockNanos() - link.clockNanos < 0
        && nowNanos - packet.clockNanos() - link.transitNanos >= GAP_NANOS;
  }

  /** A break may be too brief to leave a gap, or a new leader have no packet from before it. */
  void wasBrokenAt(long nanos) {
    brokeNanos = later(brokeNanos, nanos);
  }

  /** Runs with every tick and packet. */
  void keepTime(long nowNanos) {
    long idleNanos = nowNanos - ranNanos;
    ranNanos = nowNanos;
    if (idleNanos >= GAP_NANOS / 2) {
      runningSinceNanos = nowNanos;
      for (Link link : links) {
        if (nowNanos - idleNanos - link.heardNanos < GAP_NANOS) {
          link.heardNanos = later(link.heardNanos, nowNanos);
        }
      }
    }
  }

  /** For how long this leader has run without a pause, as heartbeats tell the others. */
  int running(long nowNanos) {
    return units(nowNanos - runningSinceNanos);
  }

  /** The site is between leaders, so the gap in its heartbeats is not the link's doing. */
  void heardSpokesman(int site, long nowNanos) {
    Link link = links.get(site);
    if (nowNanos - link.heardNanos < Reachability.SILENT_AFTER_NANOS) {
      link.heardNanos = later(link.heardNanos, nowNanos);
    }
  }

  /** For how long the links to this site have not broken, as heartbeats tell the others. */
  int calm(long nowNanos) {
    return units(nowNanos - lastBreakNanos(Reachability.SILENT_AFTER_NANOS, nowNanos));
  }

  private static int units(long nanos) {
    return Math.clamp(nanos / UNIT_NANOS, 0, MAX_UNITS);
  }

  void told(int site, int calm, long nowNanos) {
    Link link = links.get(site);
    link.reportedNanos = nowNanos - calm * UNIT_NANOS - link.oneWayNanos;
  }

  /**
   * Whether any link, here or elsewhere, was broken or not yet back in use at that time or since.
   */
  boolean brokenAround(long nanos, long nowNanos) {
    return nanos - lastBreakAnywhereNanos(Reachability.SILENT_AFTER_NANOS, nowNanos)
        < RESUMING_NANOS;
  }

  /** Whether one was, a little earlier too. */
  boolean recoveringAround(long nanos, long nowNanos) {
    return nanos - lastBreakAnywhereNanos(Reachability.SILENT_AFTER_NANOS, nowNanos)
        < RECOVERY_NANOS;
  }

  /** The same, counting a short gap that has yet to be explained. */
  boolean suspectedAround(long nanos, long nowNanos) {
    return nanos - lastBreakAnywhereNanos(GAP_NANOS, nowNanos) < RECOVERY_NANOS;
  }

  private long lastBreakAnywhereNanos(long leastGapNanos, long nowNanos) {
    long lastNanos = lastBreakNanos(leastGapNanos, nowNanos);
    for (Link link : links) {
      lastNanos = later(lastNanos, link.reportedNanos);
    }
    return lastNanos;
  }

  /** A gap that is still in doubt counts as a break if it is at least so long. */
  private long lastBreakNanos(long leastGapNanos, long nowNanos) {
    long lastNanos = brokeNanos;
    for (Link link : links) {
      if (link.doubtfulGapNanos(nowNanos) >= leastGapNanos) {
        lastNanos = later(lastNanos, link.heardNanos - link.oneWayNanos);
      }
    }
    return lastNanos;
  }
}
