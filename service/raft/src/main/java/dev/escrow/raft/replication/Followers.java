package dev.escrow.raft.replication;

import dev.escrow.raft.election.Elections;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.MachineReport;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.wire.Message.AppendResponse;
import dev.escrow.raft.wire.Message.Footing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** What a leader knows of the site's other nodes, members or not, and what that adds up to. */
final class Followers {
  /** After this long without a majority, a leader falls silent so that it can be replaced. */
  private static final int DESERTED_TICKS = 2 * Elections.SILENCE_TICKS;

  /** It gives up only after this long, since its followers may all have stalled on one entry. */
  private static final int GIVE_UP_TICKS = 36;

  /** A node that asks for leave counts as damaged for this long. It asks every second. */
  private static final int DAMAGED_TICKS = 200;

  static final class Follower {
    long run;
    boolean counts;
    Footing footing = Footing.FOLLOWING;

    /** Unlike the footing, this does not assume that what was sent again has arrived. */
    Footing reported = Footing.FOLLOWING;

    DiskSpace space = DiskSpace.AMPLE;
    byte[] summary = {};
    MachineReport machine = MachineReport.UNKNOWN;
    long demotedTick = Long.MIN_VALUE / 2;
    long syncedIndex;
    long commitIndex;
    long heardTick;
    long countedTick;
    long backedTick = Long.MIN_VALUE / 2;
    long wantedLeaveTick = Long.MIN_VALUE / 2;
    long nextResendTick;

    /** When it last said that it had synced more. */
    long advancedTick;

    /** Until then it is sent new entries though it has a gap. See {@link Stragglers}. */
    long fedUntilTick;

    /** Whether it has reported a gap since its last resend had time to arrive. */
    boolean awaitsResend;

    long nextRejoinTick;

    /** When {@link Turns} last sent it entries. */
    long turnNanos;

    /** Relays may bring it the entries, and yet the call to take over may not reach it. */
    int failedHandOvers;
  }

  private final int self;
  private final Replica replica;
  private final List<Follower> byNumber = new ArrayList<>();
  private long now;

  Followers(int self, Replica replica) {
    this.self = self;
    this.replica = replica;
  }

  /** Ticks since the election. */
  long now() {
    return now;
  }

  void tick() {
    now++;
  }

  Follower get(int node) {
    while (byNumber.size() <= node) {
      byNumber.add(new Follower());
    }
    return byNumber.get(node);
  }

  Follower hear(int node, AppendResponse response) {
    Follower follower = get(node);
    if (follower.run != response.run()) {
      follower.run = response.run();
      follower.syncedIndex = 0;
      follower.nextResendTick = 0;
      follower.nextRejoinTick = 0;
    }
    follower.counts = response.counts();
    follower.reported = response.footing();
    if (response.syncedIndex() > follower.syncedIndex) {
      follower.advancedTick = now;
    }
    follower.syncedIndex = Math.max(follower.syncedIndex, response.syncedIndex());
    follower.commitIndex = response.commitIndex();
    follower.space = response.space();
    follower.summary = response.summary();
    follower.machine = response.machine();
    follower.heardTick = now;
    if (response.counts()) {
      follower.countedTick = now;
      if (response.caughtUp()) {
        follower.backedTick = now;
      }
    }
    return follower;
  }

  /** Whether it takes new entries as they come. */
  boolean streaming(int node) {
    return get(node).footing == Footing.FOLLOWING && heardLately(node);
  }

  /** Whether new entries are sent to it. The others get only heartbeats. */
  boolean isFed(int node) {
    return streaming(node) || (now < get(node).fedUntilTick && heardLately(node));
  }

  boolean heardLately(int node) {
    return now - get(node).heardTick < Elections.SILENCE_TICKS;
  }

  /** Whether it could help to commit the next entry. */
  boolean healthy(int node) {
    return node == self || (get(node).counts && streaming(node));
  }

  MachineReport.Condition condition(int node) {
    return get(node).machine.condition();
  }

  /** Notes that a node, which may be the leader, is damaged. Tells whether it can be spared. */
  boolean grantLeave(int node) {
    get(node).wantedLeaveTick = now;
    Members all = replica.members();
    return all.where(other -> healthy(other) && !damaged(other)).size() >= all.majority();
  }

  private boolean damaged(int node) {
    return now - get(node).wantedLeaveTick < DAMAGED_TICKS;
  }

  /** The members other than the leader that pass a test. */
  List<Integer> members(Predicate<Integer> test) {
    List<Integer> passed = new ArrayList<>(replica.members().size());
    for (Integer node : replica.members().nodes()) {
      if (node != self && test.test(node)) {
        passed.add(node);
      }
    }
    return passed;
  }

  /** How much of the log the node has synced, as far as that counts. */
  long countedIndex(int node) {
    if (node == self) {
      return replica.syncedIndex();
    }
    Follower follower = get(node);
    return follower.counts && !replica.runs().supersedes(node, follower.run)
        ? follower.syncedIndex
        : 0;
  }

  /** The last entry that more than half of the members have synced, or else the committed one. */
  long majorityIndex() {
    List<Integer> nodes = replica.members().nodes();
    int majority = replica.members().majority();
    long commitIndex = replica.committed().index();
    long[] ahead = new long[nodes.size()];
    int count = 0;
    for (int i = 0; i < nodes.size(); i++) {
      long index = countedIndex(nodes.get(i));
      if (index > commitIndex) {
        ahead[count++] = index;
      }
    }
    if (count < majority) {
      return commitIndex;
    }
    Arrays.sort(ahead, 0, count);
    return ahead[count - majority];
  }

  /**
   * A member's free space counts only if that member can help to commit. When too few can, the
   * answer is the worst level heard, so that a lack of nodes alone is not called a lack of space.
   */
  DiskSpace majoritySpace(DiskSpace own) {
    int[] counts = new int[DiskSpace.ALL.length];
    for (int node : replica.members().nodes()) {
      DiskSpace space = node == self ? own : get(node).space;
      if (healthy(node) || (heardLately(node) && !space.isBetterThan(DiskSpace.CRITICAL))) {
        counts[space.ordinal()]++;
      }
    }
    DiskSpace level = own;
    for (int i = 0, seen = 0; i < counts.length && seen < replica.members().majority(); i++) {
      seen += counts[i];
      level = counts[i] > 0 ? DiskSpace.ALL[i] : level;
    }
    return level;
  }

  /**
   * Whether too few take this leader's entries, though a majority might take another's. No leader
   * could use those that are busy, but the rest may only lack a way to this one, or an admission. A
   * leader that is busy itself makes no entries for any to take.
   */
  boolean mightFollowAnother(boolean leaderIsBusy) {
    int busy = members(node -> heardLately(node) && get(node).reported == Footing.BUSY).size();
    int taking = members(node -> healthy(node) && get(node).reported == Footing.FOLLOWING).size();
    Members all = replica.members();
    return leaderIsBusy
        ? all.size() - busy - 1 >= all.majority()
        : 1 + taking < all.majority() && all.size() - busy >= all.majority();
  }

  boolean deserted() {
    return !hasMajority(follower -> now - follower.countedTick < DESERTED_TICKS);
  }

  boolean longDeserted() {
    return !hasMajority(follower -> now - follower.countedTick < GIVE_UP_TICKS);
  }

  /** One that is still starting keeps its leader in place, but may be seconds from a commit. */
  boolean backedWithin(int ticks) {
    return hasMajority(follower -> now - follower.backedTick < ticks);
  }

  private boolean hasMajority(Predicate<Follower> test) {
    int passed = 1;
    for (int node : replica.members().nodes()) {
      passed += node != self && test.test(get(node)) ? 1 : 0;
    }
    return passed >= replica.members().majority();
  }

  /** A healthy member, or nobody: if possible a preferred one, untried, fit, and furthest on. */
  int successor(Members preferred) {
    return members(this::healthy).stream()
        .max(
            Comparator.comparing(preferred::contains)
                .thenComparingInt(node -> -get(node).failedHandOvers)
                .thenComparing(this::condition, Comparator.reverseOrder())
                .thenComparingLong(this::countedIndex))
        .orElse(ReplicatedLog.NOBODY);
  }
}
