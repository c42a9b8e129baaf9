package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Frame;
import dev.escrow.core.Ledger;
import dev.escrow.core.Reach;
import dev.escrow.core.Streams;
import dev.escrow.core.Topology;
import dev.escrow.core.View;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.Packet.Envelope;
import dev.escrow.node.dedup.Pipes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A leader's {@link Link} to each other site, and what it knows of them all together.
 *
 * <p>Only what the log has committed is ever sent, so even a deposed leader tells no lies.
 */
final class Links implements Pipes {
  /** A briefing with more calls would take longer than it saves. */
  private static final int MAX_BRIEFED_CALLS = 50_000;

  /** The wall clock gains this much at once only if it is set, or the machine was suspended. */
  private static final long CLOCK_JUMP_NANOS = Millis.toNanos(1_000);

  private final Host host;
  private final int self;
  private final Topology topology;
  private final Reign reign;
  private final Attempts attempts;
  private final Streams streams;
  private final Inbox inbox;
  private final Lookout lookout;
  private final Reachability reachability;
  private final List<Link> links = new ArrayList<>();

  private Packet.Hearing announced = Packet.Hearing.NONE;
  private long addedDelayNanos;
  private long wallClockLeadNanos;

  /** The monotonic clock may have stood still before this, so it cannot date earlier packets. */
  private long steadySinceNanos;

  Links(
      Host host,
      Cluster cluster,
      long term,
      Streams streams,
      BooleanSupplier stopped,
      IntPredicate toldAllTopUps,
      LongSupplier departed,
      LongSupplier entries,
      Inbox inbox,
      Lookout lookout,
      Couriers couriers,
      Supplier<List<Integer>> followers,
      View inherited,
      Attempts attempts,
      Consumer<Attempt> toLedger,
      Link.Indexes indexes) {
    this.host = host;
    this.streams = streams;
    this.inbox = inbox;
    this.lookout = lookout;
    this.attempts = attempts;
    self = host.self().site();
    topology = cluster.topology();
    reign = new Reign(term);
    long now = host.loop().nanos();
    wallClockLeadNanos = Millis.toNanos(host.loop().wallMillis()) - now;
    steadySinceNanos = now;
    reachability = new Reachability(topology, self, streams::members, lookout, inherited, now);
    var home =
        new Link.Home(
            host,
            reign,
            streams,
            stopped,
            toldAllTopUps,
            departed,
            entries,
            inbox,
            lookout,
            reachability,
            attempts,
            toLedger,
            indexes,
            links::get,
            couriers,
            followers,
            new Authenticator(host),
            new Encoder());
    for (int site = 0; site < topology.size(); site++) {
      links.add(new Link(home, cluster, site));
    }
  }

  void reconfigure(Cluster changed) {
    links.forEach(link -> link.leader.reconfigure(changed));
  }

  Reachability reachability() {
    return reachability;
  }

  Notices notices(int site) {
    return links.get(site).notices;
  }

  /** See {@link Lookout#addedDelayNanos}. */
  long addedDelayNanos() {
    return addedDelayNanos;
  }

  /** The other sites that are known to have got a packet that is at most so old. */
  int sitesReachedWithin(long nanos) {
    long now = host.loop().nanos();
    watchClocks(now);
    return reachability.reachedAfter(Reachability.later(now - nanos, steadySinceNanos));
  }

  private void watchClocks(long nowNanos) {
    long leadNanos = Millis.toNanos(host.loop().wallMillis()) - nowNanos;
    if (leadNanos - wallClockLeadNanos >= CLOCK_JUMP_NANOS) {
      steadySinceNanos = nowNanos;
    }
    wallClockLeadNanos = leadNanos;
  }

  void close() {
    links.forEach(link -> link.close(host.loop().nanos()));
  }

  boolean canBrief() {
    return links.stream().mapToInt(Link::rememberedCalls).sum() <= MAX_BRIEFED_CALLS;
  }

  void brief(Encoder out) {
    long now = host.loop().nanos();
    reign.brief(out, now);
    lookout.brief(out, now);
    reachability.brief(out, now);
    out.all(inbox.takeFrames(EntrySize.LARGEST), frame -> frame.encode(out));
    links.forEach(link -> link.brief(out, now));
  }

  void takeBriefing(Briefing briefing) {
    long now = host.loop().nanos();
    Decoder in = briefing.in();
    reign.takeBriefing(briefing);
    lookout.takeBriefing(briefing);
    reachability.takeBriefing(briefing, now);
    in.all(() -> Frame.decode(in)).forEach(inbox::offer);
    links.forEach(link -> link.takeBriefing(briefing, now));
  }

  /** After a long stall nothing that was known of the links can be trusted. */
  void startOver(View view, long nowNanos) {
    reachability.startOver(view, nowNanos);
  }

  /** A leader that is not {@code backed} by a majority sends no beacons. */
  void tick(long nowNanos, boolean backed, long doubtNanos) {
    watchClocks(nowNanos);
    reign.setBacked(backed, doubtNanos);
    reachability.update(nowNanos);
    addedDelayNanos = lookout.addedDelayNanos(nowNanos);
    boolean news = !announced.equals(reign.owns(reachability.hearing()));
    announced = reign.owns(reachability.hearing());
    for (Link link : links) {
      if (streams.isFenced(link.site)) {
        link.abandon();
      } else if (link.site != self) {
        link.tick(nowNanos, news);
      }
      long resumedNanos = link.leader.resumedNanos();
      link.losesDatagrams.note(isBlocked(link), resumedNanos, nowNanos);
      link.losesLongDatagrams.note(link.longDatagrams.areLost(), resumedNanos, nowNanos);
    }
  }

  private boolean isBlocked(Link link) {
    return Reachability.has(reachability.view().blocked(), link.site);
  }

  void hurry(int sites, IntToLongFunction spareMillis) {
    // The ledger may know of a new site that this node's cluster file does not name yet.
    for (int rest = sites & ~(-1 << links.size()); rest != 0; rest &= rest - 1) {
      int site = Integer.numberOfTrailingZeros(rest);
      links.get(site).hurry(Millis.toNanos(spareMillis.applyAsLong(site)));
    }
  }

  @Override
  public boolean hasRoom(int site) {
    return site < links.size() && links.get(site).pipeHasRoom();
  }

  @Override
  public void write(int site, byte[] message, boolean awaited) {
    if (site < links.size()) {
      links.get(site).writeToPipe(message);
      if (awaited) {
        links.get(site).hurry(0);
      }
    }
  }

  @Override
  public double idleProcessorsAt(int site) {
    return links.get(site).farIdleProcessors;
  }

  void applied(long nowNanos) {
    links.forEach(link -> link.applied(nowNanos));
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
        .allMatch(link -> link.site == self || link.leader.isKnown() || link.reach() == Reach.CUT);
  }

  List<String> alarms() {
    List<String> alarms = new ArrayList<>();
    for (Link link : links) {
      String other = topology.sites().get(link.site);
      if (link.leader.wallClockIsFarOff()) {
        alarms.add("the clocks here and at " + other + " differ by over an hour; set them right");
      }
      if (link.leader.hasLongNeededCouriers() && link.reach() == Reach.UP) {
        alarms.add(
            "this node's packets get to the leader of "
                + other
                + " only through other nodes; mend the route between the two");
      }
      if (link.connection.isLongBlocked()) {
        alarms.add(
            "TCP does not get to "
                + other
                + ", so request IDs cross only slowly; open the peers' port for it");
      }
      if (link.losesLongDatagrams.isProven()) {
        alarms.add(
            "UDP packets of 1,280 bytes do not get to " + other + "; raise the path's MTU to that");
      }
      if (link.losesDatagrams.isProven()) {
        alarms.add(
            "UDP does not get to "
                + other
                + " and back, so a cut will take 10 s to declare; open the peers' port for it");
      }
    }
    return alarms;
  }

  /**
   * @param origin the node that sent it to this site, which may not be the one that passed it on
   */
  void receive(NodeId from, NodeId origin, Envelope envelope, Decoder in) {
    long now = host.loop().nanos();
    Link link = links.get(envelope.from());
    if (envelope.kind() == Envelope.Kind.ALIVE || envelope.kind() == Envelope.Kind.LEADERLESS) {
      reachability.of(link.site).heardBy(envelope.kind(), now);
      return;
    }
    if (envelope.kind() == Envelope.Kind.EXPRESS) {
      var _ = in.blob(); // The node that got the datagram has read its beacon.
    }
    Packet packet = Packet.decode(in);
    link.echoedNanos(packet, now)
        .ifPresent(nanos -> link.leader.forgetIfOutlivedBy(packet, self, nanos));
    if (packet.reign() >= link.leader.reign()) {
      int exit = origin.number() == packet.leader() ? Path.LEADER : origin.number();
      boolean firstHand = from.site() == link.site;
      boolean passedOn = from.site() == self || (firstHand && exit != Path.LEADER);
      // Old copies prove nothing, such as those that a node passes on when it wakes from a pause.
      if (link.leader.lagNanos(packet) < 0 || !passedOn) {
        reachability.of(link.site).heardBy(envelope.kind(), now);
      }
      if (envelope.kind() == Envelope.Kind.EXPRESS && link.leader.lagNanos(packet) <= 0) {
        link.longDatagrams.received(packet, /* isProbe= */ in.hasMore());
      }
      link.receive(packet, envelope.kind(), firstHand && !passedOn, now);
      if (origin.site() == link.site && packet.leader() == link.leader.node()) {
        var path = new Path(exit, firstHand ? Path.LEADER : from.number());
        link.leader.heardBy(path, packet, envelope.kind() == Envelope.Kind.EXPRESS, now);
      }
      if (link.reach() != Reach.UP) {
        // The log must learn that the link is up no later than it gets the link's frames.
        reachability.update(now);
      }
    }
  }

  /** What other sites have said of their departed nodes and the ledger does not know, by site. */
  Map<Integer, Long> departuresUnknownTo(Ledger ledger) {
    Map<Integer, Long> news = new TreeMap<>();
    for (Link link : links) {
      if (link.departed.isPresent()
          && link.departed.getAsLong() != ledger.departedFrom(link.site)) {
        news.put(link.site, link.departed.getAsLong());
      }
    }
    return news;
  }

  /** Sends a packet of {@link Challenges}, which may have to find the site's leader first. */
  void sendAside(int site, byte[] packet) {
    if (site < links.size()) {
      Link link = links.get(site);
      Channel channel = link.connection.isBlocked() ? Channel.EXPRESS : Channel.SITES;
      link.leader.send(channel, packet, /* heard= */ false, host.loop().nanos());
    }
  }

  void relay(Envelope envelope, byte[] packet) {
    links.get(envelope.to()).relay(packet, host.loop().nanos());
  }
}
