package dev.escrow.log;

/** The latest term that a node has seen, and whom it voted for in it, if anybody. */
record Ballot(int term, int votedFor) {
  static Ballot blank(int term) {
    return new Ballot(term, ReplicatedLog.NOBODY);
  }
}
