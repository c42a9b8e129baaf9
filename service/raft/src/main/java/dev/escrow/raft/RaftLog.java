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
import dev.escrow.raft.model.SiteLog;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.recovery.KnownLoss;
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
import dev.escrow.raft.wire.Message.Loss;
import dev.escrow.raft.wire.Peers;
import dev.escrow.raft.wire.Wire;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's log, on MicroRaft. This class wires its parts together, ticks them and answers for them.
 * After each event (a message, a tick, a finished sync), {@link NodeRole} settles what follows from
 * it.
 *
 * <ul>
 *   <li>{@link Replica} is the log in memory. {@link Syncer} saves it in {@link Segments}, {@link
 *       Checkpoints} bound those, and {@link Replay} reads them back.
 *   <li>{@link Consensus} is MicroRaft, driven by {@link Elections}, {@link Leadership} and {@link
 *       Following}.
 *   <li>{@link Reception} routes the messages.
 *   <li>{@link Recovery} keeps a restarted node from counting until that is safe.
 *   <li>{@link CatchUp} copies from a peer what the leader no longer has at hand.
 * </ul>
 */
public final class RaftLog implements SiteLog {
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
  private final KnownLoss loss;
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
  private final NodeRole role;
  private final Reception reception;

  private Runnable onLeave = () -> {};
  private Listing file = Listing.NONE;
  private int fewestMembers = 1;

  private long ticks;
  private boolean joinedWorkingSite;
  private volatile long lastLossMillis;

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
    loss = new KnownLoss(host);
    vouching = new Vouching(host, replica, others);
    recovery =
        new Recovery(
            peers,
            replica,
            this.founders,
            checkpoints,
            rivals,
            mark,
            loss,
            vouching,
            random,
            new Terms());
    elections = new Elections(peers, replica, syncer, recovery, consensus, random);
    catchUp = new CatchUp(host, machine, peers::send, replica, syncer, checkpoints, new Copies());
    catchUpSource = new CatchUpSource(host, peers, replica, segments, checkpoints, recovery::run);
    ownMachine = new OwnMachine(host.loop(), replica, machine);
    relay = new Relay(peers, host.loop());
    following =
        new Following(
            peers, replica, syncer, consensus, recovery, catchUp, relay, machine, ownMachine);
    departures = new Departures(replica, this.founders);
    succession = new Succession(host.loop());
    obstacles = new Obstacles(replica, recovery, rivals, following);
    role =
        new NodeRole(
            host,
            peers,
            replica,
            syncer,
            consensus,
            applier,
            vouching,
            recovery,
            elections,
            succession,
            following,
            catchUp,
            departures,
            ownMachine,
            machine);
    reception =
        new Reception(
            host.loop(),
            peers,
            replica,
            consensus,
            recovery,
            rivals,
            elections,
            succession,
            following,
            relay,
            catchUp,
            catchUpSource,
            machine,
            role,
            this::hasLeft,
            () -> onLeave.run());
  }

  /** What a log that parts share looks at, on this log's loop. It changes none of them. */
  public record Workings(
      Replica replica,
      Segments segments,
      Syncer syncer,
      Checkpoints checkpoints,
      Recovery recovery,
      OwnMachine ownMachine) {}

  public Workings workings() {
    return new Workings(replica, segments, syncer, checkpoints, recovery, ownMachine);
  }

  /** Whether this node is reading its log from its disk, or is copying it from a peer. */
  public boolean isFetching() {
    return role.isLoading() || catchUp.active();
  }

  @Override
  public void start() {
    role.start();
    peers.listen(reception::receive);
    for (Channel channel : List.of(Channel.VOUCHING, Channel.DETOUR, Channel.DETOUR_DATAGRAM)) {
      host.network().listen(channel, (from, message) -> receiveNote(from, channel, message));
    }
    peers.onPulse(elections::feltPulse);
    peers.onExit(this::peerExited);
    host.loop().schedule(host.loop().random().nextLong(TICK_NANOS), this::tick);
    long begunNanos = host.loop().nanos();
    load(
        () -> true,
        () -> {
          long millis = (host.loop().nanos() - begunNanos) / 1_000_000;
          LOG.info("{} has read its checkpoint and log in {} ms", host.self(), millis);
          recovery.begin();
        });
  }

  @Override
  public boolean leads() {
    return role.announced().leads();
  }

  @Override
  public void append(byte[] entry) {
    check(leads(), "only a leader appends");
    requireNonNull(role.leadership()).propose(new Content.Data(entry));
  }

  @Override
  public void appendInTurns(byte[] entry) {
    check(leads(), "only a leader appends");
    requireNonNull(role.leadership()).propose(new Content.Data(entry), /* inTurns= */ true);
  }

  @Override
  public boolean takesTurns() {
    Leadership leadership = role.leadership();
    return leadership != null && leadership.takesTurns();
  }

  @Override
  public void applyPutOff() {
    if (role.leadership() == null && !role.isLoading() && following.appliesInBursts()) {
      replica.commitThrough(consensus.commitIndex());
    }
  }

  @Override
  public boolean paused() {
    Leadership leadership = role.leadership();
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
    Leadership leadership = role.leadership();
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
    return requireNonNull(role.leadership()).summaries(machine.summary());
  }

  @Override
  public int leader() {
    return role.announced().leader();
  }

  @Override
  public long fronts() {
    Leadership leadership = role.leadership();
    return (leadership == null ? following.fronts() : leadership.fronts()).bits();
  }

  @Override
  public boolean leaderIsBusy() {
    Leadership leadership = role.leadership();
    return leadership == null ? following.leaderIsBusy() : leadership.isBusy();
  }

  @Override
  public int successor() {
    return role.successor();
  }

  @Override
  public long term() {
    return role.announced().term();
  }

  @Override
  public long leaderSilenceNanos() {
    Leadership leadership = role.leadership();
    return leadership != null ? 0 : host.loop().nanos() - role.heardNanos();
  }

  @Override
  public long siteSilenceNanos() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean backed() {
    Leadership leadership = role.leadership();
    return leadership != null && recovery.caughtUp() && leadership.backed();
  }

  @Override
  public long majorityOverdueNanos() {
    Leadership leadership = role.leadership();
    return leadership == null ? 0 : leadership.majorityOverdueTicks() * TICK_NANOS;
  }

  @Override
  public boolean ready() {
    return role.ready();
  }

  @Override
  public boolean joinedWorkingSite() {
    return joinedWorkingSite;
  }

  @Override
  public boolean shortOfDisk() {
    return syncer.shortOfDisk();
  }

  @Override
  public void handOver(Runnable done) {
    Leadership leadership = role.leadership();
    if (leadership == null) {
      host.loop().execute(done);
      return;
    }
    succession.begin(leadership.handOver(), done);
  }

  @Override
  public void askLeave(Runnable granted) {
    Leadership leadership = role.leadership();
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
  public void wantMembers(
      Set<Integer> members, int listed, List<Integer> returned, List<Integer> passedOn) {
    file =
        new Listing(
            Members.of(members),
            listed,
            List.copyOf(returned),
            List.copyOf(passedOn),
            fewestMembers);
    recovery.want(file);
  }

  @Override
  public void keepAtLeast(int members) {
    fewestMembers = members;
  }

  @Override
  public Optional<String> declareLost(int node) {
    return role.isLoading()
        ? Optional.of("this node is still reading its disk; try again")
        : recovery.declareLost(node);
  }

  @Override
  public Optional<String> confirmMembers(Set<Integer> members) {
    return recovery.confirm(Members.of(members));
  }

  @Override
  public long lastLossMillis() {
    return lastLossMillis;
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
      if (!role.isLoading()) {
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
  public List<Integer> stayingMembers() {
    return replica.membership().staying().nodes();
  }

  @Override
  public List<Integer> followersInTouch() {
    Leadership leadership = role.leadership();
    return leadership == null ? List.of() : leadership.followersInTouch();
  }

  @Override
  public int highestMember() {
    int listed = replica.membership().listed();
    return listed > Listing.POSITIONS
        ? listed - 1
        : replica.members().and(replica.committedMembers()).nodes().getLast();
  }

  @Override
  public Optional<Obstacle> obstacle() {
    Leadership leadership = role.leadership();
    return ready() ? obstacles.toChange(file, leadership) : obstacles.toReadiness(role.isLoading());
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

  @Override
  public Optional<byte[]> newestUnapplied() {
    if (role.isLoading() || recovery.knowsOfLoss()) {
      return Optional.empty();
    }
    for (Entry entry : replica.tail().reversed()) {
      if (entry.content() instanceof Content.Data data) {
        return Optional.of(data.bytes());
      }
    }
    return Optional.empty();
  }

  @Override
  public Progress progress() {
    Leadership leadership = role.leadership();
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
   * What was read is durable before anybody hears of it, and so is any loss that it shows. Without
   * a loss that takes no write, so a node with a full disk still answers the roll call.
   *
   * @param mayLackEntries whether the log that was read may be short of what the node has promised
   */
  private void load(BooleanSupplier mayLackEntries, Runnable done) {
    Replay.Outcome resume =
        damaged ->
            loss.add(
                mayLackEntries.getAsBoolean() ? lossShownByLog(damaged) : Loss.NONE,
                () -> {
                  consensus.rebuild();
                  mark.synced();
                  role.setLoading(false);
                  done.run();
                });
    new Replay(host, replica, segments, checkpoints.restore(founders), resume).start();
  }

  private Loss lossShownByLog(boolean damaged) {
    if (checkpoints.wereDiscarded()) {
      return Loss.NONE;
    }
    if (damaged) {
      return Loss.DAMAGE;
    }
    return replica.last().equals(Position.ORIGIN) ? Loss.EVERYTHING : Loss.NONE;
  }

  /** Starts again from the disk, which has a new checkpoint or has proved damaged. */
  private void reload(Runnable done) {
    consensus.standDown(replica.term());
    settle();
    role.setLoading(true);
    Position before = replica.last();
    BooleanSupplier wentBack = () -> !replica.last().reaches(before);
    Runnable loaded =
        () -> {
          following.reloaded();
          if (wentBack.getAsBoolean()) {
            recovery.begin();
          }
          done.run();
        };
    syncer.onceSynced(() -> host.loop().execute(() -> load(wentBack, loaded)));
  }

  private void receiveNote(NodeId from, Channel channel, byte[] message) {
    if (!role.isLoading()) {
      vouching.receive(from, channel, message, leader());
    }
  }

  private void peerExited(int node) {
    if (!role.isLoading() && node == following.leader()) {
      LOG.info("{} has lost its connections to its leader, node {}", host.self(), node);
      following.forgetLeader();
      elections.leaderExited();
      settle();
    }
  }

  private void synced() {
    Leadership leadership = role.leadership();
    mark.synced();
    if (role.isLoading()) {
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
    ownMachine.tick(syncer.slownessNanos(), syncer.takeLongestWriteNanos());
    if (ticks++ % CHECK_ROOM_EVERY_TICKS == 0) {
      syncer.checkRoom(checkpoints.marginBytes(), checkpoints.trimmableBytes());
    }
    if (role.isLoading()) {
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
    Leadership leadership = role.leadership();
    if (leadership == null) {
      elections.tick();
    } else if (succession.isOverdue()) {
      consensus.standDown(replica.term());
    } else {
      role.heardLeader(peers.self());
      leadership.want(file);
      leadership.tick();
    }
    vouching.tick(consensus.isLeader() ? leadership : null);
    departures.tick(ticks, leaderSilenceNanos());
    obstacles.tick(leader() != NOBODY);
    settle();
  }

  private void settle() {
    role.settle();
  }

  private void apply(Entry entry) {
    checkpoints.applied(entry.bytes());
    consensus.applied(entry);
    if (entry.content() instanceof Content.Data data) {
      machine.apply(data.bytes(), applier.committedNanos(entry.index()), applier.hasMore());
    } else if (entry.content() instanceof Content.Rejoin rejoin) {
      recovery.applied(rejoin);
    }
  }

  private final class Terms implements Recovery.Listener {
    @Override
    public boolean hasLeader() {
      return leader() != NOBODY;
    }

    @Override
    public boolean stalled() {
      Leadership leadership = role.leadership();
      return leadership != null && leadership.stalled();
    }

    @Override
    public void enterTerm(int term) {
      consensus.standDown(term);
    }

    @Override
    public void joinedWorkingSite() {
      joinedWorkingSite = true;
      ownMachine.joinedWorkingSite();
    }

    @Override
    public void acceptedLoss() {
      lastLossMillis = host.loop().wallMillis();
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
      Leadership leadership = role.leadership();
      if (leadership != null || role.isLoading()) {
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

    /**
     * A full node can use only a checkpoint, which a source offers in place of entries it lacks.
     */
    @Override
    public long lacksAfter() {
      return syncer.shortOfDisk() ? 0 : replica.committed().index();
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
