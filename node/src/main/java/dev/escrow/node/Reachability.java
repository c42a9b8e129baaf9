package dev.escrow.node;

import dev.escrow.core.Reach;
import dev.escrow.core.Topology;
import dev.escrow.core.View;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.node.Packet.Hearing;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;

/**
 * Works out which sites can be reached, and by which route.
 *
 * <p>A site is up while its heartbeats are heard and say that it hears us, directly or through a
 * third site. Silence must be noticed within the promised 200 ms, which is too soon to be sure of a
 * cut. So a site is first silent, which only makes callers retry. It is cut only when the {@link
 * Lookout} too has lost it, since a connection that is silent may just be stalled. Where the
 * network blocks beacons, nothing but time tells the two apart.
 */
final class Reachability {
  static final int NO_RELAY = -1;

  /** A gap in this node's own running after which others may have taken its site for cut off. */
  static final long AWAY_NANOS = Millis.toNanos(600);

  static final long SILENT_AFTER_NANOS = Millis.toNanos(140);

  /** A new leader may hear nothing for a round trip and this long, until the others know of it. */
  static final long FINDING_NANOS = Millis.toNanos(100);

  /** A node that has only begun to look may wait for its first beacon, and then meet a step. */
  private static final long FIRST_LOOK_NANOS = Millis.toNanos(800);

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

  /** An echo waits up to this long for the next packet back. */
  private static final long ECHO_NANOS = Millis.toNanos(30);

  private static final long LONG_AGO_NANOS = Millis.toNanos(3_600_000);

  private final Topology topology;
  private final int self;
  private final Peer[] peers;
  private final IntSupplier members;
  private final Lookout lookout;
  private Hearing hearing = Hearing.NONE;
  private View view;
  private int doubted;
  private boolean surelyPartitioned;
  private long addedDelayNanos;

  Reachability(
      Topology topology,
      int self,
      IntSupplier members,
      Lookout lookout,
      View inherited,
      long nowNanos) {
    this.topology = topology;
    this.self = self;
    this.members = members;
    this.lookout = lookout;
    view = inherited;
    peers = new Peer[topology.size()];
    startOver(inherited, nowNanos);
  }

  void startOver(View inherited, long nowNanos) {
    view = inherited;
    Arrays.setAll(peers, site -> new Peer(site, inherited, nowNanos));
    update(nowNanos);
  }

  void brief(Encoder out, long nowNanos) {
    Arrays.stream(peers).forEach(peer -> peer.brief(out, nowNanos));
  }

  /** Takes the place of all that a new leader must otherwise assume. */
  void takeBriefing(Briefing briefing, long nowNanos) {
    Arrays.stream(peers).forEach(peer -> peer.takeBriefing(briefing));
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
  void says(int site, Hearing says, OptionalLong echoedNanos, long nowNanos) {
    Peer peer = peers[site];
    if (peer.lostNanos.isEmpty()
        || (echoedNanos.isPresent() && echoedNanos.getAsLong() - peer.lostNanos.getAsLong() >= 0)) {
      peer.says = says;
      if (has(says.anyhow(), self) && echoedNanos.orElse(peer.echoedNanos) - peer.echoedNanos > 0) {
        peer.echoedNanos = echoedNanos.getAsLong();
        peer.noteTrip(nowNanos - peer.echoedNanos);
      }
    }
  }

  /** Only beacons can tell whether a site that is changing leaders hears us. */
  void awaitNewLeader(int site, long nowNanos) {
    if (!peers[site].watched) {
      peers[site].awaitProof(nowNanos);
    }
  }

  /** This node was not running for a while, so that much silence says nothing of the others. */
  void excuse(long stalledNanos, long nowNanos) {
    for (Peer peer : peers) {
      peer.heardNanos += stalledNanos;
      peer.heardDirectNanos += stalledNanos;
      peer.upNanos += stalledNanos;
      peer.echoedNanos += stalledNanos;
      if (view.of(peer.site) != Reach.CUT && stalledNanos >= SILENT_AFTER_NANOS) {
        peer.awaitProof(nowNanos);
      }
    }
  }

  void update(long nowNanos) {
    listen(nowNanos);
    surelyPartitioned = false;
    for (Peer peer : peers) {
      surelyPartitioned |=
          has(view.cut() & members.getAsInt(), peer.site)
              && !lookout.mayBeDelayed(peer.site, nowNanos);
    }
    int notUp = 0;
    int cut = 0;
    int watched = 0;
    doubted = 0;
    addedDelayNanos = 0;
    for (Peer peer : peers) {
      Reach reach = peer.site == self ? Reach.UP : peer.judge(nowNanos);
      watched |= peer.watched ? 1 << peer.site : 0;
      if (reach != Reach.UP) {
        notUp |= 1 << peer.site;
        cut |= reach == Reach.CUT ? 1 << peer.site : 0;
        doubted |= reach == Reach.CUT || !peer.isBrieflyStalled(nowNanos) ? 1 << peer.site : 0;
      } else {
        long usualNanos = Millis.toNanos(rttMillis(relayTo(peer.site), peer.site)) + ECHO_NANOS;
        addedDelayNanos = Math.max(addedDelayNanos, peer.tripNanos - usualNanos);
      }
    }
    view = new View(notUp, cut, watched);
  }

  private void listen(long nowNanos) {
    int direct = 0;
    int anyhow = 0;
    int heardBy = 0;
    for (Peer peer : peers) {
      if (peer.site != self && nowNanos - peer.heardNanos < SILENT_AFTER_NANOS) {
        anyhow |= 1 << peer.site;
        direct |= nowNanos - peer.heardDirectNanos < SILENT_AFTER_NANOS ? 1 << peer.site : 0;
        heardBy |= has(peer.says.direct(), self) ? 1 << peer.site : 0;
      }
    }
    hearing = new Hearing(direct, anyhow, heardBy);
  }

  /** Whether callers may be owed an answer in 200 ms, on account of one of these sites. */
  boolean mayBePartitioned(int sites) {
    return (doubted & sites) != 0;
  }

  /** Whether the site's heartbeats have been getting through without its beacons. */
  boolean blocksBeacons(int site) {
    return peers[site].blocked;
  }

  /** The most that a slow link now adds to a round trip from here. */
  long addedDelayNanos() {
    return addedDelayNanos;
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

  private final class Peer {
    final int site;
    final long rttNanos;
    long heardDirectNanos;
    long heardNanos;
    Hearing says = Hearing.NONE;
    long upNanos;

    /** When the latest packet was sent that it is known to have got. */
    long echoedNanos;

    /** How long packets take to get there and back. */
    long tripNanos;

    /** When beacons last failed to get there and back. */
    long severedNanos;

    /** Until then a proof that it is connected may be on its way, so it is not cut. */
    long graceEndNanos;

    /** When it was first cut, or this node away, since it was last up. */
    OptionalLong lostNanos = OptionalLong.empty();

    /** When it was last cut, or this node began to look. */
    long cutNanos;

    boolean hadWayIn = true;
    boolean watched;
    boolean blocked;

    Peer(int site, View inherited, long nowNanos) {
      this.site = site;
      rttNanos = Millis.toNanos(topology.rttMillis(self, site));
      long foundNanos = nowNanos + rttNanos + FINDING_NANOS;
      long neverNanos = nowNanos - LONG_AGO_NANOS;
      heardNanos = neverNanos;
      heardDirectNanos = neverNanos;
      echoedNanos = neverNanos;
      cutNanos = nowNanos;
      severedNanos = nowNanos;
      watched = has(inherited.watched(), site);
      if (inherited.up(site)) {
        // It is taken to stay up, and by the same route, until it has had time to find this leader.
        boolean direct = !lookout.seesOnlyByDetour(site);
        heardNanos = foundNanos;
        heardDirectNanos = direct ? foundNanos : neverNanos;
        says = new Hearing(direct ? 1 << self : 0, 1 << self, 0);
      } else {
        lostNanos = OptionalLong.of(nowNanos);
      }
      // Even a cut may have healed during the election, so it is only silence until then.
      upNanos = nowNanos;
      graceEndNanos =
          inherited.of(site) == Reach.CUT
              ? foundNanos
              : nowNanos + (watched ? FIRST_LOOK_NANOS : LONGEST_STALL_NANOS);
    }

    void brief(Encoder out, long nowNanos) {
      LongStream.of(heardDirectNanos, heardNanos, upNanos, echoedNanos, severedNanos, graceEndNanos)
          .forEach(nanos -> out.signed(nanos - nowNanos));
      says.encode(out.signed(tripNanos)).flag(hadWayIn).flag(lostNanos.isPresent());
      lostNanos.ifPresent(nanos -> out.signed(nanos - nowNanos));
    }

    void takeBriefing(Briefing briefing) {
      heardDirectNanos = briefing.time();
      heardNanos = briefing.time();
      upNanos = briefing.time();
      echoedNanos = briefing.time();
      severedNanos = briefing.time();
      graceEndNanos = briefing.time();
      tripNanos = briefing.in().signed();
      says = Hearing.decode(briefing.in());
      hadWayIn = briefing.in().flag();
      lostNanos = briefing.in().flag() ? OptionalLong.of(briefing.time()) : OptionalLong.empty();
    }

    Reach judge(long nowNanos) {
      if (!watched && lookout.unprovenNanos(site, nowNanos) < SILENT_AFTER_NANOS) {
        watched = true;
        blocked = false;
        graceEndNanos = nowNanos;
      }
      boolean wayIn = lookout.isWatching(site, nowNanos) || (!watched && hasWayIn());
      if (wayIn && !hadWayIn) {
        awaitProof(nowNanos); // The way out may have healed too.
        if (lostNanos.isEmpty()) {
          // Or a step in delay has held up the news, and holds up the way out as well.
          graceEndNanos = later(graceEndNanos, nowNanos + Lookout.LONGEST_GAP_NANOS);
        }
      }
      hadWayIn = wayIn;
      if (has(hearing.anyhow(), site) && has(says.anyhow(), self)) {
        noteUp(nowNanos);
        return Reach.UP;
      }
      boolean connected = lookout.seesIn(site, nowNanos) && lookout.seesOut(site, nowNanos);
      if (!connected) {
        severedNanos = nowNanos;
      }
      if (connected ? stalledNanos(nowNanos) < LONGEST_STALL_NANOS : isInDoubt(nowNanos)) {
        return Reach.SILENT;
      }
      if (lostNanos.isEmpty()) {
        lostNanos = OptionalLong.of(nowNanos);
        says = Hearing.NONE;
      }
      cutNanos = nowNanos;
      return Reach.CUT;
    }

    /** It rises slowly, since a packet that a brief cut has held is no sign of added delay. */
    void noteTrip(long tookNanos) {
      tripNanos = Math.min(tookNanos, tripNanos + (tookNanos - tripNanos) / 8);
    }

    private void noteUp(long nowNanos) {
      upNanos = nowNanos;
      lostNanos = OptionalLong.empty();
      long unprovenNanos = Math.min(lookout.unprovenNanos(site, nowNanos), nowNanos - cutNanos);
      blocked |= unprovenNanos >= BLOCKED_AFTER_NANOS;
      watched &= !blocked;
      if (!watched) {
        awaitProof(nowNanos);
      }
    }

    /**
     * Only the site can say that the way out is still cut, and a step in delay may hold that up.
     * That a heal goes unheard does no harm while this site is cut off from another anyway.
     */
    private boolean awaitsNews(long nowNanos) {
      return lookout.lastSawOneWayOnly(site)
          ? !surelyPartitioned && lookout.mayBeDelayed(site, nowNanos)
          : lookout.seesIn(site, nowNanos) && !lookout.isWatching(site, nowNanos);
    }

    private boolean isInDoubt(long nowNanos) {
      // A third site that talks to both shows a way round before beacons can have gone all of it.
      boolean wayRound = relayTo(site) != NO_RELAY && hasWayIn();
      // An overworked node loses beacons, and yet gets packets through now and then.
      return awaitsNews(nowNanos)
          || (wayRound && nowNanos - upNanos < LONGEST_STALL_NANOS)
          || nowNanos - echoedNanos < ECHO_GOOD_NANOS
          || nowNanos - graceEndNanos < 0;
    }

    private boolean hasWayIn() {
      return has(hearing.anyhow(), site)
          || Arrays.stream(peers)
              .anyMatch(
                  relay -> has(hearing.direct(), relay.site) && has(relay.says.direct(), site));
    }

    /** Without beacons the proof must come over a connection, which may stall. */
    void awaitProof(long nowNanos) {
      long waitNanos = watched ? rttNanos + PROOF_SLACK_NANOS : LONGEST_STALL_NANOS;
      graceEndNanos = later(graceEndNanos, nowNanos + waitNanos);
    }

    boolean isBrieflyStalled(long nowNanos) {
      return lookout.unprovenNanos(site, nowNanos) < SILENT_AFTER_NANOS
          && stalledNanos(nowNanos) < HOPELESS_STALL_NANOS;
    }

    /** For how long it has been silent although the network connects it. */
    private long stalledNanos(long nowNanos) {
      return nowNanos - later(upNanos, severedNanos);
    }
  }
}
