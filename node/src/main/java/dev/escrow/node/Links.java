package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Frame;
import dev.escrow.core.Lane;
import dev.escrow.core.Reach;
import dev.escrow.core.Receipt;
import dev.escrow.core.Streams;
import dev.escrow.core.View;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.Packet.Envelope;
import dev.escrow.node.Packet.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * A leader's links to the other sites: heartbeats, both lanes of each stream, and the attempts that
 * another site must decide.
 *
 * <p>Only what the log has committed is ever sent, so even a deposed leader tells no lies. Packets
 * go straight to the other site's leader. When that is in doubt they also go to its gateways, which
 * pass them on. When a connection falls behind, copies go by {@link Express}.
 */
final class Links {
  private static final long HEARTBEAT_NANOS = Millis.toNanos(20);

  /** A packet's headers outweigh its messages, so a busy link gathers them for this long. */
  private static final long HURRY_GAP_NANOS = Millis.toNanos(15);

  /** It gathers them for as little as this when a request is close to its limit. */
  private static final long RUSH_GAP_NANOS = Millis.toNanos(3);

  /** Long enough to open a connection to a new leader on the far side of the world. */
  private static final long INTRODUCTION_NANOS = Millis.toNanos(1_500);

  /** A briefing with more calls would take longer than it saves. */
  private static final int MAX_BRIEFED_CALLS = 50_000;

  private static final long MAX_CLOCK_ERROR_MINUTES = 61;

  private final Host host;

  private final int self;
  private final Attempts attempts;
  private final Consumer<Attempt> toLedger;
  private final Streams streams;
  private final Inbox inbox;
  private final Lookout lookout;
  private final Hiccups hiccups;
  private final List<Link> links;
  private final Encoder out = new Encoder();
  private Cluster cluster;
  private Reachability reachability;
  private long reign;

  /** How far the clock that the reign began with is ahead of this node's. */
  private long reignAheadNanos;

  private boolean backed = true;
  private boolean closed;

  /**
   * Attempts for the ledger here, the reads that could not be sent included, go to {@code
   * toLedger}.
   */
  Links(
      Host host,
      Cluster cluster,
      long term,
      Streams streams,
      Inbox inbox,
      Lookout lookout,
      View inherited,
      Attempts attempts,
      Consumer<Attempt> toLedger) {
    this.host = host;
    this.cluster = cluster;
    reign = term;
    this.streams = streams;
    this.inbox = inbox;
    this.lookout = lookout;
    this.attempts = attempts;
    this.toLedger = toLedger;
    self = host.self().site();
    hiccups = new Hiccups(cluster.topology(), self, host.loop().nanos());
    links =
        IntStream.range(0, cluster.topology().size())
            .mapToObj(site -> new Link(site, streams))
            .toList();
    reachability =
        new Reachability(
            cluster.topology(), self, streams::members, lookout, inherited, host.loop().nanos());
  }

  void reconfigure(Cluster changed) {
    cluster = changed;
  }

  Reachability reachability() {
    return reachability;
  }

  Hiccups hiccups() {
    return hiccups;
  }

  /** The answers that are ready still leave, since the next leader may not be able to give them. */
  void close() {
    for (Link link : links) {
      if (link.calls.hasMore()) {
        link.send(host.loop().nanos());
      }
    }
    closed = true;
  }

  boolean canBrief() {
    return links.stream().mapToInt(link -> link.calls.remembered()).sum() <= MAX_BRIEFED_CALLS;
  }

  void brief(Encoder out) {
    long now = host.loop().nanos();
    out.count(reign).word(now + reignAheadNanos);
    lookout.brief(out, now);
    reachability.brief(out, now);
    hiccups.brief(out, now);
    out.all(inbox.takeFrames(), frame -> frame.encode(out));
    links.forEach(link -> link.brief(out, now));
  }

  void takeBriefing(Briefing briefing) {
    long now = host.loop().nanos();
    Decoder in = briefing.in();
    reign = in.count();
    // So the reign's clock never goes back, and a deadline on it is never put off.
    reignAheadNanos = in.word() - briefing.earliestNanos();
    lookout.takeBriefing(briefing);
    reachability.takeBriefing(briefing, now);
    hiccups.takeBriefing(briefing);
    in.all(() -> Frame.decode(in)).forEach(inbox::offer);
    links.forEach(link -> link.takeBriefing(briefing, now));
  }

  /** After a long stall nothing that was known of the links can be trusted. */
  void startOver(View view, long nowNanos) {
    reachability =
        new Reachability(cluster.topology(), self, streams::members, lookout, view, nowNanos);
  }

  /**
   * A leader that is not {@code backed} by a majority can act on nothing, so it owns to no hearing
   * and sends no beacons.
   */
  void tick(long nowNanos, boolean backed, long doubtNanos) {
    Packet.Hearing before = hearing();
    this.backed = backed;
    hiccups.keepTime(nowNanos);
    reachability.update(nowNanos);
    boolean news = !before.equals(hearing());
    for (Link link : links) {
      if (streams.isFenced(link.site)) {
        link.abandon();
      } else if (link.site != self) {
        link.tick(nowNanos, news);
        if (backed) {
          link.signal(nowNanos, doubtNanos);
        }
      }
    }
  }

  private Packet.Hearing hearing() {
    return backed ? reachability.hearing() : Packet.Hearing.NONE;
  }

  void hurry(int sites, IntToLongFunction spareMillis) {
    // The ledger may know of a new site that this node's cluster file does not name yet.
    for (int rest = sites & ~(-1 << links.size()); rest != 0; rest &= rest - 1) {
      int site = Integer.numberOfTrailingZeros(rest);
      long spareNanos = Millis.toNanos(spareMillis.applyAsLong(site));
      links.get(site).sendAfterGap(Math.clamp(spareNanos, RUSH_GAP_NANOS, HURRY_GAP_NANOS));
    }
  }

  void forward(int site, Attempt attempt) {
    if (site < links.size()) {
      links.get(site).forward(attempt);
    } else {
      attempts.answer(attempt, Answer.No.UNDECIDED);
    }
  }

  /** Whether every site that is not known to be cut off has said what it remembers of this one. */
  boolean heardFromAll() {
    return links.stream()
        .allMatch(link -> link.site == self || link.theirReign >= 0 || link.reach == Reach.CUT);
  }

  List<String> alarms() {
    List<String> alarms = new ArrayList<>();
    for (Link link : links) {
      String other = cluster.topology().sites().get(link.site);
      if (Math.abs(link.wallAheadMinutes) > MAX_CLOCK_ERROR_MINUTES) {
        alarms.add("the clocks here and at " + other + " differ by over an hour; set them right");
      }
      if (reachability.blocksBeacons(link.site)) {
        alarms.add(
            "UDP does not get to "
                + other
                + " and back, so a cut will take 10 s to declare; open the peers' port for it");
      }
    }
    return alarms;
  }

  void receive(NodeId from, Envelope envelope, Decoder in) {
    long now = host.loop().nanos();
    hiccups.keepTime(now);
    Link link = links.get(envelope.from());
    if (envelope.kind() == Envelope.Kind.ALIVE || envelope.kind() == Envelope.Kind.LEADERLESS) {
      reachability.heard(link.site, true, now);
      hiccups.heardSpokesman(link.site, now);
      if (envelope.kind() == Envelope.Kind.ALIVE) {
        reachability.awaitNewLeader(link.site, now);
      }
      return;
    }
    Packet packet = Packet.decode(in);
    if (packet.reign() >= link.theirReign) {
      // Old copies prove nothing, such as those that a node passes on when it wakes from a pause.
      if (link.lagNanos(packet) < 0
          || (from.site() != self && !hiccups.isOvertaken(link.site, packet, now))) {
        reachability.heard(link.site, envelope.kind() == Envelope.Kind.DIRECT, now);
      }
      if (envelope.kind() != Envelope.Kind.RELAYED) {
        hiccups.heardDirectly(link.site, packet, now);
      }
      link.receive(packet, envelope.kind() == Envelope.Kind.EXPRESS, now);
      if (link.reach != Reach.UP) {
        // The log must learn that the link is up no later than it gets the link's frames.
        reachability.update(now);
      }
    }
  }

  void relay(Envelope envelope, byte[] packet) {
    links.get(envelope.to()).transmit(envelope.kind(), packet, host.loop().nanos());
  }

  private final class Link {
    final int site;
    final List<LaneSender> lanes;
    final Express express;
    final RemoteCalls calls;

    /** Attempts that wait to hear from the other site's leader. */
    final List<Attempt> early = new ArrayList<>();

    Reach reach = Reach.UP;
    int relay = Reachability.NO_RELAY;
    long theirReign = -1;
    int theirLeader;
    long theirClockNanos;

    /** The same in the latest packet that came over a connection. */
    long connectionClockNanos;

    long clockAheadNanos;
    long wallAheadMinutes;
    long introducedNanos;
    long sentNanos;
    long hurriedNanos;
    long beaconNanos;
    long probes;
    long beacons;
    boolean sendScheduled;
    long sendDueNanos;

    Link(int site, Streams streams) {
      this.site = site;
      lanes =
          Lane.ALL.stream()
              .map(lane -> new LaneSender(streams.outbox(site, lane), new Window.Probing(lane)))
              .toList();
      express = new Express(streams, site, host.loop().nanos());
      calls =
          new RemoteCalls(
              attempts, this::sendSoon, () -> sendAfterGap(RUSH_GAP_NANOS), host.loop().nanos());
      sentNanos = host.loop().nanos() - HEARTBEAT_NANOS;
      hurriedNanos = sentNanos;
      beaconNanos = sentNanos;
    }

    void brief(Encoder out, long nowNanos) {
      out.signed(theirReign).count(theirLeader).word(theirClockNanos).word(connectionClockNanos);
      out.word(nowNanos + clockAheadNanos);
      calls.brief(out, nowNanos);
    }

    void takeBriefing(Briefing briefing, long nowNanos) {
      Decoder in = briefing.in();
      theirReign = in.signed();
      theirLeader = in.below(Cluster.MAX_NODES_PER_SITE);
      theirClockNanos = in.word();
      connectionClockNanos = in.word();
      clockAheadNanos = in.word() - briefing.latestNanos();
      introducedNanos = nowNanos;
      reach = reachability.view().of(site);
      relay = reachability.relayTo(site);
      calls.takeBriefing(briefing, nowNanos).forEach(toLedger);
    }

    /** An attempt sits out a silence. After a cut, a read gets what this site can say alone. */
    void forward(Attempt attempt) {
      Reach now = reachability.view().of(site);
      if (now == Reach.UP && theirReign >= 0) {
        calls.send(attempt, rttNanos(), host.loop().nanos());
      } else if (now != Reach.CUT) {
        early.add(attempt);
      } else if (attempt.isRead()) {
        toLedger.accept(attempt);
      } else {
        attempts.answer(attempt, Answer.No.UNDECIDED);
      }
    }

    void abandon() {
      reach = Reach.CUT;
      calls.giveUp().forEach(attempt -> attempts.answer(attempt, Answer.No.UNDECIDED));
      takeEarly().forEach(attempt -> attempts.answer(attempt, Answer.No.UNDECIDED));
    }

    private List<Attempt> takeEarly() {
      List<Attempt> waiting = early.stream().filter(attempt -> !attempt.done).toList();
      early.clear();
      return waiting;
    }

    void tick(long nowNanos, boolean news) {
      Reach newReach = reachability.view().of(site);
      int newRelay = reachability.relayTo(site);
      if (newRelay != relay || (newReach == Reach.UP && reach != Reach.UP)) {
        lanes.forEach(LaneSender::rewind);
      }
      if (!Reachability.has(
          reachability.hearing().heardBy() & reachability.hearing().direct(), site)) {
        express.connectionIsSilent(nowNanos);
      }
      reach = newReach;
      relay = newRelay;
      if (reach == Reach.CUT) {
        lanes.forEach(LaneSender::startOver);
        early.addAll(calls.giveUp());
      }
      if (!early.isEmpty()) {
        takeEarly().forEach(this::forward);
      }
      calls.resendOverdue(nowNanos, rttNanos());
      calls.forgetOld(nowNanos);
      if (news || nowNanos - sentNanos >= HEARTBEAT_NANOS) {
        send(nowNanos);
      }
    }

    /**
     * Every other beacon goes by way of some other node, so that a new leader misses few. A heal
     * must show soon, even on a link that loses packets, so they go more often until it has.
     */
    void signal(long nowNanos, long doubtNanos) {
      if (nowNanos - beaconNanos >= (reach == Reach.UP ? Lookout.BEACON_NANOS : HEARTBEAT_NANOS)) {
        beaconNanos = nowNanos;
        int node = ++beacons % 2 == 0 && theirReign >= 0 ? theirLeader : nodeInTurn(beacons / 2);
        byte[] beacon = lookout.beaconFor(site, doubtNanos, nowNanos).encode();
        host.network().send(new NodeId(site, node), Channel.BEACON, beacon);
      }
    }

    private long rttNanos() {
      return Millis.toNanos(reachability.rttMillis(relay, site));
    }

    private int nodeInTurn(long turn) {
      List<Integer> nodes = turn % 2 == 0 ? cluster.gateways(site) : cluster.members().get(site);
      return nodes.get((int) (turn / 2 % nodes.size()));
    }

    private void sendSoon() {
      sendAfterGap(HURRY_GAP_NANOS);
    }

    /** Any packet that leaves sooner takes the place of this one. */
    private void sendAfterGap(long gapNanos) {
      long now = host.loop().nanos();
      long waitNanos = Math.max(0, hurriedNanos + gapNanos - now);
      if (sendScheduled && sendDueNanos - now <= waitNanos) {
        return;
      }
      sendScheduled = true;
      sendDueNanos = now + waitNanos;
      Runnable send = () -> sendIfStillDue(now + waitNanos);
      if (waitNanos > 0) {
        host.loop().schedule(waitNanos, send);
      } else {
        host.loop().execute(send);
      }
    }

    private void sendIfStillDue(long dueNanos) {
      if (sendScheduled && sendDueNanos == dueNanos && !closed) {
        long now = host.loop().nanos();
        // A quiet link has a packet in hand, so that two in a row need not wait.
        hurriedNanos = now - Math.clamp(now - hurriedNanos - HURRY_GAP_NANOS, 0, HURRY_GAP_NANOS);
        send(now);
      }
    }

    void send(long nowNanos) {
      if (streams.isFenced(site)) {
        return; // It would take the dropped outbox for a sign that it had gone back in time.
      }
      hiccups.keepTime(nowNanos);
      sentNanos = nowNanos;
      sendScheduled = false;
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
      return calls.nextLoad(frames, clockAheadNanos);
    }

    private void send(Envelope.Kind kind, Load load, long nowNanos) {
      var packet =
          new Packet(
              reign,
              host.self().number(),
              nowNanos + reignAheadNanos,
              Packet.echoOf(kind == Envelope.Kind.EXPRESS ? theirClockNanos : connectionClockNanos),
              host.loop().wallMillis() / 60_000,
              hearing(),
              hiccups.running(nowNanos),
              hiccups.calm(nowNanos),
              List.of(inbox.position(site, Lane.BULK), inbox.position(site, Lane.URGENT)),
              Math.max(0, theirReign),
              load);
      byte[] bytes = packet.encode(new Envelope(kind, self, site), out);
      (kind == Envelope.Kind.RELAYED ? links.get(relay) : this).transmit(kind, bytes, nowNanos);
    }

    void transmit(Envelope.Kind kind, byte[] packet, long nowNanos) {
      Channel channel = kind == Envelope.Kind.EXPRESS ? Channel.EXPRESS : Channel.SITES;
      host.network().send(new NodeId(site, theirLeader), channel, packet);
      if (theirReign < 0
          || (nowNanos - introducedNanos < INTRODUCTION_NANOS
              && !cluster.gateways(site).contains(theirLeader))) {
        cluster.gateways(site).forEach(gateway -> transmitToOther(gateway, channel, packet));
      }
      if (reach != Reach.UP || theirReign < 0) {
        // Both sites may have changed leaders, and the gateways may all be down.
        transmitToOther(nodeInTurn(channel == Channel.SITES ? ++probes : probes), channel, packet);
      }
    }

    private void transmitToOther(int node, Channel channel, byte[] packet) {
      if (node != theirLeader) {
        host.network().send(new NodeId(site, node), channel, packet);
      }
    }

    /** How long before the site's latest packet this one left. */
    long lagNanos(Packet packet) {
      return packet.reign() > theirReign ? Long.MIN_VALUE : theirClockNanos - packet.clockNanos();
    }

    void receive(Packet packet, boolean isExpress, long nowNanos) {
      boolean newLeader = packet.reign() > theirReign;
      if (lagNanos(packet) <= 0) {
        takeStatus(packet, nowNanos);
      }
      if (newLeader) {
        meet(packet, nowNanos);
      }
      OptionalLong echoedNanos = echoedNanos(packet, nowNanos);
      if (isExpress) {
        express.heardDatagram(echoedNanos, nowNanos);
      } else if (packet.clockNanos() - connectionClockNanos >= 0) {
        connectionClockNanos = packet.clockNanos();
        echoedNanos.ifPresent(this::echoedByConnection);
      }
      for (Frame frame : packet.load().frames()) {
        if (frame.from() != site) {
          throw new MalformedException("a frame from one site in a packet from another");
        }
        inbox.offer(frame);
      }
      if (packet.receiversReign() != reign) {
        return; // A refusal that was meant for an earlier leader does not hold for this one's copy.
      }
      calls.receiveAnswers(packet.load(), nowNanos);
      for (Forwarded call : packet.load().calls()) {
        Attempt attempt = calls.admit(call.onClockBehindBy(reignAheadNanos), site, nowNanos);
        if (attempt != null) {
          toLedger.accept(attempt);
        }
      }
    }

    private OptionalLong echoedNanos(Packet packet, long nowNanos) {
      return packet.receiversReign() == reign
          ? OptionalLong.of(nowNanos - packet.echoAgeNanos(nowNanos + reignAheadNanos))
          : OptionalLong.empty();
    }

    private void takeStatus(Packet packet, long nowNanos) {
      if (packet.leader() != theirLeader) {
        theirLeader = packet.leader();
        introducedNanos = nowNanos;
      }
      theirClockNanos = packet.clockNanos();
      clockAheadNanos = packet.clockNanos() - nowNanos;
      wallAheadMinutes = packet.wallMinutes() - host.loop().wallMillis() / 60_000;
      reachability.says(site, packet.hearing(), echoedNanos(packet, nowNanos), nowNanos);
      hiccups.told(site, packet.calm(), nowNanos);
      for (Lane lane : Lane.ALL) {
        Packet.Position position = packet.lanes().get(lane.ordinal());
        lanes.get(lane.ordinal()).heard(position, rttNanos(), nowNanos);
        express.lane(lane).heard(position, rttNanos(), nowNanos);
        inbox.offer(
            new Receipt(
                site, lane, position.received(), position.checksum(), position.confirmed()));
      }
    }

    private void echoedByConnection(long sentNanos) {
      express.echoedByConnection(sentNanos);
      for (LaneSender lane : lanes) {
        OptionalLong lostNanos = lane.rewindIfOvertaken(sentNanos);
        if (sentNanos - introducedNanos >= INTRODUCTION_NANOS) {
          lostNanos.ifPresent(hiccups::lostFrame);
        }
      }
    }

    /** Whatever was on its way to the old leader is in its log already, or is lost. */
    private void meet(Packet packet, long nowNanos) {
      if (theirReign >= 0) {
        lanes.forEach(LaneSender::rewind);
      }
      reachability.awaitNewLeader(site, nowNanos);
      theirReign = packet.reign();
      connectionClockNanos = packet.clockNanos();
      introducedNanos = nowNanos;
      calls.leaderChanged(nowNanos);
      for (Attempt attempt : calls.giveUp()) {
        attempt.noteResent();
        early.add(attempt);
      }
      takeEarly().forEach(attempt -> calls.send(attempt, rttNanos(), nowNanos));
      sendSoon();
    }
  }
}
