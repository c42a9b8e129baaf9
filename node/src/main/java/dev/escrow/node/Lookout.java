package dev.escrow.node;

import static dev.escrow.node.Reachability.has;
import static dev.escrow.node.Reachability.later;

import dev.escrow.core.Topology;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.node.Beacon.Sighting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Knows from beacons when the network last connected each site with this one: each way, and
 * directly or through a third. A lost packet stalls a connection, sometimes for seconds, and what
 * then arrives is old. A beacon is never held back, and never holds back another.
 *
 * <p>Every node keeps one, so that a site between leaders still tells the truth of what it sees.
 */
final class Lookout {
  static final long BEACON_NANOS = Millis.toNanos(50);

  /** The second within which a cut must be declared, less slack for a busy machine. */
  private static final long DECLARE_WITHIN_NANOS = Millis.toNanos(900);

  static final long LONGEST_GAP_NANOS = Millis.toNanos(690);

  /** A site is missed once its next beacon is clearly overdue. */
  private static final int MISSED_MILLIS = 80;

  /** By this much, news that comes the long way round may seem newer than it is. */
  private static final long ECHO_NANOS = Millis.toNanos(100);

  /** The latest proof that packets get through one way: when it came, and how far. */
  private static final class Proof {
    long arrivedNanos;
    long travelNanos;
    int hops;

    /** After a cut, the same last news keeps coming in over ever longer routes. */
    void renew(long arrivedNanos, long travelNanos, int hops) {
      long newerNanos = arrivedNanos - this.arrivedNanos - (travelNanos - this.travelNanos);
      if (newerNanos > (travelNanos > this.travelNanos ? ECHO_NANOS : 0)) {
        this.arrivedNanos = arrivedNanos;
        this.travelNanos = travelNanos;
        this.hops = hops;
      }
    }

    void brief(Encoder out, long nowNanos) {
      out.signed(arrivedNanos - nowNanos).count(travelNanos).count(hops);
    }

    void takeBriefing(Briefing briefing) {
      renew(briefing.time(), briefing.in().count(), briefing.in().below(Integer.MAX_VALUE));
    }

    /**
     * The gap that makes a cut is as long as the promise allows, and never so short that a step in
     * delay or a few lost packets could pass for it.
     */
    boolean holds(long nowNanos) {
      return mayBeDelayed(nowNanos) || nowNanos - arrivedNanos < DECLARE_WITHIN_NANOS - travelNanos;
    }

    /** At each stop on its way, news may wait for the next beacon. */
    boolean mayBeDelayed(long nowNanos) {
      return nowNanos - arrivedNanos < LONGEST_GAP_NANOS + (hops - 1) * BEACON_NANOS;
    }
  }

  private final class Peer {
    final Proof wayIn = new Proof();
    final Proof wayOut = new Proof();
    long directNanos;

    /** When it last had news of each site, as far as its own beacons have told. */
    final long[] sawNanos = new long[topology.size()];

    int misses;

    Peer(long neverNanos) {
      wayIn.arrivedNanos = neverNanos;
      wayOut.arrivedNanos = neverNanos;
      directNanos = neverNanos;
      Arrays.fill(sawNanos, neverNanos);
    }
  }

  private final Topology topology;
  private final int self;
  private final long startedNanos;
  private final List<Peer> peers;

  Lookout(Topology topology, int self, long nowNanos) {
    this.topology = topology;
    this.self = self;
    startedNanos = nowNanos;
    long neverNanos = nowNanos - Millis.toNanos(Beacon.OLDEST_MILLIS);
    peers = Stream.generate(() -> new Peer(neverNanos)).limit(topology.size()).toList();
  }

  void saw(Beacon beacon, long nowNanos) {
    int from = beacon.from();
    Peer sender = peers.get(from);
    long lastLegNanos = oneWayNanos(from, self);
    long vouchedNanos = nowNanos - Millis.toNanos(beacon.doubtMillis());
    sender.directNanos = later(sender.directNanos, vouchedNanos);
    sender.wayIn.renew(vouchedNanos, lastLegNanos, 1);
    sender.misses = 0;
    Arrays.fill(sender.sawNanos, nowNanos - BEACON_NANOS / 2);
    int unnamed = ~(1 << self | 1 << from);
    for (Sighting sighting : beacon.sightings()) {
      int site = sighting.site();
      unnamed &= ~(1 << site);
      sender.sawNanos[site] = nowNanos - Millis.toNanos(sighting.anyhowMillis());
      sender.misses |= sighting.directMillis() >= MISSED_MILLIS ? 1 << site : 0;
      if (site != self) {
        Peer third = peers.get(site);
        long detourNanos = oneWayNanos(site, from) + lastLegNanos;
        third.wayIn.renew(nowNanos - Millis.toNanos(sighting.directMillis()), detourNanos, 2);
        third.wayOut.renew(
            nowNanos - Millis.toNanos(sighting.sawYouMillis()),
            oneWayNanos(self, site) + detourNanos,
            4);
      }
    }
    sender.wayOut.renew(sender.sawNanos[self], 2 * lastLegNanos, 2);
    // The sender has just seen the rest. On a slow route it hears late that they are missed here.
    for (int site = 0; site < peers.size(); site++) {
      if (has(unnamed, site)) {
        long detourNanos = oneWayNanos(site, from) + lastLegNanos;
        peers.get(site).wayIn.renew(nowNanos - Millis.toNanos(MISSED_MILLIS), detourNanos, 2);
      }
    }
  }

  /** Most beacons go to the leader, so its successor has seen too few to judge by. */
  void brief(Encoder out, long nowNanos) {
    for (Peer peer : peers) {
      peer.wayIn.brief(out, nowNanos);
      peer.wayOut.brief(out, nowNanos);
      out.signed(peer.directNanos - nowNanos);
    }
  }

  void takeBriefing(Briefing briefing) {
    for (Peer peer : peers) {
      peer.wayIn.takeBriefing(briefing);
      peer.wayOut.takeBriefing(briefing);
      peer.directNanos = later(peer.directNanos, briefing.time());
    }
  }

  /** Whether the site's beacons have come lately enough that the way from there is not cut. */
  boolean seesIn(int site, long nowNanos) {
    return lastWitness(site, nowNanos).holds(nowNanos);
  }

  /**
   * A link may be cut, and the way round it slow down before it has been used. So a third site that
   * fell silent later, and while it still saw this one, stands in for it.
   */
  private Proof lastWitness(int site, long nowNanos) {
    Proof last = peers.get(site).wayIn;
    for (int third = 0; third < peers.size(); third++) {
      Peer peer = peers.get(third);
      if (!isWatching(third, nowNanos)
          && !has(peer.misses, site)
          && peer.directNanos - last.arrivedNanos > 0) {
        last = peer.wayIn;
      }
    }
    return last;
  }

  /** Whether they are coming now. */
  boolean isWatching(int site, long nowNanos) {
    return nowNanos - peers.get(site).wayIn.arrivedNanos < Reachability.SILENT_AFTER_NANOS;
  }

  /** Whether they have stopped, but for no longer than a step in delay could explain. */
  boolean mayBeDelayed(int site, long nowNanos) {
    return !isWatching(site, nowNanos) && peers.get(site).wayIn.mayBeDelayed(nowNanos);
  }

  /** Whether the latest news of the site was that it had missed this one. */
  boolean lastSawOneWayOnly(int site) {
    Peer peer = peers.get(site);
    return peer.wayIn.arrivedNanos - peer.wayOut.arrivedNanos >= Reachability.SILENT_AFTER_NANOS;
  }

  boolean seesOut(int site, long nowNanos) {
    return peers.get(site).wayOut.holds(nowNanos);
  }

  /** Whether the latest news of the site has had to come through a third. */
  boolean seesOnlyByDetour(int site) {
    return peers.get(site).wayIn.arrivedNanos - peers.get(site).directNanos > ECHO_NANOS;
  }

  /** How long it is since both ways were proven. */
  long unprovenNanos(int site, long nowNanos) {
    Peer peer = peers.get(site);
    return Math.max(nowNanos - peer.wayIn.arrivedNanos, nowNanos - peer.wayOut.arrivedNanos);
  }

  /** The sites whose beacons are overdue here. */
  private int misses(long nowNanos) {
    int sites = 0;
    for (int site = 0; site < peers.size(); site++) {
      boolean missed = age(peers.get(site).directNanos, nowNanos) >= MISSED_MILLIS;
      sites |= site != self && missed ? 1 << site : 0;
    }
    return sites;
  }

  Beacon beaconFor(int receiver, long doubtNanos, long nowNanos) {
    int misses = misses(nowNanos);
    // A receiver that is missed here could not say what it misses itself.
    int wanted = has(misses, receiver) ? ~0 : misses | peers.get(receiver).misses | 1 << receiver;
    List<Sighting> sightings = new ArrayList<>();
    for (int site = 0; site < peers.size(); site++) {
      if (site != self && has(wanted, site)) {
        Peer peer = peers.get(site);
        // A node that has just started has missed no site for longer than it has looked.
        long seenNanos = later(lastWitness(site, nowNanos).arrivedNanos, startedNanos);
        sightings.add(
            new Sighting(
                site,
                age(peer.directNanos, nowNanos),
                age(seenNanos, nowNanos),
                age(peer.sawNanos[receiver], nowNanos)));
      }
    }
    return new Beacon(self, age(nowNanos - doubtNanos, nowNanos), sightings);
  }

  private static int age(long nanos, long nowNanos) {
    return Math.clamp((nowNanos - nanos) / Millis.toNanos(1), 0, Beacon.OLDEST_MILLIS);
  }

  private long oneWayNanos(int from, int to) {
    return Millis.toNanos(topology.rttMillis(from, to)) / 2;
  }
}
