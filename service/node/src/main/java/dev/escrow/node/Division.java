package dev.escrow.node;

import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.StandIns;
import dev.escrow.node.config.Teams;
import dev.escrow.node.exchange.Exchanges;
import dev.escrow.node.feed.FeedRoom;
import dev.escrow.node.leader.FileSettings;
import dev.escrow.node.parts.Deputy;
import dev.escrow.node.parts.Errands;
import dev.escrow.node.parts.Finisher;
import dev.escrow.node.parts.Herald;
import dev.escrow.node.parts.PartNetworks;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.parts.PassedOrders;
import dev.escrow.node.parts.Passer;
import dev.escrow.node.parts.Passing;
import dev.escrow.node.parts.Porter;
import dev.escrow.node.parts.SiteGate;
import dev.escrow.node.parts.SiteState;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.status.PartNews;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.shared.Contacts;
import dev.escrow.raft.shared.PartProgress;
import dev.escrow.raft.shared.SharedLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What only a divided cluster's {@link SiteMember} has: the shared log, a {@link Place} for each
 * part, and the passing of calls and orders to other nodes.
 */
final class Division implements Contacts {
  private static final long FOLLOW_LOG_NANOS = Millis.toNanos(100);

  private final Host host;
  private final Host site;
  private final SiteMember.Shell shell;
  private final Node.Settings settings;
  private final long filterBytes;
  private final SharedLog shared;
  private final List<StandIns> standIns;
  private final List<Place> places;
  private final List<Passer> passers;
  private final Errands errands;
  private final Deputy deputy;
  private final Herald herald;
  private final Porter porter;
  private final Exchanges exchanges;
  private final AtomicReferenceArray<FeedRoom.Use> feedUses;
  private final SiteGate gate;
  private final Finisher finisher;

  /** The newest version that any part is known to have accepted. */
  private final AtomicInteger accepted = new AtomicInteger();

  private final FarNodes farNodes = new FarNodes();
  private volatile Cluster cluster;
  private List<RunningPart> runningParts = List.of();
  private ReplicatedLog.Restriction restriction = ReplicatedLog.Restriction.NONE;
  private volatile SiteState state;

  Division(Cluster cluster, Host host, Node.Settings settings, SiteMember.Shell shell) {
    this.cluster = cluster;
    this.host = host;
    this.shell = shell;
    this.settings = settings.sharedAmong(cluster.parts());
    filterBytes = settings.store().filterBytes();
    int parts = cluster.parts();
    boolean mayBeRestored = cluster.topology().size() > 1 && !host.disk().list("").isEmpty();
    var networks = new PartNetworks(host, parts);
    site = new Host(host.self(), host.loop(), host.disk(), host.bootMemory(), networks.ofSite());
    shared =
        new SharedLog(
            site,
            new LinkedHashSet<>(cluster.listed(host.self().site())),
            parts,
            ProtocolVersion.NEWEST,
            settings.log().fittedTo(host.disk().totalBytes()),
            this,
            (part, members) -> Teams.of(parts, members).team(part));
    gate = new SiteGate(host.loop(), shared, parts, mayBeRestored);
    state = gate.look();
    standIns = eachPart(_ -> new StandIns());
    places =
        eachPart(
            part ->
                new Place(
                    part,
                    host,
                    shell,
                    networks,
                    shared,
                    own -> makeNode(part, own),
                    this::startLate));
    passers = eachPart(part -> new Passer(site, part, () -> deputies(part)));
    errands = new Errands(site, parts, part -> !places.get(part).answers(), this::deputies);
    String siteName = cluster.topology().sites().get(host.self().site());
    deputy = new Deputy(site, siteName, part -> places.get(part).answering());
    herald = new Herald(site, networks, shared, () -> this.cluster, standIns);
    porter = new Porter(site, networks, shared, () -> this.cluster, this::refuses);
    networks.onAbsentPart(porter::receive);
    exchanges =
        new Exchanges(
            site,
            parts,
            cluster.datagramBytes(),
            this::refuses,
            (part, from, datagram) -> networks.deliver(part, from, Channel.EXPRESS, datagram));
    networks.offerDatagramsTo(exchanges::take);
    shared.onBeats(exchanges::advise);
    feedUses =
        new AtomicReferenceArray<>(eachPart(_ -> FeedRoom.Use.NONE).toArray(FeedRoom.Use[]::new));
    finisher = new Finisher(site, () -> this.cluster, shared.log()::leads, this::toPart);
  }

  private void toPart(int part, Consumer<PartOrders> errand) {
    place(part).loop().execute(() -> errand.accept(orders(part)));
  }

  private <T> List<T> eachPart(IntFunction<T> make) {
    return IntStream.range(0, cluster.parts()).mapToObj(make).toList();
  }

  /** Opens the parts whose files are here, and those that the cluster file gives this node. */
  void open() {
    boolean isMember = !cluster.hasRetired(host.self());
    for (int part = 0; part < places.size(); part++) {
      places.get(part).openAtStart(isMember && cluster.runs(host.self(), part));
    }
  }

  private Node makeNode(int part, Host own) {
    var node =
        new Node(
            cluster,
            part,
            standIns.get(part),
            own,
            settings,
            shell.observer(part),
            (partHost, _, machine, others, _) -> shared.open(part, partHost, machine, others));
    node.heedSite(state);
    shell.prepare(part, node);
    node.heedLossesOf(shared.log());
    return node;
  }

  private void startLate(RunningPart part) {
    ReplicatedLog.Restriction present = restriction;
    part.run(node -> node.restrict(present));
    part.run(Node::startLate);
  }

  void start() {
    reconfigure(cluster);
    shared.onProgress(this::noteMoments);
    shared.start();
    site.network().listen(Channel.CALLS, this::receive);
    site.network().onPeerExit(errands::noteExit);
    passers.forEach(passer -> site.network().onPeerExit(passer::noteExit));
    exchanges.start();
    errands.start();
    herald.start();
    finisher.start();
    host.loop().schedule(FOLLOW_LOG_NANOS, this::followTheLog);
  }

  private void noteMoments() {
    for (int part = 0; part < passers.size(); part++) {
      passers.get(part).note(moment(part));
    }
  }

  private void followTheLog() {
    host.loop().schedule(FOLLOW_LOG_NANOS, this::followTheLog);
    places.forEach(Place::followTheLog);
    shareMemory();
    IntStream.range(0, places.size()).forEach(this::shareDisk);
    porter.tick();
    hearParts();
    SiteState next = gate.look();
    if (next != state) {
      state = next;
      runningParts.forEach(part -> part.run(node -> node.heedSite(next)));
    }
  }

  private void shareDisk(int part) {
    RunningPart running = place(part).running();
    if (running == null) {
      feedUses.set(part, FeedRoom.Use.NONE);
      return;
    }
    FeedRoom.Use others =
        IntStream.range(0, places.size())
            .filter(other -> other != part)
            .mapToObj(feedUses::get)
            .reduce(FeedRoom.Use.NONE, FeedRoom.Use::plus);
    running.run(node -> feedUses.set(part, node.shareDisk(others)));
  }

  /** Only a part's primary can accept a version, so each node does that for the parts it leads. */
  private void hearParts() {
    for (int part = 0; part < places.size(); part++) {
      PartNews news = errands.news(part).orElse(null);
      if (news != null) {
        noteAccepted(news.versions().accepted());
        gate.noteRetirement(part, news.duties().retirement());
      }
    }
    runningParts.forEach(part -> part.run(this::hearOwnPart));
  }

  /** On the part's loop. */
  private void hearOwnPart(Node node) {
    noteAccepted(node.followAcceptance(accepted.get()));
    gate.noteRetirement(node.part(), node.ledger().retirement());
    exchanges.allow(node.part(), node.mayBundle());
  }

  private void noteAccepted(int version) {
    accepted.accumulateAndGet(version, Math::max);
  }

  /** A part begins with the share that it would have if this node ran them all. */
  private void shareMemory() {
    List<RunningPart> running =
        places.stream().map(Place::running).filter(Objects::nonNull).toList();
    if (!running.equals(runningParts)) {
      runningParts = running;
      running.forEach(part -> part.run(node -> node.setFilterBytes(filterBytes / running.size())));
    }
  }

  void reconfigure(Cluster changed) {
    cluster = changed;
    shared.setSettings(FileSettings.of(changed).encode());
    Node.wantMembers(shared.log(), cluster, host.self().site());
  }

  void restrict(ReplicatedLog.Restriction next) {
    restriction = next;
    shared.log().restrict(next);
  }

  SharedLog shared() {
    return shared;
  }

  Place place(int part) {
    return places.get(part);
  }

  Intake passedIntake(int part, Caller caller) {
    return passers.get(part).intake(place(part).loop(), caller);
  }

  /** For use on the part's loop. */
  PartOrders orders(int part) {
    RunningPart own = place(part).answering();
    return own != null ? own.orders() : new PassedOrders(errands, part, place(part).loop());
  }

  Optional<String> alarm() {
    return finisher.alarm();
  }

  SiteMoment moment(int part) {
    PartProgress progress = shared.progress(part);
    return new SiteMoment(progress.records(), progress.epoch(), progress.primaryNanos());
  }

  Optional<PartNews> news(int part) {
    return errands.news(part);
  }

  /** The fronts are known to be up. A part that has none has few nodes left, or a small team. */
  private List<Integer> deputies(int part) {
    long others = ~(1L << host.self().number());
    long fronts = shared.fronts(part) & others;
    int primary = shared.primary(part);
    if (fronts == 0 && primary >= 0 && shared.isLed(part) && (others >>> primary & 1) != 0) {
      return List.of(primary);
    }
    long team = shared.team(part) & Members.of(shared.log().members()).bits() & others;
    return Members.ofBits(fronts != 0 ? fronts : team).nodes();
  }

  @Override
  public List<Integer> sites() {
    return IntStream.range(0, cluster.topology().size())
        .filter(other -> other != host.self().site())
        .boxed()
        .toList();
  }

  @Override
  public List<NodeId> someNodesOf(int other) {
    return farNodes.someOf(cluster, other);
  }

  /** See {@link PacketRouter#refuses}. */
  @Override
  public boolean refuses(NodeId sender) {
    return sender.site() == host.self().site()
        ? shared.log().hasLeft(sender.number())
        : cluster.hasRetired(sender) && shared.hasDeparted(sender);
  }

  private void receive(NodeId from, byte[] bytes) {
    if (shared.log().hasLeft(from.number())) {
      return;
    }
    int part;
    Passing message;
    try {
      Decoder in = new Decoder(bytes);
      part = in.below(places.size());
      message = Passing.decode(in);
    } catch (MalformedException _) {
      return;
    }
    switch (message) {
      case Passing.Hail _ -> deputy.hailedBy(from, part);
      case Passing.Calls calls -> deputy.take(from, part, calls);
      case Passing.Confirmation confirmation -> deputy.confirm(confirmation);
      case Passing.Gone(long firstTag) -> deputy.noteGone(from, firstTag);
      case Passing.WantNews _ -> deputy.tellNews(from, part);
      case Passing.Errand errand -> deputy.run(from, part, errand);
      case Passing.Recall(long tag) -> deputy.recall(from, tag);
      case Passing.Reading reading -> passers.get(part).read(from, reading);
      case Passing.Replies replies -> passers.get(part).receive(from, replies);
      case Passing.Question question -> passers.get(part).ask(from, question);
      case Passing.News news -> errands.hear(from, part, news);
      case Passing.Answer answer -> errands.hear(answer);
    }
  }
}
