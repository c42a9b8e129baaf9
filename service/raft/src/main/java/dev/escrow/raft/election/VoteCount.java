package dev.escrow.raft.election;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The votes that a candidate has gathered in one term. When they make a majority it asks those
 * voters again, and only their second answers count.
 *
 * <p>A voter may lose its disk after it has voted, and be admitted again by a roll call that did
 * without the candidate. Its forgotten vote must not then combine with one that is cast afterwards.
 * The second answers show that a whole majority remembered its votes at one moment, so any later
 * roll call hears of the term.
 */
final class VoteCount {
  private final int term;
  private final int votersNeeded;
  private final Set<Integer> voters = new TreeSet<>();

  VoteCount(int term, int votersNeeded) {
    this.term = term;
    this.votersNeeded = votersNeeded;
  }

  /** A lone voter's vote and the candidate's own were both remembered when the former was cast. */
  boolean isNeededIn(int votesTerm) {
    return votesTerm == term && votersNeeded > 1;
  }

  /** Returns the voters to ask again, which is nobody unless this vote completes the majority. */
  List<Integer> add(int voter) {
    boolean completes =
        voters.size() < votersNeeded && voters.add(voter) && voters.size() == votersNeeded;
    return completes ? List.copyOf(voters) : List.of();
  }
}
