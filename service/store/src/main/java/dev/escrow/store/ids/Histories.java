package dev.escrow.store.ids;

import dev.escrow.store.file.Ring;

/**
 * The hashes of a replica's latest states, as they were between entries. A leader whose {@link
 * Findings} name none of them has stored what this replica has not, so one of the two is wrong.
 */
final class Histories {
  private static final int KEPT = 1024;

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
