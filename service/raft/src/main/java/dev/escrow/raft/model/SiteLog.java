package dev.escrow.raft.model;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The log of a whole site, with what is told once to each node, however many parts it runs. */
public interface SiteLog extends ReplicatedLog {
  /**
   * Has the site move, a node at a time, to these members. Only a leader acts on it, and not if the
   * site would have {@linkplain Obstacle.Outgrown outgrown} its founders.
   *
   * @param listed how many nodes the list has that these come from, retired ones included. A leader
   *     whose log aims at a later node ignores the list as stale
   * @param returned each node that has been taken back after it had left, once for each time and in
   *     that order. Without it, the list could be the very one that old images have
   * @param passedOn the position of each node past the list's 64th, which it has from a node that
   *     has left. To the log it is that node, back on an empty disk
   */
  void wantMembers(
      Set<Integer> members, int listed, List<Integer> returned, List<Integer> passedOn);

  /** Has the site ignore any later list that would shrink it below so many members. */
  void keepAtLeast(int members);

  /**
   * Lets this node's roll call do without a node whose disk an operator has given up. The node
   * stays a member, and the declaration ends once this node may vote.
   *
   * @return the reason if that is refused
   */
  Optional<String> declareLost(int node);

  /**
   * Lets this node's roll call do without another site's word, since an operator says that these
   * are the nodes that the site is now meant to have. That lapses after 3 s unless it is repeated.
   * It also gives up the data of members that are {@linkplain Obstacle.Emptied without it}.
   *
   * @return the reason if that is refused
   */
  Optional<String> confirmMembers(Set<Integer> members);

  /**
   * When this process last agreed to go on without most of the site's disks, by its wall clock, or
   * 0. Any thread may ask.
   */
  long lastLossMillis();

  /** Takes an operator's word that the site is new, if none of its nodes has any entry. */
  void allowFounding();

  /** Limits the ways in which this node may gain the right to vote. At first there is no limit. */
  void restrict(Restriction restriction);
}
