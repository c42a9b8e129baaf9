package dev.escrow.raft.replication;

import dev.escrow.host.Loop;
import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.Replica;

/**
 * Applies committed entries, and lets the loop go round its sockets after each large one. A busy
 * node that applied all it could would hold up the entries behind those, and its site's nodes would
 * then work in turn, instead of side by side.
 *
 * <p>An entry is put off for two ticks at most, so a follower has little to do if it must take
 * over.
 */
public final class Applier {
  /** About a millisecond's work. */
  public static final int LARGE_BYTES = 32 << 10;

  private final Loop loop;
  private final Replica replica;
  private final Runnable resume;
  private boolean yielding;
  private long commitIndexAtTick;
  private long overdueIndex;

  public Applier(Loop loop, Replica replica, Runnable resume) {
    this.loop = loop;
    this.replica = replica;
    this.resume = resume;
  }

  public void tick(long commitIndex) {
    overdueIndex = commitIndexAtTick;
    commitIndexAtTick = commitIndex;
  }

  /** Asks to be resumed if it stops short. */
  public void applySome(long commitIndex) {
    replica.commitThrough(Math.min(overdueIndex, commitIndex));
    while (!yielding && replica.committed().index() < commitIndex) {
      Entry next = replica.tail().getFirst();
      replica.commitThrough(next.index());
      if (next.bytes() >= LARGE_BYTES) {
        yielding = true;
        loop.schedule(0, this::endYield); // Timers come after the sockets.
      }
    }
  }

  private void endYield() {
    yielding = false;
    resume.run();
  }
}
