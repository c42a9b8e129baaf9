package dev.escrow.node.wan;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.dedup.Pipes;
import dev.escrow.node.detector.LinkStateTable;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.pace.EntryBudget;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.node.wire.LeaderEpoch;
import dev.escrow.node.wire.Packet;
import dev.escrow.node.wire.Packet.Envelope;
import dev.escrow.node.wire.Path;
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
import java.util.stream.IntStream;

/**
 * A leader's {@link SiteLink} to each other site, and what it knows of them all together.
 *
 * <p>Only what the log has committed is ever sent, so even a deposed leader tells no lies.
 */
public final class SiteLinks implements Pipes {
  /** A handover state with more calls would take longer than it saves. */
  private static final int MAX_BRIEFED_CALLS = 50_000;

  /** The wall clock gains this much at once only if it is set, or the machine was suspended. */
  private static final long CLOCK_JUMP_NANOS = Millis.toNanos(1_000);

  private final Host host;
  private final int self;
  private final Topology topology;
  private final LeaderEpoch leaderEpoch;
  private final Attempts attempts;
  private final Streams streams;
  private final Inbox inbox;
  private final LinkStateTable linkStates;
  private final Reachability reachability;
  private final List<SiteLink> links = new ArrayList<>();

  private Packet.Hearing announced = Packet.Hearing.NONE;
  private long addedDelayNanos;
  private long wallClockLeadNanos;

  /** The monotonic clock may have stood still before this, so it cannot date earlier packets. */
  private final InheritedReach inherited = new InheritedReach();

  private final boolean isDivided;
  private long steadySinceNanos;

  public SiteLinks(
      Host host,
      Cluster cluster,
      long term,
      Streams streams,
      BooleanSupplier stopped,
      IntPredicate toldAllTopUps,
      LongSupplier departed,
      LongSupplier entries,
      Inbox inbox,
      LinkStateTable linkStates,
      Couriers couriers,
      Supplier<List<Integer>> followers,
      View inherited,
      Attempts attempts,
      Consumer<Attempt> toLedger,
      SiteLink.Indexes indexes) {
    this.host = host;
    this.streams = streams;
    this.inbox = inbox;
    this.linkStates = linkStates;
    this.attempts = attempts;
    self = host.self().site();
    topology = cluster.topology();
    isDivided = cluster.parts() > 1;
    leaderEpoch = new LeaderEpoch(term);
    long now = host.loop().nanos();
    wallClockLeadNanos = Millis.toNanos(host.loop().wallMillis()) - now;
    steadySinceNanos = now;
    reachability = new Reachability(topology, self, streams::members, linkStates, inherited, now);
    var home =
        new SiteLink.Home(
            host,
            leaderEpoch,
            streams,
            stopped,
            toldAllTopUps,
            departed,
            entries,
            inbox,
            linkStates,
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
      links.add(new SiteLink(home, cluster, site));
    }
  }

  public void reconfigure(Cluster changed) {
    links.forEach(link -> link.leader.reconfigure(changed));
  }

  public Reachability reachability() {
    return reachability;
  }

  public Notices notices(int site) {
    return links.get(site).notices;
  }

  /** See {@link LinkStateTable#addedDelayNanos}. */
  public long addedDelayNanos() {
    return addedDelayNanos;
  }

  /** The other sites that are known to have got a packet that is at most so old. */
  public int sitesReachedWithin(long nanos) {
    long now = host.loop().nanos();
    watchClocks(now);
    return reachability.reachedAfter(Reachability.later(now - nanos, steadySinceNanos))
        | inherited.after(now - nanos);
  }

  /** Whether a packet has just come from that node as its site's leader. */
  public boolean hearsAsLeader(NodeId node) {
    long sinceNanos = host.loop().nanos() - Reachability.SILENT_AFTER_NANOS;
    return links.stream()
        .filter(link -> link.site == node.site() && link.leader.isKnown())
        .map(link -> link.leader)
        .anyMatch(far -> far.node() == node.number() && far.latestArrivedNanos() - sinceNanos > 0);
  }

  private void watchClocks(long nowNanos) {
    long leadNanos = Millis.toNanos(host.loop().wallMillis()) - nowNanos;
    if (leadNanos - wallClockLeadNanos >= CLOCK_JUMP_NANOS) {
      steadySinceNanos = nowNanos;
      inherited.forget();
    }
    wallClockLeadNanos = leadNanos;
  }

  public void close() {
    links.forEach(link -> link.close(host.loop().nanos()));
  }

  public boolean canBrief() {
    return links.stream().mapToInt(SiteLink::rememberedCalls).sum() <= MAX_BRIEFED_CALLS;
  }

  public void brief(Encoder out) {
    long now = host.loop().nanos();
    leaderEpoch.brief(out, now);
    linkStates.brief(out, now);
    reachability.brief(out, now);
    out.all(inbox.takeFrames(EntryBudget.LARGEST), frame -> frame.encode(out));
    links.forEach(link -> link.brief(out, now));
    if (isDivided) {
      watchClocks(now);
      int reached = reachability.reachedAfter(steadySinceNanos);
      IntStream.range(0, topology.size())
          .filter(site -> Reachability.has(reached, site))
          .forEach(site -> inherited.add(site, reachability.reachedNanos(site)));
      inherited.brief(out, now, host.loop().wallMillis());
    }
  }

  public void takeBriefing(HandoverState handoverState) {
    long now = host.loop().nanos();
    Decoder in = handoverState.in();
    leaderEpoch.takeBriefing(handoverState);
    linkStates.takeBriefing(handoverState);
    reachability.takeBriefing(handoverState, now);
    in.all(() -> Frame.decode(in)).forEach(inbox::offer);
    links.forEach(link -> link.takeBriefing(handoverState, now));
    if (isDivided) {
      inherited.takeBriefing(handoverState, now, host.loop().wallMillis());
    }
  }

  /** After a long stall nothing that was known of the links can be trusted. */
  public void startOver(View view, long nowNanos) {
    reachability.startOver(view, nowNanos);
  }

  public LeaderEpoch leaderEpoch() {
    return leaderEpoch;
  }

  /** A leader that is not {@code backed} by a majority sends no beacons. */
  public void tick(long nowNanos, boolean backed, long doubtNanos) {
    watchClocks(nowNanos);
    leaderEpoch.setBacked(backed, doubtNanos);
    reachability.update(nowNanos);
    addedDelayNanos = linkStates.addedDelayNanos(nowNanos);
    boolean news = !announced.equals(leaderEpoch.owns(reachability.hearing(), self));
    announced = leaderEpoch.owns(reachability.hearing(), self);
    for (SiteLink link : links) {
      if (streams.isFenced(link.site)) {
        link.abandon();
      } else if (link.site != self) {
        link.tick(nowNanos, news);
      }
      long resumedNanos = link.leader.resumedNanos();
      link.losesDatagrams.note(isBlocked(link), resumedNanos, nowNanos);
      // A cut loses datagrams of every length, and keeps an earlier verdict from being withdrawn.
      boolean losesOnlyLongOnes = link.longDatagrams.areLost() && link.reach() == Reach.UP;
      link.losesLongDatagrams.note(losesOnlyLongOnes, resumedNanos, nowNanos);
    }
  }

  public boolean loseLongDatagrams() {
    for (SiteLink link : links) {
      if (link.longDatagrams.areLost() && link.reach() == Reach.UP) {
        return true;
      }
    }
    return false;
  }

  private boolean isBlocked(SiteLink link) {
    return Reachability.has(reachability.view().blocked(), link.site);
  }

  public void hurry(int sites, IntToLongFunction spareMillis) {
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
        links.get(site).stopGatheringIds();
        links.get(site).hurry(0);
      }
    }
  }

  @Override
  public void stopGathering(int site) {
    if (site < links.size()) {
      links.get(site).stopGatheringIds();
    }
  }

  public void applied(long nowNanos) {
    links.forEach(link -> link.applied(nowNanos));
  }

  public void forward(int site, Attempt attempt) {
    if (site < links.size()) {
      links.get(site).forward(attempt);
    } else {
      attempts.answer(attempt, Answer.No.UNDECIDED);
    }
  }

  /** Whether every site that is not known to be cut off has said what it remembers of this one. */
  public boolean heardFromAll() {
    return links.stream()
        .allMatch(link -> link.site == self || link.leader.isKnown() || link.reach() == Reach.CUT);
  }

  public List<String> alarms() {
    List<String> alarms = new ArrayList<>();
    for (SiteLink link : links) {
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
  public void receive(NodeId from, NodeId origin, Envelope envelope, Decoder in) {
    long now = host.loop().nanos();
    SiteLink link = links.get(envelope.from());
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
    if (packet.leaderEpoch() >= link.leader.leaderEpoch()) {
      int exit = origin.number() == packet.leader() ? Path.LEADER : origin.number();
      boolean firstHand = from.site() == link.site;
      boolean passedOn = from.site() == self || (firstHand && exit != Path.LEADER);
      // Old copies prove nothing, such as those that a node passes on when it wakes from a pause.
      if (link.leader.lagNanos(packet) < 0 || !passedOn) {
        reachability.of(link.site).heardBy(envelope.kind(), now);
      }
      if (envelope.kind() == Envelope.Kind.EXPRESS) {
        boolean overtaken = link.leader.lagNanos(packet) > 0;
        link.longDatagrams.received(packet, /* isProbe= */ in.hasMore(), overtaken);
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
  public Map<Integer, Long> departuresUnknownTo(Ledger ledger) {
    Map<Integer, Long> news = new TreeMap<>();
    for (SiteLink link : links) {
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
      SiteLink link = links.get(site);
      Channel channel = link.connection.isBlocked() ? Channel.EXPRESS : Channel.SITES;
      link.leader.send(channel, packet, /* heard= */ false, host.loop().nanos());
    }
  }

  public void relay(Envelope envelope, byte[] packet) {
    links.get(envelope.to()).relay(packet, host.loop().nanos());
  }
}
