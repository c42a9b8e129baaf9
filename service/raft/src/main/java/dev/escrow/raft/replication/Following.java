package dev.escrow.raft.replication;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.raft.consensus.Consensus;
import dev.escrow.raft.election.Elections;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.MachineReport;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.recovery.Recovery;
import dev.escrow.raft.snapshot.CatchUp;
import dev.escrow.raft.wal.Syncer;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Message.AppendResponse;
import dev.escrow.raft.wire.Message.Footing;
import dev.escrow.raft.wire.Peers;
import java.util.List;

/** A follower's side of replication: takes the leader's entries, and reports what is synced. */
public final class Following {
  /** Hearing the leader does not show that it can be reached, so any doubt is tested this often. */
  static final int PROBE_EVERY_TICKS = 15;

  /**
   * So a busy leader gets about 20 probes a second from all but its fronts, in a site of any size.
   */
  private static final long REST_TICKS_PER_MEMBER = 2;

  private static final int UNREACHABLE_TICKS = 4 * PROBE_EVERY_TICKS;

  /**
   * A node that takes no entries forgets no IDs, and the leader leaves it alone. So it asks this
   * often whether the site's checkpoint has become small enough to replace its own.
   */
  private static final int SEEK_ROOM_TICKS = 1200;

  private final Peers peers;
  private final Replica replica;
  private final Syncer syncer;
  private final Consensus consensus;
  private final Recovery recovery;
  private final CatchUp catchUp;
  private final Relay relay;
  private final StateMachine machine;
  private final OwnMachine own;
  private final EarlyEntries early;
  private final Bursts bursts = new Bursts();
  private int leader = NOBODY;
  private int leaderTerm;

  /** The node that brought the last message, and takes the answer back: the leader or a relay. */
  private int courier = NOBODY;

  private int silentTicks;

  /** Whether the leader has come by way of a relay, or has missed it, since it last answered. */
  private boolean linkInDoubt;

  /** For how long it has heard this term's leader with that doubt. */
  private long unansweredTicks;

  /** How long it leaves a busy leader alone before it counts those. */
  private long restTicks;

  private Members fronts = Members.NONE;

  /** The term whose leader has said that it is busy, or 0. */
  private int busyTerm;

  /** For how long it has been short of disk, since it last sought room. */
  private long fullTicks;

  /** How many entries the leader sends at a time, which is two if it takes {@link Turns}. */
  private int stride = 1;

  private long matchedIndex;
  private long reportedIndex;
  private boolean adrift;
  private Message.Known known = new Message.Known(0, CrashVector.NONE);

  public Following(
      Peers peers,
      Replica replica,
      Syncer syncer,
      Consensus consensus,
      Recovery recovery,
      CatchUp catchUp,
      Relay relay,
      StateMachine machine,
      OwnMachine own) {
    this.machine = machine;
    this.own = own;
    this.relay = relay;
    this.peers = peers;
    this.replica = replica;
    this.syncer = syncer;
    this.consensus = consensus;
    this.recovery = recovery;
    this.catchUp = catchUp;
    early =
        new EarlyEntries(
            machine.isShared() ? EarlyEntries.MAX_SHARED_BYTES : EarlyEntries.MAX_BYTES);
  }

  /** The leader of the current term, if it has spoken lately. */
  public int leader() {
    return leaderTerm == replica.term() ? leader : NOBODY;
  }

  /** Whether the leader has long been heard but not reached, so that no call could be passed on. */
  public boolean cutFromLeader() {
    return leaderTerm == replica.term() && unansweredTicks >= UNREACHABLE_TICKS;
  }

  /** Those that a leader has last named. */
  public Members fronts() {
    return fronts;
  }

  /**
   * It is false while the leader speaks to this node directly, since no relay would carry a reply.
   */
  public boolean leaderIsBusy() {
    return leader() != NOBODY && busyTerm == leaderTerm && courier != leader;
  }

  public void tick() {
    if (leader() != NOBODY
        && linkInDoubt
        && --restTicks < 0
        && ++unansweredTicks % PROBE_EVERY_TICKS == 0) {
      peers.send(leader, new Message.Probe());
    }
    fullTicks = syncer.shortOfDisk() ? fullTicks + 1 : 0;
    if (fullTicks >= SEEK_ROOM_TICKS && leader() != NOBODY && adrift) {
      fullTicks = 0;
      catchUp.startFrom(leader, leader);
    }
    if (++silentTicks > Elections.SILENCE_TICKS) {
      leader = NOBODY;
    }
  }

  /** The leader has exited, so calls should wait for the next. */
  public void forgetLeader() {
    leader = NOBODY;
  }

  /** Tells a leader of an earlier term that it is deposed. */
  public void rebuff(int sender) {
    peers.send(
        sender,
        new AppendResponse(
            replica.term(),
            recovery.run(),
            CrashVector.NONE,
            false,
            false,
            Footing.BUSY,
            0,
            0,
            syncer.space(),
            machine.summary(),
            MachineReport.UNKNOWN));
  }

  /** Adds the entries to the replica if they fit. Nothing is applied yet. */
  public void take(int sender, int broughtBy, Append received) {
    Append append = early.extend(machine.isShared() ? rejoin(received) : received);
    EntryBatch batch = busy() ? EntryBatch.emptyAfter(append.batch().previous()) : append.batch();
    // A new leader may know of fewer commits than this node, and MicroRaft ignores what starts
    // there.
    EntryBatch news = batch.after(consensus.commitIndex());
    long matched =
        consensus.follow(
            sender, new Append(append.term(), append.commitIndex(), append.leaderNanos(), news));
    matchedIndex = Math.max(append.term() == leaderTerm ? matchedIndex : 0, matched);
    adrift = matched == Consensus.MISMATCH;
    if (adrift && broughtBy != sender && (machine.isShared() || !busy())) {
      early.keep(received);
    }
    early.forgetThrough(matchedIndex);
    if (append.term() != leaderTerm) {
      unansweredTicks = 0;
      restTicks = 0;
    }
    linkInDoubt |= broughtBy != sender && broughtBy != peers.self();
    leader = sender;
    courier = broughtBy;
    leaderTerm = append.term();
    silentTicks = 0;
    stride = batch.isEmpty() ? stride : batch.entries().size() == 2 ? 2 : 1;
    catchUp.hearOfCommit(append.commitIndex());
    List<Integer> members = replica.members().nodes();
    bursts.heard(append, members.indexOf(peers.self()), Math.max(1, members.size()));
    // Usually the disk can work while earlier entries are applied. But a frame that changes the
    // members must wait to record its commit, so that a restart finds one change open at most.
    if (batch.entries().size() == 1 && replica.members().equals(replica.committedMembers())) {
      syncer.flush();
    }
  }

  /** One of the {@link Stragglers} copies only until its log meets what the relays have brought. */
  private Append rejoin(Append received) {
    Append append = early.bridge(received, replica::holds);
    if (!append.batch().isEmpty() && replica.holds(append.batch().previous())) {
      catchUp.wantNoMoreEntries();
    }
    return append;
  }

  /** Answers at once, unless the entries' sync will. So a slow disk does not look like silence. */
  public void answer(Append append) {
    if (adrift || append.batch().isEmpty() || matchedIndex <= replica.syncedIndex()) {
      report();
    }
  }

  /** A relay's answer is no, since it must be free for its group's reports when the sync ends. */
  private boolean awaitsSync() {
    return matchedIndex > replica.syncedIndex() && courier != peers.self();
  }

  /** Whether the leader's entries come as they must for {@link Bursts}. */
  public boolean appliesInBursts() {
    return bursts.areOn() && leader() != NOBODY;
  }

  /**
   * How far a follower in a steady state should apply now. News of a commit comes with the next
   * entry, for which callers are waiting. So it syncs and reports that one first, and applies the
   * earlier ones while the leader applies the new.
   */
  public long wantedIndex() {
    long applied = replica.committed().index();
    if (appliesInBursts() && !machine.isAwaited()) {
      return awaitsSync() ? applied : bursts.dueIndex();
    }
    return awaitsSync() && consensus.commitIndex() <= applied + stride ? applied : Long.MAX_VALUE;
  }

  public void synced() {
    if (acknowledgedIndex() != reportedIndex) {
      report();
    }
  }

  public void heed(int sender, Message.Behind behind) {
    if (sender == leader() && adrift) {
      catchUp.startFrom(behind.source(), sender);
    }
  }

  /** The sender has not heard from this node lately. */
  public void missedBy(int sender) {
    linkInDoubt |= sender == leader();
    restTicks = 0;
  }

  public void heed(Message.Relayed relayed) {
    if (relayed.append().term() >= replica.term()) {
      fronts = relayed.fronts();
      busyTerm = relayed.leaderIsBusy() ? relayed.append().term() : 0;
    }
  }

  public void heed(Message.Known news) {
    if (news.term() == leaderTerm) {
      known = news;
      linkInDoubt = false;
      unansweredTicks = 0;
      boolean rests = leaderIsBusy() && !fronts.contains(peers.self());
      restTicks = rests ? REST_TICKS_PER_MEMBER * replica.members().size() : 0;
    }
  }

  /** The log has been read from disk again, and may no longer hold what matched. */
  public void reloaded() {
    matchedIndex = 0;
  }

  public void report() {
    if (leader() == NOBODY || recovery.yields()) {
      return;
    }
    Footing footing = busy() ? Footing.BUSY : adrift ? Footing.ADRIFT : Footing.FOLLOWING;
    reportedIndex = acknowledgedIndex();
    long commitIndex = replica.committed().index();
    AppendResponse response =
        new AppendResponse(
            leaderTerm,
            recovery.run(),
            leaderKnowsAllRuns() ? CrashVector.NONE : replica.runs(),
            recovery.counts(),
            recovery.caughtUp(),
            footing,
            reportedIndex,
            commitIndex,
            syncer.space(),
            machine.summary(),
            own.report());
    if (courier == leader) {
      peers.send(leader, response);
    } else if (courier == peers.self()) {
      relay.gather(courier, response, machine.takePiggyback(leader));
    } else {
      peers.send(courier, new Message.ForRelay(response, machine.takePiggyback(leader)));
    }
  }

  private boolean leaderKnowsAllRuns() {
    return known.term() == leaderTerm && known.runs().covers(replica.runs());
  }

  private boolean busy() {
    return catchUp.active() || syncer.congested();
  }

  private long acknowledgedIndex() {
    return Math.min(Math.max(matchedIndex, replica.committed().index()), replica.syncedIndex());
  }
}
