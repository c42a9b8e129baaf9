package dev.escrow.node.dedup;

import static dev.escrow.ledger.model.ChargeRecord.ALL_RANGES;
import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.node.dedup.IndexLayout.Share;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Chooses the nodes that hold each slot's index, and the ranges that each of them holds.
 *
 * <p>A slice's replicas are the first three of its owners in the {@link IndexLayout} that are not
 * <i>away</i>, which a node is once it has been silent, or has left a poll or survey unanswered,
 * for 10 s. A slice with fewer borrows other nodes. If none of those can report a range now, the
 * best node that can is a replica too. So an old replica serves until a new one has caught up. If
 * no node can, and the slice's replicas are all silent, another node starts to rebuild it at once.
 * Members that are about to leave own no slice, so the others take their records over while they
 * are still there.
 */
final class ReplicaChoice {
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

  /** By slot and node, the ranges that it last said that it holds, or none if it has not said. */
  private final int[][] held;

  /** By slot and node, the ranges that it is to hold, or none if it is no replica. */
  private final int[][] assigned;

  /** For each slot, the replicas whose ranges a higher-ranking replica can report. */
  private final long[] backups;

  private final long[] replicas;
  private final IndexLayout[] layouts;
  private final IntSupplier usualLeader;
  private List<Integer> members = List.of();
  private List<Integer> owning = List.of();
  private long leaving;
  private long heard;
  private long present;

  ReplicaChoice(int slots, long nowNanos) {
    this(slots, () -> ReplicatedLog.NOBODY, nowNanos);
  }

  /**
   * @param usualLeader see {@link ReplicatedLog#usualLeader}. It follows from the members
   */
  ReplicaChoice(int slots, IntSupplier usualLeader, long nowNanos) {
    this.usualLeader = usualLeader;
    caughtUp = new long[slots];
    replicas = new long[slots];
    backups = new long[slots];
    held = new int[slots][Long.SIZE];
    assigned = new int[slots][Long.SIZE];
    layouts = new IndexLayout[slots];
    Arrays.setAll(layouts, slot -> IndexLayout.of(slot, members));
    Arrays.fill(heardNanos, nowNanos);
    withoutRoom = new long[slots];
    filledNanos = new long[slots][Long.SIZE];
  }

  /**
   * @param latestOwning see {@link IndexLayout#owning}
   * @param inTouch the nodes that have answered the leader lately, a bit each
   */
  void update(
      List<Integer> latestMembers, List<Integer> latestOwning, long inTouch, long nowNanos) {
    if (!members.equals(latestMembers) || !owning.equals(latestOwning)) {
      members = latestMembers;
      owning = latestOwning;
      leaving =
          members.stream()
              .filter(node -> !owning.contains(node))
              .mapToLong(node -> 1L << node)
              .sum();
      Arrays.setAll(layouts, slot -> IndexLayout.of(slot, members, owning, usualLeader.getAsInt()));
    }
    heard = 0;
    for (int node : members) {
      heardNanos[node] = Bits.has(inTouch, node) ? nowNanos : heardNanos[node];
      heard |= nowNanos - heardNanos[node] < AWAY_NANOS ? 1L << node : 0;
    }
    present = heard & ~lasting(asked, askedNanos, nowNanos);
    for (int slot = 0; slot < replicas.length; slot++) {
      choose(slot, inTouch & present & ~full(slot, nowNanos));
    }
  }

  /**
   * @param able the nodes that can take records now
   */
  private void choose(int slot, long able) {
    Arrays.fill(assigned[slot], 0);
    replicas[slot] = 0;
    for (Share share : layouts[slot].shares()) {
      for (int node : Bits.of(share.firstOwners(present))) {
        assign(slot, node, share.ranges());
      }
    }
    evenOut(slot);
    long proven = able & caughtUp[slot];
    keepReporters(slot, proven & ~replicas[slot], proven);
    keepReporters(slot, proven, proven);
    for (Share share : layouts[slot].shares()) {
      if (holders(slot, share.ranges(), able & ~leaving) == 0) {
        startRebuild(slot, share, able);
      }
    }
    chooseBackups(slot, proven);
  }

  /**
   * Gives each slice that has too few owners left a node that is no replica, or else one of a slice
   * that has two more.
   */
  private void evenOut(int slot) {
    Comparator<Share> byCopies = Comparator.comparingInt(share -> copies(slot, share));
    while (true) {
      Share poorest = Collections.min(layouts[slot].shares(), byCopies);
      Share richest = Collections.max(layouts[slot].shares(), byCopies);
      long candidates = present & ~leaving & ~replicas[slot];
      if (candidates == 0 && copies(slot, richest) > copies(slot, poorest) + 1) {
        candidates = holders(slot, richest.ranges(), -1L);
      }
      if (candidates == 0 || copies(slot, poorest) >= IndexLayout.REPLICAS) {
        return;
      }
      long among = candidates;
      layouts[slot].ranking().stream()
          .filter(node -> Bits.has(among, node))
          .min(
              comparing(
                  node -> held[slot][node] != poorest.ranges())) // One that has begun goes on.
          .ifPresent(node -> assign(slot, node, poorest.ranges()));
    }
  }

  private int copies(int slot, Share share) {
    return Long.bitCount(holders(slot, share.ranges(), -1L));
  }

  private void chooseBackups(int slot, long proven) {
    long first = 0;
    for (int node : layouts[slot].ranking()) {
      if (Bits.has(proven, node)
          && !Ranges.include(reportedBy(slot, first), assigned[slot][node])) {
        first |= 1L << node;
      }
    }
    int reported = reportedBy(slot, first);
    backups[slot] = 0;
    for (int node : Bits.of(replicas[slot] & ~first)) {
      backups[slot] |= Ranges.include(reported, assigned[slot][node]) ? 1L << node : 0;
    }
  }

  private void assign(int slot, int node, int ranges) {
    assigned[slot][node] = ranges;
    replicas[slot] |= 1L << node;
  }

  /** Lets the candidates keep those of their ranges that no proven replica can report. */
  private void keepReporters(int slot, long candidates, long proven) {
    int unreported = ALL_RANGES & ~reportedBy(slot, proven);
    for (int node : layouts[slot].ranking()) {
      int ranges = held[slot][node];
      if (Bits.has(candidates, node) && (ranges & unreported) != 0) {
        assign(slot, node, ranges & (unreported | assigned[slot][node]));
        unreported &= ~ranges;
      }
    }
  }

  /** The ranges that these nodes are to hold, but for those that must fetch theirs afresh. */
  private int reportedBy(int slot, long nodes) {
    int ranges = 0;
    for (int node : Bits.of(nodes & replicas[slot])) {
      ranges |= Ranges.include(held[slot][node], assigned[slot][node]) ? assigned[slot][node] : 0;
    }
    return ranges;
  }

  /** Those of the nodes that are to hold all of these ranges. */
  private long holders(int slot, int ranges, long nodes) {
    long holders = 0;
    for (int node : Bits.of(nodes & replicas[slot])) {
      holders |= Ranges.include(assigned[slot][node], ranges) ? 1L << node : 0;
    }
    return holders;
  }

  /**
   * Gives the slice to a node that is no replica, and best to one of its owners. Failing that, it
   * borrows a replica whose ranges another can report.
   */
  private void startRebuild(int slot, Share share, long able) {
    List<Integer> ranking = layouts[slot].ranking();
    long proven = able & caughtUp[slot];
    Stream<Integer> spare =
        Stream.concat(share.owners().stream(), ranking.stream())
            .filter(node -> !Bits.has(replicas[slot], node));
    Stream<Integer> borrowed =
        ranking.reversed().stream()
            .filter(
                node ->
                    Ranges.include(reportedBy(slot, proven & ~(1L << node)), assigned[slot][node]));
    Stream.concat(spare, borrowed)
        .filter(node -> Bits.has(able & ~leaving, node))
        .min(comparing(node -> held[slot][node] != share.ranges())) // One that has begun goes on.
        .ifPresent(node -> assign(slot, node, share.ranges()));
  }

  /**
   * @param current whether the replica's cursors have reached its ranges' logged watermarks
   */
  void onStatus(int slot, int node, int ranges, boolean current, boolean hasRoom, long nowNanos) {
    held[slot][node] = ranges;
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
    boolean all = recovering || reportedBy(slot, caughtUp[slot]) != ALL_RANGES;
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

  /**
   * The ranges to name in the replica's poll. A node that has not said what it holds gets none,
   * since it may be the only one that can report its present ranges.
   */
  int rangesToPoll(int slot, int node) {
    return held[slot][node] == 0 ? 0 : assigned[slot][node];
  }

  /** The ranges of a batch that the node needs, which are all until it has said what it holds. */
  int rangesToSend(int slot, int node) {
    if (held[slot][node] == 0) {
      return ALL_RANGES;
    }
    return Bits.has(replicas[slot], node) ? assigned[slot][node] : held[slot][node];
  }

  List<Share> shares(int slot) {
    return layouts[slot].shares();
  }

  /**
   * The replicas that will stay and are to hold the slice, now or once they have stopped reporting.
   */
  long keepers(int slot, Share share) {
    return share.firstOwners(present) | holders(slot, share.ranges(), ~leaving);
  }

  /** Whether the site has been divided among exactly these members. */
  boolean isDividedAmong(List<Integer> nodes) {
    return owning.equals(nodes);
  }

  /** Whether the node had room, and had reached the logged watermarks, when it last answered. */
  boolean keepsUp(int slot, int node) {
    return Bits.has(caughtUp[slot] & ~withoutRoom[slot], node);
  }

  boolean isBackup(int slot, int node) {
    return Bits.has(backups[slot], node);
  }

  boolean isSliced() {
    return layouts[0].shares().size() > 1;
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

  /** The members that are away, a bit each. */
  long away() {
    return members.stream().mapToLong(node -> 1L << node).sum() & ~present;
  }

  /** The members that are not away. Any of them may have been a replica, so recovery reads all. */
  long present() {
    return present;
  }

  /**
   * The home nodes that recovery must wait for. It does without a minority of each slice's, as a
   * log does, so that a record which two of the three have stored is always found.
   */
  long missingForRecovery(int slot) {
    long missing = 0;
    for (Share share : layouts[slot].shares()) {
      long away = share.home() & ~present;
      missing |= 2 * Long.bitCount(away) < Long.bitCount(share.home()) ? 0 : away;
    }
    return missing;
  }
}
