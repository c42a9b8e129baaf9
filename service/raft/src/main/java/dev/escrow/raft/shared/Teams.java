package dev.escrow.raft.shared;

import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.shared.Item.Team;
import java.util.List;
import java.util.stream.IntStream;

/** Which nodes run which part, by the committed log. */
record Teams(List<Team> byPart) {
  static Teams ofAll(int parts) {
    return new Teams(IntStream.range(0, parts).mapToObj(part -> new Team(part, -1, -1)).toList());
  }

  /** A part for which none has been logged yet has the founders' regular team. */
  static Teams of(Fold fold, int parts, TeamPlan plan, Members members) {
    return new Teams(
        IntStream.range(0, parts)
            .mapToObj(part -> fold.team(part).orElseGet(() -> regular(part, plan, members)))
            .toList());
  }

  static Team regular(int part, TeamPlan plan, Members goal) {
    long nodes = plan.team(part, goal.nodes()) & goal.bits();
    return new Team(part, nodes, nodes);
  }

  boolean runs(int node, int part) {
    return (byPart.get(part).nodes() >> node & 1) != 0;
  }

  /** Whether the node runs the part, and is not about to give it up. */
  boolean stays(int node, int part) {
    return (byPart.get(part).staying() >> node & 1) != 0;
  }

  Members among(Members nodes, int part) {
    return nodes.where(node -> runs(node, part));
  }

  /**
   * As with {@link Membership#staying}, nobody counts as leaving until all newcomers have joined.
   */
  Members staying(Membership membership, int part) {
    Members members = membership.members();
    Members staying = membership.staying().where(node -> stays(node, part));
    boolean haveJoined = (byPart.get(part).staying() & ~members.bits()) == 0;
    return haveJoined && staying.size() > 0 ? staying : among(members, part);
  }

  /** How many parts the node runs. */
  int load(int node) {
    int parts = 0;
    for (Team team : byPart) {
      parts += (int) (team.nodes() >> node & 1);
    }
    return parts;
  }

  /** Whether at least so many of the members run fewer parts than this one. */
  boolean isHeavierThan(int count, Members members, int node) {
    int own = load(node);
    int lighter = 0;
    for (int i = 0; own > 0 && lighter < count && i < members.size(); i++) {
      lighter += load(members.nodes().get(i)) < own ? 1 : 0;
    }
    return lighter >= count;
  }
}
