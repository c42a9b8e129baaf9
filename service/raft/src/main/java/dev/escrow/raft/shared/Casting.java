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

  /** Speeds drift, and a change of duty costs some seconds of cold code. */
  private static final double LEAST_GAIN = 1.35;

  /** A node that has a duty and runs no part is about as busy as this many parts would make it. */
  private static final int PARTS_PER_DUTY = 4;

  private static final int NO_PART = -1;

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
            node -> roll.speedNanos(node) == 0 ? Long.MAX_VALUE : roll.speedNanos(node));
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
   * @param staysPut whether the part moves only away from a node that has another duty
   */
  boolean spreadsBetter(int part, int primary, int heir, boolean staysPut) {
    boolean runsFewer =
        !staysPut
            && burden(heir, part) < burden(primary, part)
            && cost(heir, part) < cost(primary, part);
    return stays(heir, part)
        && roll.isSteady(heir, nowNanos)
        && roll.condition(heir) == Condition.FIT
        && duties[heir] + (runsFewer ? 0 : 1) < duties[primary];
  }

  int headroom(int node) {
    return roll.headroom(node);
  }

  /** The volunteer that should take the part from its full primary, or nobody. */
  int relief(int part, int primary, List<Volunteer> volunteers) {
    return volunteers.stream()
        .map(Volunteer::node)
        .filter(node -> mayTakeOver(part, primary, node) && relieves(node, primary, part))
        .min(Comparator.comparingDouble(node -> cost(node, part)))
        .orElse(NOBODY);
  }

  /**
   * Whether a duty should pass from one node to another. Room alone does not show that, since a
   * flood fills whichever node has the duty, and would send it round the site.
   */
  private boolean relieves(int other, int holder, int part) {
    return roll.headroom(holder) < Headroom.FULL
        && hasRoom(other)
        && LEAST_GAIN * cost(other, part) <= cost(holder, part);
  }

  /** Whether the primary is starved or has a slow disk, and the heir could take its part. */
  boolean rescues(int part, int primary, int heir) {
    return roll.isStrained(primary) && mayTakeOver(part, primary, heir) && hasRoom(heir);
  }

  private boolean mayTakeOver(int part, int primary, int heir) {
    return stays(heir, part) && roll.isSteady(heir, nowNanos) && duties[heir] < duties[primary];
  }

  private boolean hasRoom(int node) {
    return roll.headroom(node) >= Headroom.FULL + Headroom.DUTY;
  }

  /** In proportion to the share of its processor that a node needs if it has a duty. */
  private double cost(int node, int part) {
    int parts = part == NO_PART ? teams.load(node) : burden(node, part);
    return (double) Math.max(1, roll.speedNanos(node)) * (PARTS_PER_DUTY + parts);
  }

  /**
   * The node that should carry the primaries' datagrams to other sites, or nobody. The present one
   * stays while it can, since the other sites take a round trip to follow a change.
   */
  int exchange(int present) {
    List<Integer> free =
        membership.members().nodes().stream()
            .filter(node -> duties[node] == 0 && membership.goal().contains(node))
            .filter(node -> roll.hasHeard(node) && roll.isAtWork(node, nowNanos))
            .filter(node -> node == present || !roll.isStarting(node))
            .toList();
    return free.stream()
        .filter(node -> !free.contains(present) || relieves(node, present, NO_PART))
        .min(
            Comparator.comparing(
                    (Integer node) -> roll.isStrained(node) || roll.speedNanos(node) == 0)
                .thenComparingDouble(node -> cost(node, NO_PART)))
        .orElse(free.contains(present) ? present : NOBODY);
  }

  /**
   * Among equals the present fronts stay unless they are full, since a new one runs cold code for a
   * while.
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
    Members present = Members.ofBits(frontsByPart[part]);
    List<Integer> nodes =
        volunteers(part).stream().map(Volunteer::node).filter(node -> node != primary).toList();
    List<Integer> free =
        nodes.stream()
            .filter(node -> duties[node] + otherParts[node] == 0 && !present.contains(node))
            .toList();
    Members kept =
        present.where(front -> free.stream().noneMatch(node -> relieves(node, front, part)));
    Comparator<Integer> bestFirst =
        byFitness(part)
            .thenComparingInt(node -> otherParts[node])
            .thenComparingInt(teams::load)
            .thenComparing(node -> !kept.contains(node))
            .thenComparingDouble(node -> cost(node, part))
            .thenComparing(Comparator.reverseOrder());
    return Members.of(nodes.stream().sorted(bestFirst).limit(Math.min(count, MAX_FRONTS)).toList())
        .bits();
  }
}
