package dev.escrow.raft.shared;

import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.shared.Item.Team;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Decides one part's team, for a sequencer. The team is the plan's <em>regulars</em>, and
 * <em>stand-ins</em> while too few of those work. A node that is no longer wanted is first marked
 * as leaving, and is dismissed once the part can do without it. See journal/teams.md.
 *
 * <p>All but that last condition are guesses, which cost time and never an answer.
 */
final class Staffing {
  /** With so many nodes a part outlives two more failures. */
  static final int FEWEST_WORKING = 3;

  /** Callers wait meanwhile, and a stand-in that proves needless has cost only a copy. */
  private static final int LOST_TICKS = 40;

  /** A node that merely restarts is back sooner. */
  private static final int THIN_TICKS = 400;

  private static final int SOUND_TICKS = 400;

  private final int part;
  private final TeamPlan plan;
  private final Roll roll;
  private int lostTicks;
  private int thinTicks;
  private int soundTicks;

  Staffing(int part, TeamPlan plan, Roll roll) {
    this.part = part;
    this.plan = plan;
    this.roll = roll;
  }

  /**
   * Returns what the team should be now.
   *
   * @param duties how much other work each node has
   * @param ticks how many have passed since the last call
   * @param canSpare whether the part can do without a node that is leaving its team
   */
  Team next(
      Teams teams,
      Membership membership,
      IntPredicate canSpare,
      IntUnaryOperator duties,
      int ticks,
      long nowNanos) {
    Team team = teams.byPart().get(part);
    long goal = membership.goal().bits();
    long atWork = atWorkAmong(membership.members(), nowNanos);
    // A node that has yet to catch up with the site's log may be long in coming to its parts.
    long up = Members.ofBits(atWork).where(node -> !roll.isStarting(node)).bits();
    long regulars = Teams.regular(part, plan, membership.goal()).nodes();
    long working = workingAmong(regulars, nowNanos);

    boolean isSound =
        working == (regulars & atWork) && 2 * Long.bitCount(working) > Long.bitCount(regulars);
    soundTicks = isSound ? Math.min(soundTicks + ticks, SOUND_TICKS) : 0;
    long staying = regulars | (soundTicks == SOUND_TICKS ? 0 : team.staying() & goal);

    int missing = FEWEST_WORKING - Long.bitCount(staying & up);
    lostTicks = (team.nodes() & atWork) == 0 ? Math.min(lostTicks + ticks, LOST_TICKS) : 0;
    thinTicks = missing > 0 ? Math.min(thinTicks + ticks, THIN_TICKS) : 0;
    if (missing > 0 && (lostTicks == LOST_TICKS || thinTicks == THIN_TICKS)) {
      staying |= standIns(teams, goal & up & ~staying, duties, missing);
    }

    // A retired node keeps its parts until it has left the site.
    long leaving = team.nodes() & ~staying & (goal | membership.members().bits());
    long dismissed = Members.ofBits(leaving & goal).where(canSpare::test).bits();
    return new Team(part, staying | (leaving & ~dismissed), staying);
  }

  /** Whether enough of those that stay could lead the part, so that it may lose another node. */
  boolean isManned(Teams teams, Membership membership, long nowNanos) {
    long staying = teams.byPart().get(part).staying() & atWorkAmong(membership.members(), nowNanos);
    int needed = Math.min(FEWEST_WORKING, Long.bitCount(staying) / 2 + 1);
    return Long.bitCount(workingAmong(staying, nowNanos)) >= needed;
  }

  /** A node that is leaving the team still has the files. One that runs nothing may be a relay. */
  private long standIns(Teams teams, long candidates, IntUnaryOperator duties, int count) {
    return Members.of(
            Members.ofBits(candidates).nodes().stream()
                .sorted(
                    Comparator.comparing(roll::space)
                        .thenComparing(node -> !teams.runs(node, part))
                        .thenComparingInt(duties::applyAsInt)
                        .thenComparing(roll::condition)
                        .thenComparingInt(node -> Math.max(1, teams.load(node)))
                        .thenComparing(node -> teams.load(node) == 0)
                        .thenComparing(Comparator.reverseOrder()))
                .limit(count)
                .toList())
        .bits();
  }

  private long atWorkAmong(Members nodes, long nowNanos) {
    return nodes.where(node -> roll.isAtWork(node, nowNanos)).bits();
  }

  private long workingAmong(long nodes, long nowNanos) {
    return Members.ofBits(nodes).where(node -> roll.volunteer(node, part, nowNanos) != null).bits();
  }
}
