package dev.escrow.raft.vault;

import dev.escrow.raft.model.Members;

/** The arithmetic of rule 1. Whole copies are fragments with a k of 1. */
public final class Slack {
  /** A spread can still be sealed if this share of the nodes fails meanwhile. */
  private static final int NODES_PER_SPARE = 12;

  private Slack() {}

  /**
   * How many of the holders are left, whichever half of the members is lost. A file outlives that
   * loss if its k is no greater.
   *
   * @param holders one bit each
   */
  public static int survivors(long holders, Members members) {
    return Long.bitCount(holders & members.bits()) - members.size() / 2;
  }

  /**
   * Rule 5: the same for a change of members. Those that are retired and silent may count as part
   * of the half that is lost, if the file would outlive that loss among the goal too.
   */
  public static int survivors(long holders, Members next, long lost, Members goal) {
    return Math.max(
        survivors(holders, next),
        Math.min(survivors(holders | lost, next), survivors(holders, goal)));
  }

  /** The k with which to cut new files, when these nodes can take fragments. */
  public static int kFor(long targets, Members members) {
    int best = survivors(-1, members) - members.size() / NODES_PER_SPARE;
    return Math.clamp(Math.min(best, survivors(targets, members) - 1), 1, Coding.MAX_K);
  }
}
