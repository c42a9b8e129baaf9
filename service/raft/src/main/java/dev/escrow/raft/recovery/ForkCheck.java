package dev.escrow.raft.recovery;

import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.wire.Message.Present;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Keeps a node that does not count yet from a leader whose log has {@linkplain Lineage forked} from
 * its own. That leader's entries would ruin a disk that may hold the true history.
 */
final class ForkCheck {
  /** After this long a follower's answer will do, since only a relay may reach the leader. */
  private static final int PATIENCE_TICKS = 20;

  private final Replica replica;

  /** What each node has last said of its log. */
  private final Map<Integer, Lineage> lineages = new TreeMap<>();

  /** When this node first asked each leader for that. */
  private final Map<Integer, Integer> askedTicks = new TreeMap<>();

  ForkCheck(Replica replica) {
    this.replica = replica;
  }

  void hear(int node, Lineage lineage) {
    lineages.put(node, lineage);
  }

  /**
   * @param answers the latest of each node that has answered the roll call
   */
  boolean clears(int leader, int term, Stream<Present> answers, int nowTicks) {
    if (replica.lineage().equals(Lineage.NONE)) {
      return true;
    }
    Lineage theirs = lineages.get(leader);
    if (theirs != null) {
      return !theirs.forksFrom(replica.lineage());
    }
    return nowTicks - askedTicks.computeIfAbsent(leader, _ -> nowTicks) >= PATIENCE_TICKS
        && answers.anyMatch(answer -> followsOnOurBranch(answer, term));
  }

  private boolean followsOnOurBranch(Present answer, int term) {
    return answer.proven()
        && answer.hasLeader()
        && answer.term() == term
        && answer.lineage().committedIndex() >= replica.committed().index()
        && !answer.lineage().forksFrom(replica.lineage());
  }
}
