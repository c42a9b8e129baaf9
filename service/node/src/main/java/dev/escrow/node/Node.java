package dev.escrow.node;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.node.status.Ticker.TICK_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Behind;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Priority;
import dev.escrow.api.Reply;
import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.EntryIds;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Objections;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.ledger.steward.Placement;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.dedup.IndexHost;
import dev.escrow.node.detector.LinkStateTable;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.front.Forwarding;
import dev.escrow.node.front.UnavailableDetail;
import dev.escrow.node.leader.EntryBatcher;
import dev.escrow.node.leader.IdPrefetch;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.leader.RecentCharges;
import dev.escrow.node.leader.ReplicaSummary;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.OtherClock;
import dev.escrow.node.request.SeenEntries;
import dev.escrow.node.request.Submission;
import dev.escrow.node.request.Translator;
import dev.escrow.node.status.Counters;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.node.status.Ticker;
import dev.escrow.node.wan.Couriers;
import dev.escrow.node.wan.ElectionKeepalive;
import dev.escrow.node.wan.FarLeader;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.store.Store;
import dev.escrow.store.lsm.WorkListener;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One node: a replica of its site's log and ledger, and a way in for callers. It touches the world
 * only through its {@link Host}, and runs on that host's loop, except for {@link #prepare} and
 * {@link #intake}.
 */
public final class Node {
  /** A leader with neither callers nor other sites has only its ledger's clock to keep. */
  private static final long LONE_TICK_NANOS = Millis.toNanos(100);

  /** Two missed heartbeats from the site's leader. */
  static final long LEADER_DOUBTED_NANOS = Millis.toNanos(55);

  /** A site that has had no leader for this long is down. */
  private static final long SITE_DOWN_NANOS = Millis.toNanos(1_500);

  /** A node that has had no leader for this long is not ready. The slowest failover takes 3.5 s. */
  private static final long UNREADY_AFTER_NANOS = Millis.toNanos(4_000);

  private final Host host;
  private final Loop loop;
  private final int site;
  private final Placement placement;
  private final Observer observer;
  private final Translator translator;
  private final Store store;
  private final RaftLog log;
  private final RecentCharges recent;
  private final Attempts attempts;
  private final Forwarding forwarding;
  private final LinkStateTable linkStates;
  private final Couriers couriers;
  private final ElectionKeepalive keepalive;
  private final Interregnum interregnum;
  private final Ticker ticker;
  private final Alarm clockAlarm;
  private final Barriers barriers;
  private final PacketRouter packetRouter;
  private final IndexHost indexes;
  private final Counters counters = new Counters();
  private final OtherClock ledgerClock = new OtherClock();
  private final SeenEntries seen = new SeenEntries();

  private Cluster cluster;
  private Ledger ledger;
  private @Nullable Leader leader;
  private long ledNanos;
  private Runnable onNewLeader = () -> {};
  private boolean hasServed;

  /** Without them a cut cannot be declared in time, so a new site is not ready without them. */
  private boolean hasBeacons;

  /** Every node of a site must be given the same placement. The rest is each node's own affair. */
  public record Settings(Placement placement, RaftLog.Settings log, Store.Settings store) {
    public static final Settings DEFAULT =
        new Settings(new Layered(), RaftLog.Settings.DEFAULT, Store.Settings.DEFAULTS);
  }

  public Node(Cluster cluster, Host host, Settings settings) {
    this(cluster, host, settings, new Observer() {});
  }

  public Node(Cluster cluster, Host host, Settings settings, Observer observer) {
    this.cluster = cluster;
    this.host = host;
    this.placement = settings.placement();
    this.observer = observer;
    loop = host.loop();
    site = host.self().site();
    translator = new Translator(cluster);
    RaftLog.Settings logSettings = settings.log().fittedTo(host.disk().totalBytes());
    store =
        new Store(
            host,
            settings.store(),
            () -> logSettings.roomToSaveBytes(ledger().imageBytes()),
            this::askLeave);
    var neighbours = new Neighbours(this, site, this::refuses);
    log =
        new RaftLog(
            host,
            new LinkedHashSet<>(cluster.listed(site)),
            new Replica(),
            neighbours,
            logSettings);
    recent = new RecentCharges(loop.nanos());
    attempts = new Attempts(loop, this::admit);
    forwarding = new Forwarding(host, log, attempts, ledgerClock, seen, this::admit, this::leader);
    linkStates = new LinkStateTable(cluster.topology(), site, loop.random(), loop.nanos());
    couriers = new Couriers(host, this::cluster, other -> ledger().departedFrom(other));
    keepalive = new ElectionKeepalive(host, linkStates, couriers, log::members);
    interregnum = new Interregnum(loop);
    clockAlarm = new Alarm(loop);
    barriers = new Barriers(loop);
    ticker = new Ticker(loop, counters, this::tick);
    packetRouter =
        new PacketRouter(
            this,
            host,
            log,
            translator,
            linkStates,
            couriers,
            keepalive,
            interregnum,
            ticker,
            counters);
    ledger = emptyLedger();
    indexes =
        new IndexHost(
            host,
            log,
            this::ledger,
            slot -> store.index(slot, () -> log.marginBytes() / 2),
            () -> counters.malformedMessages++);
    ledNanos = loop.nanos() - SITE_DOWN_NANOS;
  }

  public void start() {
    packetRouter.listen(Channel.CALLS, forwarding::receive);
    packetRouter.listen(Channel.INDEX, indexes::receive);
    packetRouter.start();
    reconfigure(cluster);
    log.start();
    tick();
  }

  /** See {@link ReplicatedLog#allowFounding}. Call it before the start, or on the loop. */
  public void allowFounding() {
    log.allowFounding();
  }

  /** For the simulator, which charges for that work. */
  public void reportWorkTo(WorkListener listener) {
    store.reportWorkTo(listener);
  }

  /** Has the task run soon after each change of the site's leader. */
  public void onNewLeader(Runnable task) {
    onNewLeader = task;
  }

  /** Takes up new lists of members. The site follows its leader's, a node at a time. */
  public void reconfigure(Cluster changed) {
    cluster = changed;
    log.wantMembers(
        new LinkedHashSet<>(cluster.members().get(site)),
        cluster.listedCounts().get(site),
        cluster.returned().get(site));
    if (leader != null) {
      leader.links().reconfigure(cluster);
    }
  }

  /** A suspended node does not even pass calls on, since its leader may be a false one. */
  public void restrict(ReplicatedLog.Restriction restriction) {
    log.restrict(restriction);
    hasServed &= restriction != ReplicatedLog.Restriction.SUSPENDED;
  }

  /** See {@link ReplicatedLog#highestMember}. */
  public int highestMember() {
    return log.highestMember();
  }

  /** Checks and fingerprints a call, on any thread. */
  public Submission prepare(Call call) {
    return translator.prepare(call);
  }

  /** What only an operator may ask. */
  public AdminApi orders() {
    return new NodeOrders(this, log, loop, translator, barriers);
  }

  /** For any thread. */
  public Intake intake(Caller caller) {
    return new Batch(caller);
  }

  /** An {@link Intake} of one call, which has just been made. */
  public void submit(Submission submission, long deadlineNanos, Caller caller, long tag) {
    var offer = new Offer(submission, loop.nanos(), false, deadlineNanos, tag);
    submit(offer, new Replying(caller, this), loop.nanos(), loop.wallMillis());
  }

  private void submit(Offer offer, Replying origin, long nowNanos, long wallMillis) {
    switch (offer.submission) {
      case Submission.Invalid(String problem) -> {
        origin.caller.reply(offer.tag, new Reply.Problem(Code.INVALID, problem));
        origin.flush();
      }
      case Submission.ForUnknownSite(String name) -> {
        Consumer<Boolean> reply =
            current -> {
              origin.caller.reply(offer.tag, translator.replyForUnknownSite(name, current, ledger));
              origin.flush();
            };
        if (isLed()) {
          // A node that wakes from a pause takes itself for led, though it may have missed a join.
          orders().catchUp(reply);
        } else {
          reply.accept(false);
        }
      }
      case Submission.Valid(Request request, boolean awaitsDecision, boolean retry) -> {
        var attempt =
            new Attempt(
                attempts.nextNumber() | (awaitsDecision ? Attempt.REPEATABLE : 0),
                request,
                nowNanos,
                offer.deadlineNanos,
                Attempt.Source.CALLER,
                origin,
                offer.tag);
        attempt.awaitedNanos = offer.earliestNanos;
        attempt.datedByCaller = offer.dated;
        attempt.revivable = origin.caller.answersQuestions();
        attempt.awaitsDecision = awaitsDecision;
        RequestId id = request.id();
        if (retry) {
          attempt.priority = Priority.OVERDUE;
        } else if (id != null && id.minted() && !attempt.isRead()) {
          attempt.priority = Priority.ofMinted(id.mintedMillis(), wallMillis);
        }
        admit(attempt);
      }
    }
  }

  public boolean leads() {
    return leader != null;
  }

  /** How long calls now wait here for their turn, which tells their senders to hold back. */
  public Behind behind() {
    return leader != null ? leader.behind() : forwarding.behind();
  }

  /** About the most that a working link between sites now adds to its usual round trip. */
  public long addedDelayNanos() {
    return Millis.toNanos(ledger.view().addedMillis());
  }

  public void handOver(Runnable done) {
    log.handOver(done);
  }

  /**
   * When the newest entry of this node's log was made, by its leader's wall clock, or 0 if there is
   * none. A node that has restarted cannot apply its last entries until its site has a leader.
   */
  public long newestEntryMillis() {
    return log.ready()
        ? ledger.wallMillis()
        : log.newestUnapplied()
            .map(bytes -> Entry.decode(new Decoder(bytes)).wallMillis())
            .orElse(ledger.wallMillis());
  }

  /** For looking at only. */
  public Ledger ledger() {
    return ledger;
  }

  public NodeStatus status() {
    Map<String, Reach> reach = new LinkedHashMap<>();
    List<String> fenced = new ArrayList<>();
    Roster roster = ledger.topology().roster();
    for (int other = 0; other < roster.size(); other++) {
      if (roster.isFenced(other)) {
        fenced.add(translator.name(other));
      } else {
        reach.put(translator.name(other), view().of(other));
      }
    }
    List<String> alarms = new ArrayList<>();
    Objections objections = ledger.objections();
    if (ledger.isFenced()) {
      fenced.add(translator.name(site));
      alarms.add(
          namesOf(objections.fencedBy())
              + " says that this site has been fenced, so it has stopped; if you fenced it, switch its nodes off");
    }
    if (ledger.lacksQuorum()) {
      alarms.add(
          "fences at different sites have together taken a majority of the sites, which may run on without this one;"
              + " stop their nodes, and then repeat one of the fences with --as-minority");
    }
    if (roster.size() > cluster.topology().size()) {
      alarms.add(
          "a site has joined that this node's cluster file lacks; restart it with the new file");
    }
    for (int firstSteward : ledger.suspended()) {
      alarms.add(
          "the accounts that "
              + translator.name(firstSteward)
              + " stewarded take no new own-ID purchase; compare them with your payments by ./escrow reopen");
    }
    packetRouter.alarm().ifPresent(alarms::add);
    clockAlarm.message().ifPresent(alarms::add);
    long ownRetention = cluster.topology().retentionSeconds();
    if (serving() && ownRetention != ledger.topology().retentionSeconds()) {
      alarms.add(
          "this node's cluster file has a retention_s of %d, but its site keeps to %d; give all of its nodes the figure that you mean, and mind that a shorter one drops request IDs at once"
              .formatted(ownRetention, ledger.topology().retentionSeconds()));
    }
    ReplicatedLog.Progress progress = log.progress();
    if (progress.ownSpace() != DiskSpace.AMPLE) {
      alarms.add("this node's disk is nearly full; give it more space");
    }
    if (progress.majoritySpace() != DiskSpace.AMPLE) {
      alarms.add(
          "too many of this site's disks are nearly full, so it turns new request IDs away until old ones expire; give them more space");
    }
    if (objections.contradictedBy() != 0) {
      alarms.add(
          "this site's data is older than another site remembers ("
              + namesOf(objections.contradictedBy())
              + "), so it has stopped serving; put its newest disks back");
    }
    if (leader != null) {
      alarms.addAll(leader.links().alarms());
      alarms.addAll(leader.router().alarms());
      leader.replicas().alarm().ifPresent(alarms::add);
    }
    Store.Usage usage = store.usage(ledger.nowSecond(), host.disk().freeBytes());
    if (usage.lacksMemory()) {
      alarms.add(
          "the request IDs have outgrown this node's memory, so as leader it reads its disk too often and callers wait; add memory, to one node at a time (see `escrow size`)");
    }
    return new NodeStatus(
        serving() && hasBeacons && !log.shortOfDisk() && hadLeaderWithin(UNREADY_AFTER_NANOS),
        log.leader(),
        log.term(),
        progress,
        reach,
        addedDelayNanos(),
        fenced,
        ledger.isCounting(),
        log.obstacle(),
        alarms,
        usage,
        counters.byName());
  }

  private String namesOf(int sites) {
    return IntStream.range(0, Topology.MAX_SITES)
        .filter(other -> Reachability.has(sites, other))
        .mapToObj(translator::name)
        .collect(Collectors.joining(", "));
  }

  /** Whether this node has led, or has heard from a leader, so lately. */
  private boolean hadLeaderWithin(long nanos) {
    return Math.min(log.leaderSilenceNanos(), loop.nanos() - ledNanos) < nanos;
  }

  /** This and {@link #serving} are the parts of the {@link #status} that go with every reply. */
  public int leaderNumber() {
    return log.leader();
  }

  public boolean serving() {
    return log.ready() && !ledger.stopped();
  }

  Cluster cluster() {
    return cluster;
  }

  @Nullable Leader leader() {
    return leader;
  }

  private View view() {
    return leader != null ? leader.view() : ledger.view();
  }

  /**
   * One site's are enough, or a newcomer's firewall would keep every site unready. A site that is
   * cut off from all the others is still ready.
   */
  private boolean beaconsHavePassed() {
    int others = ledger.topology().roster().members() & ~(1 << site);
    return (others & view().watched()) != 0 || (others & ~view().cut()) == 0;
  }

  private void admit(Attempt attempt) {
    attempt.goesElsewhere = attempt.request.decidedBy(ledger.topology(), site) != site;
    // Only the leader knows how long another site will take, and it times the attempt too.
    attempt.patient = leader == null && attempt.goesElsewhere;
    ticker.wake();
    if (attempts.admit(attempt)) {
      route(attempt);
    }
  }

  private Reply reply(Attempt attempt, Answer answer) {
    if (answer != Answer.No.UNDECIDED && translator.canName(answer, ledger.topology().roster())) {
      return translator.reply(answer, site, ledger.topology().roster());
    }
    var detail = new UnavailableDetail(translator, ledger, site, view(), isLed());
    return new Reply.Problem(Code.UNAVAILABLE, detail.of(attempt));
  }

  /** Whether this node is serving, and leads or is in touch with its leader. */
  private boolean isLed() {
    return serving() && (leader != null || hearsLeader(LEADER_DOUBTED_NANOS));
  }

  private void route(Attempt attempt) {
    if (leader != null) {
      leader.accept(attempt);
    } else if (mayForward(attempt)) {
      forwarding.forward(attempt);
    } else {
      attempts.answer(attempt, Answer.No.UNDECIDED);
    }
  }

  /**
   * A node that has only fallen behind need not catch up to pass on the leader's answers. A stopped
   * site still takes an order to fence, which may overrule the objection that stopped it.
   */
  private boolean mayForward(Attempt attempt) {
    if (ledger.stopped()) {
      return attempt.request instanceof Request.Fence;
    }
    return serving() || hasServed;
  }

  /**
   * Sends the callers' attempts to the new leader, so that an election costs them no retry. A
   * refusal that the caller is told makes any other copy stale.
   */
  private void reroute(List<Attempt> unanswered) {
    forwarding.forgetAll();
    for (Attempt attempt : unanswered) {
      if (attempt.source != Attempt.Source.CALLER) {
        attempts.drop(attempt);
      } else {
        attempt.noteResent();
        attempt.patient = false;
        if (leader != null) {
          var latest = new OtherClock.Reading(loop.nanos(), ledger.nowMillis());
          ledgerClock.backdate(attempt, latest, leader.electedMillis());
        }
        route(attempt);
      }
    }
  }

  private void tick() {
    long now = loop.nanos();
    long pauseNanos = TICK_NANOS;
    hasServed |= serving();
    hasBeacons |= serving() && beaconsHavePassed();
    forwarding.tick();
    indexes.advance();
    keepalive.standBy(cluster.topology().size(), serving());
    if (log.leads() && !log.backed()) {
      keepalive.joinBusyNodes(log.followersInTouch());
    }
    if (leader != null) {
      leader.tick();
      if (!ledger.stopped()) {
        keepalive.remindFenced(cluster, ledger.topology().roster());
      }
      if (attempts.isEmpty() && cluster.topology().size() == 1) {
        pauseNanos = LONE_TICK_NANOS;
      }
      ledNanos = now + pauseNanos - TICK_NANOS;
    } else {
      long silenceNanos = log.leaderSilenceNanos();
      if (hearsLeader(LEADER_DOUBTED_NANOS)) {
        if (attempts.isEmpty()) {
          // There is nothing to do until the leader could be in doubt, or a call comes.
          pauseNanos = Math.max(TICK_NANOS, LEADER_DOUBTED_NANOS - silenceNanos);
        }
        ledNanos = now + pauseNanos - TICK_NANOS;
      } else if (log.backed() && !ledger.stopped()) {
        keepalive.sayAlive(cluster, log.majorityOverdueNanos());
      } else if (serving()) {
        keepalive.keepVigil(cluster, now - ledNanos);
      }
    }
    ticker.set(pauseNanos);
    attempts.noteQueue(behind());
    attempts.expire(now, mayBePartitioned(), attempt -> isHeldUp(attempt, now));
  }

  /** A new leader does not know how long a call had waited before it was first sent on. */
  private boolean isHeldUp(Attempt attempt, long nowNanos) {
    if (leader != null) {
      boolean heldUp = leader.isHeldUp(attempt, nowNanos);
      counters.linkRetries += heldUp ? 1 : 0;
      return heldUp;
    }
    // A node that has just been plugged in again cannot tell that from its site being down.
    return log.leaderSilenceNanos() >= SITE_DOWN_NANOS
        ? nowNanos - attempt.askedNanos >= Attempts.CONNECTED_PATIENCE_NANOS
        : view().notUp() != 0 && interregnum.isFromEarlierTerm(attempt);
  }

  /** While a site is only silent, the leader knows best, and times its followers' attempts too. */
  private boolean mayBePartitioned() {
    if (leader != null) {
      return leader.mayBePartitioned();
    }
    return view().cut() != 0
        || (view().notUp() != 0 && log.leaderSilenceNanos() >= LEADER_DOUBTED_NANOS);
  }

  boolean hearsLeader(long withinNanos) {
    return log.leader() != ReplicatedLog.NOBODY
        && log.leader() != host.self().number()
        && log.leaderSilenceNanos() < withinNanos;
  }

  private boolean refuses(NodeId sender) {
    return packetRouter.refuses(sender);
  }

  private void askLeave(Runnable granted) {
    log.askLeave(granted);
  }

  private Ledger emptyLedger() {
    return new Ledger(cluster.topology(), site, placement, store.storage(), new Listener());
  }

  private record Offer(
      Submission submission, long earliestNanos, boolean dated, long deadlineNanos, long tag) {}

  private final class Batch implements Intake {
    private final Replying origin;
    private final List<Offer> offers = new ArrayList<>();

    Batch(Caller caller) {
      origin = new Replying(caller, Node.this);
    }

    @Override
    public void add(Call call, long earliestNanos, long deadlineNanos, long tag) {
      offers.add(new Offer(prepare(call), earliestNanos, false, deadlineNanos, tag));
    }

    @Override
    public void addDated(Call call, long earliestNanos, long deadlineNanos, long tag) {
      offers.add(new Offer(prepare(call), earliestNanos, true, deadlineNanos, tag));
    }

    @Override
    public void submit() {
      long now = loop.nanos();
      long wallMillis = loop.wallMillis();
      for (Offer offer : offers) {
        Node.this.submit(offer, origin, now, wallMillis);
      }
    }
  }

  private record Replying(Caller caller, Node node) implements Attempt.Origin {
    @Override
    public void answer(Attempt attempt, Answer answer) {
      if (attempt.needsAnotherSite() && node.ledger.topology().size() > 1) {
        caller.waitedOnWan(attempt.tag);
      }
      caller.reply(attempt.tag, node.reply(attempt, answer));
    }

    @Override
    public boolean isWaiting() {
      return caller.isWaiting();
    }

    @Override
    public void confirmWaiting(Attempt attempt, Consumer<Boolean> reply) {
      caller.confirmWaiting(attempt.tag, reply);
    }

    @Override
    public void flush() {
      caller.flush();
    }
  }

  /** Only the leader counts, so that the figures of a site's nodes add up to the site's. */
  private final class Listener implements Observer {
    @Override
    public void applying(long number, Entry entry) {
      observer.applying(number, entry);
      barriers.applying(entry);
    }

    @Override
    public void applied() {
      observer.applied();
    }

    @Override
    public void answered(long ticket, Answer answer) {
      observer.answered(ticket, answer);
      recent.answered(ticket, answer);
      if (leader != null) {
        leader.answered(ticket, answer);
      }
    }

    @Override
    public void toppedUp(Key purchaseId) {
      observer.toppedUp(purchaseId);
      if (leader != null) {
        leader.toppedUp(purchaseId);
      }
    }

    @Override
    public void transferred(int to, Key account, long units) {
      observer.transferred(to, account, units);
      if (leader != null) {
        counters.transfers++;
        counters.movedUnits += units;
      }
    }

    @Override
    public void waited(Request.Redeem request) {
      observer.waited(request);
      if (leader != null) {
        counters.wanWaits++;
      }
    }
  }

  private final class Replica implements StateMachine {
    @Override
    public void apply(byte[] entry) {
      if (leader != null) {
        leader.applyCommitted();
      } else {
        follow(new Decoder(entry));
      }
      seen.note(loop.nanos(), ledger.entries(), ledger.nowMillis());
      if (log.ready()) {
        ledgerClock.note(loop.nanos(), ledger.nowMillis());
      }
      translator.learnSites(ledger.topology().sites());
      indexes.advance();
    }

    private void follow(Decoder in) {
      Entry entry = Entry.decode(in);
      IdPrefetch.decode(EntryIds.of(entry), in).prime(store);
      long errorMinutes = MILLISECONDS.toMinutes(entry.wallMillis() - loop.wallMillis());
      if (Math.abs(errorMinutes) > FarLeader.MAX_CLOCK_ERROR_MINUTES && serving()) {
        clockAlarm.raise(
            "this node's clock and its leader's differ by over an hour; set them right");
      }
      recent.applying(
          in.all(() -> RecentCharges.Run.decode(in)), ledger.nextTicket(), loop.nanos());
      ledger.apply(entry);
    }

    @Override
    public void checkpoint(String folder, Runnable done) {
      store.checkpoint(folder, ledger.image(), done);
    }

    @Override
    public void verify(String folder, Predicate<String> chosenNames, Consumer<Boolean> sound) {
      store.verify(folder, chosenNames, sound);
    }

    @Override
    public boolean isNamedUniquely(String name) {
      return Store.isNamedUniquely(name);
    }

    @Override
    public byte[] summary() {
      return new ReplicaSummary(ledger.digest(), cluster.topology().retentionSeconds()).encode();
    }

    @Override
    public long imageBytes() {
      return ledger.imageBytes();
    }

    @Override
    public long workingBytesExcept(Set<String> names) {
      return store.workingBytesExcept(names);
    }

    @Override
    public long promisedBytes() {
      return store.promisedBytes();
    }

    @Override
    public boolean cannotWaitForSpace() {
      return EntryBatcher.canFreeSpace(ledger());
    }

    @Override
    public boolean congested() {
      return store.congested();
    }

    @Override
    public void restore(@Nullable String folder) {
      check(leader == null, "a leader's ledger is never replaced");
      Iterator<byte[]> image = store.restore(folder);
      ledger = emptyLedger();
      ledger.load(image);
      seen.note(loop.nanos(), ledger.entries(), ledger.nowMillis());
      translator.learnSites(ledger.topology().sites());
      recent.forgetAll(loop.nanos());
    }

    @Override
    public void heardLeader(long term, long leaderNanos) {
      forwarding.heardLeader(term, leaderNanos);
    }

    @Override
    public void leadershipChanged() {
      ticker.wake();
      loop.execute(onNewLeader);
      if (interregnum.begin(log.term()) || log.leads() != leads()) {
        changeLeader();
      }
      if (leader != null || hearsLeader(LEADER_DOUBTED_NANOS)) {
        interregnum.release();
      }
    }

    private void changeLeader() {
      List<Attempt> unanswered = attempts.unanswered();
      if (leader != null) {
        leader.depose();
        leader = null;
      }
      if (log.leads()) {
        leader = takeLead(interregnum.takeBriefing());
      }
      reroute(unanswered);
    }

    private Leader takeLead(@Nullable HandoverState handoverState) {
      boolean afterAbsence = loop.nanos() - ledNanos >= Reachability.AWAY_NANOS;
      if (afterAbsence) {
        linkStates.siteReturned(loop.nanos());
      }
      var next =
          new Leader(
              host,
              cluster,
              log,
              ledger,
              store,
              attempts,
              seen,
              recent,
              linkStates,
              couriers,
              indexes,
              afterAbsence);
      try {
        if (handoverState != null) {
          next.takeBriefing(handoverState);
        }
        return next;
      } catch (MalformedException _) {
        // A handover state only saves time, and half of one must not be acted on.
        counters.malformedMessages++;
        next.depose();
        return takeLead(null);
      }
    }
  }
}
