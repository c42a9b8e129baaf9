package dev.escrow.node.detector;

import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.node.config.Millis;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.node.wire.Packet.Hearing;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A leader's one account of which sites it can reach, by which route, and when any link last broke.
 * It has a row for each site, which also reads the {@link LinkStateTable}'s evidence of a cut.
 */
public final class Reachability {
  public static final int NO_RELAY = -1;

  /** A gap in this node's own running after which others may have taken its site for cut off. */
  public static final long AWAY_NANOS = Millis.toNanos(600);

  public static final long SILENT_AFTER_NANOS = Millis.toNanos(140);

  /** A break that is this old no longer matters. */
  public static final int LONGEST_CALM_MILLIS = 2_500;

  private static final long ADDED_STEP_MILLIS = 80;

  private final Topology topology;
  private final int self;
  private final PeerLiveness[] peers;
  private final IntSupplier members;
  private final LinkStateTable linkStates;
  private Hearing hearing = Hearing.NONE;
  private View view = View.CONNECTED;
  private int doubted;
  private long updatedNanos;

  /** When a link to this site was last known to be broken. */
  private long brokeNanos;

  public Reachability(
      Topology topology,
      int self,
      IntSupplier members,
      LinkStateTable linkStates,
      View inherited,
      long nowNanos) {
    this.topology = topology;
    this.self = self;
    this.members = members;
    this.linkStates = linkStates;
    brokeNanos = nowNanos - Millis.toNanos(LONGEST_CALM_MILLIS);
    peers = new PeerLiveness[topology.size()];
    Arrays.setAll(peers, site -> newRow(site, 0, inherited, nowNanos));
    update(nowNanos);
  }

  public void startOver(View inherited, long nowNanos) {
    Arrays.setAll(
        peers, site -> newRow(site, peers[site].contact.roundTripNanos(), inherited, nowNanos));
    update(nowNanos);
  }

  private PeerLiveness newRow(int site, long roundTripNanos, View inherited, long nowNanos) {
    return new PeerLiveness(
        linkStates, self, site, rttNanos(NO_RELAY, site), roundTripNanos, inherited, nowNanos);
  }

  public void brief(Encoder out, long nowNanos) {
    out.signed(brokeNanos - nowNanos);
    Arrays.stream(peers).forEach(peer -> peer.brief(out, nowNanos));
  }

  /** Takes the place of all that a new leader must otherwise assume. */
  public void takeBriefing(HandoverState handoverState, long nowNanos) {
    brokeNanos = handoverState.time();
    Arrays.stream(peers).forEach(peer -> peer.takeBriefing(handoverState));
    // Nobody has read the other sites' packets since the briefing came.
    excuse(nowNanos - handoverState.latestNanos(), nowNanos);
    update(nowNanos);
  }

  public PeerLiveness of(int site) {
    return peers[site];
  }

  /** See {@link PeerLiveness#excuse}. */
  public void excuse(long pauseNanos, long nowNanos) {
    for (PeerLiveness peer : peers) {
      peer.excuse(pauseNanos, has(view.cut(), peer.site), nowNanos);
    }
  }

  public void update(long nowNanos) {
    updatedNanos = nowNanos;
    int direct = sitesWhere(peer -> peer.contact.isHeardDirectly(nowNanos));
    int anyhow = sitesWhere(peer -> peer.contact.isHeard(nowNanos));
    hearing =
        new Hearing(direct, anyhow, anyhow & sitesWhere(peer -> has(peer.says.direct(), self)));
    boolean partitioned = (sitesWhere(peer -> peer.look(nowNanos)) & members.getAsInt()) != 0;
    int cut = sitesWhere(peer -> peer.declaresCut(partitioned, nowNanos));
    int notUp = sitesWhere(peer -> !peer.isUp());
    doubted = cut | (notUp & ~sitesWhere(peer -> peer.isBrieflyStalled(nowNanos)));
    view =
        new View(
            notUp,
            cut,
            sitesWhere(PeerLiveness::isWatched),
            sitesWhere(PeerLiveness::isBlocked),
            addedMillis(nowNanos));
  }

  /** Each change costs an entry, so a small one is ignored. */
  private long addedMillis(long nowNanos) {
    long millis = linkStates.addedDelayNanos(nowNanos) / Millis.toNanos(1);
    long lastMillis = view.addedMillis();
    if (millis < ADDED_STEP_MILLIS) {
      return 0;
    }
    return Math.abs(millis - lastMillis) < ADDED_STEP_MILLIS ? lastMillis : millis;
  }

  private int sitesWhere(Predicate<PeerLiveness> test) {
    int sites = 0;
    for (PeerLiveness peer : peers) {
      sites |= peer.site != self && test.test(peer) ? 1 << peer.site : 0;
    }
    return sites;
  }

  /** The sites that have echoed a packet that was sent after that time. */
  public int reachedAfter(long nanos) {
    return sitesWhere(peer -> peer.contact.wasReachedAfter(nanos));
  }

  /** When that packet was sent, for a site that has echoed one. */
  public long reachedNanos(int site) {
    return peers[site].contact.reachedNanos();
  }

  public void wasBrokenAt(long nanos) {
    brokeNanos = later(brokeNanos, nanos);
  }

  /**
   * For how long no link to this site has broken, however briefly. A silence counts as a break
   * while it lasts. After that only lost packets make it one: a step in delay or a busy leader
   * loses none.
   */
  public int calmMillis(long nowNanos) {
    long lastNanos = brokeNanos;
    for (PeerLiveness peer : peers) {
      if (!peer.contact.isHeardDirectly(nowNanos)) {
        lastNanos = later(lastNanos, peer.directSentNanos());
      }
    }
    return Math.clamp((nowNanos - lastNanos) / Millis.toNanos(1), 0, LONGEST_CALM_MILLIS);
  }

  /** When a link to this site, or to one of those, was last broken. */
  public long lastBreakNanos(int sites, long nowNanos) {
    long lastNanos = nowNanos - Millis.toNanos(calmMillis(nowNanos));
    for (int site = 0; site < peers.length; site++) {
      if (has(sites, site)) {
        lastNanos = later(lastNanos, peers[site].brokeNanos);
      }
    }
    return lastNanos;
  }

  /** Whether callers may be owed an answer in 200 ms, on account of one of these sites. */
  public boolean mayBePartitioned(int sites) {
    return (doubted & sites) != 0;
  }

  /** For how much longer every cut, lifted or not, is so new that it may be a jump in delay. */
  public long doubtNanos(long nowNanos) {
    int cut = view.cut() & members.getAsInt();
    LongStream doubts =
        Arrays.stream(peers)
            .filter(peer -> cut == 0 || has(cut, peer.site))
            .mapToLong(peer -> peer.doubtNanos(nowNanos));
    return (cut == 0 ? doubts.max() : doubts.min()).orElseThrow();
  }

  public View view() {
    return view;
  }

  public Hearing hearing() {
    return hearing;
  }

  /** The nearest site that can pass packets on to this one, if it does not hear them directly. */
  public int relayTo(int site) {
    if (has(hearing.heardBy(), site)) {
      return NO_RELAY;
    }
    int said =
        nearest(site, via -> has(hearing.heardBy(), via) && has(peers[via].says.heardBy(), site));
    // With two one-way cuts, the word that one relay works may need the other. Beacons need none.
    return said != NO_RELAY
        ? said
        : nearest(
            site,
            via ->
                via != self
                    && via != site
                    && linkStates.reachesOnlyThrough(via, site, updatedNanos));
  }

  private int nearest(int site, IntPredicate works) {
    int best = NO_RELAY;
    for (int relay = 0; relay < peers.length; relay++) {
      if (works.test(relay) && (best == NO_RELAY || rttNanos(relay, site) < rttNanos(best, site))) {
        best = relay;
      }
    }
    return best;
  }

  public long rttNanos(int relay, int site) {
    return Millis.toNanos(
        relay == NO_RELAY
            ? topology.rttMillis(self, site)
            : topology.rttMillis(self, relay) + topology.rttMillis(relay, site));
  }

  public static boolean has(int sites, int site) {
    return (sites >> site & 1) != 0;
  }

  public static long later(long aNanos, long bNanos) {
    return aNanos - bNanos > 0 ? aNanos : bNanos;
  }

  public static long earlier(long aNanos, long bNanos) {
    return aNanos - bNanos < 0 ? aNanos : bNanos;
  }
}
