package dev.escrow.node;

import static dev.escrow.node.config.Timing.TICK_NANOS;

import dev.escrow.api.Behind;
import dev.escrow.api.Call;
import dev.escrow.base.Decoder;
import dev.escrow.base.Invariants;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.View;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.ledger.steward.Placement;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.StandIns;
import dev.escrow.node.config.Timing;
import dev.escrow.node.dedup.IndexHost;
import dev.escrow.node.detector.LinkStateTable;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.feed.FeedReader;
import dev.escrow.node.feed.FeedRoom;
import dev.escrow.node.front.ClientPace;
import dev.escrow.node.front.Forwarding;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.leader.RecentCharges;
import dev.escrow.node.lookup.IdLookups;
import dev.escrow.node.parts.SiteState;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.OtherClock;
import dev.escrow.node.request.SeenEntries;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.request.Submission;
import dev.escrow.node.request.Translator;
import dev.escrow.node.status.Counters;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.node.status.PartNews;
import dev.escrow.node.status.Ticker;
import dev.escrow.node.wan.Couriers;
import dev.escrow.node.wan.ElectionKeepalive;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.node.wire.Outboxes;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.OtherSites;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.SiteLog;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.store.Store;
import dev.escrow.store.ids.ChargesObserver;
import dev.escrow.store.lsm.WorkListener;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node: a replica of its site's log and ledger, and a way in for callers. It touches the world
 * only through its {@link Host}, and runs on that host's loop, except for {@link #prepare} and
 * {@link #intake}.
 *
 * <p>This class wires the parts together, ticks them, and begins and ends each term as {@link
 * Leader}. Calls pass through {@link CallIntake} and {@link CallRouter}, other sites' packets
 * through {@link PacketRouter}, and committed entries through {@link LedgerMachine}.
 */
public final class Node {
  /** A leader with neither callers nor other sites has only its ledger's clock to keep. */
  private static final long LONE_TICK_NANOS = Millis.toNanos(100);

  private final Host host;
  private final Loop loop;
  private final int site;
  private final int part;
  private final Translator translator;
  private final Store store;
  private final ReplicatedLog log;
  private final RecentCharges recent;
  private final Attempts attempts;
  private final IdLookups lookups;
  private final Outboxes outboxes;
  private final Forwarding forwarding;
  private final LinkStateTable linkStates;
  private final Couriers couriers;
  private final ElectionKeepalive keepalive;
  private final Interregnum interregnum;
  private final Ticker ticker;
  private final Barriers barriers;
  private final PacketRouter packetRouter;
  private final IndexHost indexes;
  private final LedgerMachine machine;
  private final CallRouter router;
  private final CallIntake intake;
  private final StatusReporter reporter;
  private final FeedReader feed;
  private final Counters counters = new Counters();
  private final SeenEntries seen = new SeenEntries();

  private Cluster cluster;
  private LongSupplier lastLossMillis = () -> ownLog().map(SiteLog::lastLossMillis).orElse(0L);
  private @Nullable Leader leader;
  private long ledNanos;
  private SiteState siteState = SiteState.RUNNING;

  /** When this process first knew of a leader. Its whole site may just have been restored. */
  private OptionalLong firstLedNanos = OptionalLong.empty();

  private Runnable onNewLeader = () -> {};

  /** Every node of a site must be given the same placement. The rest is each node's own affair. */
  public record Settings(Placement placement, RaftLog.Settings log, Store.Settings store) {
    public static final Settings DEFAULT =
        new Settings(new Layered(), RaftLog.Settings.DEFAULT, Store.Settings.DEFAULTS);

    /** Each part's, where so many share a process's memory. */
    Settings sharedAmong(int parts) {
      var share =
          new Store.Settings(
              Math.ceilDiv(store.tableCharges(), parts),
              store.filterBytes() / parts,
              Math.ceilDiv(store.spoolBytes(), parts),
              store.scrubBytes() / parts);
      return new Settings(placement, log, share);
    }
  }

  /** Makes the log that drives a node. */
  interface LogMaker {
    ReplicatedLog make(
        Host host,
        Set<Integer> listed,
        StateMachine machine,
        OtherSites others,
        RaftLog.Settings settings);
  }

  public Node(Cluster cluster, Host host, Settings settings) {
    this(cluster, host, settings, new Observer() {});
  }

  public Node(Cluster cluster, Host host, Settings settings, Observer observer) {
    this(cluster, 0, new StandIns(), host, settings, observer, RaftLog::new);
  }

  Node(
      Cluster cluster,
      int part,
      StandIns standIns,
      Host host,
      Settings settings,
      Observer observer,
      LogMaker logs) {
    this.part = part;
    this.cluster = cluster;
    this.host = host;
    loop = host.loop();
    site = host.self().site();
    translator = new Translator(cluster, host.self().site());
    RaftLog.Settings logSettings = settings.log().fittedTo(host.disk().totalBytes());
    store =
        new Store(
            host,
            settings.store(),
            () -> logSettings.roomToSaveBytes(ledger().imageBytes()),
            this::logSyncNanos,
            this::askLeave);
    recent = new RecentCharges(loop.nanos());
    barriers = new Barriers(loop);
    var clockAlarm = new Alarm(loop);
    var ledgerClock = new OtherClock();
    var events = new LedgerEvents(this, observer, barriers, recent, counters);
    Supplier<Ledger> emptyLedger =
        () -> new Ledger(cluster().topology(), site, settings.placement(), store.storage(), events);
    machine =
        new LedgerMachine(
            this,
            loop,
            store,
            translator,
            recent,
            seen,
            ledgerClock,
            clockAlarm,
            emptyLedger,
            new LeaderChanges());
    var neighbours = new Neighbours(this, site, this::refuses);
    log =
        logs.make(
            host, new LinkedHashSet<>(cluster.listed(site)), machine, neighbours, logSettings);
    outboxes = new Outboxes(host, log::leaderIsBusy);
    attempts = new Attempts(loop, this::admit);
    lookups =
        new IdLookups(host, log, store, () -> ledger().entries(), counters, attempts.nextNumber());
    forwarding =
        new Forwarding(
            host,
            log,
            outboxes,
            attempts,
            lookups,
            ledgerClock,
            seen,
            () -> ledger().activeVersion() >= ProtocolVersion.SECOND,
            this::admit,
            this::leader);
    linkStates = new LinkStateTable(cluster.topology(), site, loop.random(), loop.nanos());
    couriers =
        new Couriers(host, this::cluster, part, standIns, other -> ledger().departedFrom(other));
    keepalive = new ElectionKeepalive(host, linkStates, couriers, log::members);
    interregnum = new Interregnum(loop);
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
    router =
        new CallRouter(
            this, host, log, attempts, forwarding, ledgerClock, interregnum, ticker, counters);
    intake = new CallIntake(this, host, translator, attempts, router);
    reporter =
        new StatusReporter(this, host, log, store, translator, packetRouter, clockAlarm, counters);
    indexes =
        new IndexHost(
            host,
            log,
            outboxes,
            this::ledger,
            slot -> store.index(slot, () -> bytesKeptFromIndex(slot)),
            () -> counters.malformedMessages++);
    feed =
        new FeedReader(
            loop,
            store,
            () -> ledger().site.feed,
            done -> orders().catchUp(done),
            translator.name(site),
            translator);
    ledNanos = loop.nanos() - Timing.SITE_DOWN_NANOS;
  }

  /**
   * A steward's index may grow until its site could only just answer retries and reads. A mere copy
   * stops half a margin before its site would turn its own callers away.
   */
  private long bytesKeptFromIndex(int slot) {
    boolean compares = ledger().topology().stewardOfSlot(slot) == host.self().site();
    return (compares ? 1 : 5) * log.marginBytes() / 2;
  }

  void setFilterBytes(long bytes) {
    store.setFilterBytes(bytes);
  }

  FeedRoom feedRoom() {
    return machine.feedRoom();
  }

  /** Takes what the process's other parts' feeds take of its disk, and returns the same of this. */
  FeedRoom.Use shareDisk(FeedRoom.Use others) {
    machine.setOtherFeeds(others);
    return machine.feedUse();
  }

  private long logSyncNanos() {
    return log.syncNanos();
  }

  /** Starts a part that a running process has taken up. */
  void startLate() {
    reporter.awaitNeitherIndexNorBeacons();
    start();
  }

  public void start() {
    packetRouter.listen(Channel.CALLS, forwarding::receive);
    packetRouter.listen(Channel.INDEX, indexes::receive);
    packetRouter.listen(Channel.LOOKUPS, lookups::receive);
    packetRouter.start();
    reconfigure(cluster);
    log.start();
    tick();
  }

  /** See {@link SiteLog#allowFounding}. Call it before the start, or on the loop. */
  public void allowFounding() {
    ownLog().ifPresent(SiteLog::allowFounding);
  }

  /** For the simulator, which charges for that work. */
  public void reportWorkTo(WorkListener listener) {
    store.reportWorkTo(listener);
  }

  /** For the simulator, which checks every finding. */
  public void observeIds(IdKind kind, ChargesObserver observer) {
    store.observe(kind, observer);
  }

  /** Has the task run soon after each change of the site's leader. */
  public void onNewLeader(Runnable task) {
    onNewLeader = task;
  }

  /**
   * Tells the listener each new {@link Ledger#activeVersion}, before a checkpoint is saved in it.
   */
  public void onVersion(IntConsumer listener) {
    machine.onVersion(listener);
  }

  /** Takes up new lists of members. The site follows its leader's, a node at a time. */
  public void reconfigure(Cluster changed) {
    if (changed.topology().size() > cluster.topology().size()) {
      Invariants.check(leader == null, "a leader hands over before it takes up a new site");
      translator.learnSites(changed.topology().sites());
      linkStates.addSites(changed.topology(), loop.nanos());
    }
    cluster = changed;
    ownLog().ifPresent(own -> wantMembers(own, changed, site));
    if (leader != null) {
      leader.links().reconfigure(cluster);
    }
  }

  static void wantMembers(SiteLog log, Cluster cluster, int site) {
    log.keepAtLeast(2); // No majority could tell a site's only node from a copy of it.
    log.wantMembers(
        new LinkedHashSet<>(cluster.members().get(site)),
        cluster.listedCounts().get(site) + cluster.passedOn(site).size(),
        cluster.returned().get(site),
        cluster.passedOn(site));
  }

  /** The site's log, unless parts share it. Their {@link SiteMember} then steers it. */
  Optional<SiteLog> ownLog() {
    return log instanceof SiteLog own ? Optional.of(own) : Optional.empty();
  }

  /** For a part, which has no such log of its own. */
  void heedLossesOf(SiteLog siteLog) {
    lastLossMillis = siteLog::lastLossMillis;
  }

  /** A suspended node does not even pass calls on, since its leader may be a false one. */
  public void restrict(ReplicatedLog.Restriction restriction) {
    ownLog().ifPresent(own -> own.restrict(restriction));
    if (restriction == ReplicatedLog.Restriction.SUSPENDED) {
      router.stopForwarding();
    }
  }

  /** See {@link ReplicatedLog#highestMember}. */
  public int highestMember() {
    return log.highestMember();
  }

  /** Checks and fingerprints a call, on any thread. */
  public Submission prepare(Call call) {
    return translator.prepare(call);
  }

  /** What only an operator or a billing system may ask. */
  public AdminApi orders() {
    return new NodeOrders(this, loop, translator, barriers, feed);
  }

  /** For any thread. */
  public Intake intake(Caller caller) {
    return intake.open(caller);
  }

  /** How far its site has surely got by now. For any thread. */
  public SiteMoment moment() {
    return forwarding.moments().now(seen.latest(), loop.nanos());
  }

  /** An {@link Intake} of one call, which has just been made. */
  public void submit(Submission submission, long deadlineNanos, Caller caller, long tag) {
    intake.submit(submission, deadlineNanos, caller, tag);
  }

  /** Which part of the accounts it keeps. */
  public int part() {
    return part;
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
    return Millis.toNanos(ledger().view().addedMillis());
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
        ? ledger().wallMillis()
        : log.newestUnapplied().map(Node::wallMillisOf).orElse(ledger().wallMillis());
  }

  static long wallMillisOf(byte[] entry) {
    return Entry.wallMillisOf(new Decoder(entry));
  }

  /** For looking at only. */
  public Ledger ledger() {
    return machine.ledger();
  }

  public NodeStatus status() {
    return reporter.status();
  }

  /** What that {@link #status} of this node says of its part. */
  public PartNews news(NodeStatus status) {
    return PartNews.of(status, newestEntryMillis(), ledger().lookupHorizonSeconds());
  }

  /** Whether this node has led, or has heard from a leader, so lately. */
  boolean hadLeaderWithin(long nanos) {
    return Math.min(log.leaderSilenceNanos(), loop.nanos() - ledNanos) < nanos;
  }

  /** This and {@link #serving} are the parts of the {@link #status} that go with every reply. */
  public int leaderNumber() {
    return log.leader();
  }

  /** See {@link ReplicatedLog#successor}. */
  public int successor() {
    return log.successor();
  }

  /**
   * The gap that clients should leave between their batches, or 0 for their own. Each sends batches
   * to every part, so a part asks for no more than two for each of its records.
   */
  public long batchGapNanos() {
    long recordGapNanos = leader != null ? leader.entryGap().nanos() : forwarding.gapNanos();
    return Math.max(
        intake.batchGapNanos(), cluster.parts() > 1 ? ClientPace.beside(recordGapNanos) : 0);
  }

  /**
   * Whether its datagrams may be gathered into longer and later ones. The callers of a partitioned
   * site have no time to spare.
   */
  boolean mayBundle() {
    return ledger().view().cut() == 0 && (leader == null || !leader.links().loseLongDatagrams());
  }

  /** See {@link ReplicatedLog#fronts}. */
  public long fronts() {
    return log.fronts();
  }

  public boolean serving() {
    return log.ready() && !stopped();
  }

  void heedSite(SiteState state) {
    siteState = state;
  }

  /** Whether it has stopped at another site's word, in this part or another. */
  boolean stopped() {
    return ledger().stopped() || siteState == SiteState.STOPPED;
  }

  /** Follows another part's acceptance of a version, and returns the newest that this one has. */
  int followAcceptance(int version) {
    if (leader != null) {
      leader.acceptance().tryToAccept(version);
    }
    return ledger().site.upgrade.accepted();
  }

  boolean awaitsOtherParts() {
    return siteState == SiteState.STARTING;
  }

  Cluster cluster() {
    return cluster;
  }

  ReplicatedLog log() {
    return log;
  }

  Outboxes outboxes() {
    return outboxes;
  }

  PacketRouter packetRouter() {
    return packetRouter;
  }

  IdLookups lookups() {
    return lookups;
  }

  Interregnum interregnum() {
    return interregnum;
  }

  boolean hasOpenCalls() {
    return !attempts.isEmpty() || barriers.areOpen();
  }

  IndexHost indexes() {
    return indexes;
  }

  @Nullable Leader leader() {
    return leader;
  }

  View view() {
    return leader != null ? leader.view() : ledger().view();
  }

  private void admit(Attempt attempt) {
    router.admit(attempt);
  }

  /** Whether this node is serving, and leads or is in touch with its leader. */
  boolean isLed() {
    return serving() && (leader != null || hearsLeader(Timing.LEADER_DOUBTED_NANOS));
  }

  private void tick() {
    long now = loop.nanos();
    long pauseNanos = TICK_NANOS;
    router.noteServing();
    reporter.noteProgress();
    lookups.tick();
    forwarding.tick();
    packetRouter.tick(now);
    indexes.tick();
    keepalive.standBy(cluster.topology().size(), serving());
    if (!serving() && siteHasMajority()) {
      linkStates.beginLooking(now); // Its site's herald speaks for the part meanwhile.
    }
    if (log.leads() && !log.backed()) {
      keepalive.joinBusyNodes(log.followersInTouch());
    }
    if (leader != null) {
      if (cluster.parts() > 1) {
        speakAsPrimary(leader);
      }
      leader.tick();
      counters.noteLimits(leader.budget(), now);
      if (!stopped()) {
        keepalive.remindFenced(cluster, ledger().topology().roster());
      }
      if (attempts.isEmpty() && cluster.topology().size() == 1) {
        pauseNanos = LONE_TICK_NANOS;
      }
      noteLeader(now, pauseNanos);
    } else {
      long silenceNanos = log.leaderSilenceNanos();
      if (hearsLeader(Timing.LEADER_DOUBTED_NANOS)) {
        if (attempts.isEmpty()) {
          // There is nothing to do until the leader could be in doubt, or a call comes.
          pauseNanos = Math.max(TICK_NANOS, Timing.LEADER_DOUBTED_NANOS - silenceNanos);
        }
        noteLeader(now, pauseNanos);
      } else if (log.backed() && !stopped()) {
        keepalive.sayAlive(cluster, log.majorityOverdueNanos());
      } else if (serving()) {
        keepalive.keepVigil(cluster, now - ledNanos, log.siteSilenceNanos());
      }
    }
    ticker.set(pauseNanos);
    router.expire(now);
  }

  /** A primary's backing comes from its site's sequencer, so it may miss a leader as others do. */
  private void speakAsPrimary(Leader primary) {
    long silenceNanos = log.siteSilenceNanos();
    boolean isThere = siteHasMajority();
    if (isThere && !log.backed()) {
      keepalive.sayAlive(cluster, 0);
    } else if (!isThere && serving()) {
      keepalive.keepVigil(cluster, silenceNanos, silenceNanos);
      isThere = keepalive.knowsOfMajority();
    }
    primary.links().leaderEpoch().setSiteIsThere(isThere);
  }

  /** Another node's first question may come before this one has quite as much reason to doubt. */
  boolean missesLeader() {
    long doubtNanos = Timing.LEADER_DOUBTED_NANOS / 2;
    return serving()
        && (leader == null
            ? !hearsLeader(doubtNanos)
            : cluster.parts() > 1 && log.siteSilenceNanos() >= doubtNanos);
  }

  /** A part without a backed primary is silent, but not cut off, while its site's log goes on. */
  private boolean siteHasMajority() {
    return log.siteSilenceNanos() < Timing.LEADER_DOUBTED_NANOS && !stopped();
  }

  private void noteLeader(long nowNanos, long pauseNanos) {
    if (firstLedNanos.isEmpty()) {
      firstLedNanos = OptionalLong.of(nowNanos);
    }
    ledNanos = nowNanos + pauseNanos - TICK_NANOS;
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

  private final class LeaderChanges implements LedgerMachine.LeaderNews {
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
      if (leader != null || hearsLeader(Timing.LEADER_DOUBTED_NANOS)) {
        packetRouter.passNoticesOn();
        interregnum.release();
      }
    }

    private void changeLeader() {
      List<Attempt> unanswered = attempts.unanswered();
      if (leader != null) {
        leader.depose();
        leader = null;
      }
      outboxes.flushAll();
      if (log.leads()) {
        leader = takeLead(interregnum.takeBriefing());
        forwarding.moments().noteLead(log.term());
      }
      router.reroute(unanswered);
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
              ledger(),
              store,
              attempts,
              seen,
              recent,
              linkStates,
              couriers,
              indexes,
              lookups,
              afterAbsence,
              firstLedNanos.orElse(loop.nanos()),
              Node.this::stopped,
              Node.this::awaitsOtherParts);
      if (cluster.parts() > 1) {
        // The leader of a whole log has just been answered by a majority. A primary has not.
        next.links().leaderEpoch().setBacked(log.backed(), 0);
        next.links().leaderEpoch().setSiteIsThere(siteHasMajority());
      }
      if (lastLossMillis.getAsLong() > ledger().site.feed.millis()) {
        next.noteLoss(); // The ledger has had no entry since.
      }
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
