package dev.escrow.node.parts;

import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.wan.Pieces;
import dev.escrow.node.wire.Beacon;
import dev.escrow.node.wire.Packet.Envelope;
import dev.escrow.node.wire.Parcel;
import dev.escrow.raft.shared.SharedLog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Carries packets between another site and a part that this process does not run, as a teammate
 * would. Two sites are connected if any of their nodes are, even if a whole team has no route.
 */
public final class Porter {
  /**
   * With ticks so far apart, what is read now may have waited out a pause, and would hide a cut.
   */
  private static final long PAUSE_NANOS = Millis.toNanos(300);

  private final Host host;
  private final int site;
  private final PartNetworks networks;
  private final SharedLog shared;
  private final Supplier<Cluster> cluster;
  private final Predicate<NodeId> refuses;
  private final Map<Integer, Pieces> pieces = new HashMap<>();
  private long tickedNanos;
  private boolean isResuming;

  public Porter(
      Host host,
      PartNetworks networks,
      SharedLog shared,
      Supplier<Cluster> cluster,
      Predicate<NodeId> refuses) {
    this.host = host;
    this.networks = networks;
    this.shared = shared;
    this.cluster = cluster;
    this.refuses = refuses;
    site = host.self().site();
    tickedNanos = host.loop().nanos();
  }

  /** Call it ten times a second. */
  public void tick() {
    isResuming = isOverdue();
    tickedNanos = host.loop().nanos();
  }

  private boolean isOverdue() {
    return host.loop().nanos() - tickedNanos >= PAUSE_NANOS;
  }

  public void receive(int part, NodeId from, Channel channel, byte[] packet) {
    if ((channel != Channel.SITES && channel != Channel.EXPRESS)
        || isResuming
        || isOverdue()
        || !shared.log().ready()
        || refuses.test(from)) {
      return;
    }
    try {
      Decoder in = new Decoder(packet);
      Envelope envelope = Envelope.decode(in, cluster.get().topology().size());
      if (envelope.from() != from.site() || envelope.from() == envelope.to()) {
        return;
      }
      if (from.site() == site && envelope.kind() == Envelope.Kind.PARCEL) {
        sendOut(part, from, envelope.to(), Parcel.decode(in));
      } else if (envelope.to() == site && packet.length <= Parcel.MOST_BYTES) {
        switch (envelope.kind()) {
          case EXPRESS -> {
            bringBeacon(part, from, in.blob());
            bringIn(part, from, packet);
          }
          case DIRECT, ALIVE, CHALLENGE, RESPONSE -> bringIn(part, from, packet);
          case PIECE ->
              pieces
                  .computeIfAbsent(part, _ -> new Pieces())
                  .add(from, in)
                  .ifPresent(whole -> receive(part, from, Channel.SITES, whole));
          default -> {} // A notice of a fence, or a third site's packet, is for a teammate to
            // judge.
        }
      }
    } catch (MalformedException _) {
      // The part's own nodes report such messages.
    }
  }

  /** Other sites refuse a retired node sooner than its own does, so it gets no courier. */
  private void sendOut(int part, NodeId from, int toSite, Parcel parcel) {
    if (shared.log().members().contains(from.number())) {
      networks.send(part, new NodeId(toSite, parcel.farNode()), parcel.channel(), parcel.message());
    }
  }

  private void bringBeacon(int part, NodeId from, byte[] beacon) {
    if (beacon.length > 0) {
      if (Beacon.decode(beacon, cluster.get().topology().size()).from() != from.site()) {
        throw new MalformedException("a beacon that is not from the site that it names");
      }
      sendToPrimary(part, Channel.BEACON, beacon);
    }
  }

  private void bringIn(int part, NodeId from, byte[] packet) {
    var parcel = new Parcel(from.number(), Channel.SITES, packet);
    sendToPrimary(part, Channel.SITES, parcel.encode(from.site(), site));
  }

  private void sendToPrimary(int part, Channel channel, byte[] message) {
    int primary = shared.primary(part);
    if (primary >= 0 && primary != host.self().number()) {
      networks.send(part, new NodeId(site, primary), channel, message);
    }
  }
}
