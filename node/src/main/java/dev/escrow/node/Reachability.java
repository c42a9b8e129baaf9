package dev.escrow.node;

import dev.escrow.core.Reach;
import dev.escrow.core.Topology;
import dev.escrow.core.View;
import dev.escrow.node.Packet.Hearing;
import java.util.stream.IntStream;

/**
 * Works out from heartbeats which sites can be reached, and by which route.
 *
 * <p>A site is up while it is heard and says that it hears us, directly or through a third site.
 * Silence must be noticed within the promised 200 ms, which is too soon to be sure of a cut. So a
 * site is first silent, which only makes callers retry, and is cut only once that has lasted, with
 * no way round through a third site, and with no beacons getting there and back either.
 */
final class Reachability {
  static final int NO_RELAY = -1;

  /** A gap in this node's own running after which others may have taken its site for cut off. */
  static final long AWAY_NANOS = Millis.toNanos(600);

  private static final long FALTERS_AFTER_NANOS = Millis.toNanos(50);
  static final long SILENT_AFTER_NANOS = Millis.toNanos(140);

  /** The second within which a cut must be declared, less slack for a busy machine. */
  private static final long DECLARE_WITHIN_NANOS = Millis.toNanos(900);

  private static final long MIN_CUT_AFTER_NANOS = Millis.toNanos(550);

  /** How long a link that has held packets back is expected to do so again, and for how long. */
  private static final long SHAKY_NANOS = Millis.toNanos(3_000);

  /** What a cut or a pause has held back was due no later than this after its end. */
  private static final long STRAGGLERS_NANOS = Millis.toNanos(100);

  /** The second that the contract gives a link to recover, less the time that news takes. */
  private static final long RECOVERY_NANOS = Millis.toNanos(550);

  /** A connection that stalls for longer is broken, and its site is cut in spite of beacons. */
  private static final long LONGEST_STALL_NANOS = Millis.toNanos(10_000);

  /** The round trips that it may take to hear from a site over a new connection. */
  private static final int HANDSHAKE_TRIPS = 4;

  private static final long LONG_AGO_NANOS = Millis.toNanos(3_600_000);

  private static final class Peer {
    long heardDirectNanos;
    long heardNanos;
    long upNanos;

    /** When the link was last cut, or this node last not there to listen. */
    long absentNanos;

    long shakyUntilNanos;

    /** When it was last up, or else when beacons began to get through without a long break. */
    long stalledNanos;

    long connectedNanos;
    long electingNanos;
    boolean hadWayIn;

    /** Whether it has had no route since it was last up. Then a route is news, and not an echo. */
    boolean lostRoute;

    Hearing says = Hearing.NONE;
  }

  private final Topology topology;
  private final int self;
  private final Peer[] peers;
  private final Lookout lookout;
  private Hearing hearing = Hearing.NONE;
  private View view;
  private long disturbedNanos;

  /** A new leader that has heard no site at all by then is cut off, and gives no more grace. */
  private long aloneFromNanos;

  private boolean heardAny;

  Reachability(Topology topology, int self, View inherited, long nowNanos) {
    this.topology = topology;
    this.self = self;
    view = inherited;
    lookout = new Lookout(topology, self, nowNanos - LONG_AGO_NANOS);
    peers = new Peer[topology.size()];
    for (int site = 0; site < peers.length; site++) {
      // Nothing can be heard until the others have learnt where this site's leader is.
      long graceEndNanos = nowNanos + Millis.toNanos(topology.rttMillis(self, site) + 100L);
      Peer peer = new Peer();
      peers[site] = peer;
      peer.upNanos = nowNanos;
      peer.electingNanos = nowNanos - LONG_AGO_NANOS;
      peer.heardNanos = inherited.up(site) ? graceEndNanos : nowNanos - LONG_AGO_NANOS;
      peer.heardDirectNanos = peer.heardNanos;
      peer.absentNanos = nowNanos - LONG_AGO_NANOS;
      peer.connectedNanos = peer.absentNanos;
      peer.shakyUntilNanos = nowNanos;
      // A cut may have healed during the election, so it is only silence until then.
      peer.upNanos = graceEndNanos - (inherited.of(site) == Reach.CUT ? cutAfterNanos(site) : 0);
      peer.says = inherited.up(site) ? new Hearing(1 << self, 1 << self, 0, 0, 0) : Hearing.NONE;
    }
    int nearestMillis =
        IntStream.range(0, peers.length)
            .filter(site -> site != self)
            .map(site -> topology.rttMillis(self, site))
            .min()
            .orElse(0);
    aloneFromNanos =
        nowNanos + Math.max(MIN_CUT_AFTER_NANOS, HANDSHAKE_TRIPS * Millis.toNanos(nearestMillis));
    update(nowNanos);
  }

  void heard(int site, boolean direct, long nowNanos) {
    heardAny = true;
    Peer peer = peers[site];
    peer.heardNanos = later(peer.heardNanos, nowNanos);
    if (direct) {
      peer.heardDirectNanos = later(peer.heardDirectNanos, nowNanos);
    }
  }

  /**
   * The site is changing leaders, so it cannot yet say whether it hears us. It is not taken for cut
   * off until its new leader has had a round trip to find out.
   */
  void awaitNewLeader(int site, long nowNanos) {
    long knowsNanos =
        nowNanos + Millis.toNanos(topology.rttMillis(self, site)) + SILENT_AFTER_NANOS;
    peers[site].upNanos = later(peers[site].upNanos, knowsNanos - MIN_CUT_AFTER_NANOS);
    lostItsLeader(site, nowNanos);
  }

  void lostItsLeader(int site, long nowNanos) {
    peers[site].electingNanos = nowNanos;
  }

  /**
   * The network has held a packet from this site back, and then let it through. TCP turns lost
   * packets into such stalls, some of them longer than it takes to declare a cut. A late answer is
   * better than a wrong one, so for a while a silence here must last far longer to count as a cut.
   */
  void heldBack(int site, long dueNanos, long nowNanos) {
    if (dueNanos - peers[site].absentNanos > STRAGGLERS_NANOS) {
      peers[site].shakyUntilNanos = nowNanos + SHAKY_NANOS;
    }
  }

  void saw(Beacon beacon, long nowNanos) {
    heardAny = true;
    lookout.saw(beacon, nowNanos);
  }

  Beacon beaconFor(int site) {
    return new Beacon(self, lookout.sightFor(site));
  }

  void says(int site, Hearing says, long nowNanos) {
    if (says.differsInSignal(peers[site].says)) {
      disturbedNanos = nowNanos;
    }
    peers[site].says = says;
  }

  /** This node was not running for a while, so that much silence says nothing of the others. */
  void excuse(long stalledNanos, long nowNanos) {
    aloneFromNanos += stalledNanos;
    for (Peer peer : peers) {
      peer.absentNanos = nowNanos;
      peer.heardNanos += stalledNanos;
      peer.heardDirectNanos += stalledNanos;
      peer.upNanos += stalledNanos;
    }
  }

  void update(long nowNanos) {
    int direct = 0;
    int anyhow = 0;
    int heardBy = 0;
    int faltering = 0;
    int shaky = 0;
    for (int site = 0; site < peers.length; site++) {
      Peer peer = peers[site];
      shaky |= peer.shakyUntilNanos - nowNanos > 0 ? 1 << site : 0;
      if (site != self && nowNanos - peer.heardNanos < SILENT_AFTER_NANOS) {
        anyhow |= 1 << site;
        direct |= nowNanos - peer.heardDirectNanos < SILENT_AFTER_NANOS ? 1 << site : 0;
        faltering |= nowNanos - peer.heardDirectNanos >= FALTERS_AFTER_NANOS ? 1 << site : 0;
        heardBy |= has(peer.says.direct(), self) ? 1 << site : 0;
      }
    }
    Hearing before = hearing;
    hearing = new Hearing(direct, anyhow, heardBy, faltering & direct, shaky);
    if (hearing.differsInSignal(before)) {
      disturbedNanos = nowNanos;
    }

    lookout.update(nowNanos);
    int notUp = 0;
    int cut = 0;
    boolean alone = !heardAny && nowNanos - aloneFromNanos >= 0;
    for (int site = 0; site < peers.length; site++) {
      Peer peer = peers[site];
      boolean wayIn = wayIn(site);
      if (wayIn && !peer.hadWayIn) {
        // The cut is healing, and it takes a round trip to learn whether the way out has too.
        peer.upNanos = later(peer.upNanos, nowNanos);
      }
      peer.hadWayIn = wayIn;
      if (site == self || (has(anyhow, site) && has(peer.says.anyhow(), self))) {
        peer.upNanos = later(peer.upNanos, nowNanos);
        peer.lostRoute = false;
        peer.stalledNanos = nowNanos;
      } else {
        notUp |= 1 << site;
        if (lookout.connects(site)) {
          excuseStall(peer, nowNanos);
        }
        boolean routed = wayIn && wayOut(site);
        peer.lostRoute |= !routed;
        if (routed && peer.lostRoute) {
          // If the new route fails before it is proven, that is a fresh silence.
          peer.upNanos = later(peer.upNanos, nowNanos);
        }
        boolean doubtful = has(shaky, site) || has(peer.says.shaky(), self);
        boolean lasted = nowNanos - peer.upNanos >= (doubtful ? SHAKY_NANOS : cutAfterNanos(site));
        if ((alone || lasted) && !routed) {
          cut |= 1 << site;
          peer.absentNanos = nowNanos;
        }
      }
    }
    view = new View(notUp, cut);
  }

  /** The network connects the two sites, so the silence so far has been no cut. */
  private static void excuseStall(Peer peer, long nowNanos) {
    if (nowNanos - peer.connectedNanos >= MIN_CUT_AFTER_NANOS) {
      peer.stalledNanos = nowNanos;
    }
    peer.connectedNanos = nowNanos;
    if (nowNanos - peer.stalledNanos < LONGEST_STALL_NANOS) {
      peer.upNanos = later(peer.upNanos, nowNanos);
    }
  }

  View view() {
    return view;
  }

  /** Whether any link, here or elsewhere, has changed since shortly before that time. */
  boolean disturbedAround(long nanos) {
    return nanos - disturbedNanos < RECOVERY_NANOS;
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

  /**
   * A stall looks just like a cut, so a site stays silent for as long as the promise allows. A cut
   * shows after a trip from the other site, or after a round trip if only the way there is cut.
   */
  private long cutAfterNanos(int site) {
    if (peers[site].upNanos - peers[site].electingNanos <= SILENT_AFTER_NANOS) {
      return MIN_CUT_AFTER_NANOS; // Its spokesmen have used up the slack.
    }
    int rttMillis = topology.rttMillis(self, site);
    long travelNanos = Millis.toNanos(has(hearing.anyhow(), site) ? rttMillis : rttMillis / 2);
    return Math.max(MIN_CUT_AFTER_NANOS, DECLARE_WITHIN_NANOS - SILENT_AFTER_NANOS - travelNanos);
  }

  private boolean wayOut(int site) {
    return has(hearing.heardBy(), site) || relayTo(site) != NO_RELAY;
  }

  private boolean wayIn(int site) {
    boolean wayIn = has(hearing.anyhow(), site);
    for (int relay = 0; relay < peers.length && !wayIn; relay++) {
      wayIn = has(hearing.direct(), relay) && has(peers[relay].says.direct(), site);
    }
    return wayIn;
  }

  static boolean has(int sites, int site) {
    return (sites >> site & 1) != 0;
  }

  private static long later(long aNanos, long bNanos) {
    return aNanos - bNanos > 0 ? aNanos : bNanos;
  }
}
