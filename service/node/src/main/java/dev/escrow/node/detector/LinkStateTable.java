package dev.escrow.node.detector;

import static dev.escrow.node.detector.Reachability.SILENT_AFTER_NANOS;
import static dev.escrow.node.detector.Reachability.later;

import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.wire.Beacon;
import dev.escrow.node.wire.Beacon.Gap;
import dev.escrow.node.wire.Beacon.Report;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.node.wire.Packet.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Knows from beacons when each link between two sites last worked, each way. A lost packet stalls a
 * connection, sometimes for seconds, and what then arrives is old. A beacon is never held back.
 *
 * <p>Each site reports on the {@link LinkState legs} that end at it. Two sites are {@linkplain
 * #wasCut cut} apart only if there was one moment at which all {@link Routes} one way were broken.
 *
 * <p>Every node keeps one, so that a site between leaders still reports what it hears.
 */
public final class LinkStateTable {
  public static final long BEACON_NANOS = Millis.toNanos(50);

  /** By then news of a new leader has been to any site that can hear it, and its beacons back. */
  private static final long SETTLING_NANOS = Millis.toNanos(2_000);

  /** A report leaves out the links whose last beacon is no further behind than this. */
  private static final long ON_TIME_NANOS = BEACON_NANOS + Millis.toNanos(10);

  /** Two beacons whose trips seem to differ by more were timed by different nodes. */
  private static final long SAME_CLOCK_NANOS = Millis.toNanos(2_000);

  /** Two clocks drift apart by less than this, so a lag that builds up no faster is not real. */
  private static final long DRIFT_ONE_IN = 1_000;

  /** Time for each group of a busy node's listeners to get a note, and for one to be slow. */
  private static final long NOTES_LAST_NANOS = Millis.toNanos(4_000);

  private static final LinkState.Witness HERE =
      new LinkState.Witness() {
        @Override
        public long lookedNanos(long nowNanos) {
          return nowNanos;
        }

        @Override
        public long unreportedNanos(long nowNanos) {
          return 0;
        }
      };

  private static final class Site implements LinkState.Witness {
    /** When its latest report was made, and when that came. */
    long madeNanos;

    long cameNanos;

    /** From its clock to this node's, in its latest beacon. */
    long transitNanos;

    /** When that beacon came. */
    long beaconNanos;

    /** How much longer than usual its beacons take. */
    long lagNanos;

    /** Since when its beacons have said that a whole round trip adds less than that. */
    OptionalLong overratedNanos = OptionalLong.empty();

    /** How much longer than usual this node's last round trip there took, and when that ended. */
    long slowerNanos;

    long roundTripEndNanos;

    /** When its latest datagram came, with a beacon or without. */
    long datagramNanos;

    /** When each of its nodes was last said to be there while the site was busy. */
    final long[] presentNanos = new long[Cluster.MAX_NODES_PER_SITE];

    /** The same by its notes, which come over connections. */
    final long[] notedNanos = new long[Cluster.MAX_NODES_PER_SITE];

    Site(long neverNanos) {
      Arrays.fill(notedNanos, neverNanos);
      Arrays.fill(presentNanos, neverNanos);
      datagramNanos = neverNanos;
      beaconNanos = neverNanos;
      roundTripEndNanos = neverNanos;
      madeNanos = neverNanos;
      cameNanos = neverNanos;
    }

    /** A follower has no round trips of its own, with which to take the drift out of a lag. */
    void boundLag(long mostNanos, long nowNanos) {
      if (lagNanos <= mostNanos) {
        overratedNanos = OptionalLong.empty();
      } else if (overratedNanos.isEmpty()) {
        overratedNanos = OptionalLong.of(nowNanos);
      } else if (nowNanos - overratedNanos.getAsLong() >= SAME_CLOCK_NANOS) {
        // The first beacons after a jump in delay still tell of the round trips before it.
        lagNanos = mostNanos;
      }
    }

    @Override
    public long lookedNanos(long nowNanos) {
      return madeNanos;
    }

    @Override
    public long unreportedNanos(long nowNanos) {
      return nowNanos - cameNanos;
    }
  }

  private final int self;
  private final long clockAheadMillis;
  private Site[] sites = {};
  private LinkState[][] legs = {};
  private List<Routes> waysIn = List.of();
  private List<Routes> waysOut = List.of();

  /** Before then neither this node was looking, nor one that has briefed it. */
  private long startedNanos;

  /** When this site last came back from an outage. Its silence until then proves no cut. */
  private long returnedNanos;

  /** When this node last spoke for its site. */
  private long spokeNanos;

  /** Until then some site is known to be too busy to work: by its own word, and by a report. */
  private long busyUntilNanos;

  private long reportedBusyUntilNanos;

  public LinkStateTable(Topology topology, int self, RandomGenerator random, long nowNanos) {
    this.self = self;
    startedNanos = returnedNanos = nowNanos;
    spokeNanos = nowNanos - SILENT_AFTER_NANOS;
    clockAheadMillis = random.nextLong(1L << 34) - nowNanos / Millis.toNanos(1);
    long neverNanos = nowNanos - Millis.toNanos(Beacon.OLDEST_MILLIS);
    busyUntilNanos = reportedBusyUntilNanos = neverNanos;
    addSites(topology, nowNanos);
  }

  /** Adds the topology's further sites as never heard, and keeps what is known of the others. */
  public void addSites(Topology topology, long nowNanos) {
    long neverNanos = nowNanos - Millis.toNanos(Beacon.OLDEST_MILLIS);
    LinkState[][] known = legs;
    sites = Arrays.copyOf(sites, topology.size());
    legs = new LinkState[sites.length][sites.length];
    for (int to = 0; to < sites.length; to++) {
      sites[to] = to < known.length ? sites[to] : new Site(neverNanos);
      for (int from = 0; from < sites.length; from++) {
        long usualNanos = Millis.toNanos(topology.rttMillis(from, to)) / 2;
        legs[from][to] =
            Math.max(from, to) < known.length
                ? known[from][to]
                : new LinkState(witness(to), usualNanos, neverNanos);
      }
    }
    waysIn =
        IntStream.range(0, sites.length).mapToObj(from -> new Routes(legs, from, self)).toList();
    waysOut = IntStream.range(0, sites.length).mapToObj(to -> new Routes(legs, self, to)).toList();
  }

  /**
   * Whether it is proven that, at some moment in that time, no route led to the site or none led
   * from it. A proof stands until a beacon or a report says otherwise.
   */
  boolean wasCut(int site, long afterNanos, long byNanos, long nowNanos) {
    // The others also report the time for which this node's own site was down.
    long fromNanos = later(afterNanos, startedNanos);
    // Only the site can say that the way out is still cut, and a step in delay may hold that up.
    return waysIn.get(site).wereAllBroken(fromNanos, byNanos, nowNanos)
        || (hears(site, nowNanos)
            && waysOut.get(site).wereAllBroken(later(fromNanos, returnedNanos), byNanos, nowNanos));
  }

  /** Until now other sites may not have known to send their beacons here. */
  public void beginLooking(long nowNanos) {
    startedNanos = nowNanos;
  }

  public void siteReturned(long nowNanos) {
    returnedNanos = nowNanos;
  }

  /** Whether beacons are getting to the site and back now. */
  boolean connects(int site, long nowNanos) {
    return waysIn.get(site).anyWorks(nowNanos) && waysOut.get(site).anyWorks(nowNanos);
  }

  /** Whether beacons get to the site by way of that third, and not straight. */
  boolean reachesOnlyThrough(int via, int site, long nowNanos) {
    return legs[self][site].isOverdue(nowNanos)
        && !legs[self][via].isOverdue(nowNanos)
        && !legs[via][site].isOverdue(nowNanos)
        && connects(site, nowNanos);
  }

  /** Whether some site has its majority, but is too busy to answer or to relay. */
  boolean anySiteIsBusy(long nowNanos) {
    return later(busyUntilNanos, reportedBusyUntilNanos) - nowNanos > 0;
  }

  /** How much longer than usual the site's beacons now take. */
  long lagNanos(int site) {
    return sites[site].lagNanos;
  }

  /** For how long there has been no word that datagrams get straight to the site. */
  public long unconfirmedNanos(int site, long nowNanos) {
    return legs[self][site].silenceNanos(nowNanos) + sites[site].unreportedNanos(nowNanos);
  }

  /** Whether the site's reports are coming now, by any route. */
  boolean hears(int site, long nowNanos) {
    return sites[site].unreportedNanos(nowNanos) < SILENT_AFTER_NANOS;
  }

  /** Whether the latest news of the site has had to come through a third. */
  boolean hearsOnlyByDetour(int site) {
    return waysIn.get(site).onlyDetourWorks();
  }

  /** The most that any working link now adds to a round trip. A busy node adds a little too. */
  public long addedDelayNanos(long nowNanos) {
    long mostNanos = 0;
    for (int a = 0; a < sites.length; a++) {
      for (int b = 0; b < a; b++) {
        mostNanos = Math.max(mostNanos, addedDelayNanos(a, b, nowNanos));
      }
    }
    return mostNanos;
  }

  /** The same for the link between those two sites. */
  long addedDelayNanos(int a, int b, long nowNanos) {
    return addedNanos(legs[a][b], nowNanos) + addedNanos(legs[b][a], nowNanos);
  }

  private static long addedNanos(LinkState leg, long nowNanos) {
    return leg.lagNanos() > ON_TIME_NANOS && !leg.isOverdue(nowNanos) ? leg.lagNanos() : 0;
  }

  public void saw(Beacon beacon, long nowNanos) {
    Site sender = sites[beacon.from()];
    LinkState leg = legs[beacon.from()][self];
    if (beacon.isOfBusySite()) {
      sawPresence(beacon.from(), beacon.presence(), nowNanos);
      return;
    }
    long transitNanos = nowNanos - Millis.toNanos(beacon.clockMillis());
    long slowerNanos = transitNanos - sender.transitNanos;
    sender.transitNanos = transitNanos;
    if (sender.lagNanos < ON_TIME_NANOS) {
      slowerNanos -= (nowNanos - sender.beaconNanos) / DRIFT_ONE_IN;
    }
    sender.beaconNanos = nowNanos;
    if (Math.abs(slowerNanos) < SAME_CLOCK_NANOS) {
      sender.lagNanos = Math.clamp(sender.lagNanos + slowerNanos, 0, SAME_CLOCK_NANOS);
    }
    sender.boundLag(Millis.toNanos(beacon.slowerMillis()), nowNanos);
    long sentNanos = nowNanos - leg.usualNanos - sender.lagNanos;
    if (sentNanos - leg.sentNanos() < 0) {
      return; // A later beacon has overtaken it.
    }
    leg.crossed(nowNanos - Millis.toNanos(beacon.doubtMillis()), sender.lagNanos);
    for (Report report : beacon.reports()) {
      if (report.by() != self) {
        take(report, sentNanos, nowNanos);
      }
    }
  }

  private void sawPresence(int site, Beacon.Presence presence, long nowNanos) {
    long untilNanos =
        majorityNanos(sites[site].presentNanos, presence, nowNanos) + LinkState.BROKEN_AFTER_NANOS;
    legs[site][self].connectedUntil(untilNanos);
    busyUntilNanos = later(busyUntilNanos, untilNanos);
  }

  /** A connection may have held it up, so it explains a long silence, but disproves no cut. */
  public void sawBusyNote(int site, Beacon.Presence presence, long nowNanos) {
    long notedNanos = majorityNanos(sites[site].notedNanos, presence, nowNanos);
    busyUntilNanos = later(busyUntilNanos, notedNanos + NOTES_LAST_NANOS);
  }

  /**
   * Marks those nodes as present, and gives the time since which a majority has been. A minority
   * could decide nothing however long it was waited for.
   */
  private static long majorityNanos(long[] presentNanos, Beacon.Presence presence, long nowNanos) {
    Arrays.setAll(
        presentNanos, node -> (presence.nodes() >>> node & 1) != 0 ? nowNanos : presentNanos[node]);
    long[] ages = Arrays.stream(presentNanos).map(nanos -> nowNanos - nanos).sorted().toArray();
    return nowNanos - ages[presence.majority() - 1];
  }

  /**
   * If a connection brings a packet after the site's datagrams have stopped, UDP may just have been
   * blocked. Then for a while missing beacons prove nothing, here or at any site that is told.
   */
  public void sawPacket(int site, Envelope.Kind kind, long nowNanos) {
    if (site >= sites.length) {
      return;
    }
    LinkState leg = legs[site][self];
    if (kind == Envelope.Kind.EXPRESS) {
      sites[site].datagramNanos = nowNanos;
    } else if ((kind == Envelope.Kind.DIRECT || kind == Envelope.Kind.ALIVE)
        && nowNanos - sites[site].datagramNanos >= SILENT_AFTER_NANOS
        && leg.isOverdue(nowNanos)) {
      leg.connectedUntil(nowNanos + LinkState.BROKEN_AFTER_NANOS);
    }
  }

  /**
   * A packet came straight from the site, and echoed one of this node's. So the site knows who
   * leads here. The trip also bounds its lag, which would otherwise follow the clocks' drift, and
   * miss a change that came with a change of leader.
   */
  void sawRoundTrip(int site, long tookNanos, long nowNanos) {
    legs[site][self].misaddressedUntil(nowNanos);
    long addedNanos = Math.max(0, tookNanos - 2 * legs[site][self].usualNanos);
    sites[site].lagNanos = Math.min(sites[site].lagNanos, addedNanos);
    sites[site].slowerNanos = addedNanos;
    sites[site].roundTripEndNanos = nowNanos;
  }

  private void take(Report report, long sentNanos, long nowNanos) {
    int by = report.by();
    long madeNanos = sentNanos - Millis.toNanos(report.madeMillis());
    // After a cut, the last reports keep coming in over the longer routes, and are no news.
    if (by >= sites.length
        || madeNanos - sites[by].madeNanos <= (hears(by, nowNanos) ? 0 : ON_TIME_NANOS)) {
      return;
    }
    sites[by].madeNanos = madeNanos;
    sites[by].cameNanos =
        later(sites[by].cameNanos, nowNanos - Millis.toNanos(report.cameMillis()));
    if (report.hearsBusySite()) {
      reportedBusyUntilNanos = nowNanos + LinkState.BROKEN_AFTER_NANOS;
    }
    int unnamed = ~0;
    for (Gap gap : report.gaps()) {
      if (gap.site() < sites.length) {
        unnamed &= ~(1 << gap.site());
        long arrivedNanos = madeNanos - Millis.toNanos(gap.silentMillis());
        legs[gap.site()][by].crossed(arrivedNanos, Millis.toNanos(gap.lagMillis()));
        legs[gap.site()][by].misaddressedUntil(madeNanos + (gap.misaddressed() ? 1 : 0));
        if (gap.connectedMillis() > 0) {
          legs[gap.site()][by].connectedUntil(madeNanos + Millis.toNanos(gap.connectedMillis()));
        }
      }
    }
    for (int from = 0; from < sites.length; from++) {
      if (Reachability.has(unnamed, from)) {
        legs[from][by].crossed(madeNanos - ON_TIME_NANOS, 0);
      }
    }
  }

  public Beacon beaconFor(int receiver, int informed, long doubtNanos, long nowNanos) {
    if (nowNanos - spokeNanos >= SILENT_AFTER_NANOS) {
      Arrays.stream(legs).forEach(from -> from[self].misaddressedUntil(nowNanos + SETTLING_NANOS));
    }
    spokeNanos = nowNanos;
    List<Report> reports = new ArrayList<>(List.of(report(self, nowNanos)));
    int gaps = reports.getFirst().gaps().size();
    for (int by = 0; by < sites.length && gaps + sites.length <= Beacon.MAX_GAPS; by++) {
      if (by != self
          && by != receiver
          && !legs[by][self].isOverdue(nowNanos)
          && legs[by][receiver].isOverdue(nowNanos)) {
        reports.add(report(by, nowNanos));
        gaps += reports.getLast().gaps().size();
      }
    }
    long clockMillis = clockAheadMillis + nowNanos / Millis.toNanos(1);
    long slowerNanos = sites[receiver].slowerNanos + nowNanos - sites[receiver].roundTripEndNanos;
    return new Beacon(
        self,
        informed,
        clockMillis,
        millis(doubtNanos),
        millis(slowerNanos),
        reports,
        Beacon.Presence.NONE);
  }

  private Report report(int by, long nowNanos) {
    // A node that has just started has missed no site for longer than it has looked.
    long longestNanos = by == self ? nowNanos - startedNanos : Long.MAX_VALUE;
    List<Gap> gaps = new ArrayList<>();
    for (int from = 0; from < sites.length; from++) {
      LinkState leg = legs[from][by];
      long silenceNanos = Math.min(leg.silenceNanos(nowNanos), longestNanos);
      if (from != by && silenceNanos + leg.lagNanos() > ON_TIME_NANOS) {
        gaps.add(
            new Gap(
                from,
                millis(silenceNanos),
                millis(leg.lagNanos()),
                leg.isMisaddressed(nowNanos),
                millis(leg.connectedForNanos(nowNanos))));
      }
    }
    LinkState.Witness witness = witness(by);
    long ageNanos = nowNanos - witness.lookedNanos(nowNanos);
    return new Report(
        by,
        millis(ageNanos),
        millis(witness.unreportedNanos(nowNanos)),
        by == self && busyUntilNanos - nowNanos > 0,
        gaps);
  }

  private LinkState.Witness witness(int site) {
    return site == self ? HERE : sites[site];
  }

  /** Most beacons go to the leader, so its successor has seen too few to judge by. */
  public void brief(Encoder out, long nowNanos) {
    for (int by = 0; by < sites.length; by++) {
      report(by, nowNanos).encode(out);
    }
  }

  public void takeBriefing(HandoverState handoverState) {
    startedNanos = handoverState.latestNanos() - Millis.toNanos(Beacon.OLDEST_MILLIS);
    for (int by = 0; by < sites.length; by++) {
      take(
          Report.decode(handoverState.in()),
          handoverState.latestNanos(),
          handoverState.latestNanos());
    }
  }

  private static int millis(long nanos) {
    return Math.clamp(nanos / Millis.toNanos(1), 0, Beacon.OLDEST_MILLIS);
  }
}
