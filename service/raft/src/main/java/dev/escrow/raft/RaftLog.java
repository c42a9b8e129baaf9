package dev.escrow.raft;

import static dev.escrow.base.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.raft.consensus.Consensus;
import dev.escrow.raft.election.Elections;
import dev.escrow.raft.model.Content;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.HardState;
import dev.escrow.raft.model.Listing;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.OtherSites;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.recovery.Mark;
import dev.escrow.raft.recovery.Recovery;
import dev.escrow.raft.recovery.Rivals;
import dev.escrow.raft.recovery.Vouching;
import dev.escrow.raft.replication.Applier;
import dev.escrow.raft.replication.Following;
import dev.escrow.raft.replication.Leadership;
import dev.escrow.raft.replication.OwnMachine;
import dev.escrow.raft.replication.Relay;
import dev.escrow.raft.snapshot.CatchUp;
import dev.escrow.raft.snapshot.CatchUpSource;
import dev.escrow.raft.snapshot.Checkpoints;
import dev.escrow.raft.wal.Replay;
import dev.escrow.raft.wal.Segments;
import dev.escrow.raft.wal.Syncer;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Message.AppendResponse;
import dev.escrow.raft.wire.Peers;
import dev.escrow.raft.wire.Wire;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's log, on MicroRaft. This class routes each event (a message, a tick, a finished sync) to
 * the part that it concerns, and then {@linkplain #settle settles} what follows from it.
 *
 * <ul>
 *   <li>{@link Replica} is the log in memory. {@link Syncer} saves it in {@link Segments}, {@link
 *       Checkpoints} bound those, and {@link Replay} reads them back.
 *   <li>{@link Consensus} is MicroRaft, driven by {@link Elections}, {@link Leadership} and {@link
 *       Following}.
 *   <li>{@link Recovery} keeps a restarted node from counting until that is safe.
 *   <li>{@link CatchUp} copies from a peer what the leader no longer has at hand.
 * </ul>
 */
public final class RaftLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
  public static final long TICK_NANOS = 25_000_000;

  /** The version of what it sends to the other nodes of its site. */
  public static final int MESSAGE_FORMAT = Wire.VERSION;

  private static final int CHECK_ROOM_EVERY_TICKS = 4;

  /**
   * How the log uses its disk.
   *
   * @param checkpointBytes the state is saved after this much log at the latest, or up to half as
   *     much again, and usually sooner. At least this much log is kept
   * @param segmentBytes the size at which a new file of the log is begun
   * @param reserveBytes the node takes no entries while less than this is free. See {@link
   *     DiskSpace} for what its site gives up before that
   * @param archiveBytes the most log that is kept beyond that, for peers that were away. The
   *     default is 20 minutes at 107,000 IDs a second
   */
  public record Settings(
      long checkpointBytes, int segmentBytes, long reserveBytes, long archiveBytes) {
    public static final Settings DEFAULT = new Settings(64 << 20, 8 << 20, 64 << 20, 4L << 30);

    private static final long LEAST_FITTED_BYTES = 128 << 10;

    public Settings checkpointingEvery(long bytes) {
      return new Settings(
          bytes, (int) Math.min(bytes / 8, segmentBytes), reserveBytes, archiveBytes);
    }

    /**
     * The same with a shorter log, if a disk of this size is too small for the usual margins. The
     * log would otherwise use up margins that no checkpoint gives back.
     */
    public Settings fittedTo(long diskBytes) {
      long marginBytes = (diskBytes - reserveBytes) / DiskSpace.MARGINS;
      long bytes = Math.max(marginBytes / Checkpoints.INTERVALS_PER_MARGIN, LEAST_FITTED_BYTES);
      return bytes < checkpointBytes ? checkpointingEvery(bytes) : this;
    }

    /** The free space with which a node is sure to take entries until it has saved a checkpoint. */
    public long roomToSaveBytes(long imageBytes) {
      return reserveBytes + Checkpoints.marginBytes(imageBytes, checkpointBytes);
    }

    /** How much committed log stays in memory, for followers that miss a few messages. */
    long recentBytes() {
      return Math.min(checkpointBytes / 4, 4 << 20);
    }
  }

  private record Reign(int leader, int term, boolean leads) {}

  private final Host host;
  private final Members founders;
  private final StateMachine machine;
  private final Peers peers;
  private final Replica replica;
  private final Segments segments;
  private final Syncer syncer;
  private final Applier applier;
  private final Checkpoints checkpoints;
  private final Consensus consensus;
  private final Rivals rivals;
  private final Mark mark;
  private final Vouching vouching;
  private final Recovery recovery;
  private final Elections elections;
  private final CatchUp catchUp;
  private final CatchUpSource catchUpSource;
  private final Relay relay;
  private final OwnMachine ownMachine;
  private final Following following;
  private final Departures departures;
  private final Obstacles obstacles;
  private final Succession succession;

  private @Nullable Leadership leadership;
  private Runnable onLeave = () -> {};
  private Listing file = Listing.NONE;
  private Reign announced = new Reign(NOBODY, 0, false);
  private int successor = NOBODY;
  private boolean loading = true;

  private long ticks;
  private long heardNanos;

  /**
   * The founders are the members of a site whose log is still empty. Name every node that it has
   * ever had, wanted or not: it is founded only if all of them have nothing, and so only once.
   */
  public RaftLog(
      Host host,
      Set<Integer> founders,
      StateMachine machine,
      OtherSites others,
      Settings settings) {
    this.host = host;
    this.founders = Members.of(founders);
    this.machine = machine;
    RandomGenerator random = host.loop().random();
    peers = new Peers(host);
    replica = new Replica(this.founders, this::apply);
    segments = new Segments(host.disk(), settings.segmentBytes());
    syncer = new Syncer(host, machine, replica, segments, settings.reserveBytes(), this::synced);
    applier = new Applier(host.loop(), replica, this::settle);
    checkpoints =
        new Checkpoints(host, machine, replica, segments, settings, () -> reload(() -> {}));
    consensus = new Consensus(peers.self(), replica, host.loop(), settings.recentBytes());
    rivals = new Rivals(replica);
    mark = new Mark(host.bootMemory(), replica, peers.self());
    vouching = new Vouching(host, replica, others);
    recovery =
        new Recovery(
            peers,
            replica,
            this.founders,
            checkpoints,
            rivals,
            mark,
            vouching,
            random,
            new Terms());
    elections = new Elections(peers, replica, syncer, recovery, consensus, random);
    catchUp = new CatchUp(host, machine, peers, replica, syncer, checkpoints, new Copies());
    catchUpSource = new CatchUpSource(host, peers, replica, segments, checkpoints, recovery::run);
    ownMachine = new OwnMachine(host.loop(), replica, machine);
    relay = new Relay(peers, host.loop());
    following =
        new Following(
            peers, replica, syncer, consensus, recovery, catchUp, relay, machine, ownMachine);
    departures = new Departures(replica, this.founders);
    succession = new Succession(host.loop());
    obstacles = new Obstacles(replica, recovery, rivals, following);
  }

  /** Restores the machine from this node's disk, and joins the site. Call it on the loop. */
  public void start() {
    heardNanos = host.loop().nanos();
    peers.listen(this::receive);
    for (Channel channel : List.of(Channel.VOUCHING, Channel.DETOUR, Channel.DETOUR_DATAGRAM)) {
      host.network().listen(channel, (from, message) -> receiveNote(from, channel, message));
    }
    peers.onPulse(elections::feltPulse);
    peers.onExit(this::peerExited);
    host.loop().schedule(host.loop().random().nextLong(TICK_NANOS), this::tick);
    load(recovery::begin);
  }

  @Override
  public boolean leads() {
    return announced.leads();
  }

  @Override
  public void append(byte[] entry) {
    check(leads(), "only a leader appends");
    requireNonNull(leadership).propose(new Content.Data(entry));
  }

  @Override
  public boolean paused() {
    return leadership != null && (leadership.paused() || succession.isUnderWay());
  }

  @Override
  public boolean isTrimmed() {
    return checkpoints.isTrimmed();
  }

  @Override
  public long bytesUntilLow() {
    return syncer.bytesUntilLow();
  }

  @Override
  public DiskSpace majoritySpace() {
    return leadership == null ? DiskSpace.AMPLE : leadership.majoritySpace();
  }

  @Override
  public long marginBytes() {
    return syncer.marginBytes();
  }

  @Override
  public long syncNanos() {
    return syncer.slownessNanos();
  }

  @Override
  public List<byte[]> summaries() {
    return requireNonNull(leadership).summaries(machine.summary());
  }

  @Override
  public int leader() {
    return announced.leader();
  }

  @Override
  public long fronts() {
    return Departures.bitsOf(
        (leadership == null ? following.fronts() : leadership.fronts()).nodes());
  }

  @Override
  public boolean leaderIsBusy() {
    return leadership == null ? following.leaderIsBusy() : leadership.isBusy();
  }

  @Override
  public int successor() {
    return successor;
  }

  @Override
  public long term() {
    return announced.term();
  }

  @Override
  public long leaderSilenceNanos() {
    return leadership != null ? 0 : host.loop().nanos() - heardNanos;
  }

  @Override
  public boolean backed() {
    return leadership != null && recovery.caughtUp() && leadership.backed();
  }

  @Override
  public long majorityOverdueNanos() {
    return leadership == null ? 0 : leadership.majorityOverdueTicks() * TICK_NANOS;
  }

  @Override
  public boolean ready() {
    return recovery.caughtUp()
        && !loading
        && !catchUp.active()
        && !following.cutFromLeader()
        && replica.members().contains(peers.self());
  }

  @Override
  public boolean shortOfDisk() {
    return syncer.shortOfDisk();
  }

  @Override
  public void handOver(Runnable done) {
    if (leadership == null) {
      host.loop().execute(done);
      return;
    }
    succession.begin(leadership.handOver(), done);
  }

  @Override
  public void askLeave(Runnable granted) {
    onLeave = granted;
    if (leadership == null && leader() != NOBODY) {
      peers.send(leader(), new Message.WantLeave());
    } else if (leadership != null && leadership.grantLeave(peers.self())) {
      granted.run();
    }
  }

  /**
   * {@inheritDoc}
   *
   * <p>Tell every node, and before {@link #start}: a roll call waits for these nodes too, since an
   * old disk may name only some of them.
   */
  @Override
  public void wantMembers(Set<Integer> members, int listed, List<Integer> returned) {
    file = new Listing(Members.of(members), listed, List.copyOf(returned));
    recovery.want(file);
  }

  @Override
  public Optional<String> declareLost(int node) {
    return loading
        ? Optional.of("this node is still reading its disk; try again")
        : recovery.declareLost(node);
  }

  @Override
  public Optional<String> confirmMembers(Set<Integer> members) {
    return recovery.confirm(Members.of(members));
  }

  @Override
  public void allowFounding() {
    recovery.allowFounding();
  }

  @Override
  public void restrict(Restriction next) {
    boolean suspends = next == Restriction.SUSPENDED && recovery.restriction() != next;
    recovery.restrict(next);
    if (suspends) {
      recovery.revoke();
      if (!loading) {
        consensus.standDown(replica.term());
        settle();
      }
    }
  }

  @Override
  public List<Integer> members() {
    return replica.members().nodes();
  }

  @Override
  public List<Integer> followersInTouch() {
    return leadership == null ? List.of() : leadership.followersInTouch();
  }

  @Override
  public int highestMember() {
    return replica.members().and(replica.committedMembers()).nodes().getLast();
  }

  @Override
  public Optional<Obstacle> obstacle() {
    return ready() ? obstacles.toChange(file, leadership) : obstacles.toReadiness(loading);
  }

  @Override
  public long departed() {
    return departures.departed();
  }

  @Override
  public boolean hasLeft(int node) {
    return !file.wanted().contains(node)
        && recovery.caughtUp()
        && departures.hasDrained(node, ticks);
  }

  /** The newest of the machine's entries that this node holds but has not applied, if any. */
  public Optional<byte[]> newestUnapplied() {
    for (Entry entry : replica.tail().reversed()) {
      if (entry.content() instanceof Content.Data data) {
        return Optional.of(data.bytes());
      }
    }
    return Optional.empty();
  }

  @Override
  public Progress progress() {
    Membership committed = replica.committedMembership();
    return new Progress(
        replica.committed().index(),
        setOf(committed.members().and(committed.leaving())),
        setOf(committed.members()),
        leadership == null ? Map.of() : leadership.lagByMember(),
        syncer.space(),
        majoritySpace());
  }

  private static Set<Integer> setOf(Members members) {
    return Collections.unmodifiableSet(new TreeSet<>(members.nodes()));
  }

  /**
   * What was read is durable before anybody hears of it. That takes no write, so a node with a full
   * disk still answers the roll call.
   */
  private void load(Replay.Outcome outcome) {
    Replay.Outcome resume =
        damaged ->
            host.disk()
                .syncNames(
                    () -> {
                      consensus.rebuild();
                      mark.synced();
                      loading = false;
                      outcome.replayed(damaged && !checkpoints.wereDiscarded());
                    });
    new Replay(host, replica, segments, checkpoints.restore(founders), resume).start();
  }

  /** Starts again from the disk, which has a new checkpoint or has proved damaged. */
  private void reload(Runnable done) {
    consensus.standDown(replica.term());
    settle();
    loading = true;
    Position before = replica.last();
    Replay.Outcome outcome =
        damaged -> {
          following.reloaded();
          if (!replica.last().reaches(before)) {
            recovery.begin(damaged);
          }
          done.run();
        };
    syncer.onceSynced(() -> host.loop().execute(() -> load(outcome)));
  }

  private void receive(int from, Message message) {
    if (loading) {
      return;
    }
    if (hasLeft(from) && !(message instanceof Message.RollCall)) {
      return; // A node that has left may ask how the site stands, but has no say in it.
    }
    if (message instanceof Message.Relayed relayed) {
      following.heed(relayed);
    }
    switch (message) {
      case Append append -> follow(from, from, append);
      case Message.Relayed relayed when from == relayed.leader() -> {
        relay.passOn(relayed);
        // Behind the tasks that send, so that the group does not wait while this node applies.
        host.loop().execute(() -> followAsRelay(relayed));
      }
      case Message.Relayed relayed -> follow(relayed.leader(), from, relayed.append());
      case Message.ForRelay report -> relay.gather(from, report.response(), report.piggyback());
      case Message.FromLeader passed ->
          machine.receivePiggyback(passed.leader(), passed.piggyback());
      case Message.Reports reports -> {
        reports.gathered().forEach(r -> hear(r.node(), r.response()));
        settle();
        reports.piggybacks().forEach(p -> machine.receivePiggyback(p.follower(), p.bytes()));
      }
      case AppendResponse response -> hear(from, response);
      case Message.Probe _ -> {
        if (leadership != null) {
          leadership.tellRuns(from);
        } else {
          following.missedBy(from);
        }
      }
      case Message.Known known -> {
        recovery.learn(known.runs());
        following.heed(known);
      }
      case Message.RequestVote voteRequest -> {
        rivals.heard(from, voteRequest.run());
        if (leadership != null) {
          leadership.hearCandidate(from);
        }
        elections.consider(from, voteRequest);
      }
      case Message.Vote vote -> {
        recovery.learn(vote.runs());
        elections.count(from, vote);
      }
      case Message.WantLeave _ -> {
        if (leadership != null && leadership.grantLeave(from)) {
          peers.send(from, new Message.Leave());
        }
      }
      case Message.Leave _ -> onLeave.run();
      case Message.Deposed _ -> elections.noteMistake();
      case Message.TimeoutNow takeOver -> {
        if (takeOver.term() == replica.term()) {
          succession.calledIn(takeOver.term());
        }
        elections.takeOver(from, takeOver);
      }
      case Message.RollCall call -> {
        if (leadership != null) {
          leadership.greet(from);
        }
        if (!hasLeft(from)) {
          recovery.learn(call.runs());
          recovery.enter(call.newTerm());
        }
        rivals.heard(from, call.run());
        recovery.answer(from, call);
      }
      case Message.Present answer -> {
        recovery.learn(answer.runs());
        rivals.heard(from, answer.run());
        recovery.hear(from, answer);
      }
      case Message.Behind behind -> following.heed(from, behind);
      case Message.Request request -> {
        if (!recovery.yields()) {
          catchUpSource.serve(from, request);
        }
      }
      case Message.Answer answer -> catchUp.receive(from, answer);
    }
    settle();
  }

  private void receiveNote(NodeId from, Channel channel, byte[] message) {
    if (!loading) {
      vouching.receive(from, channel, message, leader());
    }
  }

  private void peerExited(int node) {
    if (!loading && node == following.leader()) {
      LOG.info("{} has lost its connections to its leader, node {}", host.self(), node);
      following.forgetLeader();
      elections.leaderExited();
      settle();
    }
  }

  private void followAsRelay(Message.Relayed relayed) {
    if (!loading) {
      follow(relayed.leader(), peers.self(), relayed.append());
      for (Message.Piggyback piggyback : relayed.piggybacks()) {
        if (piggyback.follower() == peers.self()) {
          machine.receivePiggyback(relayed.leader(), piggyback.bytes());
        }
      }
    }
  }

  private void follow(int from, int courier, Append append) {
    if (!recovery.mayFollow(from, append.term()) || elections.hasJustExited(from)) {
      return;
    }
    if (append.term() < replica.term()) {
      following.rebuff(from);
      return;
    }
    following.take(from, courier, append);
    rivals.heard(from, replica.runs().of(from));
    heardLeader(from);
    machine.heardLeader(append.term(), append.leaderNanos());
    settle();
    // The first entry names the founders, who may not be those that MicroRaft was built with.
    if (!append.batch().isEmpty() && append.batch().previous().equals(Position.ORIGIN)) {
      consensus.rebuild();
    }
    if (replica.committed().index() >= append.commitIndex()) {
      noteCaughtUp();
    }
    following.answer(append);
  }

  private void heardLeader(int node) {
    heardNanos = host.loop().nanos();
    elections.heardLeader(node);
  }

  private void hear(int from, AppendResponse response) {
    recovery.learn(response.runs());
    rivals.heard(from, response.run());
    if (response.term() > replica.term()) {
      consensus.standDown(response.term());
    } else if (leadership != null
        && consensus.isLeader()
        && response.term() == leadership.term()
        && (response.counts() || !rivals.hasRival(from, response.run()))) {
      leadership.hear(from, response);
    }
  }

  private void synced() {
    mark.synced();
    if (loading) {
      return;
    }
    recovery.synced();
    if (leadership != null) {
      leadership.countAcknowledgements();
      settle();
    } else {
      following.synced();
      if (consensus.commitIndex() > replica.committed().index()) {
        host.loop().execute(this::settle); // Behind the task that sends the report.
      }
    }
  }

  private void tick() {
    host.loop().schedule(TICK_NANOS, this::tick);
    succession.tick();
    ownMachine.tick(syncer.slownessNanos());
    if (ticks++ % CHECK_ROOM_EVERY_TICKS == 0) {
      syncer.checkRoom(checkpoints.marginBytes(), checkpoints.trimmableBytes());
    }
    if (loading) {
      return;
    }
    applier.tick(consensus.commitIndex());
    following.tick();
    rivals.tick();
    recovery.tick();
    catchUp.tick();
    checkpoints.keepLogShort(
        machine.cannotWaitForSpace(),
        !syncer.space().isBetterThan(DiskSpace.CRITICAL)
            || !majoritySpace().isBetterThan(DiskSpace.CRITICAL));
    checkpoints.tick(syncer.freeMargins(), !syncer.shortOfDisk());
    if (leadership == null) {
      elections.tick();
    } else if (succession.isOverdue()) {
      consensus.standDown(replica.term());
    } else {
      heardLeader(peers.self());
      leadership.want(file);
      leadership.tick();
    }
    vouching.tick(consensus.isLeader() ? leadership : null);
    departures.tick(ticks, leaderSilenceNanos());
    obstacles.tick(leader() != NOBODY);
    settle();
  }

  /** Acts on whatever the last event changed. A deposed leader hears so before it applies more. */
  private void settle() {
    if (loading) {
      return;
    }
    recovery.checkOwnRun();
    if (leadership != null && !consensus.isLeader()) {
      successor = leadership.end();
      boolean ousted = successor == NOBODY && !leadership.wasAbsent();
      if (leadership.stalled()) {
        elections.letOthersGoFirst();
      }
      if (!replica.membership().goal().contains(peers.self())) {
        elections.awaitSuccessor(leadership.openingTicks());
      }
      leadership = null;
      ownMachine.stoppedLeading(ousted);
      if (ousted) {
        elections.noteMistake();
        peers.sendAll(replica.members().nodes(), new Message.Deposed());
      }
    } else if (leadership == null && consensus.isLeader()) {
      boolean afterOutage = !recovery.caughtUp() && !replica.committed().equals(Position.ORIGIN);
      leadership =
          new Leadership(
              peers,
              replica,
              syncer,
              consensus,
              vouching,
              host.loop(),
              ownMachine,
              machine,
              following.fronts(),
              afterOutage);
      LOG.info("{} leads in term {}", host.self(), replica.term());
    }

    announce();
    if (consensus.commitIndex() > replica.committed().index() && !acknowledgesFirst()) {
      if (isSteady()) {
        applier.applySome(consensus.commitIndex());
      } else {
        replica.commitThrough(consensus.commitIndex());
      }
      if (leadership != null) {
        leadership.urgeSuccessor();
        noteCaughtUp();
        announce();
      }
    }
    syncer.flush();
    if (leadership == null && (leader() != NOBODY || succession.isOverdue())) {
      succession.end();
    }
  }

  /**
   * News of a commit comes with the next entry, for which callers are waiting. So a follower syncs
   * and reports that one first, and applies the last while the leader applies the new.
   */
  private boolean acknowledgesFirst() {
    return leadership == null
        && isSteady()
        && following.awaitsSync()
        && consensus.commitIndex() == replica.committed().index() + 1;
  }

  /** Whether nothing but callers' answers waits for the committed entries to be applied. */
  private boolean isSteady() {
    return ready()
        && replica.members().equals(replica.committedMembers())
        && (leadership == null || leadership.established());
  }

  private void announce() {
    Reign leaderEpoch =
        leadership == null
            ? new Reign(following.leader(), replica.term(), false)
            : new Reign(
                peers.self(), replica.term(), leadership.established() && !awaitsBriefing());
    if (!leaderEpoch.equals(announced)) {
      announced = leaderEpoch;
      machine.leadershipChanged();
    }
  }

  private boolean awaitsBriefing() {
    return succession.hasJustInherited(replica.term()) && !machine.isBriefedFor(replica.term());
  }

  private void apply(Entry entry) {
    checkpoints.applied(entry);
    consensus.applied(entry);
    if (entry.content() instanceof Content.Data data) {
      machine.apply(data.bytes());
    } else if (entry.content() instanceof Content.Rejoin rejoin) {
      recovery.applied(rejoin);
    }
  }

  /** The node has applied all that the leader has. That is everything, once its term has begun. */
  private void noteCaughtUp() {
    departures.noteCaughtUp();
    if (!recovery.caughtUp() && recovery.proven() && replica.committed().term() == replica.term()) {
      if (leadership != null) {
        recovery.noteCaughtUp();
      } else {
        syncer.onceSynced(recovery::noteCaughtUp);
      }
    }
  }

  private final class Terms implements Recovery.Listener {
    @Override
    public boolean hasLeader() {
      return leader() != NOBODY;
    }

    @Override
    public boolean stalled() {
      return leadership != null && leadership.stalled();
    }

    @Override
    public void enterTerm(int term) {
      consensus.standDown(term);
    }

    @Override
    public void joinedWorkingSite() {
      ownMachine.joinedWorkingSite();
    }

    @Override
    public void spendVotesThrough(int term) {
      if (term >= replica.term()) {
        replica.cast(new HardState(term, peers.self()));
        consensus.rebuild();
      }
    }
  }

  private final class Copies implements CatchUp.Listener {
    @Override
    public boolean copied(EntryBatch batch) {
      if (leadership != null || loading) {
        return false;
      }
      replica.merge(batch);
      if (replica.holds(batch.last())) {
        replica.commitThrough(batch.last().index());
      }
      consensus.rebuild();
      recovery.checkOwnRun();
      syncer.flush();
      return true;
    }

    @Override
    public void reload(Runnable done) {
      RaftLog.this.reload(done);
    }

    @Override
    public void caughtUp() {
      following.report();
    }
  }
}
