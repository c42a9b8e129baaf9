package dev.escrow.raft.shared;

import static dev.escrow.raft.RaftLog.TICK_NANOS;

import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.MachineReport.Condition;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.shared.Summary.Holding;
import dev.escrow.raft.vault.Deed.Seal;
import dev.escrow.raft.vault.Stock;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** What a sequencer has heard from the site's nodes in its term, itself included. */
final class Roll {
  /** A node that is not heard for this long is given no duty. */
  private static final long FRESH_NANOS = 8 * TICK_NANOS;

  private static final long IN_TOUCH_NANOS = 10 * TICK_NANOS;
  private static final long STEADY_NANOS = 200 * TICK_NANOS;

  /** A slow disk, or the copy of the log's checkpoint, takes less than this. */
  private static final long STUCK_NANOS = 200 * TICK_NANOS;

  private static final class Member {
    byte[] bytes = {};
    Summary summary = Summary.NONE;
    Condition condition = Condition.FIT;
    boolean isHeard;
    long heardNanos;
    OptionalLong returnedNanos = OptionalLong.empty();
    long round = -1;
    boolean isStarting;
    byte[] settings = {};
    DiskSpace space = DiskSpace.AMPLE;
    long syncedIndex;
    long keptUpNanos;
    boolean isStuck;
  }

  final long term;
  private final int parts;
  private final long begunNanos;
  private final Member[] members = new Member[Long.SIZE];

  Roll(long term, int parts, long nowNanos) {
    this.term = term;
    this.parts = parts;
    begunNanos = nowNanos;
    Arrays.setAll(members, _ -> new Member());
    Arrays.stream(members).forEach(member -> member.keptUpNanos = nowNanos);
  }

  /**
   * Rule 9: each of Raft's messages bears the leader's clock, which serves to number the rounds.
   */
  long roundAt(long leaderNanos) {
    return leaderNanos - begunNanos;
  }

  /** A report replaces the last one whole, so none of an earlier run's outlasts a Rejoin. */
  void hear(int node, byte[] summary, Condition condition, long nowNanos) {
    Member member = members[node];
    if (!Arrays.equals(summary, member.bytes)) {
      member.summary = Summary.decode(summary, parts);
      member.bytes = summary;
    }
    if (isSilent(node, nowNanos)) {
      member.returnedNanos = OptionalLong.of(nowNanos);
      member.keptUpNanos = nowNanos;
      member.isStuck = false;
    }
    member.condition = condition;
    member.isHeard = true;
    member.heardNanos = nowNanos;
  }

  /** A node that counts has answered that round. Returns whether that is news. */
  boolean answered(int node, long round) {
    boolean isNews = round > members[node].round;
    members[node].round = Math.max(members[node].round, round);
    return isNews;
  }

  /** A node starts until it has the site's log and counts in it. */
  void noteStarting(int node, boolean isStarting) {
    members[node].isStarting = isStarting;
  }

  boolean isStarting(int node) {
    return members[node].isStarting;
  }

  void noteSettings(int node, byte[] settings) {
    members[node].settings = settings;
  }

  List<byte[]> settingsOf(Members nodes) {
    return nodes.nodes().stream().map(node -> members[node].settings).toList();
  }

  void noteSpace(int node, DiskSpace space) {
    members[node].space = space;
  }

  DiskSpace space(int node) {
    return members[node].space;
  }

  /** The best level that most of those nodes have. */
  DiskSpace spaceOfAMajority(Members nodes) {
    return nodes.size() == 0
        ? DiskSpace.AMPLE
        : DiskSpace.ALL[(int) -ofAMajority(nodes, node -> -space(node).ordinal())];
  }

  void noteSynced(int node, long syncedIndex, long committedIndex, long nowNanos) {
    Member member = members[node];
    if (syncedIndex >= committedIndex || syncedIndex != member.syncedIndex) {
      member.keptUpNanos = nowNanos;
    }
    member.syncedIndex = syncedIndex;
    member.isStuck = nowNanos - member.keptUpNanos >= STUCK_NANOS;
  }

  /**
   * Whether the node is heard and takes entries. One whose disk is full or hangs still reports, but
   * stays behind what the others have committed.
   */
  boolean isAtWork(int node, long nowNanos) {
    return !isSilent(node, nowNanos) && !members[node].isStuck;
  }

  void exited(int node) {
    members[node].isHeard = false;
  }

  boolean hasHeard(int node) {
    return members[node].isHeard;
  }

  long roundOfAMajority(Members voters) {
    return ofAMajority(voters, node -> members[node].round);
  }

  /** Rule 16: how far the part's checkpoints on a majority reach, among those that count. */
  long savedByAMajority(Members voters, int part, IntPredicate counts) {
    return ofAMajority(voters, node -> counts.test(node) ? saved(node, part) : 0);
  }

  /** Where the node's checkpoint of the part lies, or 0. */
  long saved(int node, int part) {
    Holding holding = members[node].summary.of(part);
    return holding == null ? 0 : holding.savedIndex();
  }

  int versionKnownTo(Members nodes) {
    return nodes.nodes().stream().mapToInt(node -> members[node].summary.version()).min().orElse(0);
  }

  Stock stock(int node) {
    return members[node].summary.stock();
  }

  /** The nodes that have all their fragments of that checkpoint, one bit each. */
  long holders(Seal seal) {
    return Members.ofBits(-1).where(node -> stock(node).holds(seal)).bits();
  }

  boolean isSilent(int node, long nowNanos) {
    return isAcquainted(nowNanos) && !isWithin(node, IN_TOUCH_NANOS, nowNanos);
  }

  private long ofAMajority(Members voters, IntToLongFunction figure) {
    long[] figures = new long[voters.size()];
    Arrays.setAll(figures, at -> figure.applyAsLong(voters.nodes().get(at)));
    Arrays.sort(figures);
    return figures[figures.length - voters.majority()];
  }

  /** The run with which the node volunteers for the part, if it does and has just been heard. */
  @Nullable Holding volunteer(int node, int part, long nowNanos) {
    Holding holding = members[node].summary.of(part);
    return holding != null && holding.volunteers() && isWithin(node, FRESH_NANOS, nowNanos)
        ? holding
        : null;
  }

  /** At first, those that have yet to be heard get the benefit of the doubt. */
  boolean isInTouch(int node, int part, long nowNanos) {
    return isWithin(node, IN_TOUCH_NANOS, nowNanos)
        ? members[node].summary.of(part) != null
        : !isAcquainted(nowNanos);
  }

  /**
   * Whether the node has not been silent for some seconds. One that has just returned may have been
   * suspended with its clock. As a backup it can tell that its callers' deadlines have passed
   * meanwhile, and as a primary it could not.
   */
  boolean isSteady(int node, long nowNanos) {
    OptionalLong returnedNanos = members[node].returnedNanos;
    return returnedNanos.isEmpty() || nowNanos - returnedNanos.getAsLong() >= STEADY_NANOS;
  }

  boolean isAcquainted(long nowNanos) {
    return nowNanos - begunNanos >= IN_TOUCH_NANOS;
  }

  private boolean isWithin(int node, long nanos, long nowNanos) {
    return members[node].isHeard && nowNanos - members[node].heardNanos < nanos;
  }

  Condition condition(int node) {
    return members[node].condition;
  }

  /** Whether the node is starved, or has a slow disk. */
  boolean isStrained(int node) {
    return condition(node).compareTo(Condition.COLD) > 0;
  }

  /** See {@link Headroom}. A node that is strained has none. */
  int headroom(int node) {
    return isStrained(node) ? 0 : members[node].summary.headroom();
  }

  /** Lower is faster, and 0 is unknown. */
  long speedNanos(int node) {
    return members[node].summary.speedNanos();
  }
}
