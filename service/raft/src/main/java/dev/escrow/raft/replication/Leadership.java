package dev.escrow.raft.replication;

import dev.escrow.host.Loop;
import dev.escrow.raft.consensus.Consensus;
import dev.escrow.raft.model.Content;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Listing;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.recovery.Vouching;
import dev.escrow.raft.replication.Followers.Follower;
import dev.escrow.raft.wal.Syncer;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Message.AppendResponse;
import dev.escrow.raft.wire.Message.Behind;
import dev.escrow.raft.wire.Message.Footing;
import dev.escrow.raft.wire.Message.TimeoutNow;
import dev.escrow.raft.wire.Peers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term as leader: feeds the followers, counts what they have synced, lets restarted nodes
 * rejoin, changes the members and hands over.
 */
public final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  private static final int REJOIN_EVERY_TICKS = 10;
  private static final int BACKED_TICKS = 6;
  private static final int NEAR_TICKS = 8;

  /** Until a new leader has heard its followers, it would send all who are behind to the first. */
  private static final int ACQUAINTED_TICKS = 8;

  /** After an outage, the callers that were turned away come back within about this time. */
  private static final int RUSH_TICKS = 160;

  /** A node that was up until the outage lacks fewer entries than this, which are soon copied. */
  private static final int FEW_ENTRIES = 64;

  /** A new leader keeps its place for 5 s, however slow its machine, except after an outage. */
  private static final int SETTLED_TICKS = 200;

  /** A change of leader delays some callers, which is allowed only in a fault's first second. */
  private static final int PROMPT_TICKS = 24;

  /** A site that has made two mistakes sits out any shorter pause, so pauses cause no third. */
  private static final long ABSENT_NANOS = 750_000_000;

  /** After this long unable to commit it allows a roll call, and after twice that it goes. */
  private static final int STALLED_TICKS = 40;

  public static final int HAND_OVER_TICKS = 20;

  private final Peers peers;
  private final Replica replica;
  private final Syncer syncer;
  private final Consensus consensus;
  private final Vouching vouching;
  private final Loop loop;
  private final StateMachine machine;
  private final Followers followers;
  private final Roles roles;
  private final FanOut fanOut;
  private final Turns turns;
  private final Resends resends;
  private final Stragglers stragglers;
  private final Position opening;
  private final boolean afterOutage;
  private Listing file = Listing.NONE;

  /** A log that reaches this far holds the present goal. */
  private long goalIndex;

  /** The other sites that may not have heard of that goal. */
  private List<Integer> unaware = List.of();

  /** Since when the next change of members has waited for them, if it has. */
  private long heldUpSinceTick = Long.MAX_VALUE;

  /** What was committed at each of the last few ticks. */
  private final long[] recentCommits = new long[NEAR_TICKS];

  private long tickedNanos;
  private long wokeNanos;
  private int turn;
  private int slowDiskTicks;
  private int stalledTicks;
  private int openingTicks;
  private int handOverTicksLeft;
  private long nextHandOverTick;
  private long nextUrgeTick;
  private int successor = ReplicatedLog.NOBODY;

  public Leadership(
      Peers peers,
      Replica replica,
      Syncer syncer,
      Consensus consensus,
      Vouching vouching,
      Loop loop,
      OwnMachine own,
      StateMachine machine,
      Members earlierFronts,
      boolean afterOutage) {
    this.peers = peers;
    this.replica = replica;
    this.syncer = syncer;
    this.consensus = consensus;
    this.vouching = vouching;
    this.afterOutage = afterOutage;
    this.loop = loop;
    this.machine = machine;
    turn = loop.random().nextInt();
    tickedNanos = loop.nanos();
    wokeNanos = tickedNanos - ABSENT_NANOS;
    followers = new Followers(peers.self(), replica);
    roles = new Roles(replica, followers, own, machine, earlierFronts);
    fanOut = new FanOut(peers, replica, followers, roles, own, machine);
    turns = new Turns(peers, replica, followers, loop, machine);
    resends = new Resends(peers, consensus, followers, roles, fanOut, this::inSlices);
    stragglers = new Stragglers(peers, followers, roles, fanOut, machine);
    opening = replica.last();
    goalIndex = opening.index();
    Arrays.fill(recentCommits, replica.committed().index());
    peers.pulseWhileBusy(replica.members().nodes());
    sendTail();
  }

  /** Returns the node that it has called on to take over, or nobody. */
  public int end() {
    peers.pulseWhileBusy(List.of());
    turns.end();
    return handOverTicksLeft > 0 ? successor : ReplicatedLog.NOBODY;
  }

  /** Directly is surer, since nothing is known of the relays yet. But it must not take all day. */
  private void sendTail() {
    var tail = new EntryBatch(replica.committed(), List.copyOf(replica.tail()));
    List<Integer> nodes = replica.members().nodes();
    if (tail.bytes() * nodes.size() <= Resends.BYTES_PER_TICK) {
      send(nodes, tail);
    } else {
      send(nodes, EntryBatch.emptyAfter(replica.committed()));
      inSlices(tail, append -> fanOut.send(append, committedAMomentAgo()));
    }
  }

  public int term() {
    return opening.term();
  }

  /** Whether every entry of earlier terms has been applied. */
  public boolean established() {
    return replica.committed().index() >= opening.index();
  }

  /** How long a majority took to sync the first entry of this term. */
  public int openingTicks() {
    return openingTicks;
  }

  /**
   * Whether it has lately been frozen or out of reach, so that the site was right to replace it.
   */
  public boolean wasAbsent() {
    return followers.deserted()
        || stalled()
        || loop.nanos() - tickedNanos >= ABSENT_NANOS
        || loop.nanos() - wokeNanos < ABSENT_NANOS;
  }

  /** Whether it has for a while been unable to commit, though another leader might be able to. */
  public boolean stalled() {
    return stalledTicks >= STALLED_TICKS;
  }

  public boolean backed() {
    return followers.backedWithin(BACKED_TICKS);
  }

  public List<Integer> followersInTouch() {
    return followers.members(followers::heardLately);
  }

  public boolean grantLeave(int node) {
    return followers.grantLeave(node) && established();
  }

  public int majorityOverdueTicks() {
    int ticks = 0;
    // The answers to the latest heartbeat may still be on their way.
    while (ticks < BACKED_TICKS && !followers.backedWithin(ticks + 2)) {
      ticks++;
    }
    return ticks;
  }

  public boolean paused() {
    return handOverTicksLeft > 0
        || followers.deserted()
        || syncer.congested()
        || replica.lastIndex() - replica.committed().index() >= Consensus.MAX_UNCOMMITTED;
  }

  public DiskSpace majoritySpace() {
    return followers.majoritySpace(syncer.space());
  }

  public List<byte[]> summaries(byte[] own) {
    return replica.members().nodes().stream()
        .map(node -> node == peers.self() ? own : followers.get(node).summary)
        .toList();
  }

  public void want(Listing listing) {
    file = listing;
  }

  public void propose(Content content) {
    propose(content, /* inTurns= */ false);
  }

  /** See {@link ReplicatedLog#appendInTurns}. */
  public void propose(Content content, boolean inTurns) {
    Append append = consensus.propose(content);
    if (!turns.send(append, inTurns)) {
      fanOut.send(append, committedAMomentAgo());
    }
    syncer.flushSoon(); // The followers' way is longer, so their messages leave first.
  }

  public void hear(int node, AppendResponse response) {
    boolean superseded = replica.runs().supersedes(node, response.run());
    if (superseded || !response.runs().equals(CrashVector.NONE)) {
      tellRuns(node);
    }
    if (superseded) {
      return;
    }
    Follower follower = followers.hear(node, response);
    if (response.footing() != Footing.ADRIFT) {
      follower.footing = response.footing();
      follower.awaitsResend = false;
    } else if (followers.now() >= follower.nextResendTick && !follower.awaitsResend) {
      rescue(node, follower);
    }
    if (response.syncedIndex() > replica.committed().index()) {
      countAcknowledgements();
    }
    if (!follower.counts && near(node) && followers.now() >= follower.nextRejoinTick) {
      offerRejoin(node, follower);
    }
  }

  /** Whether a follower has more of this term, or knows of more commits in it, than its leader. */
  public boolean hasForgotten(AppendResponse response) {
    return response.counts()
        && (response.syncedIndex() > replica.lastIndex()
            || response.commitIndex() > Math.max(consensus.commitIndex(), opening.index()));
  }

  /**
   * A leader that has forgotten may have used these entries' positions before, for others that no
   * log could tell from them. No commit that it remembers rests on its own copy of them.
   */
  public void withdrawOpenEntries() {
    LOG.warn("Giving up the lead of term {}, since a follower remembers more of it", term());
    turns.end();
    replica.truncateFrom(Math.max(consensus.commitIndex(), opening.index()) + 1);
  }

  public void tellRuns(int node) {
    peers.send(node, new Message.Known(term(), replica.runs()));
  }

  /**
   * MicroRaft would commit on half of an even group, on the word of unproven nodes, and before the
   * leader's own sync. So it hears of nothing beyond what a true majority has synced.
   */
  public void countAcknowledgements() {
    long majorityIndex = followers.majorityIndex();
    if (majorityIndex > replica.committed().index()) {
      turns.committed(majorityIndex);
      consensus.acknowledge(node -> Math.min(followers.countedIndex(node), majorityIndex));
    }
  }

  /**
   * A leader that has fallen silent speaks to a candidate, since it can evidently hear that one.
   */
  public void hearCandidate(int node) {
    if (followers.deserted()) {
      send(List.of(node), EntryBatch.emptyAfter(replica.last()));
    } else {
      greet(node);
    }
  }

  /** Lets a node that was removed, and does not know it, find out. */
  public void greet(int node) {
    if (!replica.members().contains(node)) {
      send(List.of(node), EntryBatch.emptyAfter(replica.last()));
    }
  }

  public void tick() {
    if (loop.nanos() - tickedNanos >= ABSENT_NANOS) {
      wokeNanos = loop.nanos();
    }
    tickedNanos = loop.nanos();
    peers.pulseWhileBusy(replica.members().nodes());
    watchOwnDisk();
    openingTicks += established() ? 0 : 1;
    followers.tick();
    roles.chooseFronts();
    resends.renewAllowance();
    recentCommits[(int) (followers.now() % NEAR_TICKS)] = replica.committed().index();
    stalledTicks =
        Math.max(0, stalledTicks + (followers.mightFollowAnother(syncer.congested()) ? 1 : -2));
    if (followers.longDeserted() || stalledTicks >= 2 * STALLED_TICKS) {
      LOG.info("Giving up the lead of term {}, since no majority follows", term());
      consensus.standDown(term());
      return;
    }
    if (followers.deserted()) {
      return; // Followers that hear it but cannot answer must be free to elect another.
    }
    resends.sendShared();
    Members audience = replica.members().and(replica.membership().goal()).and(file.wanted());
    fanOut.heartbeat(
        turns.needingHeartbeats(audience.nodes()), term(), loop.nanos(), committedAMomentAgo());
    if (followers.now() % Following.PROBE_EVERY_TICKS == 0) {
      peers.sendAll(followers.members(node -> !followers.heardLately(node)), new Message.Probe());
    }
    if (handOverTicksLeft > 0) {
      if (--handOverTicksLeft == 0 && successor != ReplicatedLog.NOBODY) {
        followers.get(successor).failedHandOvers++;
      }
      urgeSuccessor();
    } else if (syncer.congested() || slowDiskTicks >= PROMPT_TICKS) {
      tryHandOver("this node's disk is slow or full");
    } else if (followers.now() >= nextHandOverTick && roles.isBlockedAlone()) {
      tryHandOver("this node's writes keep stalling");
    } else if (followers.now() >= nextHandOverTick && roles.isStarvedAlone()) {
      tryHandOver("this node is kept from its processor");
    } else if (established()
        && !paused()
        && replica.membership().equals(replica.committedMembership())) {
      changeMembers();
      handOverToFasterMachine();
    }
  }

  /** See {@link ReplicatedLog#leaderIsBusy}. */
  public boolean isBusy() {
    return fanOut.leaderIsBusy();
  }

  /** See {@link ReplicatedLog#takesTurns}. */
  public boolean takesTurns() {
    return turns.areOn();
  }

  public Members fronts() {
    return roles.fronts();
  }

  /** It waits until the site is at rest from its election, and from any change of members. */
  private void handOverToFasterMachine() {
    boolean isCold = isAheadOfTheRush();
    if ((followers.now() >= SETTLED_TICKS || isCold)
        && handOverTicksLeft == 0
        && replica.members().equals(replica.membership().goal())
        && roles.hasFasterLeader(committedAMomentAgo(), isCold)) {
      tryHandOver("another machine is faster");
    }
  }

  /**
   * After an outage the longest log wins, on any machine, just as callers' saved-up retries need
   * the fastest. All nodes are equally cold then, so a hand-over costs least at once. A successor
   * would not hold copies back, so no node may be in need of one.
   */
  private boolean isAheadOfTheRush() {
    return afterOutage
        && followers.now() < PROMPT_TICKS
        && machine.hasTakenCalls()
        && followersInTouch().stream()
            .allMatch(node -> followers.healthy(node) && followers.get(node).machine.isMeasured());
  }

  /** Whatever the reason for a hand-over, the fastest machine spares the site a second one. */
  private int chooseSuccessor() {
    int fastest = roles.fastestSuccessor(committedAMomentAgo());
    return fastest != ReplicatedLog.NOBODY
        ? fastest
        : followers.successor(replica.membership().goal());
  }

  /** Stops taking entries for a while and calls on a successor, if there is one. */
  public boolean handOver() {
    if (followers.successor(replica.membership().goal()) == ReplicatedLog.NOBODY) {
      return false;
    }
    turns.release();
    handOverTicksLeft = HAND_OVER_TICKS;
    nextHandOverTick = followers.now() + 5L * HAND_OVER_TICKS;
    urgeSuccessor();
    return true;
  }

  /**
   * Once every entry is committed, so that no caller is left in doubt. One at a time, or two would
   * stand.
   */
  public void urgeSuccessor() {
    if (handOverTicksLeft == 0
        || followers.now() < nextUrgeTick
        || replica.committed().index() < replica.lastIndex()) {
      return;
    }
    successor = chooseSuccessor();
    if (successor != ReplicatedLog.NOBODY) {
      nextUrgeTick = followers.now() + 2;
      peers.send(successor, new TimeoutNow(term(), replica.last()));
    }
  }

  public Map<Integer, Long> lagByMember() {
    Map<Integer, Long> lags = new TreeMap<>();
    for (int node : replica.members().nodes()) {
      long synced = node == peers.self() ? replica.syncedIndex() : followers.get(node).syncedIndex;
      lags.put(node, replica.lastIndex() - synced);
    }
    return lags;
  }

  private void send(List<Integer> nodes, EntryBatch batch) {
    inSlices(batch, append -> peers.sendAll(nodes, append));
  }

  private void inSlices(EntryBatch batch, Consumer<Append> sender) {
    EntryBatch rest = batch;
    do {
      EntryBatch slice = rest.firstSlice();
      sender.accept(new Append(term(), replica.committed().index(), loop.nanos(), slice));
      rest = rest.after(slice.last().index());
    } while (!rest.isEmpty());
  }

  /** A follower's committed entries match ours, so there is no need to probe for where it is. */
  private void rescue(int node, Follower follower) {
    Footing before = follower.footing;
    follower.footing = Footing.ADRIFT;
    EntryBatch missing =
        replica.members().contains(node)
            ? consensus.entriesAfter(node, follower.commitIndex)
            : null;
    if (missing != null && stragglers.takesOn(missing) && isCommitting()) {
      stragglers.mend(node);
    } else if (missing != null && !shouldCopyInstead(node, missing)) {
      resends.request(node, missing, before);
    } else if ((established() || followers.now() >= ACQUAINTED_TICKS)
        && (!callersComeFirst() || lacksFewEntries(follower))) {
      peers.send(node, new Behind(sourceFor(follower)));
    }
  }

  /**
   * A node that has long been away copies from a follower, unless commits need it. Sending it many
   * entries at once would hold up the leader's callers.
   */
  private boolean shouldCopyInstead(int node, EntryBatch missing) {
    return missing.bytes() > Resends.BYTES_PER_TICK
        && !near(node)
        && established()
        && canCommit()
        && !callersComeFirst();
  }

  private boolean isCommitting() {
    return canCommit() && replica.committed().index() > committedAMomentAgo();
  }

  private boolean canCommit() {
    return 1 + followers.members(followers::healthy).size() >= replica.members().majority();
  }

  /**
   * Serving a copy takes a third of a small machine, which is needed for every commit and is still
   * cold. So copies sit out the rush, unless nothing can be committed without them.
   */
  private boolean callersComeFirst() {
    return afterOutage && followers.now() < RUSH_TICKS && canCommit();
  }

  /** Keeping such a node out would spare the site nothing, and leave it none to lose. */
  private boolean lacksFewEntries(Follower follower) {
    return follower.commitIndex > 0
        && replica.committed().index() - follower.commitIndex < FEW_ENTRIES;
  }

  /**
   * Commits wait for a node that serves many copies, so the sources take turns. The leader and its
   * relays, whose links are the busiest, are spared where possible.
   */
  private int sourceFor(Follower follower) {
    List<Integer> sources =
        followers.members(
            other ->
                followers.streaming(other)
                    && followers.get(other).commitIndex > follower.commitIndex);
    if (!sources.stream().allMatch(roles::relays)) {
      sources.removeIf(roles::relays);
    }
    int leastDuties = sources.stream().mapToInt(machine::dutiesOf).min().orElse(0);
    sources.removeIf(node -> machine.dutiesOf(node) > leastDuties);
    return sources.isEmpty() ? peers.self() : sources.get(Math.floorMod(++turn, sources.size()));
  }

  private void offerRejoin(int node, Follower follower) {
    if (established() && !paused()) {
      follower.nextRejoinTick = followers.now() + REJOIN_EVERY_TICKS;
      propose(new Content.Rejoin(replica.runs().with(node, follower.run)));
    }
  }

  /** Whether the node has all that was committed a moment ago. */
  private boolean near(int node) {
    return followers.heardLately(node) && followers.get(node).commitIndex >= committedAMomentAgo();
  }

  private long committedAMomentAgo() {
    return recentCommits[(int) ((followers.now() + 1) % NEAR_TICKS)];
  }

  /**
   * A disk is slow if it mostly lacks what a majority had a tick ago. Equally slow ones are not.
   */
  private void watchOwnDisk() {
    boolean lagging = replica.syncedIndex() < recentCommits[(int) (followers.now() % NEAR_TICKS)];
    slowDiskTicks = Math.clamp(slowDiskTicks + (lagging ? 1L : -1L), 0, 2 * PROMPT_TICKS);
  }

  private void tryHandOver(String why) {
    if (followers.now() >= nextHandOverTick && handOver()) {
      LOG.info("Handing over the lead of term {}, since {}", term(), why);
    }
  }

  /**
   * Takes one step towards the goal, and never one that leaves no healthy majority. A newcomer is
   * added once it is proven and near. Working members go only when all have come, and silent ones
   * only while more are left than the goal has. None goes before the state machine can do without
   * it. The leader leaves its own removal to a successor.
   */
  private void changeMembers() {
    Membership membership = replica.membership();
    Members members = membership.members();
    Members goal = mayAimAtWanted() ? file.wanted() : membership.goal();
    Listing taken = goal.equals(file.wanted()) && !displacesAMember() ? file : Listing.NONE;
    int listed = Math.max(membership.listed(), taken.listed());
    int returns = Math.max(membership.returns(), taken.returned().size());
    if (!goal.equals(membership.goal())
        || listed > membership.listed()
        || returns > membership.returns()
        || membership.leaving().size() > 0) {
      proposeChange(new Content.Goal(goal, listed, returns));
      return;
    }
    unaware =
        membership.isAnnounced() ? List.of() : vouching.announce(new Position(term(), goalIndex));
    if (!membership.isAnnounced() && unaware.isEmpty()) {
      proposeChange(new Content.Announced());
      return;
    }
    if (goal.equals(members)) {
      return;
    }
    Members newcomers = goal.where(node -> !members.contains(node));
    Members arrived =
        newcomers.where(node -> followers.get(node).counts && near(node) && machine.mayJoin(node));
    if (arrived.size() > 0 && tryChangeTo(members.with(arrived.nodes().getFirst()))) {
      return;
    }
    List<Integer> leavers =
        followers.members(node -> !goal.contains(node) && !followers.heardLately(node));
    if (leavers.isEmpty() && newcomers.size() == 0) {
      leavers = followers.members(node -> !goal.contains(node));
    }
    for (int node : leavers) {
      Members rest = members.without(node);
      if (rest.size() >= goal.size()
          && rest.where(followers::healthy).size() >= rest.majority()
          && machine.mayLeave(node)
          && tryChangeTo(rest)) {
        return;
      }
    }
    // A node that is taken back may refuse this leader as a stranger, so it waits for no newcomer.
    if (!goal.contains(peers.self()) && goal.contains(followers.successor(goal))) {
      tryHandOver("this node is to be removed");
    }
  }

  private boolean mayAimAtWanted() {
    Membership membership = replica.membership();
    Members wanted = file.wanted();
    return wanted.size() > 0
        && !wanted.equals(membership.goal())
        && !membership.isNewerThan(file)
        && membership.unrecordedReturns(file).size() == 0
        && !membership.isOutgrownBy(file)
        && !membership.isShrunkTooFarBy(file)
        && !displacesAMember();
  }

  private boolean displacesAMember() {
    return replica.membership().displacedBy(file).size() > 0;
  }

  private boolean tryChangeTo(Members next) {
    Members informed = next.where(node -> followers.countedIndex(node) >= goalIndex);
    if (!replica.membership().mayChangeTo(next, informed)) {
      heldUpSinceTick = Math.min(heldUpSinceTick, followers.now());
      return false;
    }
    proposeChange(new Content.Change(next));
    return true;
  }

  /** The other sites for which a change of members has waited for so long. */
  public List<Integer> sitesAwaitedFor(int ticks) {
    return followers.now() - ticks >= heldUpSinceTick ? unaware : List.of();
  }

  /**
   * What the {@link Applier} has put off goes first, while those who committed it are the members.
   * So do the runs, since a majority of later members may include none that saved them.
   */
  private void proposeChange(Content change) {
    heldUpSinceTick = Long.MAX_VALUE;
    replica.commitThrough(consensus.commitIndex());
    if (change instanceof Content.Change) {
      propose(new Content.Rejoin(replica.runs()));
    }
    propose(change);
    if (change instanceof Content.Goal) {
      goalIndex = replica.lastIndex();
    }
  }
}
