package dev.escrow.node.wan;

import dev.escrow.api.NodeClock;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Forwarded;
import dev.escrow.node.request.OtherClock;
import dev.escrow.node.request.SeenEntries;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.node.wire.Packet;
import dev.escrow.node.wire.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Who leads another site, what its clocks say, and so where to send what is meant for it.
 *
 * <p>Every packet goes straight there. While the site does not hear this one, copies also try other
 * {@link Path paths}, through any follower at either end. Each leader says by which path it hears
 * the other, and gets a copy of everything by that path until the straight one works again.
 */
public final class FarLeader {
  /** Long enough to open a connection to a new leader on the far side of the world. */
  private static final long INTRODUCTION_NANOS = Millis.toNanos(1_500);

  /** Each node that is tried costs both ends a handshake, which is worth many packets. */
  private static final long SCOUT_NANOS = Millis.toNanos(1_000);

  /** Datagrams have this long to find a path before followers open connections to look for one. */
  private static final long DATAGRAMS_FIRST_NANOS = Millis.toNanos(2_000);

  /** A packet whose trip is this much quicker than the last one's may have overtaken others. */
  private static final long OVERTAKING_NANOS = Millis.toNanos(20);

  /** A leader that has been replaced has lost its majority, and knows it, in far less time. */
  private static final long OUTLIVED_NANOS = Millis.toNanos(2_000);

  /** No change of leader leaves the straight path unused for so long. */
  private static final long DETOUR_ALARM_NANOS = Millis.toNanos(10_000);

  public static final long MAX_CLOCK_ERROR_MINUTES = 61;

  private final Network network;
  private final Couriers couriers;
  private final Supplier<List<Integer>> followers;
  private final int site;
  private final OtherClock clock = new OtherClock();
  private final SeenEntries seen = new SeenEntries();
  private Cluster cluster;
  private long leaderEpoch = -1;
  private int node;
  private long introducedNanos;

  /** Whether a connection to that node has been open, so that it needs no introduction. */
  private boolean met;

  /** Its clock in its latest packet. */
  private long clockNanos;

  /** The same in the latest that came over a connection. */
  private long connectionClockNanos;

  /** The count in its latest datagram, or 0 if a gap after it would show no loss. */
  private long datagrams;

  /** The path by which it hears this node. */
  private Path pathOut = Path.STRAIGHT;

  private Path pathIn = Path.STRAIGHT;

  /** When its latest packet came by that path. */
  private long pathInNanos;

  /** When its latest datagram came by that path. */
  private long datagramNanos;

  /** When its latest datagram came by any path. */
  private long anyDatagramNanos;

  /** A path for connections that is being tried, and since when. */
  private Path scouted = Path.STRAIGHT;

  private long scoutedNanos;

  /** When the site was last known to hear this node. */
  private long heardNanos;

  /** When it last did so without other nodes' help, or not at all. */
  private long unaidedNanos;

  /** When a packet last showed that it had sent none for a while. */
  private long resumedNanos;

  private long clockAheadNanos;
  private long wallAheadMinutes;
  private long probes;
  private long beacons;

  /**
   * @param followers those of this node that are in touch with it
   */
  FarLeader(
      Network network,
      Couriers couriers,
      Supplier<List<Integer>> followers,
      Cluster cluster,
      int site,
      long nowNanos) {
    introducedNanos = pathInNanos = datagramNanos = anyDatagramNanos = heardNanos = nowNanos;
    unaidedNanos = resumedNanos = nowNanos;
    scoutedNanos = nowNanos - SCOUT_NANOS;
    this.couriers = couriers;
    this.followers = followers;
    this.network = network;
    this.cluster = cluster;
    this.site = site;
  }

  void reconfigure(Cluster changed) {
    cluster = changed;
  }

  boolean isKnown() {
    return leaderEpoch >= 0;
  }

  /** How many nodes its site has ever been given. */
  int listedNodes() {
    return cluster.listedCounts().get(site);
  }

  long leaderEpoch() {
    return leaderEpoch;
  }

  boolean wallClockIsFarOff() {
    return Math.abs(wallAheadMinutes) > MAX_CLOCK_ERROR_MINUTES;
  }

  boolean hasLongNeededCouriers() {
    return heardNanos - unaidedNanos >= DETOUR_ALARM_NANOS;
  }

  /** Whether, at that time, the connection to it may not have been open yet. */
  boolean wasNewAt(long nanos) {
    return nanos - introducedNanos < INTRODUCTION_NANOS;
  }

  /**
   * A site whose disks were changed may lead in a term that it has used before, on another clock.
   * Then its packets pass for old ones. But no old one comes from a leader that has its majority
   * and has heard this one since the newer fell silent.
   *
   * @param echoedNanos when the packet that this one echoes was sent
   */
  void forgetIfOutlivedBy(Packet packet, int self, long echoedNanos) {
    if ((packet.leaderEpoch() < leaderEpoch || lagNanos(packet) > 0)
        && packet.hearing().vouches(site, self)
        && echoedNanos - (clockNanos - clockAheadNanos) >= OUTLIVED_NANOS) {
      leaderEpoch = packet.leaderEpoch() - 1;
    }
  }

  /** How long before the site's latest packet this one left. */
  long lagNanos(Packet packet) {
    return packet.leaderEpoch() > leaderEpoch ? Long.MIN_VALUE : clockNanos - packet.clockNanos();
  }

  void heardLatest(Packet packet, long wallMinutes, long nowNanos) {
    if (packet.leaderEpoch() > leaderEpoch) {
      leaderEpoch = packet.leaderEpoch();
      clock.forget();
      datagrams = 0;
      // A connection that is blocked must not seem to have delivered this packet.
      long lagMillis = packet.connectionIsBlocked() ? Packet.ECHO_MILLIS : 0;
      connectionClockNanos = packet.clockNanos() - Millis.toNanos(lagMillis);
      introducedNanos = nowNanos;
    }
    if (packet.leader() != node) {
      node = packet.leader();
      met = false;
      datagrams = 0;
      introducedNanos = nowNanos;
    }
    if (packet.clockNanos() - nowNanos - clockAheadNanos > OVERTAKING_NANOS) {
      datagrams = 0;
    }
    resumedNanos =
        packet.clockNanos() - clockNanos >= Symptom.STALL_NANOS ? nowNanos : resumedNanos;
    pathOut = packet.pathIn();
    clockNanos = packet.clockNanos();
    clockAheadNanos = packet.clockNanos() - nowNanos;
    clock.note(nowNanos, clockMillis());
    seen.note(nowNanos, packet.entries(), 0);
    wallAheadMinutes = packet.wallMinutes() - wallMinutes;
  }

  long resumedNanos() {
    return resumedNanos;
  }

  private long clockMillis() {
    return Math.floorDiv(clockNanos, Millis.toNanos(1));
  }

  /** A copy of the attempt for that leader, dated by its clock and by its ledger's entries. */
  Forwarded copy(Attempt attempt, long deadlineNanos) {
    var latest = new OtherClock.Reading(latestArrivedNanos(), clockMillis());
    clock.backdate(attempt, latest, Long.MIN_VALUE);
    OptionalLong sinceNanos = attempt.notGivenUpBefore();
    long entries = sinceNanos.isEmpty() ? SeenEntries.NONE : seen.before(sinceNanos.getAsLong());
    // The caller has allowed for slewed clocks from its call on, but the reading may be older.
    long driftNanos = NodeClock.mostDrift(Math.max(0, attempt.arrivedNanos - latest.nanos()));
    return attempt.copy(
        deadlineNanos - driftNanos,
        clockAheadNanos,
        attempt.awaitedNanos + clockAheadNanos,
        entries,
        OptionalLong.empty());
  }

  /**
   * A path is kept until it falls silent or the straight one works. Datagrams choose it, unless a
   * later packet has overtaken them, since then a quicker path is known.
   */
  void heardBy(Path path, Packet packet, boolean inDatagram, long nowNanos) {
    // A connection carries both directions, so one that brings a packet can take the next back.
    met |= !inDatagram && path.equals(Path.STRAIGHT);
    if (inDatagram) {
      anyDatagramNanos = nowNanos;
    } else if (nowNanos - anyDatagramNanos < Reachability.SILENT_AFTER_NANOS) {
      return;
    }
    if (path.equals(Path.STRAIGHT)
        || path.equals(pathIn)
        || (nowNanos - pathInNanos >= Reachability.SILENT_AFTER_NANOS && lagNanos(packet) <= 0)) {
      pathIn = path;
      pathInNanos = nowNanos;
      datagramNanos = inDatagram ? nowNanos : datagramNanos;
    }
  }

  Path pathIn() {
    return pathIn;
  }

  /**
   * Whether its datagrams have long failed to reach this node. Beacons cannot show that, since they
   * also come by paths that carry nothing else.
   */
  boolean missesDatagrams(long nowNanos) {
    return !wasNewAt(nowNanos) && nowNanos - datagramNanos >= INTRODUCTION_NANOS;
  }

  void heardByConnection(Packet packet) {
    connectionClockNanos = Reachability.later(connectionClockNanos, packet.clockNanos());
  }

  /**
   * Returns whether datagrams that matter were lost just before this one. After one that another
   * node has passed on, a gap shows no loss, since the next may overtake others on that detour.
   */
  boolean heardByDatagram(Packet packet, boolean firstHand, long ownReign) {
    if (packet.leader() != node || packet.datagrams() <= datagrams) {
      return false;
    }
    boolean missed = datagrams > 0 && packet.datagrams() - packet.load().weight() - datagrams >= 2;
    datagrams = firstHand && packet.receiversReign() == ownReign ? packet.datagrams() : 0;
    return missed;
  }

  /** See {@link Packet#echo}. */
  int echo() {
    return Packet.echoOf(clockNanos);
  }

  /** When the packet came that {@link #echo} names. */
  long latestArrivedNanos() {
    return clockNanos - clockAheadNanos;
  }

  int connectionLagMillis() {
    long lagMillis = Math.ceilDiv(clockNanos - connectionClockNanos, Millis.toNanos(1));
    return Math.clamp(lagMillis, 0, Packet.ECHO_MILLIS - 1);
  }

  int node() {
    return node;
  }

  /**
   * @param heard whether the site is up, and hears this one without a third site's help
   */
  void send(Channel channel, byte[] packet, boolean heard, long nowNanos) {
    network.send(new NodeId(site, node), channel, packet);
    heardNanos = heard ? nowNanos : heardNanos;
    unaidedNanos = heard && !pathOut.equals(Path.STRAIGHT) ? unaidedNanos : nowNanos;
    sendAside(pathOut, channel, packet);
    List<Integer> gateways = couriers.gateways(site);
    boolean needsNoIntroduction = isKnown() && (channel.isDatagram() || gateways.contains(node));
    boolean introduces = !met && wasNewAt(nowNanos) && !needsNoIntroduction;
    if (introduces) {
      gateways.forEach(gateway -> sendAside(new Path(Path.LEADER, gateway), channel, packet));
    }
    // Either site may have changed its leader, and any node may be down or have lost its route.
    if ((!heard || !isKnown()) && channel.isDatagram()) {
      sendAside(new Path(anyExit(), couriers.anyEntrance(site)), channel, packet);
      couriers.anyPathByOutsiders(site).ifPresent(path -> sendAside(path, channel, packet));
    } else if ((!heard || !isKnown()) && !introduces) {
      sendAside(nextPathOfConnections(gateways, nowNanos), channel, packet);
    }
  }

  /** This node has connections to the gateways, but those may all be down. */
  private Path nextPathOfConnections(List<Integer> gateways, long nowNanos) {
    if (nowNanos - scoutedNanos >= SCOUT_NANOS) {
      scoutedNanos = nowNanos;
      int exit = nowNanos - heardNanos >= DATAGRAMS_FIRST_NANOS ? anyExit() : Path.LEADER;
      scouted = new Path(exit, couriers.anyEntrance(site));
    }
    int turn = Math.floorMod(++probes, gateways.size() + 1);
    return turn < gateways.size() ? new Path(Path.LEADER, gateways.get(turn)) : scouted;
  }

  /**
   * The site's other nodes take turns, so that the site still hears this one if its leader dies.
   *
   * @param inDoubt whether this node's own route there may have failed
   */
  void sendBeaconToFollower(byte[] beacon, boolean inDoubt) {
    var to = new NodeId(site, otherInTurn(++beacons));
    couriers.send(inDoubt ? anyExit() : Path.LEADER, to, Channel.BEACON, beacon);
  }

  private void sendAside(Path path, Channel channel, byte[] packet) {
    int entrance = path.entrance() == Path.LEADER ? node : path.entrance();
    if (entrance != node || couriers.isAnother(path.exit())) {
      couriers.send(path.exit(), new NodeId(site, entrance), channel, packet);
    }
  }

  private int anyExit() {
    return couriers.anyExit(followers.get());
  }

  private int otherInTurn(long turn) {
    List<Integer> gateways = couriers.gateways(site);
    int other = turn % 2 == 0 ? inTurn(gateways, turn / 2) : couriers.anyEntrance(site);
    return other == node && isKnown() ? inTurn(gateways, gateways.indexOf(node) + 1) : other;
  }

  private static int inTurn(List<Integer> nodes, long turn) {
    return nodes.get(Math.floorMod(turn, nodes.size()));
  }

  void brief(Encoder out, long nowNanos) {
    out.signed(leaderEpoch).count(node).word(clockNanos).word(connectionClockNanos);
    out.word(nowNanos + clockAheadNanos);
    out.count(seen.before(nowNanos));
  }

  void takeBriefing(HandoverState handoverState, long nowNanos) {
    Decoder in = handoverState.in();
    leaderEpoch = in.signed();
    node = in.below(Cluster.MAX_NODES_PER_SITE);
    clockNanos = in.word();
    connectionClockNanos = in.word();
    clockAheadNanos = in.word() - handoverState.latestNanos();
    // No earlier mark is of use, since no date from before this term can be relied on.
    seen.note(nowNanos, in.count(), 0);
    introducedNanos = nowNanos;
  }
}
