package dev.escrow.store.dedup;

import dev.escrow.store.lsm.LoserTree;
import java.util.Arrays;
import java.util.List;

/** Every record of several cursors, once each. */
final class RecordMerge extends RecordCursor {
  private final LoserTree<RecordCursor> inputs;

  /** The payer and position of each record that has come out under the present key. */
  private long[] given = new long[4];

  private int givenWords;

  RecordMerge(List<RecordCursor> cursors) {
    inputs = new LoserTree<>(cursors);
  }

  @Override
  public boolean advance() {
    for (RecordCursor input = inputs.front(); input != null; input = inputs.front()) {
      if (input.high != high || input.low != low) {
        givenWords = 0;
      }
      copy(input);
      inputs.advance();
      if (noteIfNew()) {
        return true;
      }
    }
    return false;
  }

  private boolean noteIfNew() {
    for (int at = 0; at < givenWords; at += 2) {
      if (given[at] == payer && given[at + 1] == position) {
        return false;
      }
    }
    if (givenWords == given.length) {
      given = Arrays.copyOf(given, 2 * givenWords);
    }
    given[givenWords++] = payer;
    given[givenWords++] = position;
    return true;
  }
}
