package dev.escrow.node;

import static dev.escrow.node.Reachability.SILENT_AFTER_NANOS;
import static dev.escrow.node.Reachability.later;

import dev.escrow.core.Reach;
import dev.escrow.core.View;
import dev.escrow.core.bytes.Encoder;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Decides when a site whose heartbeats are missed is cut, and not just silent. Callers may then be
 * refused, so it takes one of three grounds:
 *
 * <ul>
 *   <li>the {@link Lookout} has proof;
 *   <li>it has proof of another site, so that this one is partitioned anyway;
 *   <li>the connection has been stalled for far longer than lost packets can explain. That is the
 *       only ground where the network blocks beacons.
 * </ul>
 */
final class Absence {
  /**
   * The second within which a cut must be declared, less some slack. What a proof leaves of that
   * time is waited out too, for the rare link that is silent for longer than it should be.
   */
  private static final long DECLARE_AFTER_NANOS = Millis.toNanos(950);

  /** A new leader has missed most beacons until now. It may wait for one, and then meet a step. */
  private static final long FIRST_LOOK_NANOS = Millis.toNanos(800);

  /** What news of a heal may take beyond its round trip, when a few of its beacons are lost. */
  private static final long HEALING_SLACK_NANOS = Millis.toNanos(200);

  private static final long LONGEST_STALL_NANOS = Millis.toNanos(10_000);

  /** Heartbeats that outlast beacons by this much show that the network blocks UDP. */
  private static final long BLOCKED_AFTER_NANOS = Millis.toNanos(1_500);

  private final Lookout lookout;
  private final int site;
  private final long rttNanos;

  /** When it was last up, or there was last a reason for it not to be. */
  private long stalledNanos;

  /** When beacons last got there and back, it was last cut, or this node began to look. */
  private long provenNanos;

  /** Until then news of it may be on its way, so it is not cut. */
  private long graceEndNanos;

  /** When it was first cut, or this node away, since it was last up. */
  private OptionalLong lostNanos = OptionalLong.empty();

  private boolean up;
  private boolean heard = true;
  private boolean connected;
  private boolean provenCut;
  private boolean watched;
  private boolean blocked;

  Absence(Lookout lookout, int site, long rttNanos, View inherited, long nowNanos) {
    this.lookout = lookout;
    this.site = site;
    this.rttNanos = rttNanos;
    watched = Reachability.has(inherited.watched(), site);
    blocked = Reachability.has(inherited.blocked(), site);
    lostNanos = inherited.up(site) ? OptionalLong.empty() : OptionalLong.of(nowNanos);
    // Even a cut may have healed unseen. But then beacons come often, and need no waiting for.
    boolean wasCut = inherited.of(site) == Reach.CUT;
    graceEndNanos = nowNanos + (wasCut ? Leg.BROKEN_AFTER_NANOS : FIRST_LOOK_NANOS);
    stalledNanos = wasCut && isBlind() ? nowNanos - LONGEST_STALL_NANOS : nowNanos;
    provenNanos = nowNanos;
  }

  /**
   * Packets from before a cut or a pause can turn up long after. So a site that was lost is
   * believed again only once it echoes something that was sent since.
   */
  boolean believes(OptionalLong echoedNanos) {
    return lostNanos.isEmpty()
        || (echoedNanos.isPresent() && echoedNanos.getAsLong() - lostNanos.getAsLong() >= 0);
  }

  /** This node was not running for so long. */
  void excuse(long pauseNanos, long nowNanos) {
    stalledNanos += pauseNanos;
    graceEndNanos += pauseNanos;
    if (pauseNanos >= SILENT_AFTER_NANOS) {
      graceEndNanos = later(graceEndNanos, nowNanos + rttNanos + HEALING_SLACK_NANOS);
    }
  }

  /** Takes in what the heartbeats show now, and what the beacons do. */
  void look(boolean isUp, boolean heartbeatsCome, long echoedNanos, long nowNanos) {
    up = isUp;
    connected = lookout.connects(site, nowNanos);
    if (connected) {
      provenNanos = nowNanos;
    }
    blocked = !connected && (blocked || (up && nowNanos - provenNanos >= BLOCKED_AFTER_NANOS));
    watched |= connected;
    boolean hears = lookout.hears(site, nowNanos) || (isBlind() && heartbeatsCome);
    if (hears && !heard) {
      // The way out may have healed too. Or a step has held up the news, and holds that up as well.
      long waitNanos = isLost() ? rttNanos + HEALING_SLACK_NANOS : Leg.BROKEN_AFTER_NANOS;
      graceEndNanos = later(graceEndNanos, nowNanos + waitNanos);
      stalledNanos = isBlind() ? nowNanos : stalledNanos;
    }
    heard = hears;
    provenCut = !up && !isBlind() && hasProof(echoedNanos, nowNanos);
    if (up || provenCut) {
      stalledNanos = nowNanos;
    }
    if (up) {
      lostNanos = OptionalLong.empty();
    }
  }

  /** An overworked node loses beacons, and yet gets a packet there and back now and then. */
  private boolean hasProof(long echoedNanos, long nowNanos) {
    boolean waited = isLost() || nowNanos - provenNanos >= Leg.BROKEN_AFTER_NANOS;
    long byNanos = waited ? nowNanos : nowNanos - DECLARE_AFTER_NANOS;
    return nowNanos - graceEndNanos >= 0 && lookout.wasCut(site, echoedNanos, byNanos, nowNanos);
  }

  boolean isProvenCut() {
    return provenCut;
  }

  /** As of the last {@link #look}. */
  Reach judge(boolean partitionedAnyway, long nowNanos) {
    if (up) {
      return Reach.UP;
    }
    boolean longGone =
        isLost()
            ? !connected
            : nowNanos - later(stalledNanos, provenNanos) >= Leg.BROKEN_AFTER_NANOS;
    boolean presumed =
        (partitionedAnyway && longGone) || nowNanos - stalledNanos >= LONGEST_STALL_NANOS;
    if (!provenCut && !(presumed && nowNanos - graceEndNanos >= 0)) {
      return Reach.SILENT;
    }
    if (!isLost()) {
      lostNanos = OptionalLong.of(nowNanos);
    }
    provenNanos = nowNanos;
    return Reach.CUT;
  }

  boolean isLost() {
    return lostNanos.isPresent();
  }

  /** Whether the network connects it, and those who wait for its connection are not late yet. */
  boolean isBrieflyStalled(long nowNanos) {
    return connected && nowNanos - stalledNanos < Leg.BROKEN_AFTER_NANOS;
  }

  /** Whether its beacons have ever got through. */
  boolean isWatched() {
    return watched;
  }

  /** Whether its heartbeats have been getting through without them. */
  boolean isBlocked() {
    return blocked;
  }

  private boolean isBlind() {
    return blocked || !watched;
  }

  void brief(Encoder out, long nowNanos) {
    LongStream.of(stalledNanos, provenNanos, graceEndNanos)
        .forEach(nanos -> out.signed(nanos - nowNanos));
    out.flag(heard).flag(isLost());
    lostNanos.ifPresent(nanos -> out.signed(nanos - nowNanos));
  }

  void takeBriefing(Briefing briefing) {
    stalledNanos = briefing.time();
    provenNanos = briefing.time();
    graceEndNanos = briefing.time();
    heard = briefing.in().flag();
    lostNanos = briefing.in().flag() ? OptionalLong.of(briefing.time()) : OptionalLong.empty();
  }
}
