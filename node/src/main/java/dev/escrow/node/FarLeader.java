package dev.escrow.node;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.util.ArrayList;
import java.util.List;

/**
 * Who leads another site, what its clocks say, and so where to send what is meant for it. When that
 * is in doubt, packets also go to the site's other nodes, which pass them on.
 */
final class FarLeader {
  /** Long enough to open a connection to a new leader on the far side of the world. */
  private static final long INTRODUCTION_NANOS = Millis.toNanos(1_500);

  /** Each node that is tried costs both ends a handshake, which is worth many packets. */
  private static final long SCOUT_NANOS = Millis.toNanos(1_000);

  /** A packet whose trip is this much quicker than the last one's may have overtaken others. */
  private static final long OVERTAKING_NANOS = Millis.toNanos(20);

  static final long MAX_CLOCK_ERROR_MINUTES = 61;

  private final Network network;
  private final int site;
  private Cluster cluster;
  private long reign = -1;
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

  /** When its latest datagram came straight to this node. */
  private long datagramNanos;

  private long clockAheadNanos;
  private long wallAheadMinutes;
  private final long[] probes = new long[Channel.values().length];
  private long beacons;

  FarLeader(Network network, Cluster cluster, int site, long nowNanos) {
    introducedNanos = nowNanos;
    datagramNanos = nowNanos;
    this.network = network;
    this.cluster = cluster;
    this.site = site;
  }

  void reconfigure(Cluster changed) {
    cluster = changed;
  }

  boolean isKnown() {
    return reign >= 0;
  }

  /** How many nodes its site has ever been given. */
  int listedNodes() {
    return cluster.listedCounts().get(site);
  }

  long reign() {
    return reign;
  }

  long clockAheadNanos() {
    return clockAheadNanos;
  }

  boolean wallClockIsFarOff() {
    return Math.abs(wallAheadMinutes) > MAX_CLOCK_ERROR_MINUTES;
  }

  /** Whether, at that time, the connection to it may not have been open yet. */
  boolean wasNewAt(long nanos) {
    return nanos - introducedNanos < INTRODUCTION_NANOS;
  }

  /** How long before the site's latest packet this one left. */
  long lagNanos(Packet packet) {
    return packet.reign() > reign ? Long.MIN_VALUE : clockNanos - packet.clockNanos();
  }

  void heardLatest(Packet packet, long wallMinutes, long nowNanos) {
    if (packet.reign() > reign) {
      reign = packet.reign();
      datagrams = 0;
      connectionClockNanos = packet.clockNanos();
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
    clockNanos = packet.clockNanos();
    clockAheadNanos = packet.clockNanos() - nowNanos;
    wallAheadMinutes = packet.wallMinutes() - wallMinutes;
  }

  /** A connection carries both directions, so one that brings a packet can take the next back. */
  void heardFirstHand(int from, Packet.Envelope.Kind kind, long nowNanos) {
    met |= from == node && kind == Packet.Envelope.Kind.DIRECT;
    datagramNanos = kind == Packet.Envelope.Kind.EXPRESS ? nowNanos : datagramNanos;
  }

  /**
   * Whether its datagrams have long failed to reach this node. Beacons cannot show that, since they
   * also come by way of this site's followers.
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

  int connectionLagMillis() {
    long lagMillis = Math.ceilDiv(clockNanos - connectionClockNanos, Millis.toNanos(1));
    return Math.clamp(lagMillis, 0, Packet.ECHO_MILLIS - 1);
  }

  int node() {
    return node;
  }

  void send(Channel channel, byte[] packet, boolean siteIsUp, long nowNanos) {
    network.send(new NodeId(site, node), channel, packet);
    List<Integer> gateways = cluster.gateways(site);
    boolean needsNoIntroduction = isKnown() && (channel.isDatagram() || gateways.contains(node));
    if (!met && wasNewAt(nowNanos) && !needsNoIntroduction) {
      gateways.forEach(gateway -> sendToOther(gateway, channel, packet));
    } else if (!siteIsUp || !isKnown()) {
      // Both sites may have changed leaders, and the gateways may all be down.
      List<Integer> nodes = new ArrayList<>(gateways);
      nodes.add(inTurn(cluster.members().get(site), Math.floorDiv(nowNanos, SCOUT_NANOS)));
      sendToOther(inTurn(nodes, ++probes[channel.ordinal()]), channel, packet);
    }
  }

  /**
   * The site's other nodes take turns, so that the site still hears this one if its leader dies.
   */
  void sendBeaconToFollower(byte[] beacon) {
    network.send(new NodeId(site, otherInTurn(++beacons)), Channel.BEACON, beacon);
  }

  private void sendToOther(int other, Channel channel, byte[] packet) {
    if (other != node) {
      network.send(new NodeId(site, other), channel, packet);
    }
  }

  private int otherInTurn(long turn) {
    List<Integer> nodes = turn % 2 == 0 ? cluster.gateways(site) : cluster.members().get(site);
    int other = inTurn(nodes, turn / 2);
    return other == node && isKnown() ? inTurn(nodes, turn / 2 + 1) : other;
  }

  private static int inTurn(List<Integer> nodes, long turn) {
    return nodes.get(Math.floorMod(turn, nodes.size()));
  }

  void brief(Encoder out, long nowNanos) {
    out.signed(reign).count(node).word(clockNanos).word(connectionClockNanos);
    out.word(nowNanos + clockAheadNanos);
  }

  void takeBriefing(Briefing briefing, long nowNanos) {
    Decoder in = briefing.in();
    reign = in.signed();
    node = in.below(Cluster.MAX_NODES_PER_SITE);
    clockNanos = in.word();
    connectionClockNanos = in.word();
    clockAheadNanos = in.word() - briefing.latestNanos();
    introducedNanos = nowNanos;
  }
}
