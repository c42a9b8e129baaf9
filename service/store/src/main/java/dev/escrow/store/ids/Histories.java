package dev.escrow.store.ids;

import dev.escrow.store.file.Ring;

/**
 * The hashes of a replica's latest states, as they were between entries. A leader whose {@link
 * Findings} name none of them has stored what this replica has not, so one of the two is wrong.
 */
final class Histories {
  private static final int KEPT = 1024;

  /** The puts of so many full entries fit in one memtable, where replicas can look them up. */
  private static final int RECENT = 256;

  private record State(long puts, int history) {}

  private final Ring<State> oldestFirst = new Ring<>();

  void note(long puts, int history) {
    if (oldestFirst.isEmpty() || oldestFirst.getLast().history != history) {
      oldestFirst.add(new State(puts, history));
      if (oldestFirst.size() > KEPT) {
        oldestFirst.removeFirst();
      }
    }
  }

  /**
   * Whether the findings name one of the recent states. Those of a replica that is far behind, has
   * lost its disk or has diverged do not.
   */
  boolean haveLately(Findings findings) {
    int oldest = Math.max(0, oldestFirst.size() - RECENT);
    for (int i = oldestFirst.size() - 1; i >= oldest; i--) {
      State state = oldestFirst.get(i);
      if (state.history == findings.history()) {
        // Findings that took two lookups date from the first, and have the history of the second.
        return findings.puts() <= state.puts && findings.puts() >= oldestFirst.get(oldest).puts;
      }
    }
    return false;
  }

  /** Findings from before the oldest state, as just after a restore, cannot be contradicted. */
  boolean contradict(Findings findings) {
    for (State state : oldestFirst.reversed()) {
      if (state.history == findings.history()) {
        return false;
      }
    }
    return findings.puts() >= oldestFirst.getFirst().puts;
  }
}
