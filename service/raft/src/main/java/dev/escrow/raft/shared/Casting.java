package dev.escrow.raft.shared;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.raft.model.MachineReport.Condition;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.shared.Appointments.Volunteer;
import dev.escrow.raft.shared.Summary.Holding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Spreads the primaries and fronts over a site's nodes, for one tick. These are a sequencer's
 * guesses: a wrong one costs time, never an answer.
 */
final class Casting {
  /** In a smaller team, clients call the primary. */
  static final int LARGE_NODES = 8;

  /** Each front costs its primary about 250 packets a second, whatever the load. */
  static final int MIN_FRONTS = 2;

  private static final int MAX_FRONTS = 7;

  /** Speeds drift, and the best of many machines often seems a quarter faster than another. */
  private static final double LEAST_GAIN = 1.6;

  private final Roll roll;
  private final Teams teams;
  private final Membership membership;
  private final long nowNanos;

  /** How many parts each node leads. Ordering the log counts as one more. */
  private final int[] duties = new int[Long.SIZE];

  Casting(Roll roll, Teams teams, Membership membership, IntStream leaders, long nowNanos) {
    this.roll = roll;
    this.teams = teams;
    this.membership = membership;
    this.nowNanos = nowNanos;
    leaders.forEach(this::addDuty);
  }

  void addDuty(int node) {
    if (node != NOBODY) {
      duties[node]++;
    }
  }

  /** The part's volunteers, best first. */
  List<Volunteer> volunteers(int part) {
    List<Volunteer> all = new ArrayList<>();
    for (int node : membership.members().nodes()) {
      Holding holding = roll.volunteer(node, part, nowNanos);
      if (holding != null && teams.runs(node, part)) {
        all.add(new Volunteer(node, holding.run()));
      }
    }
    all.sort(Comparator.comparing(Volunteer::node, byFitness(part).thenComparing(bySpeed(part))));
    return all;
  }

  /** Under a flood most nodes look strained, so a poor condition weighs only as much as a duty. */
  private Comparator<Integer> byFitness(int part) {
    return Comparator.comparing((Integer node) -> !stays(node, part))
        .thenComparingInt(node -> duties[node] + (roll.condition(node) == Condition.FIT ? 0 : 1))
        .thenComparing(roll::condition);
  }

  private Comparator<Integer> bySpeed(int part) {
    return Comparator.comparingInt((Integer node) -> burden(node, part))
        .thenComparingLong(
            node ->
                roll.speedNanos(node, part) == 0 ? Long.MAX_VALUE : roll.speedNanos(node, part));
  }

  /** A share of the part's duplicate index counts as another part. */
  private int burden(int node, int part) {
    Holding holding = roll.volunteer(node, part, nowNanos);
    boolean isLarge = Long.bitCount(teams.byPart().get(part).nodes()) >= LARGE_NODES;
    return teams.load(node) + (isLarge && holding != null && holding.hasOtherDuty() ? 1 : 0);
  }

  private boolean stays(int node, int part) {
    return membership.goal().contains(node) && teams.stays(node, part);
  }

  /** Whether the primary is to leave the team, and the heir is not. */
  boolean mustGo(int part, int primary, int heir) {
    return !stays(primary, part) && stays(heir, part);
  }

  /**
   * Whether a hand-over would spread the duties better, which no later one would undo.
   *
   * @param isBusy a busy part moves only away from a node that has another duty
   */
  boolean spreadsBetter(int part, int primary, int heir, boolean isBusy) {
    boolean runsFewer = !isBusy && burden(heir, part) < burden(primary, part);
    return stays(heir, part)
        && roll.isSteady(heir, nowNanos)
        && roll.condition(heir) == Condition.FIT
        && duties[heir] + (runsFewer ? 0 : 1) < duties[primary];
  }

  /** Whether the heir has no more else to do than the primary, and seems the better machine. */
  boolean seemsStronger(int part, int primary, int heir) {
    if (!stays(heir, part) || !roll.isSteady(heir, nowNanos) || duties[heir] >= duties[primary]) {
      return false;
    }
    if (roll.condition(primary).compareTo(Condition.COLD) > 0) {
      return roll.condition(heir).compareTo(Condition.COLD) <= 0;
    }
    long heirNanos = roll.speedNanos(heir, part);
    return roll.condition(heir) == Condition.FIT
        && burden(heir, part) <= burden(primary, part)
        && heirNanos > 0
        && LEAST_GAIN * heirNanos <= roll.speedNanos(primary, part);
  }

  /**
   * Among equals the present fronts stay, since a new one runs cold code for a while.
   *
   * @param frontsByPart the present ones
   */
  long fronts(int part, int primary, int count, long[] frontsByPart) {
    if (teams.among(membership.members(), part).size() < LARGE_NODES) {
      return 0;
    }
    int[] otherParts = new int[Long.SIZE];
    for (int other = 0; other < frontsByPart.length; other++) {
      if (other != part) {
        Members.ofBits(frontsByPart[other]).nodes().forEach(node -> otherParts[node]++);
      }
    }
    Comparator<Integer> bestFirst =
        byFitness(part)
            .thenComparingInt(node -> otherParts[node])
            .thenComparingInt(teams::load)
            .thenComparing(node -> (frontsByPart[part] >> node & 1) == 0)
            .thenComparing(bySpeed(part))
            .thenComparing(Comparator.reverseOrder());

    return Members.of(
            volunteers(part).stream()
                .map(Volunteer::node)
                .filter(node -> node != primary)
                .sorted(bestFirst)
                .limit(Math.min(count, MAX_FRONTS))
                .toList())
        .bits();
  }
}
