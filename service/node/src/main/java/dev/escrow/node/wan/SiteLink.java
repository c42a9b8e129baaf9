package dev.escrow.node.wan;

import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Receipt;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.LinkStateTable;
import dev.escrow.node.detector.PeerLiveness;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.Forwarded;
import dev.escrow.node.wan.LoadPacker.Route;
import dev.escrow.node.wire.Beacon;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.node.wire.LeaderEpoch;
import dev.escrow.node.wire.Packet;
import dev.escrow.node.wire.Packet.Envelope;
import dev.escrow.node.wire.Packet.Load;
import dev.escrow.node.wire.Parcel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The packets between this leader and one other site's: heartbeats, both lanes of the stream each
 * way, a {@link Pipe} for the duplicate indexes, and the attempts that one must decide for the
 * other.
 *
 * <p>This class writes and reads the packets. {@link LoadPacker} chooses their loads from {@link
 * OutboundLanes} and {@link RemoteCalls}, and {@link InboundFrames} takes the frames that arrive.
 */
public final class SiteLink {
  private static final long FOLLOWERS_BEACON_NANOS = 2 * LinkStateTable.BEACON_NANOS;

  /** An idle connection is kept open, and shows by its next packet that its last was lost. */
  private static final long KEEP_ALIVE_NANOS = Millis.toNanos(500);

  /** Loads leave the datagrams after this long without word that any arrive. */
  private static final long UNCONFIRMED_NANOS = Millis.toNanos(300);

  /** A piece of this size makes a datagram about as long as a heartbeat. */
  private static final int SHORT_PIECE_BYTES = 100;

  /** Nothing else holds back relayed packets that go in datagrams. This is 1 MB a second. */
  private static final long RELAYED_NANOS_PER_BYTE = 1_000;

  /**
   * While a round trip takes this long, heartbeats also go on the connection, and beacons by other
   * paths. If UDP were blocked or a leader lost its route, moving them would take a round trip, and
   * so long a silence would pass for a cut.
   */
  private static final long SLOW_ECHO_NANOS = Millis.toNanos(500);

  /** A link that has been silent, lost packets or stalled will probably do so again. */
  private static final long WARY_NANOS = Millis.toNanos(2_000);

  private static final long UDP_ALARM_NANOS = Millis.toNanos(5_000);
  private static final long MTU_ALARM_NANOS = Millis.toNanos(10_000);

  /** What a link carries for the duplicate indexes of its two sites. */
  public interface Indexes {
    /** Takes a message that has come through that site's pipe. */
    void receive(int site, byte[] message);

    /** The {@link Packet#chargesHeld} for that site. */
    List<StreamMark> chargesHeld(int site);

    void onChargesHeld(int site, List<StreamMark> cursors);
  }

  /**
   * This end, which all of a leader's links share.
   *
   * @param stopped whether this site has stopped, and so must be silent
   * @param toldAllTopUps whether the stream to a site tells of all the top-ups here
   * @param departed see {@link Packet#departed}
   * @param entries see {@link Packet#entries}
   * @param toLedger takes attempts for the ledger here, the reads that could not be sent included
   */
  record Home(
      Host host,
      LeaderEpoch leaderEpoch,
      Streams streams,
      BooleanSupplier stopped,
      IntPredicate toldAllTopUps,
      LongSupplier departed,
      LongSupplier entries,
      Inbox inbox,
      LinkStateTable linkStates,
      Reachability reachability,
      Attempts attempts,
      Consumer<Attempt> toLedger,
      Indexes indexes,
      IntFunction<SiteLink> linkTo,
      Couriers couriers,
      Supplier<List<Integer>> followers,
      Authenticator authenticator,
      Encoder out) {}

  final int site;
  final FarLeader leader;
  final LongDatagrams longDatagrams = new LongDatagrams();
  final ConnectionWatch connection;
  final Notices notices;
  final Symptom losesDatagrams;
  final Symptom losesLongDatagrams;
  private final Thrift thrift;
  private final Pacer pacer;
  private final Home home;

  private final int datagramBytes;

  private final Reachability reachability;
  private final OutboundLanes lanes;
  private final InboundFrames frames;
  private final RemoteCalls calls;
  private final LoadPacker packer;

  /** The other site's latest {@link Packet#departed}, if this leader has heard any. */
  OptionalLong departed = OptionalLong.empty();

  /** By the latest {@link Pipe.Ack}. */
  double farIdleProcessors = 1;

  /** Attempts that wait to hear from the other site's leader. */
  private final List<Attempt> early = new ArrayList<>();

  private Reach reach = Reach.UP;
  private int relay = Reachability.NO_RELAY;

  /** Whether it has been cut since it was last up. */
  private boolean wasCut;

  /**
   * Frames on the connection get a receipt at the next tick, or a {@link Window} would see a queue.
   */
  private boolean owesReceipt;

  /** The other site's latest {@link Packet#missesDatagrams}. */
  private boolean datagramsAreMissed;

  private long relayedUntilNanos;
  private long datagrams;
  private long beaconNanos;
  private long followersBeaconNanos;
  private long connectionNanos;

  /** When the link was last silent or stalled, or the site last missed packets. */
  private long troubleNanos;

  /** When datagrams last overtook the connection. */
  private long stallNanos;

  SiteLink(Home home, Cluster cluster, int site) {
    this.home = home;
    this.site = site;
    datagramBytes = cluster.datagramBytes() - Parcel.WRAPPING_BYTES;
    long now = home.host.loop().nanos();
    reachability = home.reachability;
    leader = new FarLeader(home.host.network(), home.couriers, home.followers, cluster, site, now);
    long usualMillis = cluster.topology().rttMillis(home.host.self().site(), site);
    notices = new Notices(Millis.toNanos(usualMillis) / 2, now);
    losesDatagrams = new Symptom(UDP_ALARM_NANOS, now);
    losesLongDatagrams = new Symptom(MTU_ALARM_NANOS, now);
    thrift = Thrift.of(cluster, home.host.self().site(), site);
    pacer = new Pacer(home.host.loop(), this::leastGapNanos, this::send);
    lanes =
        new OutboundLanes(home.streams, site, new Pipe(home.host.loop().random().nextInt(), now));
    frames = new InboundFrames(site, home.inbox);
    calls = new RemoteCalls(home.attempts, pacer, home.streams, site, this::rttNanos, now);
    beaconNanos = now - Pacer.HEARTBEAT_NANOS;
    followersBeaconNanos = now;
    connectionNanos = now - KEEP_ALIVE_NANOS;
    packer = new LoadPacker(lanes, calls, leader, this::send, now);
    relayedUntilNanos = now;
    connection = new ConnectionWatch(now);
    troubleNanos = stallNanos = now - WARY_NANOS;
  }

  Reach reach() {
    return reach;
  }

  int rememberedCalls() {
    return calls.remembered();
  }

  void brief(Encoder out, long nowNanos) {
    leader.brief(out, nowNanos);
    calls.brief(out, nowNanos);
    frames.brief(out);
  }

  void takeBriefing(HandoverState handoverState, long nowNanos) {
    leader.takeBriefing(handoverState, nowNanos);
    reach = reachability.view().of(site);
    relay = reachability.relayTo(site);
    calls.takeBriefing(handoverState, nowNanos).forEach(home.toLedger);
    frames.takeBriefing(handoverState);
  }

  /** The answers that are ready still leave, since the next leader may not be able to give them. */
  void close(long nowNanos) {
    if (calls.waitingBytes() > 0) {
      send(nowNanos);
    }
    pacer.stop();
  }

  /** An attempt sits out a silence. After a cut, a read gets what this site can say alone. */
  void forward(Attempt attempt) {
    Reach now = reachability.view().of(site);
    if (now == Reach.UP && leader.isKnown()) {
      calls.send(attempt, rttNanos(), home.host.loop().nanos());
    } else if (now != Reach.CUT) {
      early.add(attempt);
    } else if (attempt.isRead()) {
      home.toLedger.accept(attempt);
    } else {
      home.attempts.answer(attempt, Answer.No.UNDECIDED);
    }
  }

  void abandon() {
    reach = Reach.CUT;
    calls
        .giveUp(home.host.loop().nanos())
        .forEach(attempt -> home.attempts.answer(attempt, Answer.No.UNDECIDED));
    takeEarly().forEach(attempt -> home.attempts.answer(attempt, Answer.No.UNDECIDED));
  }

  private List<Attempt> takeEarly() {
    List<Attempt> waiting = early.stream().filter(attempt -> !attempt.done).toList();
    early.clear();
    return waiting;
  }

  void tick(long nowNanos, boolean news) {
    Reach newReach = reachability.view().of(site);
    int newRelay = reachability.relayTo(site);
    if (newRelay != relay && lanes.fewIdsAreInFlight()) {
      lanes.rewind();
    } else if (newRelay != relay || (newReach == Reach.UP && reach != Reach.UP)) {
      // IDs wait for proof of a loss, since their window must be timed before it can grow.
      lanes.urgent.rewind();
    }
    if (wasCut && newReach == Reach.UP && newRelay == Reachability.NO_RELAY) {
      reachability.wasBrokenAt(nowNanos - reachability.rttNanos(newRelay, site));
    }
    wasCut = newReach == Reach.CUT || (wasCut && newReach != Reach.UP);
    reach = newReach;
    relay = newRelay;
    if (!heedsOnlyOwnLosses()) {
      troubleNanos =
          reach == Reach.UP
              ? Reachability.later(troubleNanos, reachability.of(site).brokeNanos)
              : nowNanos;
    }
    if (reach != Reach.UP) {
      connection.excuse(nowNanos);
    }
    if (reach == Reach.CUT) {
      lanes.all.forEach(LaneSender::startOver);
      early.addAll(calls.giveUp(nowNanos));
    }
    if (!early.isEmpty()) {
      takeEarly().forEach(this::forward);
    }
    calls.resendOverdue(nowNanos, rttNanos(), isTroubled(nowNanos));
    calls.forgetOld(nowNanos);
    if (news
        || owesReceipt
        || heartbeatIsDue(nowNanos)
        || (reach != Reach.CUT && packer.hasFullPacket(nowNanos))) {
      send(nowNanos);
    }
    boolean inDoubt = reach != Reach.UP || echoIsSlow(nowNanos);
    long pauseNanos = inDoubt ? Pacer.HEARTBEAT_NANOS : FOLLOWERS_BEACON_NANOS;
    if (home.leaderEpoch.isBacked() && nowNanos - followersBeaconNanos >= pauseNanos) {
      followersBeaconNanos = nowNanos;
      int informed = inDoubt || isTroubled(nowNanos) ? Beacon.NOBODY : leader.node();
      leader.sendBeaconToFollower(beacon(informed, nowNanos), inDoubt);
    }
  }

  /** The ledger has applied an entry, which may hold records from the other site. */
  void applied(long nowNanos) {
    frames.applied(home.streams.cursor(site, Lane.URGENT));
    calls.passOnWitnessed(nowNanos);
    notices.applied(home.streams.cursor(site, Lane.URGENT));
  }

  /**
   * The ledger has written something that a caller waits for. IDs that nobody waits for take a
   * second packet and its acknowledgement, so a busy link goes on gathering those.
   */
  void hurry(long spareNanos) {
    if (!isBusy() || lanes.of(Lane.BULK).hasMore()) {
      stopGatheringIds();
    }
    pacer.sendWithin(spareNanos);
  }

  void stopGatheringIds() {
    packer.stopGatheringIds(home.host.loop().nanos());
  }

  boolean isBusy() {
    return thrift.isNeeded(home.host.loop(), farIdleProcessors);
  }

  /** A partitioned site's callers have no time to spare, even on its shortest links. */
  private boolean gathers() {
    return reachability.view().cut() == 0 && isBusy();
  }

  /**
   * A busy primary's stall passes for a break on all of its links, and every link of every other
   * site would otherwise double its packets.
   */
  private boolean heedsOnlyOwnLosses() {
    return thrift.isDivided() && gathers();
  }

  private long leastGapNanos() {
    return gathers() ? thrift.gapNanos() : 0;
  }

  boolean pipeHasRoom() {
    return reach != Reach.CUT && packer.pipeHasRoom();
  }

  void writeToPipe(byte[] message) {
    packer.writeToPipe(message, home.host.loop().nanos());
  }

  /** A heal must show soon, and lost packets must leave no silence, so then they go more often. */
  private boolean heartbeatIsDue(long nowNanos) {
    return nowNanos - beaconNanos
        >= (isTroubled(nowNanos) ? Pacer.FAST_HEARTBEAT_NANOS : Pacer.HEARTBEAT_NANOS);
  }

  private boolean echoIsSlow(long nowNanos) {
    return reachability.of(site).echoAgeNanos(nowNanos) >= SLOW_ECHO_NANOS;
  }

  private boolean isTroubled(long nowNanos) {
    return reach != Reach.UP || nowNanos - troubleNanos < WARY_NANOS;
  }

  private byte[] beacon(int informed, long nowNanos) {
    return home.linkStates
        .beaconFor(site, informed, home.leaderEpoch.doubtNanos(), nowNanos)
        .encode();
  }

  private long rttNanos() {
    return reachability.rttNanos(relay, site);
  }

  private void send(long nowNanos) {
    if (home.streams.isFenced(site)) {
      return; // It would take the dropped outbox for a sign that it had gone back in time.
    }
    if (home.stopped.getAsBoolean()) {
      return;
    }
    lanes.noteMembers(home.streams.members());
    pacer.sent();
    owesReceipt = false;
    long unconfirmedNanos =
        datagramsAreMissed ? Long.MAX_VALUE : home.linkStates.unconfirmedNanos(site, nowNanos);
    boolean relayed = relay != Reachability.NO_RELAY;
    boolean datagramsArrive = !relayed && unconfirmedNanos < UNCONFIRMED_NANOS;
    boolean sent =
        reach != Reach.CUT
            && packer.sendLoads(route(datagramsArrive, nowNanos), isTroubled(nowNanos), nowNanos);
    if (!sent || heartbeatIsDue(nowNanos)) {
      send(Envelope.Kind.EXPRESS, Load.NONE, nowNanos);
    }
    if (!datagramsArrive || reach != Reach.UP) {
      longDatagrams.startOver();
    } else if (longDatagrams.takeProbe(nowNanos)) {
      sendProbe(nowNanos);
    }
    boolean needed =
        relayed || unconfirmedNanos >= Reachability.SILENT_AFTER_NANOS || echoIsSlow(nowNanos);
    if (nowNanos - connectionNanos >= (needed ? Pacer.HEARTBEAT_NANOS : KEEP_ALIVE_NANOS)) {
      send(Envelope.Kind.DIRECT, Load.NONE, nowNanos);
    }
  }

  private Route route(boolean heartbeatsArrive, long nowNanos) {
    if (relay != Reachability.NO_RELAY) {
      return Route.RELAYED;
    }
    if (heartbeatsArrive && connection.isBlocked()) {
      return Route.DATAGRAMS_ONLY;
    }
    if (!heartbeatsArrive || longDatagrams.areLost()) {
      return Route.CONNECTION_ONLY;
    }
    return leader.wasNewAt(nowNanos) || nowNanos - stallNanos < WARY_NANOS
        ? Route.SLOW_CONNECTION
        : Route.BOTH;
  }

  private Packet packet(Load load, long datagramCount, long nowNanos) {
    return new Packet(
        home.leaderEpoch.number(),
        home.host.self().number(),
        home.departed.getAsLong(),
        nowNanos + home.leaderEpoch.aheadNanos(),
        home.entries.getAsLong(),
        leader.echo(),
        leader.connectionLagMillis(),
        datagramCount,
        leader.missesDatagrams(nowNanos),
        connection.hasStalled(),
        longDatagrams.request(),
        leader.pathIn(),
        wallMinutes(),
        home.leaderEpoch.owns(reachability.hearing(), home.host.self().site()),
        reachability.calmMillis(nowNanos),
        List.of(home.inbox.position(site, Lane.BULK), home.inbox.position(site, Lane.URGENT)),
        lanes.pipe.ack(home.host.loop()::idleProcessors, nowNanos),
        datagramCount == 0 || isTroubled(nowNanos) ? home.indexes.chargesHeld(site) : List.of(),
        notice(nowNanos),
        Math.max(0, leader.leaderEpoch()),
        load);
  }

  /** A leader that may have been replaced cannot speak for what its site will do. */
  private Packet.@Nullable Notice notice(long nowNanos) {
    if (reach == Reach.CUT || !home.toldAllTopUps.test(site) || !home.leaderEpoch.isBacked()) {
      return null;
    }
    long urgentEnd = home.streams.outbox(site, Lane.URGENT).end();
    return notices.give(urgentEnd, leader.latestArrivedNanos(), nowNanos);
  }

  private byte[] encode(Envelope.Kind kind, Packet packet, long nowNanos) {
    new Envelope(kind, home.host.self().site(), site).encode(home.out);
    if (kind == Envelope.Kind.EXPRESS) {
      home.out.blob(home.leaderEpoch.isBacked() ? beacon(Beacon.NOBODY, nowNanos) : new byte[0]);
    }
    return packet.encode(home.out);
  }

  private void sendProbe(long nowNanos) {
    Packet packet = packet(Load.NONE, ++datagrams, nowNanos);
    byte[] bytes = encode(Envelope.Kind.EXPRESS, packet, nowNanos);
    transmit(Channel.EXPRESS, Arrays.copyOf(bytes, datagramBytes), nowNanos);
  }

  private void send(Envelope.Kind kind, Load load, long nowNanos) {
    boolean inDatagram = kind == Envelope.Kind.EXPRESS;
    Packet packet = packet(load, inDatagram ? datagrams + load.weight() : 0, nowNanos);
    byte[] bytes = encode(kind, packet, nowNanos);
    boolean fits = bytes.length <= datagramBytes && (load.isEmpty() || !longDatagrams.areLost());
    if (kind == Envelope.Kind.RELAYED) {
      byte[] tagged = home.authenticator.append(bytes, site, leader.listedNodes());
      home.linkTo.apply(relay).relay(tagged, nowNanos);
    } else if (!inDatagram) {
      connectionNanos = nowNanos;
      transmit(Channel.SITES, bytes, nowNanos);
    } else if (fits) {
      datagrams = packet.datagrams();
      // If long datagrams are being lost, one with a load cannot stand for a heartbeat.
      beaconNanos = load.isEmpty() || !longDatagrams.areInDoubt() ? nowNanos : beaconNanos;
      transmit(Channel.EXPRESS, bytes, nowNanos);
    } else if (connection.isBlocked()) {
      datagrams = packet.datagrams();
      transmitInPieces(bytes, nowNanos);
    } else {
      send(Envelope.Kind.DIRECT, load, nowNanos);
    }
  }

  /** Sends a packet on one of the two legs of its detour. */
  void relay(byte[] packet, long nowNanos) {
    if (!connection.isBlocked()) {
      transmit(Channel.SITES, packet, nowNanos);
    } else if (relayedUntilNanos - nowNanos < Pacer.HEARTBEAT_NANOS) {
      relayedUntilNanos =
          Reachability.later(relayedUntilNanos, nowNanos) + packet.length * RELAYED_NANOS_PER_BYTE;
      transmitInPieces(packet, nowNanos);
    }
  }

  private void transmitInPieces(byte[] packet, long nowNanos) {
    int pieceBytes = longDatagrams.areLost() ? SHORT_PIECE_BYTES : LoadPacker.DATAGRAM_LOAD_BYTES;
    for (byte[] piece : Pieces.of(packet, pieceBytes, home.host.self().site(), site)) {
      transmit(Channel.EXPRESS, piece, nowNanos);
    }
  }

  private void transmit(Channel channel, byte[] packet, long nowNanos) {
    boolean heard = reach == Reach.UP && Reachability.has(reachability.hearing().heardBy(), site);
    leader.send(channel, packet, heard, nowNanos);
  }

  private long wallMinutes() {
    return home.host.loop().wallMillis() / 60_000;
  }

  void receive(Packet packet, Envelope.Kind kind, boolean firstHand, long nowNanos) {
    long lastReign = leader.leaderEpoch();
    OptionalLong echoedNanos = echoedNanos(packet, nowNanos);
    if (leader.lagNanos(packet) <= 0) {
      departed = OptionalLong.of(packet.departed());
      datagramsAreMissed = packet.missesDatagrams();
      takeStatus(packet, kind, echoedNanos, nowNanos);
    }
    if (packet.leaderEpoch() > lastReign) {
      meetNewLeader(lastReign >= 0, nowNanos);
    }
    if (kind != Envelope.Kind.EXPRESS) {
      leader.heardByConnection(packet);
      owesReceipt |= !packet.load().frames().isEmpty() || !packet.load().segments().isEmpty();
    } else if (leader.heardByDatagram(packet, firstHand, home.leaderEpoch.number())) {
      reachability.wasBrokenAt(nowNanos - rttNanos() / 2);
      troubleNanos = heedsOnlyOwnLosses() ? nowNanos : troubleNanos;
    }
    packet.load().frames().forEach(frames::offer);
    for (Pipe.Segment segment : packet.load().segments()) {
      lanes.pipe.receive(segment, nowNanos).forEach(message -> home.indexes.receive(site, message));
    }
    if (packet.receiversReign() != home.leaderEpoch.number()) {
      return; // A refusal that was meant for an earlier leader does not hold for this one's copy.
    }
    calls.receiveAnswers(packet.load(), nowNanos);
    for (Forwarded call : packet.load().calls()) {
      if (call.request() instanceof Request.Fence) {
        throw new MalformedException("an order to fence, which no site forwards to another");
      }
      Attempt attempt =
          calls.admit(call.onClockBehindBy(home.leaderEpoch.aheadNanos()), site, nowNanos);
      if (attempt != null) {
        home.toLedger.accept(attempt);
      }
    }
  }

  OptionalLong echoedNanos(Packet packet, long nowNanos) {
    return packet.receiversReign() == home.leaderEpoch.number()
        ? OptionalLong.of(nowNanos - packet.echoAgeNanos(nowNanos + home.leaderEpoch.aheadNanos()))
        : OptionalLong.empty();
  }

  private void takeStatus(
      Packet packet, Envelope.Kind kind, OptionalLong echoedNanos, long nowNanos) {
    leader.heardLatest(packet, wallMinutes(), nowNanos);
    PeerLiveness peer = reachability.of(site);
    peer.told(packet.hearing(), kind != Envelope.Kind.RELAYED, echoedNanos, nowNanos);
    peer.brokeNanos = nowNanos - rttNanos() / 2 - Millis.toNanos(packet.calmMillis());
    longDatagrams.heard(packet.probeRequest(), echoedNanos);
    echoedNanos.ifPresent(nanos -> watchConnection(packet, nanos, nowNanos));
    if (packet.notice() != null && echoedNanos.isPresent()) {
      notices.take(packet.notice(), echoedNanos.getAsLong(), nowNanos);
      notices.applied(home.streams.cursor(site, Lane.URGENT));
    }
    for (Lane lane : Lane.ALL) {
      Packet.Position position = packet.lanes().get(lane.ordinal());
      LaneSender<Frame> sender = lanes.of(lane);
      sender.heard(position, echoedNanos, rttNanos(), nowNanos);
      echoedNanos.ifPresent(nanos -> resendIfLost(sender, packet, nanos, nowNanos));
      home.inbox.offer(
          new Receipt(
              site,
              lane,
              position.received(),
              position.checksum(),
              position.confirmed(),
              position.queued()));
    }
    home.indexes.onChargesHeld(site, packet.chargesHeld());
    Pipe.Ack ack = packet.pipeAck();
    if (ack != null && lanes.pipe.acknowledge(ack)) {
      farIdleProcessors = ack.idlePercent() / 100.0;
      lanes.piped.heard(
          new Packet.Position(ack.received(), 0, 0, 0), echoedNanos, rttNanos(), nowNanos);
    }
    echoedNanos.ifPresent(nanos -> resendIfLost(lanes.piped, packet, nanos, nowNanos));
  }

  private void watchConnection(Packet packet, long echoedNanos, long nowNanos) {
    boolean wasBlocked = connection.isBlocked();
    connection.heard(echoedNanos, packet, nowNanos);
    if (connection.isBlocked() && !wasBlocked) {
      lanes.rewind();
    }
  }

  private void resendIfLost(LaneSender<?> lane, Packet packet, long echoedNanos, long nowNanos) {
    if (lane.rewindIfOvertaken(Channel.EXPRESS, echoedNanos).isPresent() && heedsOnlyOwnLosses()) {
      troubleNanos = nowNanos;
    }
    long byConnectionNanos = echoedNanos - Millis.toNanos(packet.connectionLagMillis());
    OptionalLong lostNanos = lane.rewindIfOvertaken(Channel.SITES, byConnectionNanos);
    if (!leader.wasNewAt(byConnectionNanos)) {
      lostNanos.ifPresent(reachability::wasBrokenAt);
    }
    if (relay == Reachability.NO_RELAY && OutboundLanes.rewindIfStalled(lane, echoedNanos)) {
      troubleNanos = stallNanos = nowNanos;
    }
  }

  /** Whatever was on its way to the old leader is in its log already, or is lost. */
  private void meetNewLeader(boolean knewOld, long nowNanos) {
    if (knewOld) {
      lanes.rewind();
    }
    calls.leaderChanged();
    for (Attempt attempt : calls.giveUp(nowNanos)) {
      attempt.noteResent();
      early.add(attempt);
    }
    takeEarly().forEach(attempt -> calls.send(attempt, rttNanos(), nowNanos));
    connectionNanos = nowNanos - KEEP_ALIVE_NANOS;
    pacer.hurry();
  }
}
