package dev.escrow.node;

import dev.escrow.core.Reach;
import dev.escrow.core.Topology;
import dev.escrow.core.View;
import dev.escrow.node.Packet.Hearing;
import java.util.OptionalLong;

/**
 * Works out which sites can be reached, and by which route.
 *
 * <p>A site is up while its heartbeats are heard and say that it hears us, directly or through a
 * third site. Silence must be noticed within the promised 200 ms, which is too soon to be sure of a
 * cut. So a site is first silent, which only makes callers retry. It is cut only when the {@link
 * Lookout} too has lost it, since a connection that is silent may just be stalled.
 */
final class Reachability {
  static final int NO_RELAY = -1;

  /** A gap in this node's own running after which others may have taken its site for cut off. */
  static final long AWAY_NANOS = Millis.toNanos(600);

  static final long SILENT_AFTER_NANOS = Millis.toNanos(140);

  /** A new leader may hear nothing for a round trip and this long, until the others know of it. */
  static final long FINDING_NANOS = Millis.toNanos(100);

  /** How long a node that has only begun to look gives beacons to get there and back. */
  private static final long FIRST_LOOK_NANOS = Millis.toNanos(550);

  /** What a proof may take beyond its round trip, when a few of its beacons are lost. */
  private static final long PROOF_SLACK_NANOS = Millis.toNanos(200);

  /**
   * A packet that got there and back shows that there was no cut, until this long after it left.
   */
  private static final long ECHO_GOOD_NANOS = Millis.toNanos(800);

  /** A stall that has lasted this long has made those who wait for it late already. */
  private static final long HOPELESS_STALL_NANOS = Millis.toNanos(500);

  /** A connection that stalls for longer is broken, and its site is cut in spite of beacons. */
  private static final long LONGEST_STALL_NANOS = Millis.toNanos(10_000);

  /** Heartbeats that outlast beacons by this much show that the network blocks UDP. */
  private static final long BLOCKED_AFTER_NANOS = Millis.toNanos(1_500);

  /** Then a link that has stalled is expected to do so again, this soon and for this long. */
  private static final long SHAKY_NANOS = Millis.toNanos(3_000);

  private static final long LONG_AGO_NANOS = Millis.toNanos(3_600_000);

  private static final class Peer {
    long heardDirectNanos;
    long heardNanos;
    Hearing says = Hearing.NONE;

    long upNanos;

    /** When the latest packet was sent that it is known to have got. */
    long echoedNanos;

    /** When beacons last failed to get there and back. */
    long severedNanos;

    /** Until then a proof that it is connected may be on its way, so it is not cut. */
    long graceEndNanos;

    /** When it was first cut, or this node away, since it was last up. */
    OptionalLong lostNanos = OptionalLong.empty();

    boolean hadWayIn;
    boolean lacksBeacons;
    long shakyUntilNanos;

    /** For how long it has been silent although the network connects it. */
    long stalledNanos(long nowNanos) {
      return nowNanos - later(upNanos, severedNanos);
    }
  }

  private final Topology topology;
  private final int self;
  private final Peer[] peers;
  private final Lookout lookout;
  private Hearing hearing = Hearing.NONE;
  private View view;
  private int doubted;

  Reachability(Topology topology, int self, Lookout lookout, View inherited, long nowNanos) {
    this.topology = topology;
    this.self = self;
    this.lookout = lookout;
    view = inherited;
    peers = new Peer[topology.size()];
    for (int site = 0; site < peers.length; site++) {
      long foundNanos = nowNanos + Millis.toNanos(topology.rttMillis(self, site)) + FINDING_NANOS;
      Peer peer = new Peer();
      peers[site] = peer;
      peer.heardNanos = inherited.up(site) ? foundNanos : nowNanos - LONG_AGO_NANOS;
      boolean direct = !lookout.seesOnlyByDetour(site);
      peer.heardDirectNanos = direct ? peer.heardNanos : nowNanos - LONG_AGO_NANOS;
      if (inherited.up(site)) {
        peer.says = new Hearing(direct ? 1 << self : 0, 1 << self, 0);
      }
      peer.upNanos = inherited.of(site) == Reach.CUT ? nowNanos - SHAKY_NANOS : nowNanos;
      peer.echoedNanos = nowNanos - LONG_AGO_NANOS;
      peer.severedNanos = nowNanos;
      peer.shakyUntilNanos = nowNanos - LONG_AGO_NANOS;
      // Even a cut may have healed during the election.
      peer.graceEndNanos =
          inherited.of(site) == Reach.CUT ? foundNanos : nowNanos + FIRST_LOOK_NANOS;
      peer.hadWayIn = true;
      peer.lostNanos = inherited.up(site) ? OptionalLong.empty() : OptionalLong.of(nowNanos);
      peer.lacksBeacons = lookout.unprovenNanos(site, nowNanos) >= BLOCKED_AFTER_NANOS;
    }
    update(nowNanos);
  }

  void heard(int site, boolean direct, long nowNanos) {
    Peer peer = peers[site];
    peer.heardNanos = later(peer.heardNanos, nowNanos);
    if (direct) {
      peer.heardDirectNanos = later(peer.heardDirectNanos, nowNanos);
    }
  }

  /**
   * Packets from before a cut or a pause can turn up long after. So a site that was lost is
   * believed again only once it echoes something that was sent since.
   */
  void says(int site, Hearing says, OptionalLong echoedNanos) {
    Peer peer = peers[site];
    if (peer.lostNanos.isEmpty()
        || (echoedNanos.isPresent() && echoedNanos.getAsLong() - peer.lostNanos.getAsLong() >= 0)) {
      peer.says = says;
      if (echoedNanos.isPresent() && has(says.anyhow(), self)) {
        peer.echoedNanos = later(peer.echoedNanos, echoedNanos.getAsLong());
      }
    }
  }

  /** This node was not running for a while, so that much silence says nothing of the others. */
  void excuse(long stalledNanos, long nowNanos) {
    for (int site = 0; site < peers.length; site++) {
      Peer peer = peers[site];
      peer.heardNanos += stalledNanos;
      peer.heardDirectNanos += stalledNanos;
      peer.upNanos += stalledNanos;
      peer.echoedNanos += stalledNanos;
      if (view.of(site) != Reach.CUT && stalledNanos >= SILENT_AFTER_NANOS) {
        awaitProof(site, nowNanos);
      }
    }
  }

  void update(long nowNanos) {
    listen(nowNanos);
    int notUp = 0;
    int cut = 0;
    doubted = 0;
    for (int site = 0; site < peers.length; site++) {
      Reach reach = site == self ? Reach.UP : judge(site, nowNanos);
      if (reach != Reach.UP) {
        notUp |= 1 << site;
        cut |= reach == Reach.CUT ? 1 << site : 0;
        doubted |= reach == Reach.CUT || !isBrieflyStalled(site, nowNanos) ? 1 << site : 0;
      }
      if (reach == Reach.CUT && peers[site].lostNanos.isEmpty()) {
        peers[site].lostNanos = OptionalLong.of(nowNanos);
        peers[site].says = Hearing.NONE;
      }
    }
    view = new View(notUp, cut);
  }

  private void listen(long nowNanos) {
    int direct = 0;
    int anyhow = 0;
    int heardBy = 0;
    for (int site = 0; site < peers.length; site++) {
      Peer peer = peers[site];
      if (site != self && nowNanos - peer.heardNanos < SILENT_AFTER_NANOS) {
        anyhow |= 1 << site;
        direct |= nowNanos - peer.heardDirectNanos < SILENT_AFTER_NANOS ? 1 << site : 0;
        heardBy |= has(peer.says.direct(), self) ? 1 << site : 0;
      }
    }
    hearing = new Hearing(direct, anyhow, heardBy);
  }

  private Reach judge(int site, long nowNanos) {
    Peer peer = peers[site];
    boolean wayIn = lookout.seesIn(site, nowNanos) || (peer.lacksBeacons && wayIn(site));
    if (wayIn && !peer.hadWayIn) {
      awaitProof(site, nowNanos); // The way out may have healed too.
    }
    peer.hadWayIn = wayIn;
    if (has(hearing.anyhow(), site) && has(peer.says.anyhow(), self)) {
      if (view.of(site) == Reach.SILENT && peer.lostNanos.isEmpty()) {
        peer.shakyUntilNanos = nowNanos + SHAKY_NANOS;
      }
      peer.upNanos = nowNanos;
      peer.lostNanos = OptionalLong.empty();
      peer.lacksBeacons = lookout.unprovenNanos(site, nowNanos) >= BLOCKED_AFTER_NANOS;
      return Reach.UP;
    }
    if (lookout.seesIn(site, nowNanos) && lookout.seesOut(site, nowNanos)) {
      return peer.stalledNanos(nowNanos) < LONGEST_STALL_NANOS ? Reach.SILENT : Reach.CUT;
    }
    peer.severedNanos = nowNanos;
    // An overworked node loses beacons, and yet gets packets through now and then.
    boolean doubtful =
        nowNanos - peer.echoedNanos < ECHO_GOOD_NANOS
            || nowNanos - peer.graceEndNanos < 0
            || (peer.lacksBeacons && mayOnlyBeStalled(site, nowNanos));
    return doubtful ? Reach.SILENT : Reach.CUT;
  }

  /** Without beacons, only time and the word of third sites tell a stall from a cut. */
  private boolean mayOnlyBeStalled(int site, long nowNanos) {
    Peer peer = peers[site];
    int rttMillis = topology.rttMillis(self, site);
    long travelNanos = Millis.toNanos(has(hearing.anyhow(), site) ? rttMillis : rttMillis / 2);
    long patienceNanos =
        peer.shakyUntilNanos - peer.upNanos > 0
            ? SHAKY_NANOS
            : Lookout.patienceNanos(travelNanos) - SILENT_AFTER_NANOS;
    boolean wayOut = has(hearing.heardBy(), site) || relayTo(site) != NO_RELAY;
    return nowNanos - peer.upNanos < patienceNanos || (wayOut && wayIn(site));
  }

  private boolean wayIn(int site) {
    boolean wayIn = has(hearing.anyhow(), site);
    for (int relay = 0; relay < peers.length && !wayIn; relay++) {
      wayIn = has(hearing.direct(), relay) && has(peers[relay].says.direct(), site);
    }
    return wayIn;
  }

  /** Only beacons can tell whether a site that is changing leaders hears us. */
  void awaitNewLeader(int site, long nowNanos) {
    if (peers[site].lacksBeacons) {
      awaitProof(site, nowNanos);
    }
  }

  private void awaitProof(int site, long nowNanos) {
    long provenNanos =
        nowNanos + Millis.toNanos(topology.rttMillis(self, site)) + PROOF_SLACK_NANOS;
    peers[site].graceEndNanos = later(peers[site].graceEndNanos, provenNanos);
  }

  private boolean isBrieflyStalled(int site, long nowNanos) {
    return lookout.unprovenNanos(site, nowNanos) < SILENT_AFTER_NANOS
        && peers[site].stalledNanos(nowNanos) < HOPELESS_STALL_NANOS;
  }

  /** Whether callers may be owed an answer in 200 ms, on account of one of these sites. */
  boolean mayBePartitioned(int sites) {
    return (doubted & sites) != 0;
  }

  View view() {
    return view;
  }

  Hearing hearing() {
    return hearing;
  }

  /** The nearest site that can pass packets on to this one, if it does not hear them directly. */
  int relayTo(int site) {
    int best = NO_RELAY;
    if (has(hearing.heardBy(), site)) {
      return best;
    }
    for (int relay = 0; relay < peers.length; relay++) {
      if (has(hearing.heardBy(), relay)
          && has(peers[relay].says.heardBy(), site)
          && (best == NO_RELAY || rttMillis(relay, site) < rttMillis(best, site))) {
        best = relay;
      }
    }
    return best;
  }

  int rttMillis(int relay, int site) {
    return relay == NO_RELAY
        ? topology.rttMillis(self, site)
        : topology.rttMillis(self, relay) + topology.rttMillis(relay, site);
  }

  static boolean has(int sites, int site) {
    return (sites >> site & 1) != 0;
  }

  static long later(long aNanos, long bNanos) {
    return aNanos - bNanos > 0 ? aNanos : bNanos;
  }
}
