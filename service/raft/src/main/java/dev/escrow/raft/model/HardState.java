package dev.escrow.raft.model;

/** The latest term that a node has seen, and whom it voted for in it, if anybody. */
public record HardState(int term, int votedFor) {
  public static HardState blank(int term) {
    return new HardState(term, ReplicatedLog.NOBODY);
  }
}
