package dev.escrow.raft.election;

import dev.escrow.raft.RaftLog;
import dev.escrow.raft.consensus.Consensus;
import dev.escrow.raft.model.HardState;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.recovery.Recovery;
import dev.escrow.raft.wal.Syncer;
import dev.escrow.raft.wire.Message.Poll;
import dev.escrow.raft.wire.Message.RequestVote;
import dev.escrow.raft.wire.Message.TimeoutNow;
import dev.escrow.raft.wire.Message.Vote;
import dev.escrow.raft.wire.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * When this node stands for election, and which requests for votes reach {@link Consensus}.
 *
 * <p>Time is counted in ticks, and a stall of this node's own loop counts as one. So a node that
 * wakes reads its messages before it judges anybody silent.
 *
 * <p>A leader that is silent but has a pulse is overworked. Any successor would be more so, since
 * it would meet every caller's retry at once, in code that it has not yet run. So that one is given
 * longer, and a dead one is not.
 *
 * <p>A machine may be too full to get even a pulse out. But a leader that was replaced while at
 * work says so, and each such mistake makes the site wait over twice as long for the next (as the
 * eventually perfect detector of Chandra and Toueg does, 1996). Deaths, however many, cost no
 * patience.
 *
 * <p>A leader whose process has exited is not waited for at all: see {@link #leaderExited}.
 */
public final class Elections {
  public static final int SILENCE_TICKS = 10;

  /** A loop that has been silent for longer is taken to hang, and its pulse is ignored. */
  private static final int LONGEST_BUSY_TICKS = 30;

  /** What the first mistake adds to the silence. A failover still takes well under a second. */
  private static final int MISTAKE_TICKS = 8;

  private static final int MAX_MISTAKES = 4;
  private static final int FORGET_MISTAKE_TICKS = 400;

  /**
   * A large site hears its leader through relays, which stay late for as long as the site is busy.
   * So it keeps the patience of one mistake for five minutes. See journal/whole-customer.md.
   */
  private static final int FORGET_LAST_MISTAKE_TICKS = 12_000;

  private static final int LARGE_SITE_NODES = 8;

  /** For this long after a pulse, a node that has missed it gets no help from this one. */
  private static final int LOYAL_TICKS = 6;

  private static final int JITTER_TICKS = 6;
  private static final int RETRY_TICKS = 3;
  private static final int MAX_DOUBLINGS = 4;

  /** The candidate's vote is synced, then each voter's, and either may wait for one before it. */
  private static final int SYNCS_PER_ELECTION = 3;

  private static final int LONGEST_SYNC_TICKS = 40;

  /** A node that has just read its log holds back this long, less a share of its wait so far. */
  private static final int COLD_TICKS = 12;

  private static final int WAIT_PER_COLD_TICK = 10;

  /** For this long after a leader's exit, relays may still be passing on its last entries. */
  private static final int STRAGGLING_TICKS = 4;

  private record EarlyPoll(int candidate, RequestVote request, long tick) {}

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Peers peers;
  private final Replica replica;
  private final Syncer syncer;
  private final Recovery recovery;
  private final Consensus consensus;
  private final RandomGenerator random;
  private int patienceTicks;
  private int jitterTicks;
  private int heldBackTicks;
  private int lastLeadersTerm;
  private int mistakes;
  private long mistakesChangedTick;

  /** The node last heard to lead, or voted for. */
  private int leader = ReplicatedLog.NOBODY;

  private long ticks;
  private long heardTick;
  private long loyalUntilTick;

  /** When the node that it expects to lead exited, if that has not been heard since. */
  private long exitedTick = NEVER;

  /** The last straw poll received. Its candidate may have been the first to learn of an exit. */
  private @Nullable EarlyPoll earlyPoll;

  /** When its own straw poll began, unless it has given way to another's since. */
  private long polledTick = NEVER;

  private VoteCount recount = new VoteCount(0, 0);

  /** Whether it stands without having saved its vote, and so needs a majority of other voters. */
  private boolean ownVoteIsUnsaved;

  /** The voter whose vote then takes the place of its own, which MicroRaft has counted. */
  private int substitute = ReplicatedLog.NOBODY;

  /** The run of each node that has voted for this one since it last stood. */
  private final Map<Integer, Long> backers = new HashMap<>();

  public Elections(
      Peers peers,
      Replica replica,
      Syncer syncer,
      Recovery recovery,
      Consensus consensus,
      RandomGenerator random) {
    this.peers = peers;
    this.replica = replica;
    this.syncer = syncer;
    this.recovery = recovery;
    this.consensus = consensus;
    this.random = random;
    jitterTicks = random.nextInt(JITTER_TICKS);
  }

  /** There is a leader, which may be this node. */
  public void heardLeader(int node) {
    expect(node);
    // A node whose disk is full would only hand the lead on, so the others go first.
    patienceTicks = (syncer.shortOfDisk() ? 2 : 1) * SILENCE_TICKS + jitterTicks;
    lastLeadersTerm = replica.term();
  }

  /** A leader, which may be this node, was replaced while it was running and in reach. */
  public void noteMistake() {
    mistakes = Math.min(mistakes + 1, MAX_MISTAKES);
    mistakesChangedTick = ticks;
  }

  /** This node could not commit as leader, and might well be elected again. */
  public void letOthersGoFirst() {
    patienceTicks = 3 * SILENCE_TICKS;
  }

  /**
   * This node has led, and is to be removed. If its disk is the fastest, it would stand before a
   * successor's votes were synced, and win. So it goes by what a sync took at a majority.
   */
  public void awaitSuccessor(int majoritySyncTicks) {
    patienceTicks += SYNCS_PER_ELECTION * Math.min(majoritySyncTicks, LONGEST_SYNC_TICKS);
  }

  /** Whether the node that it expects to lead is owed more time because of those. */
  private boolean forbears() {
    return mistakes > 0
        && exitedTick == NEVER
        && ticks - heardTick < SILENCE_TICKS + MISTAKE_TICKS * ((1 << mistakes) - 1);
  }

  public void feltPulse(int node) {
    if (node == leader && exitedTick == NEVER && ticks - heardTick < LONGEST_BUSY_TICKS) {
      patienceTicks = Math.max(patienceTicks, SILENCE_TICKS + jitterTicks);
      loyalUntilTick = ticks + LOYAL_TICKS;
    }
  }

  /**
   * The leader's process seems to have exited. All its followers learn that together, so they stand
   * in turns, a tick apart, beginning at once with the member that is listed after it. A false
   * alarm deposes nobody unless a majority has it, since the others refuse the straw poll.
   */
  public void leaderExited() {
    exitedTick = ticks;
    loyalUntilTick = ticks;
    consensus.endLoyalty();
    List<Integer> members = replica.members().nodes();
    int turn =
        Math.floorMod(members.indexOf(peers.self()) - members.indexOf(leader) - 1, members.size());
    patienceTicks = Math.min(patienceTicks, syncer.shortOfDisk() ? SILENCE_TICKS : turn + 1);
    if (earlyPoll != null && ticks - earlyPoll.tick() < RETRY_TICKS) {
      consider(earlyPoll.candidate(), earlyPoll.request());
    }
    if (patienceTicks <= 1 && mayStand()) {
      poll();
    }
  }

  /** Whether entries from this node must be ignored, since they would pass for a sign of life. */
  public boolean hasJustExited(int node) {
    return node == leader && ticks - exitedTick < STRAGGLING_TICKS;
  }

  private void expect(int node) {
    leader = node;
    exitedTick = NEVER;
    heardTick = ticks;
  }

  public void tick() {
    ticks++;
    if (mistakes > 0 && ticks - mistakesChangedTick >= forgetMistakeTicks()) {
      mistakes--;
      mistakesChangedTick = ticks;
    }
    if (!mayStand() || forbears()) {
      patienceTicks = Math.max(patienceTicks - 1, jitterTicks);
      heldBackTicks += recovery.isHeldUpByOtherSites() && holdsBack() ? 1 : 0;
    } else if (holdsBack()) {
      heldBackTicks++;
    } else if (--patienceTicks <= 0) {
      poll();
    }
  }

  private int forgetMistakeTicks() {
    boolean isLarge = replica.members().size() >= LARGE_SITE_NODES;
    return isLarge && mistakes == 1 ? FORGET_LAST_MISTAKE_TICKS : FORGET_MISTAKE_TICKS;
  }

  private void poll() {
    awaitOutcome();
    polledTick = ticks;
    backers.clear();
    consensus.campaign();
    peers.sendAll(replica.members().nodes(), consensus.voteRequest(Poll.PRE_VOTE, recovery.run()));
  }

  /**
   * After an outage the roll call ends when the last node is back, and that one knows it first. But
   * it is the slowest, and the others have had the wait in which to compile their code. The time
   * for which the roll call waited for another site's word counts towards this.
   */
  private boolean holdsBack() {
    return leader == ReplicatedLog.NOBODY
        && heldBackTicks < COLD_TICKS - ticks / WAIT_PER_COLD_TICK
        && !replica.last().equals(Position.ORIGIN)
        && replica.members().size() > 1;
  }

  public void consider(int candidate, RequestVote voteRequest) {
    if (voteRequest.poll() == Poll.RECOUNT) {
      boolean remembered = replica.hardState().equals(new HardState(voteRequest.term(), candidate));
      peers.send(
          candidate,
          new Vote(
              Poll.RECOUNT,
              replica.term(),
              voteRequest.run(),
              remembered,
              recovery.run(),
              replica.runs()));
      return;
    }
    if (voteRequest.poll() == Poll.PRE_VOTE) {
      earlyPoll = new EarlyPoll(candidate, voteRequest, ticks);
    }
    if (!recovery.mayVoteFor(voteRequest.last()) || ignores(candidate, voteRequest)) {
      return;
    }
    Vote vote = consensus.consider(candidate, voteRequest, recovery.run());
    if (voteRequest.poll() == Poll.PRE_VOTE) {
      peers.send(candidate, vote);
    } else {
      syncer.onceSynced(() -> peers.send(candidate, vote));
      if (vote.granted()) {
        expect(candidate);
      }
    }
    if (vote.granted()) {
      polledTick = NEVER;
      awaitOutcome();
    } else if (voteRequest.poll() == Poll.PRE_VOTE && hadTheLastTurn(voteRequest.last())) {
      poll();
    }
  }

  /**
   * Whether the leader is gone, and the other follower lacks just its last entry, as one of two
   * that take turns does. Only this one can win, so it need not wait for its own time to stand.
   */
  private boolean hadTheLastTurn(Position candidatesLast) {
    return replica.members().size() == 3
        && replica.last().equals(new Position(replica.term(), candidatesLast.index() + 1))
        && (exitedTick != NEVER || ticks - heardTick >= SILENCE_TICKS)
        && leader != ReplicatedLog.NOBODY
        && leader != peers.self()
        && polledTick < heardTick
        && mayStand()
        && !syncer.shortOfDisk();
  }

  /** Two that poll at once would split the vote, so the one with the higher number gives way. */
  private boolean ignores(int candidate, RequestVote voteRequest) {
    boolean outranked =
        ticks - polledTick <= 1
            && candidate > peers.self()
            && voteRequest.last().equals(replica.last());
    return voteRequest.poll() == Poll.PRE_VOTE
        && (outranked || ticks < loyalUntilTick || forbears());
  }

  public void count(int voter, Vote vote) {
    if (vote.run() != recovery.run()
        || !mayStand()
        || replica.runs().supersedes(voter, vote.votersRun())) {
      return;
    }
    if (vote.granted() && vote.poll() != Poll.PRE_VOTE) {
      backers.putIfAbsent(voter, vote.votersRun());
    }
    if (!consensus.isLeader() && anyBackerIsSuperseded()) {
      backers.clear();
      consensus.standDown(replica.term()); // MicroRaft cannot take a vote back.
    } else if (vote.poll() == Poll.PRE_VOTE
        && !vote.granted()
        && vote.term() > replica.term() + 1) {
      // MicroRaft learns no term from a straw poll, so the best log could be refused for ever.
      consensus.standDown(vote.term());
    } else if (needsRecount(vote)) {
      List<Integer> voters = recount.add(voter);
      peers.sendAll(voters, new RequestVote(Poll.RECOUNT, vote.term(), vote.run(), replica.last()));
    } else if (replacesOwnVote(voter, vote)) {
      substitute = voter;
    } else if ((vote.poll() != Poll.PRE_VOTE || polledTick != NEVER)
        && consensus.count(voter, vote)) {
      stand(Poll.ELECTION);
    }
  }

  private boolean replacesOwnVote(int voter, Vote vote) {
    return ownVoteIsUnsaved
        && vote.granted()
        && vote.poll() != Poll.PRE_VOTE
        && vote.term() == replica.term()
        && (substitute == ReplicatedLog.NOBODY || substitute == voter);
  }

  private boolean anyBackerIsSuperseded() {
    return backers.entrySet().stream()
        .anyMatch(backer -> replica.runs().supersedes(backer.getKey(), backer.getValue()));
  }

  private boolean needsRecount(Vote vote) {
    return vote.granted()
        && (vote.poll() == Poll.ELECTION || vote.poll() == Poll.SUCCESSION)
        && recount.isNeededIn(vote.term());
  }

  public void takeOver(int leader, TimeoutNow takeOver) {
    if (mayStand() && consensus.takeOver(leader, takeOver)) {
      stand(Poll.SUCCESSION);
    }
  }

  private boolean mayStand() {
    return recovery.proven() && replica.members().contains(peers.self());
  }

  /** A node with a full disk must be able to stand, since it alone may have the newest log. */
  private void stand(Poll poll) {
    RequestVote voteRequest = consensus.voteRequest(poll, recovery.run());
    backers.clear();
    awaitOutcome();
    syncer.flush();
    ownVoteIsUnsaved = syncer.cannotWrite();
    substitute = ReplicatedLog.NOBODY;
    recount =
        new VoteCount(
            voteRequest.term(), replica.members().majority() - (ownVoteIsUnsaved ? 0 : 1));
    Runnable ask = () -> peers.sendAll(replica.members().nodes(), voteRequest);
    if (ownVoteIsUnsaved) {
      ask.run();
    } else {
      syncer.onceSynced(ask);
    }
  }

  /**
   * Each term that ends without a leader doubles the wait, since the disks of others may be slow.
   */
  private void awaitOutcome() {
    if (lastLeadersTerm == 0) {
      lastLeadersTerm = replica.term();
    }
    int doublings = Math.clamp(replica.term() - lastLeadersTerm - 1L, 0, MAX_DOUBLINGS);
    jitterTicks = random.nextInt(JITTER_TICKS);
    int syncTicks = Math.clamp(syncer.slownessNanos() / RaftLog.TICK_NANOS, 0, LONGEST_SYNC_TICKS);
    int waitTicks = ((RETRY_TICKS + jitterTicks) << doublings) + SYNCS_PER_ELECTION * syncTicks;
    patienceTicks = Math.max(patienceTicks, waitTicks);
  }
}
