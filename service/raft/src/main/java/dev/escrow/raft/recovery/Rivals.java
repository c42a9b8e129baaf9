package dev.escrow.raft.recovery;

import dev.escrow.raft.model.Replica;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps two machines that run as one node from superseding each other in turn: the one that counts
 * keeps its place for as long as it is heard. Safety does not depend on this class.
 */
public final class Rivals {
  /** A run that was heard this recently is alive. A leader hears its followers at every tick. */
  private static final int ALIVE_TICKS = 4;

  /** A run yields for as long again as its rival has been seen, but no longer than this. */
  private static final int LONGEST_YIELD_TICKS = 200;

  /** For less time than this, the rival may only be this machine's own last run. */
  private static final int DOUBTFUL_TICKS = 2 * ALIVE_TICKS;

  /** Meanwhile a run yields just until it has asked again. */
  private static final int BRIEF_YIELD_TICKS = 2;

  /** An operator is told of a rival that has been seen for this long. */
  private static final int CERTAIN_TICKS = 40;

  private record Heard(long run, long tick) {}

  private final Replica replica;
  private final Map<Integer, Heard> lastHeard = new HashMap<>();
  private long ticks;
  private long yieldUntilTick;
  private int yieldedTicks;

  public Rivals(Replica replica) {
    this.replica = replica;
  }

  public void tick() {
    ticks++;
    if (yields()) {
      yieldedTicks = Math.min(yieldedTicks + 1, LONGEST_YIELD_TICKS);
    }
  }

  public void heard(int node, long run) {
    if (run == replica.runs().of(node)) {
      lastHeard.put(node, new Heard(run, ticks));
    }
  }

  /** Whether the node's current run is another than this one, and is alive. */
  public boolean hasRival(int node, long run) {
    Heard heard = lastHeard.get(node);
    return heard != null
        && heard.run() != run
        && heard.run() == replica.runs().of(node)
        && ticks - heard.tick() < ALIVE_TICKS;
  }

  /** A peer has said that this node's own run has a rival. */
  void noteOwnRival() {
    yieldUntilTick = ticks + (yieldedTicks < DOUBTFUL_TICKS ? BRIEF_YIELD_TICKS : yieldedTicks);
  }

  /** This node has been admitted, so it has no rival. */
  void forgetOwnRival() {
    yieldUntilTick = 0;
    yieldedTicks = 0;
  }

  /** Whether this node must keep quiet, and only ask whether its rival is still there. */
  boolean yields() {
    return ticks < yieldUntilTick;
  }

  /** Whether this node should ask at every tick, so that a mere restart loses little time. */
  boolean ownRivalIsDoubtful() {
    return ticks <= yieldUntilTick && yieldedTicks < DOUBTFUL_TICKS;
  }

  public boolean ownRivalIsCertain() {
    return yields() && yieldedTicks >= CERTAIN_TICKS;
  }
}
