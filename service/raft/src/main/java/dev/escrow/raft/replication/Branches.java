package dev.escrow.raft.replication;

import dev.escrow.raft.model.Members;
import dev.escrow.raft.wire.Message.Branch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The second level of a shared log's relays. Such a log has several times the bytes of another, and
 * a relay on one core can send only about four copies of them. So a large group is divided into
 * branches, each with a relay of its own. See journal/parts-on-one-core-machines.md.
 */
final class Branches {
  /** A site with smaller groups has few bytes, and few nodes without a duty. */
  static final int LEAST_GROUP_NODES = 10;

  private static final int BRANCH_NODES = 5;

  private record Choice(List<Integer> group, List<Branch> branches, long tick) {}

  private final Followers followers;
  private final Roles roles;
  private final Map<Integer, Choice> byRelay = new HashMap<>();

  private Members serving = Members.NONE;

  Branches(Followers followers, Roles roles) {
    this.followers = followers;
    this.roles = roles;
  }

  /** How many copies are sent, one after another, before the last of a group has its own. */
  static int copiesInTurn(int groupSize) {
    return groupSize < LEAST_GROUP_NODES ? groupSize : countFor(groupSize) + BRANCH_NODES;
  }

  private static int countFor(int groupSize) {
    return Math.ceilDiv(groupSize - 1, BRANCH_NODES);
  }

  /**
   * Divides the others of a relay's group, or returns nothing if it should serve them itself.
   *
   * @param fit whether a follower has kept up well enough to relay
   */
  List<Branch> of(int relay, List<Integer> group, Predicate<Integer> fit) {
    if (group.size() < LEAST_GROUP_NODES) {
      return List.of();
    }
    Choice choice = byRelay.get(relay);
    if (choice == null || choice.tick != followers.now() || !choice.group.equals(group)) {
      List<Integer> others = group.stream().filter(node -> node != relay).toList();
      choice = new Choice(group, deal(others, choose(others, fit)), followers.now());
      byRelay.put(relay, choice);
    }
    return choice.branches;
  }

  boolean hasRelayAt(int node) {
    return serving.contains(node);
  }

  /** The present relays stay if they can, since a change may reorder a branch's entries. */
  private List<Integer> choose(List<Integer> nodes, Predicate<Integer> fit) {
    List<Integer> chosen =
        nodes.stream()
            .sorted(
                roles
                    .byReadiness(fit)
                    .thenComparingLong(node -> roles.rankAsRelay(node, serving.contains(node)))
                    .thenComparing(node -> !serving.contains(node)))
            .limit(countFor(nodes.size() + 1))
            .sorted()
            .toList();
    serving = serving.where(node -> !nodes.contains(node)).and(Members.of(chosen));
    return chosen;
  }

  private static List<Branch> deal(List<Integer> nodes, List<Integer> relays) {
    List<Integer> rest = nodes.stream().filter(node -> !relays.contains(node)).toList();
    List<Branch> branches = new ArrayList<>();
    for (int relay : relays) {
      Members branch = Members.NONE.with(relay);
      for (int at = branches.size(); at < rest.size(); at += relays.size()) {
        branch = branch.with(rest.get(at));
      }
      branches.add(new Branch(relay, branch));
    }
    return branches;
  }
}
