package dev.escrow.node.dedup;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Chooses the nodes that hold each slot's index, by rendezvous hashing: each slot ranks the site's
 * members, and the first three are its <i>home</i> nodes.
 *
 * <p>The replicas are the first three that are not <i>away</i>, which a node is once it has been
 * silent, or has left a poll or survey unanswered, for 10 s. The best node that can report now is
 * always a replica too. So an old replica serves until a new one has caught up, and a rebuild
 * starts at once if all three fail.
 */
final class ReplicaChoice {
  static final int REPLICAS = 3;

  /** A node that restarts within this time is not replaced. */
  static final long AWAY_NANOS = SECONDS.toNanos(10);

  private final long[] heardNanos = new long[Long.SIZE];

  /** For each slot, the nodes that had reached the logged watermarks when they last answered. */
  private final long[] caughtUp;

  /** For each slot, the nodes that had no room when they last answered, and since when. */
  private final long[] withoutRoom;

  private final long[][] filledNanos;

  /** The nodes that owe an answer, and since when. One that is catching up gives none. */
  private long asked;

  private final long[] askedNanos = new long[Long.SIZE];

  private final long[] replicas;
  private List<Integer> members = List.of();
  private long heard;
  private long present;

  ReplicaChoice(int slots, long nowNanos) {
    caughtUp = new long[slots];
    replicas = new long[slots];
    Arrays.fill(heardNanos, nowNanos);
    withoutRoom = new long[slots];
    filledNanos = new long[slots][Long.SIZE];
  }

  /**
   * @param inTouch the nodes that have answered the leader lately, a bit each
   */
  void update(List<Integer> latestMembers, long inTouch, long nowNanos) {
    members = latestMembers;
    heard = 0;
    for (int node : members) {
      heardNanos[node] = Bits.has(inTouch, node) ? nowNanos : heardNanos[node];
      heard |= nowNanos - heardNanos[node] < AWAY_NANOS ? 1L << node : 0;
    }
    present = heard & ~lasting(asked, askedNanos, nowNanos);
    for (int slot = 0; slot < replicas.length; slot++) {
      long able = inTouch & present & ~full(slot, nowNanos);
      long proven = able & caughtUp[slot];
      long best = first(slot, 1, proven != 0 ? proven : able);
      replicas[slot] = first(slot, REPLICAS, present) | best;
    }
  }

  /**
   * @param current whether the replica's cursors have reached the logged watermarks
   */
  void onStatus(int slot, int node, boolean current, boolean hasRoom, long nowNanos) {
    caughtUp[slot] = current ? caughtUp[slot] | 1L << node : caughtUp[slot] & ~(1L << node);
    asked &= ~(1L << node);
    if (hasRoom) {
      withoutRoom[slot] &= ~(1L << node);
    } else if (!Bits.has(withoutRoom[slot], node)) {
      withoutRoom[slot] |= 1L << node;
      filledNanos[slot][node] = nowNanos;
    }
  }

  /**
   * Returns the nodes to survey at this poll, and expects answers from them and the replicas.
   *
   * @param recovering whether some replica has just asked for this site's sources
   */
  long beginPoll(int slot, boolean recovering, long nowNanos) {
    boolean all = recovering || (replicas[slot] & caughtUp[slot]) == 0;
    long surveyed = heard & ~(all ? replicas[slot] : present);
    for (int node : Bits.of((surveyed | replicas[slot]) & ~asked)) {
      asked |= 1L << node;
      askedNanos[node] = nowNanos;
    }
    return surveyed;
  }

  long replicas(int slot) {
    return replicas[slot];
  }

  /** The slot's replicas that have taken no records for 10 s. */
  long full(int slot, long nowNanos) {
    return lasting(replicas[slot] & withoutRoom[slot], filledNanos[slot], nowNanos);
  }

  /** Those of the nodes whose condition began at least 10 s ago. */
  private static long lasting(long nodes, long[] sinceNanos, long nowNanos) {
    long lasting = 0;
    for (int node : Bits.of(nodes)) {
      lasting |= nowNanos - sinceNanos[node] >= AWAY_NANOS ? 1L << node : 0;
    }
    return lasting;
  }

  /** The members that have not been silent for long. */
  long heard() {
    return heard;
  }

  /** The members that are not away. Any of them may have been a replica, so recovery reads all. */
  long present() {
    return present;
  }

  /**
   * The home nodes that recovery must wait for. It does without a minority of them, as a log does,
   * so that a record which two of the three have stored is always found.
   */
  long missingForRecovery(int slot) {
    long home = home(slot, members);
    long away = home & ~present;
    return 2 * Long.bitCount(away) < Long.bitCount(home) ? 0 : away;
  }

  /** The slot's home nodes among these members, a bit each. */
  static long home(int slot, List<Integer> members) {
    return first(members, slot, REPLICAS, -1L);
  }

  private long first(int slot, int count, long among) {
    return first(members, slot, count, among);
  }

  private static long first(List<Integer> members, int slot, int count, long among) {
    return members.stream()
        .filter(node -> Bits.has(among, node))
        .sorted(ranking(slot))
        .limit(count)
        .mapToLong(node -> 1L << node)
        .sum();
  }

  /** The order in which the slot prefers a site's nodes. */
  static Comparator<Integer> ranking(int slot) {
    return comparingLong(node -> new SplittableRandom(slot * 64L + node).nextLong());
  }
}
