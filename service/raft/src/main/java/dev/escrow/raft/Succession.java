package dev.escrow.raft;

import dev.escrow.host.Loop;
import dev.escrow.raft.replication.Leadership;
import java.util.ArrayList;
import java.util.List;

/**
 * This node's part in a planned change of leader, at either end.
 *
 * <p>A leader briefs its successor as its term ends, but the other nodes may elect that one first.
 * So the successor takes no calls for a moment, unless it has the briefing.
 */
final class Succession {
  /** A longer wait would cost callers more than starting without a briefing does. */
  private static final int AWAIT_BRIEFING_TICKS = 6;

  private final Loop loop;
  private final List<Runnable> waiters = new ArrayList<>();
  private long ticks;

  // As the leader that hands over.
  private long deadlineTick;

  // As the successor.
  private int inheritedTerm;
  private long awaitedUntilTick;

  Succession(Loop loop) {
    this.loop = loop;
  }

  void tick() {
    ticks++;
  }

  /** Has the task run once another node leads, or the hand-over has been given up. */
  void begin(boolean hasSuccessor, Runnable done) {
    waiters.add(done);
    deadlineTick = ticks + (hasSuccessor ? Leadership.HAND_OVER_TICKS : 0);
  }

  boolean isUnderWay() {
    return !waiters.isEmpty();
  }

  boolean isOverdue() {
    return isUnderWay() && ticks > deadlineTick;
  }

  void end() {
    waiters.forEach(loop::execute);
    waiters.clear();
  }

  /**
   * The leader of the present term has called on this node to take over. A call that comes later
   * must not count, since a node that has begun to lead would stop and start again.
   */
  void calledIn(int leadersTerm) {
    inheritedTerm = leadersTerm + 1;
    awaitedUntilTick = ticks + AWAIT_BRIEFING_TICKS;
  }

  boolean hasJustInherited(int term) {
    return term == inheritedTerm && ticks < awaitedUntilTick;
  }
}
