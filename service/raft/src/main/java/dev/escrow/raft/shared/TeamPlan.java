package dev.escrow.raft.shared;

import java.util.List;

/** Chooses a part's regular team. Every node of a site should have the same plan. */
public interface TeamPlan {

  /**
   * Returns one bit for each node. Those of other nodes than these are ignored.
   *
   * @param members in order
   */
  long team(int part, List<Integer> members);
}
