package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Frame;
import dev.escrow.core.Lane;
import dev.escrow.core.Reach;
import dev.escrow.core.Receipt;
import dev.escrow.core.Request;
import dev.escrow.core.Streams;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.node.Packet.Envelope;
import dev.escrow.node.Packet.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * The packets between this leader and one other site's: heartbeats, both lanes of the stream each
 * way, and the attempts that one must decide for the other. When the connection falls behind,
 * copies go by {@link Express}.
 */
final class Link {
  /** More are not sent again on a change of route, since a leader that they swamp is silent too. */
  private static final int FEW_IDS_BYTES = 32 << 10;

  /**
   * This end, which all of a leader's links share.
   *
   * @param stopped whether this site has stopped, and so must be silent
   * @param departed see {@link Packet#departed}
   * @param toLedger takes attempts for the ledger here, the reads that could not be sent included
   */
  record Home(
      Host host,
      Reign reign,
      Streams streams,
      BooleanSupplier stopped,
      LongSupplier departed,
      Inbox inbox,
      Reachability reachability,
      Hiccups hiccups,
      Attempts attempts,
      Consumer<Attempt> toLedger,
      IntFunction<Link> linkTo,
      Authenticator authenticator,
      Encoder out) {}

  final int site;
  final FarLeader leader;
  final Pacer pacer;
  private final Home home;
  private final Reachability reachability;
  private final List<LaneSender> lanes;
  private final Express express;
  private final RemoteCalls calls;

  /** The other site's latest {@link Packet#departed}, if this leader has heard any. */
  OptionalLong departed = OptionalLong.empty();

  /** Attempts that wait to hear from the other site's leader. */
  private final List<Attempt> early = new ArrayList<>();

  private Reach reach = Reach.UP;
  private int relay = Reachability.NO_RELAY;

  /** Whether it has been cut since it was last up. */
  private boolean wasCut;

  private long beaconNanos;

  Link(Home home, Cluster cluster, int site) {
    this.home = home;
    this.site = site;
    long now = home.host.loop().nanos();
    reachability = home.reachability;
    leader = new FarLeader(home.host.network(), cluster, site, now);
    pacer = new Pacer(home.host.loop(), this::send);
    lanes =
        Lane.ALL.stream()
            .map(lane -> new LaneSender(home.streams.outbox(site, lane), new Window.Probing(lane)))
            .toList();
    express = new Express(home.streams, site, now);
    calls = new RemoteCalls(home.attempts, pacer, now);
    beaconNanos = now - Pacer.HEARTBEAT_NANOS;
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
  }

  void takeBriefing(Briefing briefing, long nowNanos) {
    leader.takeBriefing(briefing, nowNanos);
    reach = reachability.view().of(site);
    relay = reachability.relayTo(site);
    calls.takeBriefing(briefing, nowNanos).forEach(home.toLedger);
  }

  /** The answers that are ready still leave, since the next leader may not be able to give them. */
  void close(long nowNanos) {
    if (calls.hasMore()) {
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
    if (newRelay != relay && lanes.get(Lane.BULK.ordinal()).inFlightBytes() <= FEW_IDS_BYTES) {
      lanes.forEach(LaneSender::rewind);
    } else if (newRelay != relay || (newReach == Reach.UP && reach != Reach.UP)) {
      // IDs wait for proof of a loss, since their window must be timed before it can grow.
      lanes.get(Lane.URGENT.ordinal()).rewind();
    }
    Packet.Hearing hearing = reachability.hearing();
    if (!Reachability.has(hearing.heardBy() & hearing.direct(), site)) {
      express.connectionIsSilent(nowNanos);
    }
    if (wasCut && newReach == Reach.UP && newRelay == Reachability.NO_RELAY) {
      home.hiccups.wasBrokenAt(nowNanos - Millis.toNanos(reachability.rttMillis(newRelay, site)));
    }
    wasCut = newReach == Reach.CUT || (wasCut && newReach != Reach.UP);
    reach = newReach;
    relay = newRelay;
    if (reach == Reach.CUT) {
      lanes.forEach(LaneSender::startOver);
      early.addAll(calls.giveUp(nowNanos));
    }
    if (!early.isEmpty()) {
      takeEarly().forEach(this::forward);
    }
    calls.resendOverdue(nowNanos, rttNanos());
    calls.forgetOld(nowNanos);
    if (news || pacer.heartbeatIsDue(nowNanos)) {
      send(nowNanos);
    }
  }

  /** A heal must show soon, even on a link that loses packets, so until then they go more often. */
  void sendBeaconIfDue(Lookout lookout, long doubtNanos, long nowNanos) {
    long pauseNanos = reach == Reach.UP ? Lookout.BEACON_NANOS : Pacer.HEARTBEAT_NANOS;
    if (nowNanos - beaconNanos >= pauseNanos) {
      beaconNanos = nowNanos;
      leader.sendBeacon(lookout.beaconFor(site, doubtNanos, nowNanos).encode());
    }
  }

  private long rttNanos() {
    return Millis.toNanos(reachability.rttMillis(relay, site));
  }

  private void send(long nowNanos) {
    if (home.streams.isFenced(site)) {
      return; // It would take the dropped outbox for a sign that it had gone back in time.
    }
    if (home.stopped.getAsBoolean()) {
      return;
    }
    home.hiccups.keepTime(nowNanos);
    pacer.sent(nowNanos);
    boolean relayed = relay != Reachability.NO_RELAY;
    if (relayed) {
      // The direct route is still tried, to find out when it is back.
      send(Envelope.Kind.DIRECT, Load.NONE, nowNanos);
    }
    boolean loaded = reach != Reach.CUT;
    Envelope.Kind kind = relayed ? Envelope.Kind.RELAYED : Envelope.Kind.DIRECT;
    Load first = loaded ? nextLoad(nowNanos) : Load.NONE;
    send(kind, first, nowNanos);
    while (loaded && (lanes.get(0).hasMore() || lanes.get(1).hasMore() || calls.hasMore())) {
      send(kind, nextLoad(nowNanos), nowNanos);
    }
    for (Load load : express.loadsBeside(first, !loaded, rttNanos(), nowNanos)) {
      send(Envelope.Kind.EXPRESS, load, nowNanos);
    }
  }

  private Load nextLoad(long nowNanos) {
    List<Frame> frames = new ArrayList<>();
    for (LaneSender lane : lanes) {
      if (lane.hasMore()) {
        frames.add(lane.nextFrame(nowNanos));
      }
    }
    return calls.nextLoad(frames, leader.clockAheadNanos(), nowNanos);
  }

  private void send(Envelope.Kind kind, Load load, long nowNanos) {
    var packet =
        new Packet(
            home.reign.number(),
            home.host.self().number(),
            home.departed.getAsLong(),
            nowNanos + home.reign.aheadNanos(),
            leader.echoOn(channelFor(kind)),
            wallMinutes(),
            home.reign.owns(reachability.hearing()),
            home.hiccups.running(nowNanos),
            home.hiccups.calm(nowNanos),
            List.of(home.inbox.position(site, Lane.BULK), home.inbox.position(site, Lane.URGENT)),
            Math.max(0, leader.reign()),
            load);
    byte[] bytes = packet.encode(new Envelope(kind, home.host.self().site(), site), home.out);
    if (kind == Envelope.Kind.RELAYED) {
      byte[] tagged = home.authenticator.append(bytes, site, leader.listedNodes());
      home.linkTo.apply(relay).transmit(kind, tagged, nowNanos);
    } else {
      transmit(kind, bytes, nowNanos);
    }
  }

  void transmit(Envelope.Kind kind, byte[] packet, long nowNanos) {
    leader.send(channelFor(kind), packet, reach == Reach.UP, nowNanos);
  }

  private static Channel channelFor(Envelope.Kind kind) {
    return kind == Envelope.Kind.EXPRESS ? Channel.EXPRESS : Channel.SITES;
  }

  private long wallMinutes() {
    return home.host.loop().wallMillis() / 60_000;
  }

  void receive(Packet packet, Envelope.Kind kind, long nowNanos) {
    long lastReign = leader.reign();
    OptionalLong echoedNanos = echoedNanos(packet, nowNanos);
    if (leader.lagNanos(packet) <= 0) {
      departed = OptionalLong.of(packet.departed());
      takeStatus(packet, kind != Envelope.Kind.RELAYED, echoedNanos, nowNanos);
    }
    if (packet.reign() > lastReign) {
      meetNewLeader(lastReign >= 0, nowNanos);
    }
    if (kind == Envelope.Kind.EXPRESS) {
      express.heardDatagram(echoedNanos, nowNanos);
    } else if (leader.heardByConnection(packet)) {
      echoedNanos.ifPresent(this::echoedByConnection);
    }
    for (Frame frame : packet.load().frames()) {
      if (frame.from() != site) {
        throw new MalformedException("a frame from one site in a packet from another");
      }
      home.inbox.offer(frame);
    }
    if (packet.receiversReign() != home.reign.number()) {
      return; // A refusal that was meant for an earlier leader does not hold for this one's copy.
    }
    calls.receiveAnswers(packet.load(), nowNanos);
    for (Forwarded call : packet.load().calls()) {
      if (call.request() instanceof Request.Fence) {
        throw new MalformedException("an order to fence, which no site forwards to another");
      }
      Attempt attempt = calls.admit(call.onClockBehindBy(home.reign.aheadNanos()), site, nowNanos);
      if (attempt != null) {
        home.toLedger.accept(attempt);
      }
    }
  }

  private OptionalLong echoedNanos(Packet packet, long nowNanos) {
    return packet.receiversReign() == home.reign.number()
        ? OptionalLong.of(nowNanos - packet.echoAgeNanos(nowNanos + home.reign.aheadNanos()))
        : OptionalLong.empty();
  }

  private void takeStatus(Packet packet, boolean direct, OptionalLong echoedNanos, long nowNanos) {
    leader.heardLatest(packet, wallMinutes(), nowNanos);
    reachability.says(site, packet.hearing(), direct, echoedNanos, nowNanos);
    home.hiccups.told(site, packet.calm(), nowNanos);
    for (Lane lane : Lane.ALL) {
      Packet.Position position = packet.lanes().get(lane.ordinal());
      lanes.get(lane.ordinal()).heard(position, echoedNanos, rttNanos(), nowNanos);
      express.lane(lane).heard(position, echoedNanos, rttNanos(), nowNanos);
      home.inbox.offer(
          new Receipt(site, lane, position.received(), position.checksum(), position.confirmed()));
    }
  }

  private void echoedByConnection(long sentNanos) {
    express.echoedByConnection(sentNanos);
    for (LaneSender lane : lanes) {
      OptionalLong lostNanos = lane.rewindIfOvertaken(sentNanos);
      if (!leader.wasNewAt(sentNanos)) {
        lostNanos.ifPresent(home.hiccups::wasBrokenAt);
      }
    }
  }

  /** Whatever was on its way to the old leader is in its log already, or is lost. */
  private void meetNewLeader(boolean knewOld, long nowNanos) {
    if (knewOld) {
      lanes.forEach(LaneSender::rewind);
    }
    calls.leaderChanged();
    for (Attempt attempt : calls.giveUp(nowNanos)) {
      attempt.noteResent();
      early.add(attempt);
    }
    takeEarly().forEach(attempt -> calls.send(attempt, rttNanos(), nowNanos));
    pacer.hurry();
  }
}
