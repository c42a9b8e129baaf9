package dev.escrow.raft.replication;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.raft.election.Elections;
import dev.escrow.raft.model.MachineReport;
import dev.escrow.raft.model.MachineReport.Condition;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.replication.Followers.Follower;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Gives a large site's duties to its fastest machines. Every node applies every entry, so a slow
 * machine has no time left for more. The fastest leads, the next relay, and those after them are
 * the <i>fronts</i>, which clients call. Where no machine has been measured, the last nodes are the
 * fronts, and the relays come from the first half.
 *
 * <p>A node that is cold, starved or has a slow disk comes after all the others, however fast its
 * machine. That holds for the lead of a small site too.
 *
 * <p>Roles are only the leader's advice, and are not logged. A wrong choice costs time, never an
 * answer, and the next leader comes to the same choice from the same reports. See
 * journal/roles-by-speed.md.
 */
final class Roles {
  /** A smaller site has no fronts or relays, and its clients call the leader. */
  static final int LARGE_SITE_NODES = 8;

  /** A majority must not hang on any one relay. */
  private static final int MIN_GROUPS = 3;

  private static final int NODES_PER_FRONT = 4;
  private static final int MIN_FRONTS = 4;

  /** Each front costs the leader a few packets for every entry. */
  private static final int MAX_FRONTS = 7;

  /** A new leader or front runs cold code for a while, so it must be faster by this factor. */
  private static final double LEAST_GAIN = 1.25;

  /** A leader that is as cold as its successor yields to any difference that can be measured. */
  private static final double LEAST_GAIN_WHILE_COLD = 1.1;

  /** Speeds drift, and the best of many machines often seems a quarter faster than the leader. */
  private static final double LEAST_GAIN_TO_MOVE_AGAIN = 1.6;

  /** A fast relay that has failed its group ranks last for 30 s, or it would be back at once. */
  private static final int DEMOTED_TICKS = 1_200;

  private static final long UNMEASURED = Integer.MAX_VALUE;
  private static final long DEMOTED = Long.MAX_VALUE;

  private final Replica replica;
  private final Followers followers;
  private final OwnMachine own;
  private final StateMachine machine;
  private final Map<Integer, Integer> relayByGroup = new HashMap<>();
  private Members fronts = Members.NONE;

  /** The fronts as they were last chosen with every machine's speed known. */
  private Members seasoned;

  // When the relays were last compared with the other nodes, and who those were.
  private long reviewedTick = -1;
  private List<Integer> reviewedNodes = List.of();

  /**
   * @param earlierFronts those that the last leader named
   */
  Roles(
      Replica replica,
      Followers followers,
      OwnMachine own,
      StateMachine machine,
      Members earlierFronts) {
    seasoned = earlierFronts;
    this.replica = replica;
    this.followers = followers;
    this.own = own;
    this.machine = machine;
  }

  /**
   * The leader has more else to do than a relay has, so it sends half as many copies. A shared log
   * has either {@link Branches}, or groups that are small enough to need none.
   */
  int groups() {
    int members = replica.members().size();
    if (!machine.isShared()) {
      return Math.max(MIN_GROUPS, (int) Math.sqrt(members / 2.0));
    }
    return machine.isBranched()
        ? MIN_GROUPS
        : Math.max(MIN_GROUPS, Math.ceilDiv(members - 1, Branches.LEAST_GROUP_NODES - 1));
  }

  Members fronts() {
    return fronts;
  }

  void chooseFronts() {
    if (!isLarge() || machine.isShared()) {
      fronts = Members.NONE;
      return;
    }
    List<Integer> healthy = followers.members(followers::healthy);
    List<Integer> kept =
        healthy.stream()
            .filter(this::isMeasuredAndFit)
            .filter(node -> !seasoned.contains(node))
            .sorted(Comparator.comparingLong(this::rank))
            .limit(groups())
            .toList();
    fronts =
        Members.of(
            healthy.reversed().stream()
                .sorted(
                    Comparator.comparing(followers::condition)
                        .thenComparing(kept::contains)
                        .thenComparingLong(this::rankAsFront))
                .limit(
                    Math.clamp(replica.members().size() / NODES_PER_FRONT, MIN_FRONTS, MAX_FRONTS))
                .toList());
    if (followers.now() >= Elections.SILENCE_TICKS
        && healthy.stream().allMatch(node -> followers.get(node).machine.isMeasured())) {
      seasoned = fronts;
    }
  }

  private long rankAsFront(int node) {
    long rank = rank(node);
    return rank < UNMEASURED && seasoned.contains(node) ? (long) (rank / LEAST_GAIN) : rank;
  }

  /**
   * Returns each group's relay. Among equals the present one stays, since a change may reorder its
   * group's entries.
   *
   * @param streaming the followers that take entries
   * @param fit whether a follower has kept up well enough to relay
   */
  Map<Integer, Integer> chooseRelays(List<Integer> streaming, Predicate<Integer> fit) {
    boolean reviewed = reviewedTick == followers.now() && streaming.equals(reviewedNodes);
    reviewedTick = followers.now();
    reviewedNodes = streaming;
    int groups = groups();
    relayByGroup.keySet().removeIf(group -> group >= groups);
    boolean mostRelaysAreFit = mostOf(relayByGroup.values(), fit);
    for (int group = 0; group < groups; group++) {
      int current = relayByGroup.getOrDefault(group, NOBODY);
      boolean failing = current != NOBODY && !fit.test(current);
      if (failing && mostRelaysAreFit && mostOf(streaming, fit)) {
        followers.get(current).demotedTick = followers.now();
      } else if (failing && streaming.contains(current)) {
        continue; // Most relays are late, so the leader itself is probably overworked.
      }
      if (!reviewed || failing || current == NOBODY) {
        relayByGroup.put(group, bestRelay(group, current, streaming, fit));
      }
    }
    return relayByGroup;
  }

  private static boolean mostOf(Collection<Integer> nodes, Predicate<Integer> test) {
    return 2 * nodes.stream().filter(test).count() > nodes.size();
  }

  /**
   * Among equals the middle of the first half is best, since the very first nodes hear from other
   * sites.
   */
  private int bestRelay(int group, int current, List<Integer> streaming, Predicate<Integer> fit) {
    int endOfHalf = streaming.get(streaming.size() / 2);
    int middle = streaming.get(streaming.size() / 2 / 2);
    return streaming.stream()
        .filter(node -> node == current || !relays(node))
        .min(
            byReadiness(fit)
                .thenComparingLong(node -> rankAsRelay(node, node == current))
                .thenComparing(node -> node >= endOfHalf)
                .thenComparing(node -> node != current)
                .thenComparing(node -> FanOut.groupOf(node, groups()) != group)
                .thenComparingInt(node -> Math.abs(node - middle)))
        .orElseThrow();
  }

  /** Among equals, a node's speed says how well it would relay. */
  Comparator<Integer> byReadiness(Predicate<Integer> fit) {
    return Comparator.comparing((Integer node) -> !fit.test(node))
        .thenComparingInt(machine::dutiesOf)
        .thenComparing(followers::condition)
        .thenComparing(fronts::contains);
  }

  /** Lower is better. A shared log has so many relays that their speeds would keep them moving. */
  long rankAsRelay(int node, boolean relaysNow) {
    long rank = rank(node);
    return relaysNow && machine.isShared() && rank < UNMEASURED
        ? (long) (rank / LEAST_GAIN_TO_MOVE_AGAIN)
        : rank;
  }

  /** The node that is best able to pass entries on to the others, for once. */
  int bestCourier(List<Integer> nodes) {
    return Collections.min(
        nodes,
        Comparator.comparingInt(machine::dutiesOf)
            .thenComparing(followers::condition)
            .thenComparing(node -> relays(node) || fronts.contains(node))
            .thenComparingLong(this::rank));
  }

  void dismissRelays() {
    relayByGroup.clear();
  }

  boolean relays(int node) {
    return relayByGroup.containsValue(node);
  }

  /**
   * Whether a follower is so much faster than this leader that it should take over.
   *
   * @param isCold whether this leader has yet to warm up itself
   */
  boolean hasFasterLeader(long staleIndex, boolean isCold) {
    int best = fastestSuccessor(staleIndex);
    double firstGain = isCold ? LEAST_GAIN_WHILE_COLD : LEAST_GAIN;
    double leastGain = anotherLedLately() ? LEAST_GAIN_TO_MOVE_AGAIN : firstGain;
    return best != NOBODY && leastGain * nanos(best) <= own.report().referenceNanos();
  }

  private boolean anotherLedLately() {
    return !followers.members(node -> followers.get(node).machine.ledLately()).isEmpty();
  }

  /**
   * The fastest follower that may be asked to lead, or nobody.
   *
   * @param staleIndex one that has synced less than this is too slow
   */
  int fastestSuccessor(long staleIndex) {
    return followers.members(node -> mayLead(node, staleIndex)).stream()
        .min(Comparator.comparingInt(this::nanos))
        .orElse(NOBODY);
  }

  /** A demoted relay may lead, since a leader that is too slow makes its relays seem late. */
  private boolean mayLead(int node, long staleIndex) {
    Follower follower = followers.get(node);
    return follower.machine.isMeasured()
        && followers.condition(node) == Condition.FIT
        && followers.healthy(node)
        && !follower.machine.ledLately()
        && follower.failedHandOvers == 0
        && follower.syncedIndex >= staleIndex
        && replica.membership().goal().contains(node);
  }

  private boolean isMeasuredAndFit(int node) {
    return rank(node) < UNMEASURED && followers.condition(node) == Condition.FIT;
  }

  /**
   * Whether this leader lacks its processor, and its successor would at worst be cold. If another
   * node has led lately, the lead itself may be the cause, since a host takes most from its busiest
   * machines.
   */
  boolean isStarvedAlone() {
    return own.report().condition() == Condition.STARVED
        && !anotherLedLately()
        && hasSoundSuccessor();
  }

  /** The same for writes that block. Every node writes the same log, so the lead is no cause. */
  boolean isBlockedAlone() {
    return own.hasBlockingWrites() && hasSoundSuccessor();
  }

  private boolean hasSoundSuccessor() {
    int follower = followers.successor(replica.membership().goal());
    return follower != NOBODY && followers.condition(follower).compareTo(Condition.COLD) <= 0;
  }

  private int nanos(int node) {
    return followers.get(node).machine.referenceNanos();
  }

  /** Lower is better. */
  private long rank(int node) {
    Follower follower = followers.get(node);
    MachineReport machine = follower.machine;
    if (!machine.isMeasured()) {
      return UNMEASURED;
    }
    boolean demoted = followers.now() - follower.demotedTick < DEMOTED_TICKS;
    return demoted ? DEMOTED : machine.referenceNanos();
  }

  boolean isLarge() {
    return replica.members().size() >= LARGE_SITE_NODES;
  }
}
