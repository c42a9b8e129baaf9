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
 * cut. So a site is first silent, which only makes callers retry. Its {@link Absence} decides when
 * it is cut.
 */
final class Reachability {
  static final int NO_RELAY = -1;

  /** A gap in this node's own running after which others may have taken its site for cut off. */
  static final long AWAY_NANOS = Millis.toNanos(600);

  static final long SILENT_AFTER_NANOS = Millis.toNanos(140);

  /** A new leader may hear nothing for a round trip and this long, until the others know of it. */
  static final long FINDING_NANOS = Millis.toNanos(100);

  private static final long LONG_AGO_NANOS = Millis.toNanos(3_600_000);

  private final Topology topology;
  private final int self;
  private final Peer[] peers;
  private final IntSupplier members;
  private final Lookout lookout;
  private Hearing hearing = Hearing.NONE;
  private View view;
  private int doubted;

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

  void says(int site, Hearing says, boolean direct, OptionalLong echoedNanos, long nowNanos) {
    Peer peer = peers[site];
    if (peer.absence.believes(echoedNanos)) {
      peer.says = says;
      if (has(says.anyhow(), self) && echoedNanos.orElse(peer.echoedNanos) - peer.echoedNanos > 0) {
        peer.echoedNanos = echoedNanos.getAsLong();
        if (direct) {
          lookout.sawRoundTrip(site, nowNanos - peer.echoedNanos, nowNanos);
        }
      }
    }
  }

  /** This node was not running for a while, so that much silence says nothing of the others. */
  void excuse(long stalledNanos, long nowNanos) {
    for (Peer peer : peers) {
      peer.heardNanos += stalledNanos;
      peer.heardDirectNanos += stalledNanos;
      if (view.of(peer.site) != Reach.CUT) {
        peer.echoedNanos += stalledNanos;
        peer.absence.excuse(stalledNanos, nowNanos);
      }
    }
  }

  void update(long nowNanos) {
    listen(nowNanos);
    boolean partitioned = false;
    for (Peer peer : peers) {
      if (peer.site != self) {
        boolean heard = has(hearing.anyhow(), peer.site);
        peer.absence.look(
            heard && has(peer.says.anyhow(), self), heard, peer.echoedNanos, nowNanos);
        partitioned |= peer.absence.isProvenCut() && has(members.getAsInt(), peer.site);
      }
    }
    int notUp = 0;
    int cut = 0;
    int watched = 0;
    int blocked = 0;
    doubted = 0;
    for (Peer peer : peers) {
      int bit = 1 << peer.site;
      boolean wasLost = peer.absence.isLost();
      Reach reach = peer.site == self ? Reach.UP : peer.absence.judge(partitioned, nowNanos);
      if (peer.absence.isLost() && !wasLost) {
        peer.says = Hearing.NONE;
      }
      watched |= peer.absence.isWatched() ? bit : 0;
      blocked |= peer.absence.isBlocked() ? bit : 0;
      if (reach != Reach.UP) {
        notUp |= bit;
        cut |= reach == Reach.CUT ? bit : 0;
        doubted |= reach == Reach.CUT || !peer.absence.isBrieflyStalled(nowNanos) ? bit : 0;
      }
    }
    view = new View(notUp, cut, watched, blocked);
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

  static long earlier(long aNanos, long bNanos) {
    return aNanos - bNanos < 0 ? aNanos : bNanos;
  }

  private final class Peer {
    final int site;
    final Absence absence;
    long heardDirectNanos;
    long heardNanos;
    Hearing says = Hearing.NONE;

    /** When the latest packet was sent that it is known to have got. */
    long echoedNanos;

    Peer(int site, View inherited, long nowNanos) {
      this.site = site;
      long rttNanos = Millis.toNanos(topology.rttMillis(self, site));
      long foundNanos = nowNanos + rttNanos + FINDING_NANOS;
      long neverNanos = nowNanos - LONG_AGO_NANOS;
      absence = new Absence(lookout, site, rttNanos, inherited, nowNanos);
      heardNanos = neverNanos;
      heardDirectNanos = neverNanos;
      echoedNanos = neverNanos;
      if (inherited.up(site)) {
        // It is taken to stay up, and by the same route, until it has had time to find this leader.
        boolean direct = !lookout.hearsOnlyByDetour(site);
        heardNanos = foundNanos;
        heardDirectNanos = direct ? foundNanos : neverNanos;
        says = new Hearing(direct ? 1 << self : 0, 1 << self, 0);
      }
    }

    void brief(Encoder out, long nowNanos) {
      LongStream.of(heardDirectNanos, heardNanos, echoedNanos)
          .forEach(nanos -> out.signed(nanos - nowNanos));
      absence.brief(says.encode(out), nowNanos);
    }

    void takeBriefing(Briefing briefing) {
      heardDirectNanos = briefing.time();
      heardNanos = briefing.time();
      echoedNanos = briefing.time();
      says = Hearing.decode(briefing.in());
      absence.takeBriefing(briefing);
    }
  }
}
