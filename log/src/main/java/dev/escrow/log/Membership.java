package dev.escrow.log;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the log says of the site's nodes, as of some entry.
 *
 * <p>Machines that are restored from images cannot tell that time has passed. If they are all that
 * some earlier roll call needed, they start a second copy of the site. So the log remembers those
 * rolls, and takes no goal of which such machines would be a minority.
 *
 * @param members who votes
 * @param goal the nodes that the members are moving to, one change at a time. A roll call awaits
 *     these too, so the lists on the way cannot start by themselves
 * @param leaving the node that the latest change removed, until another such entry follows. Only
 *     that entry's commit shows that a majority's disks record the removal as committed
 * @param rolls every roll that the site has had, less those that need more than another does
 */
record Membership(Members members, Members goal, Members leaving, List<Roll> rolls) {
  /** The nodes that a roll call asks, and how many of them it can do without. */
  record Roll(Members nodes, int spared) {
    /** The least that {@link Attendance} accepts from nodes that have all restarted. */
    static Roll of(Members members, Members goal) {
      Members all = members.and(goal);
      int leavers = all.size() - goal.size();
      if (goal.size() % 2 == 1) {
        return new Roll(leavers <= 1 ? goal : all, 0);
      }
      return new Roll(all, leavers == 0 && goal.size() > 2 ? 1 : 0);
    }

    int needed() {
      return nodes.size() - spared;
    }

    /** Whether these include enough of its nodes to complete it. */
    boolean isMetBy(Members present) {
      return nodes.where(present::contains).size() >= needed();
    }

    /** Whether any nodes that complete the other roll complete this one too. */
    boolean needsNoMoreThan(Roll other) {
      return nodes.where(node -> !other.nodes.contains(node)).size() + other.spared <= spared;
    }
  }

  static Membership foundedBy(Members founders) {
    return new Membership(founders, founders, Members.NONE, List.of(Roll.of(founders, founders)));
  }

  /** The same object, unless the entry concerns the members. */
  Membership after(Content content) {
    return switch (content) {
      case Content.Change(Members next) ->
          with(next, goal, members.where(node -> !next.contains(node)));
      case Content.Goal(Members next) -> with(members, next, Members.NONE);
      default -> this;
    };
  }

  private Membership with(Members nextMembers, Members nextGoal, Members removed) {
    Roll roll = Roll.of(nextMembers, nextGoal);
    if (rolls.stream().anyMatch(earlier -> earlier.needsNoMoreThan(roll))) {
      return new Membership(nextMembers, nextGoal, removed, rolls);
    }
    Stream<Roll> kept = rolls.stream().filter(earlier -> !roll.needsNoMoreThan(earlier));
    return new Membership(
        nextMembers, nextGoal, removed, Stream.concat(kept, Stream.of(roll)).toList());
  }

  /** The smallest roll that a minority of the wanted nodes could complete, which forbids them. */
  Optional<Roll> outgrownBy(Members wanted) {
    return rolls.stream()
        .filter(roll -> roll.isMetBy(wanted) && roll.needed() <= wanted.largestMinority())
        .min(Comparator.comparingInt(Roll::needed));
  }

  /**
   * Whether the site may have one member more, although some nodes may not have heard of the goal.
   * Those answer an earlier roll call just as restored ones do, so fewer would have to be restored.
   * A site that does not grow can still complete such a roll, by taking a retired node back.
   */
  boolean mayGrowDespite(Members uninformed) {
    boolean grows = members.size() < goal.size();
    int minority = grows ? members.size() / 2 : goal.largestMinority();
    return rolls.stream()
        .filter(roll -> grows || !roll.isMetBy(members))
        .filter(roll -> roll.isMetBy(goal) && !roll.nodes().nodes().containsAll(goal.nodes()))
        .allMatch(
            roll -> roll.needed() - roll.nodes().where(uninformed::contains).size() > minority);
  }

  void write(Encoder out) {
    members.write(out);
    goal.write(out);
    leaving.write(out);
    out.all(rolls, roll -> roll.nodes().write(out.count(roll.spared())));
  }

  static Membership read(Decoder in) {
    return new Membership(
        Members.read(in), Members.read(in), Members.read(in), in.all(() -> readRoll(in)));
  }

  private static Roll readRoll(Decoder in) {
    int spared = in.below(2);
    return new Roll(Members.read(in), spared);
  }
}
