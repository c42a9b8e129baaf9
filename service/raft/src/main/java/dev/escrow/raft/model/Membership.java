package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.recovery.Vouching;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the log says of the site's nodes, and of other sites' changes to theirs, as of some entry.
 *
 * <p>Machines that are restored from images cannot tell that time has passed. If they are all that
 * some earlier roll call needed, only {@linkplain Vouching another site} can tell them. So the log
 * remembers those rolls until every other site has heard of a later goal, and meanwhile makes no
 * change that would let retired machines and a minority of the members complete one.
 *
 * @param founders the members at the first entry
 * @param members who votes
 * @param goal the nodes that the members are moving to, one change at a time. A roll call awaits
 *     these too, so the lists on the way cannot start by themselves
 * @param listed how many nodes the goal's cluster file lists, retired ones included. Any later node
 *     may have been a member since
 * @param returns how long that file's list of returned nodes is. A node that has left comes back
 *     only by a later place in that list, so the newest file names all that may have
 * @param leaving the node that the latest change removed, until another such entry follows. Only
 *     that entry's commit shows that a majority's disks record the removal as committed
 * @param rolls those that some other site may still vouch for, less any that needs more than
 *     another does. There are none once every other site has heard of the goal
 * @param heard for each other site, how far its log had come with its latest goal
 */
public record Membership(
    Members founders,
    Members members,
    Members goal,
    int listed,
    int returns,
    Members leaving,
    List<Roll> rolls,
    Map<Integer, Position> heard) {
  /** The nodes that a roll call asks, and how many of them it can do without. */
  record Roll(Members nodes, int spared) {
    /** The least that {@code Attendance} accepts from nodes that have all restarted. */
    static Roll of(Members members, Members goal) {
      Members all = members.and(goal);
      int leavers = all.size() - goal.size();
      if (goal.size() % 2 == 1) {
        return new Roll(leavers <= 1 ? goal : all, 0);
      }
      return new Roll(all, leavers == 0 && goal.size() > 2 ? 1 : 0);
    }

    /** Whether any nodes that complete the other roll complete this one too. */
    boolean needsNoMoreThan(Roll other) {
      return nodes.where(node -> !other.nodes.contains(node)).size() + other.spared <= spared;
    }
  }

  public static Membership foundedBy(Members founders) {
    int listed = founders.nodes().stream().mapToInt(node -> node + 1).max().orElse(0);
    return new Membership(
        founders, founders, founders, listed, 0, Members.NONE, List.of(), Map.of());
  }

  /** The same object, unless the entry concerns the members of some site. */
  public Membership after(Content content) {
    return switch (content) {
      case Content.Change(Members next) ->
          new Membership(
              founders,
              next,
              goal,
              listed,
              returns,
              members.where(node -> !next.contains(node)),
              rolls,
              heard);
      case Content.Goal(Members next, int nextListed, int nextReturns) ->
          new Membership(
              founders,
              members,
              next,
              nextListed,
              nextReturns,
              Members.NONE,
              next.equals(goal) ? rolls : rollsAnd(Roll.of(members, goal)),
              heard);
      case Content.Announced() ->
          new Membership(founders, members, goal, listed, returns, leaving, List.of(), heard);
      case Content.Heard(Map<Integer, Position> news) -> {
        Map<Integer, Position> all = new TreeMap<>(heard);
        news.forEach((site, position) -> all.merge(site, position, Position::furthest));
        yield new Membership(founders, members, goal, listed, returns, leaving, rolls, all);
      }
      case Content.Data _, Content.Opening _, Content.Rejoin _ -> this;
    };
  }

  /** The last roll on the way to a goal needs no more than those before it. */
  private List<Roll> rollsAnd(Roll roll) {
    if (rolls.stream().anyMatch(earlier -> earlier.needsNoMoreThan(roll))) {
      return rolls;
    }
    Stream<Roll> kept = rolls.stream().filter(earlier -> !roll.needsNoMoreThan(earlier));
    return Stream.concat(kept, Stream.of(roll)).toList();
  }

  /** The goal once all of its nodes are members, and until then the members. */
  public Members staying() {
    return members.nodes().containsAll(goal.nodes()) ? goal : members;
  }

  public boolean isAnnounced() {
    return rolls.isEmpty();
  }

  /**
   * Whether the founders would be a minority of the wanted nodes. With their first cluster file and
   * empty disks they would found the site again, if their start-up scripts allow that.
   */
  public boolean isOutgrownBy(Listing file) {
    return founders.size() <= file.wanted().largestMinority()
        && file.firstHolders().nodes().containsAll(founders.nodes());
  }

  /** A site that has so few already may replace them. */
  public boolean isShrunkTooFarBy(Listing file) {
    return file.wanted().size() > 0 && file.wanted().size() < Math.min(file.fewest(), goal.size());
  }

  /** The members whose positions the file gives to new nodes. */
  public Members displacedBy(Listing file) {
    return file.passedOnSince(listed).where(members::contains);
  }

  /** The wanted nodes that have left, and whose return the file does not record. */
  public Members unrecordedReturns(Listing file) {
    Members recorded = file.unknownTo(listed, returns);
    return file.wanted()
        .where(node -> !members.contains(node) && !goal.contains(node) && !recorded.contains(node));
  }

  /** Whether the file lacks some node or some return of the goal. */
  public boolean isNewerThan(Listing file) {
    return goal.nodes().getLast() >= file.listed()
        || listed > Math.max(file.listed(), Listing.POSITIONS)
        || returns > file.returned().size();
  }

  /**
   * Whether each roll would need more than a minority of the next members to be restored. Those
   * that have not synced the goal answer it just as restored ones do, and so may retired machines.
   */
  public boolean mayChangeTo(Members next, Members informed) {
    Members objectors = next.where(informed::contains);
    return rolls.stream()
        .allMatch(
            roll ->
                roll.nodes().where(objectors::contains).size() - roll.spared()
                    > next.largestMinority());
  }

  void write(Encoder out) {
    founders.write(out);
    members.write(out);
    goal.write(out);
    leaving.write(out.count(listed).count(returns));
    out.all(rolls, roll -> roll.nodes().write(out.count(roll.spared())));
    Position.writeBySite(heard, out);
  }

  static Membership read(Decoder in) {
    return new Membership(
        Members.read(in),
        Members.read(in),
        Members.read(in),
        in.below(Integer.MAX_VALUE),
        in.below(Integer.MAX_VALUE),
        Members.read(in),
        in.all(() -> readRoll(in)),
        Position.readBySite(in));
  }

  private static Roll readRoll(Decoder in) {
    int spared = in.below(2);
    return new Roll(Members.read(in), spared);
  }
}
