package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Frame;
import dev.escrow.core.Lane;
import dev.escrow.core.Reach;
import dev.escrow.core.Receipt;
import dev.escrow.core.Request;
import dev.escrow.core.Streams;
import dev.escrow.core.View;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.Packet.Envelope;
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
 * pass them on.
 */
final class Links {
  private static final long HEARTBEAT_NANOS = Millis.toNanos(20);

  /** A packet's headers outweigh its messages, so a busy link gathers them for this long. */
  private static final long HURRY_GAP_NANOS = Millis.toNanos(15);

  /** It gathers them for as little as this when a request is close to its limit. */
  private static final long RUSH_GAP_NANOS = Millis.toNanos(3);

  /** Long enough to open a connection to a new leader on the far side of the world. */
  private static final long INTRODUCTION_NANOS = Millis.toNanos(1_500);

  private static final long MAX_CLOCK_ERROR_MINUTES = 61;

  private final Host host;

  private final int self;
  private final long term;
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
    this.term = term;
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
        new Reachability(cluster.topology(), self, lookout, inherited, host.loop().nanos());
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

  /** The answers that are ready still leave, since the next leader could not give them. */
  void close() {
    for (Link link : links) {
      if (link.calls.hasMore()) {
        link.send(host.loop().nanos());
      }
    }
    closed = true;
  }

  /** Writes what a successor would otherwise need a round trip to learn. */
  void brief(Encoder out) {
    long now = host.loop().nanos();
    lookout.brief(out, now);
    reachability.brief(out, now);
    out.all(inbox.takeFrames(), frame -> frame.encode(out));
  }

  void takeBriefing(Decoder in, long briefedNanos) {
    lookout.takeBriefing(in, briefedNanos);
    reachability.takeBriefing(in, briefedNanos, host.loop().nanos());
    in.all(() -> Frame.decode(in)).forEach(inbox::offer);
  }

  /** After a long stall nothing that was known of the links can be trusted. */
  void startOver(View view, long nowNanos) {
    reachability = new Reachability(cluster.topology(), self, lookout, view, nowNanos);
  }

  /**
   * A leader that is not {@code backed} by a majority can act on nothing, so it owns to no hearing
   * and sends no beacons.
   */
  void tick(long nowNanos, boolean backed, long doubtNanos) {
    Packet.Hearing before = hearing();
    this.backed = backed;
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
        .allMatch(link -> link.site == self || link.theirTerm >= 0 || link.reach == Reach.CUT);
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
    if (packet.term() >= link.theirTerm) {
      // A node of this site that wakes from a pause passes on old copies, which prove nothing.
      if (from.site() != self || link.isNewest(packet)) {
        reachability.heard(link.site, envelope.kind() == Envelope.Kind.DIRECT, now);
        if (envelope.kind() == Envelope.Kind.DIRECT) {
          hiccups.heardDirectly(link.site, packet.clockNanos(), now);
        }
      }
      link.receive(packet, now);
      if (link.reach != Reach.UP) {
        // The log must learn that the link is up no later than it gets the link's frames.
        reachability.update(now);
      }
    }
  }

  void relay(Envelope envelope, byte[] packet) {
    links.get(envelope.to()).transmit(packet, host.loop().nanos());
  }

  private final class Link {
    final int site;
    final List<LaneSender> lanes;
    final RemoteCalls calls;

    /** Attempts that wait to hear from the other site's leader. */
    final List<Attempt> early = new ArrayList<>();

    Reach reach = Reach.UP;
    int relay = Reachability.NO_RELAY;
    long theirTerm = -1;
    int theirLeader;
    long theirClockNanos;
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
          Lane.ALL.stream().map(lane -> new LaneSender(lane, streams.outbox(site, lane))).toList();
      calls = new RemoteCalls(attempts, this::sendSoon);
      sentNanos = host.loop().nanos() - HEARTBEAT_NANOS;
      hurriedNanos = sentNanos;
      beaconNanos = sentNanos;
    }

    /** An attempt sits out a silence. After a cut, a read gets what this site can say alone. */
    void forward(Attempt attempt) {
      Reach now = reachability.view().of(site);
      if (now == Reach.UP && theirTerm >= 0) {
        calls.send(attempt, host.loop().nanos());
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
      reach = newReach;
      relay = newRelay;
      if (reach == Reach.CUT) {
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
        int node = ++beacons % 2 == 0 && theirTerm >= 0 ? theirLeader : nodeInTurn(beacons / 2);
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
      sentNanos = nowNanos;
      sendScheduled = false;
      boolean loaded = reach != Reach.CUT;
      if (relay != Reachability.NO_RELAY) {
        // The direct route is still tried, to find out when it is back.
        transmit(
            packet(nowNanos, false).encode(new Envelope(Envelope.Kind.DIRECT, self, site), out),
            nowNanos);
      }
      boolean direct = relay == Reachability.NO_RELAY;
      Envelope envelope =
          new Envelope(direct ? Envelope.Kind.DIRECT : Envelope.Kind.RELAYED, self, site);
      do {
        (direct ? this : links.get(relay))
            .transmit(packet(nowNanos, loaded).encode(envelope, out), nowNanos);
      } while (loaded && (lanes.get(0).hasMore() || lanes.get(1).hasMore() || calls.hasMore()));
    }

    private Packet packet(long nowNanos, boolean loaded) {
      List<Frame> frames = new ArrayList<>();
      for (LaneSender lane : lanes) {
        if (loaded && lane.hasMore()) {
          frames.add(lane.nextFrame(nowNanos));
        }
      }
      return new Packet(
          term,
          host.self().number(),
          nowNanos,
          Packet.echoOf(theirClockNanos),
          host.loop().wallMillis() / 60_000,
          hearing(),
          hiccups.calm(nowNanos),
          List.of(inbox.position(site, Lane.BULK), inbox.position(site, Lane.URGENT)),
          frames,
          Math.max(0, theirTerm),
          loaded ? calls.takeCalls(clockAheadNanos) : List.of(),
          loaded ? calls.takeNews() : List.of());
    }

    void transmit(byte[] packet, long nowNanos) {
      transmitTo(theirLeader, packet);
      if (theirTerm < 0
          || (nowNanos - introducedNanos < INTRODUCTION_NANOS
              && !cluster.gateways(site).contains(theirLeader))) {
        cluster.gateways(site).forEach(gateway -> transmitToOther(gateway, packet));
      }
      if (reach != Reach.UP || theirTerm < 0) {
        // Both sites may have changed leaders, and the gateways may all be down.
        transmitToOther(nodeInTurn(++probes), packet);
      }
    }

    private void transmitToOther(int node, byte[] packet) {
      if (node != theirLeader) {
        transmitTo(node, packet);
      }
    }

    private void transmitTo(int node, byte[] packet) {
      host.network().send(new NodeId(site, node), Channel.SITES, packet);
    }

    boolean isNewest(Packet packet) {
      return packet.term() > theirTerm || packet.clockNanos() - theirClockNanos > 0;
    }

    void receive(Packet packet, long nowNanos) {
      boolean newLeader = packet.term() > theirTerm;
      if (newLeader || packet.clockNanos() - theirClockNanos >= 0) {
        takeStatus(packet, nowNanos);
      }
      if (newLeader) {
        meet(packet, nowNanos);
      }
      for (Frame frame : packet.frames()) {
        if (frame.from() != site) {
          throw new MalformedException("a frame from one site in a packet from another");
        }
        inbox.offer(frame);
      }
      if (packet.callsTerm() != term) {
        return; // A refusal that was meant for an earlier leader does not hold for this one's copy.
      }
      packet.answers().forEach(news -> calls.receive(news, nowNanos));
      for (Forwarded call : packet.calls()) {
        if (calls.isFirstCopy(call, nowNanos)) {
          Request request = call.request().forwardedFrom(site);
          Attempt attempt = Attempt.of(call, request, nowNanos, Attempt.Source.OTHER_SITE, calls);
          if (attempts.admit(attempt)) {
            toLedger.accept(attempt);
          }
        }
      }
    }

    private void takeStatus(Packet packet, long nowNanos) {
      theirClockNanos = packet.clockNanos();
      clockAheadNanos = packet.clockNanos() - nowNanos;
      wallAheadMinutes = packet.wallMinutes() - host.loop().wallMillis() / 60_000;
      OptionalLong echoedNanos = packet.echoedNanos(term, nowNanos);
      reachability.says(site, packet.hearing(), echoedNanos);
      hiccups.told(site, packet.calm(), nowNanos);
      for (Lane lane : Lane.ALL) {
        Packet.Position position = packet.lanes().get(lane.ordinal());
        LaneSender sender = lanes.get(lane.ordinal());
        sender.heard(position, rttNanos(), nowNanos);
        echoedNanos.ifPresent(sender::rewindIfOvertaken);
        inbox.offer(
            new Receipt(
                site, lane, position.received(), position.checksum(), position.confirmed()));
      }
    }

    /** Whatever was on its way to the old leader is in its log already, or is lost. */
    private void meet(Packet packet, long nowNanos) {
      if (theirTerm >= 0) {
        lanes.forEach(LaneSender::rewind);
      }
      reachability.awaitNewLeader(site, nowNanos);
      theirTerm = packet.term();
      theirLeader = packet.leader();
      introducedNanos = nowNanos;
      calls.senderChanged();
      for (Attempt attempt : calls.giveUp()) {
        attempt.noteResent();
        early.add(attempt);
      }
      takeEarly().forEach(attempt -> calls.send(attempt, nowNanos));
      sendSoon();
    }
  }
}
