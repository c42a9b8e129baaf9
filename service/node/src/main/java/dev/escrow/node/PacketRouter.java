package dev.escrow.node;

import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;
import dev.escrow.node.detector.LinkStateTable;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.request.Translator;
import dev.escrow.node.status.Counters;
import dev.escrow.node.status.Ticker;
import dev.escrow.node.wan.Authenticator;
import dev.escrow.node.wan.Couriers;
import dev.escrow.node.wan.ElectionKeepalive;
import dev.escrow.node.wan.Pieces;
import dev.escrow.node.wire.Beacon;
import dev.escrow.node.wire.Outboxes;
import dev.escrow.node.wire.Packet.Envelope;
import dev.escrow.node.wire.Parcel;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes in the packets and beacons of other sites, at whichever node they reach, and gets them to
 * the leader. It refuses retired nodes, fenced sites, and messages in another site's name. No
 * message that it cannot read stops the node.
 */
final class PacketRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PacketRouter.class);

  private static final long REPEAT_NOTICES_NANOS = Millis.toNanos(100);

  private final Node node;
  private final Host host;
  private final int site;
  private final ReplicatedLog log;
  private final Translator translator;
  private final LinkStateTable linkStates;
  private final Couriers couriers;
  private final ElectionKeepalive keepalive;
  private final Interregnum interregnum;
  private final Ticker ticker;
  private final Counters counters;
  private final Alarm alarm;
  private final Authenticator authenticator;
  private final Map<Channel, Network.Receiver> receivers = new EnumMap<>(Channel.class);
  private final Pieces pieces = new Pieces();
  private final FenceNotices notices;
  private long passedNoticesNanos;

  PacketRouter(
      Node node,
      Host host,
      ReplicatedLog log,
      Translator translator,
      LinkStateTable linkStates,
      Couriers couriers,
      ElectionKeepalive keepalive,
      Interregnum interregnum,
      Ticker ticker,
      Counters counters) {
    this.node = node;
    this.host = host;
    this.log = log;
    this.translator = translator;
    this.linkStates = linkStates;
    this.couriers = couriers;
    this.keepalive = keepalive;
    this.interregnum = interregnum;
    this.ticker = ticker;
    this.counters = counters;
    site = host.self().site();
    alarm = new Alarm(host.loop());
    authenticator = new Authenticator(host);
    notices = new FenceNotices(host.disk());
    passedNoticesNanos = host.loop().nanos();
  }

  void start() {
    listen(Channel.SITES, this::receivePacket);
    listen(Channel.EXPRESS, this::receiveDatagram);
    listen(Channel.BEACON, this::receiveBeacon);
    listen(Channel.BUSY, this::receiveBusyNote);
  }

  void listen(Channel channel, Network.Receiver receiver) {
    Network.Receiver guarded =
        (from, message) -> {
          if (!refuses(from)) {
            guarded(from, () -> receiver.receive(from, message));
          }
        };
    receivers.put(channel, guarded);
    host.network().listen(channel, guarded);
  }

  /**
   * Takes messages that the log has carried from a node of this site, as if they had come alone.
   */
  void receivePiggyback(int sender, byte[] piggyback) {
    var from = new NodeId(site, sender);
    guarded(
        from,
        () ->
            Outboxes.unpack(
                piggyback,
                (channel, message) ->
                    receivers.getOrDefault(channel, (_, _) -> {}).receive(from, message)));
  }

  /**
   * Whether the node is retired. It may still have to lead its site until that site's log has
   * removed it, so it is heard until its site has said so.
   */
  boolean refuses(NodeId sender) {
    if (sender.site() == site) {
      return log.hasLeft(sender.number());
    }
    return node.cluster().hasRetired(sender)
        && (node.ledger().departedFrom(sender.site()) >>> sender.number() & 1) != 0;
  }

  private boolean isFenced(int other) {
    return other != site && node.ledger().topology().roster().isFenced(other);
  }

  /** A node that is catching up repeats no notice, since the log may have it already. */
  void tick(long nowNanos) {
    if (nowNanos - passedNoticesNanos >= REPEAT_NOTICES_NANOS && log.ready()) {
      passNoticesOn();
    }
  }

  /** A new leader must get its node's {@link FenceNotices} before it makes an entry. */
  void passNoticesOn() {
    passedNoticesNanos = host.loop().nanos();
    forgetSettledNotices();
    if (node.leads() || node.hearsLeader(Timing.LEADER_DOUBTED_NANOS)) {
      for (NodeId sender : notices.senders()) {
        guarded(sender, () -> receivePacket(sender, Envelope.noticeOfFence(sender.site(), site)));
      }
    }
  }

  /** Call it after each entry, since the next may withdraw an objection. */
  void forgetSettledNotices() {
    notices.forget(this::noticeIsSettled);
  }

  /** Whether the log has that node's notice of a fence, or the node has no say. */
  private boolean noticeIsSettled(NodeId sender) {
    return (log.ready() && (node.ledger().objections().fencedBy() >> sender.site() & 1) != 0)
        || isFenced(sender.site())
        || refuses(sender);
  }

  Optional<String> alarm() {
    return alarm.message();
  }

  private void receiveBeacon(NodeId from, byte[] bytes) {
    if (bytes.length == 0) {
      return;
    }
    Beacon beacon = Beacon.decode(bytes, node.cluster().topology().size());
    if (beacon.from() == site && from.site() == site && beacon.isOfBusySite()) {
      keepalive.heardBusyNode();
      return;
    }
    if (ticker.justResumed()) {
      return; // After a pause it would hide a cut that began meanwhile.
    }
    if (beacon.from() == site || (from.site() != site && beacon.from() != from.site())) {
      throw new MalformedException("a beacon that is not from the site that it names");
    }
    if (isFenced(beacon.from())) {
      return; // Its reports of third sites could hide a cut, or invent one.
    }
    linkStates.saw(beacon, host.loop().nanos());
    if (from.site() != site) {
      couriers.heardFrom(from);
    }
    if (node.leads() || from.site() == site) {
      return;
    }
    if (beacon.informed() != log.leader()) {
      passToLeader(from, Channel.BEACON, bytes);
    }
    // The first news of a heal must outlive the leader, or an election keepalive would report the
    // cut anew.
    if (!beacon.isOfBusySite()
        && (log.leaderSilenceNanos() >= Timing.LEADER_DOUBTED_NANOS
            || node.ledger().view().of(from.site()) == Reach.CUT)) {
      for (int other : keepalive.firstFew()) {
        if (other != host.self().number()) {
          host.network().send(new NodeId(site, other), Channel.BEACON, bytes);
        }
      }
    }
  }

  private void receiveBusyNote(NodeId from, byte[] bytes) {
    Beacon note = Beacon.decode(bytes, node.cluster().topology().size());
    if (!note.isOfBusySite() || (from.site() != site && note.from() != from.site())) {
      throw new MalformedException("a note that is not from the busy site that it names");
    }
    if (note.from() == site) {
      keepalive.heardBusyNote();
    } else if (!isFenced(note.from()) && !ticker.justResumed()) {
      linkStates.sawBusyNote(note.from(), note.presence(), host.loop().nanos());
      if (!node.leads() && from.site() != site) {
        passToLeader(from, Channel.BUSY, bytes);
      }
    }
  }

  private void receiveDatagram(NodeId from, byte[] packet) {
    Decoder in = new Decoder(packet);
    Envelope envelope = Envelope.decode(in, node.cluster().topology().size());
    switch (envelope.kind()) {
      case EXPRESS -> {
        receiveBeacon(from, in.blob());
        receivePacket(from, packet);
      }
      case ALIVE, FENCED, CHALLENGE, RESPONSE, PARCEL -> receivePacket(from, packet);
      case PIECE -> {
        if (!isFenced(from.site())) {
          pieces.add(from, in).ifPresent(whole -> receivePacket(from, whole));
        }
      }
      default -> {}
    }
  }

  private void receiveParcel(NodeId from, Envelope envelope, Parcel parcel) {
    if (from.site() != site || (envelope.from() == site) == (envelope.to() == site)) {
      throw new MalformedException("a parcel that is not on its way into or out of this site");
    }
    if (envelope.to() == site) {
      var origin = new NodeId(envelope.from(), parcel.farNode());
      if (!refuses(origin)) {
        receivePacket(from, origin, parcel.message());
      }
    } else if (!ticker.justResumed() && maySpeakForSite(from)) {
      var to = new NodeId(envelope.to(), parcel.farNode());
      host.network().send(to, parcel.channel(), parcel.message());
    }
  }

  /** Other sites refuse a retired node sooner than its own does, so it gets no courier. */
  private boolean maySpeakForSite(NodeId sender) {
    return !node.cluster().hasRetired(sender) || log.members().contains(sender.number());
  }

  private void receivePacket(NodeId from, byte[] packet) {
    Decoder in = new Decoder(packet);
    Envelope envelope = Envelope.decode(in, node.cluster().topology().size());
    if (envelope.kind() == Envelope.Kind.PARCEL) {
      receiveParcel(from, envelope, Parcel.decode(in));
    } else {
      receivePacket(from, from, packet);
    }
  }

  /**
   * @param origin the node that sent it to this site, if that is known
   */
  private void receivePacket(NodeId from, NodeId origin, byte[] packet) {
    Decoder in = new Decoder(packet);
    Envelope envelope = Envelope.decode(in, node.cluster().topology().size());
    if (envelope.from() == site && from.site() == site) {
      receiveFromOwnSite(from.number(), envelope.kind(), in);
      return;
    }
    if (packet.length > Parcel.MOST_BYTES) {
      throw new MalformedException("a packet that is too long to be passed on");
    }
    boolean relayed = envelope.kind() == Envelope.Kind.RELAYED && envelope.to() == site;
    boolean passedOn = from.site() == site || relayed;
    if (envelope.from() == site || (!passedOn && envelope.from() != from.site())) {
      throw new MalformedException("a packet that is not from the site that it names");
    }
    if (relayed
        && (isFenced(origin.site()) || refuses(authenticator.authorOf(packet, envelope.from())))) {
      return;
    }
    Leader leader = node.leader();
    if (isFenced(envelope.from())) {
      if (envelope.kind() == Envelope.Kind.FENCED) {
        alarm.raise(
            "this site and "
                + translator.name(envelope.from())
                + " have fenced each other, and can both sell and spend the same units; switch one side off");
      } else if (!passedOn) {
        keepalive.sayFenced(from);
      }
      return;
    }
    if (envelope.equals(new Envelope(Envelope.Kind.FENCED, origin.site(), site))
        && !noticeIsSettled(origin)) {
      notices.add(origin);
      passedNoticesNanos = host.loop().nanos();
    }
    if (origin.site() != site && !ticker.justResumed()) {
      linkStates.sawPacket(origin.site(), envelope.kind(), host.loop().nanos());
    }
    if (leader == null) {
      // The leader could not tell that it had waited out a pause, and would take a cut for healed.
      if (!ticker.justResumed()) {
        passToLeader(from, Channel.SITES, packet);
      }
    } else if (envelope.to() == site) {
      leader.receive(from, origin, envelope, in);
    } else if (envelope.kind() == Envelope.Kind.RELAYED) {
      leader.links().relay(envelope, packet);
    }
  }

  private void receiveFromOwnSite(int from, Envelope.Kind kind, Decoder in) {
    switch (kind) {
      case LEADERLESS -> {
        if (node.missesLeader()) {
          keepalive.answer(from, in.word(), in.flag());
        }
      }
      case ALIVE -> keepalive.heardAnswer(from, in.word());
      case BRIEFING -> interregnum.keep(in.count(), in);
      default -> throw new MalformedException("a packet from this site to itself");
    }
  }

  /**
   * What another node of this site has passed on goes no further, unless this node has since handed
   * over. Far sites send to a leader for a round trip after its term, which may span two handovers.
   */
  private void passToLeader(NodeId from, Channel channel, byte[] message) {
    int to = log.leader();
    if (to == ReplicatedLog.NOBODY || (to == host.self().number() && !node.leads())) {
      interregnum.hold(channel, () -> passToLeader(from, channel, message));
    } else if (!node.leads() && (from.site() != site || to == log.successor())) {
      boolean tellsOrigin = channel == Channel.SITES && from.site() != site;
      byte[] passed =
          tellsOrigin
              ? new Parcel(from.number(), channel, message).encode(from.site(), site)
              : message;
      host.network().send(new NodeId(site, to), channel, passed);
    } else if (node.leads() && channel == Channel.SITES) {
      guarded(from, () -> receivePacket(from, message));
    }
  }

  private void guarded(NodeId from, Runnable reading) {
    try {
      reading.run();
    } catch (ProtocolVersion.UnknownException e) {
      alarm.raise("ignoring site " + translator.name(from.site()) + ": " + e.getMessage());
    } catch (MalformedException e) {
      if (counters.malformedMessages++ == 0) {
        LOGGER.warn("Ignoring a message from {}: {}. Check its version.", from, e.getMessage());
      }
    }
  }
}
