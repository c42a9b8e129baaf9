package dev.escrow.store.ids;

import dev.escrow.store.lsm.LoserTree;
import java.util.List;

/** The latest charge of each key in many runs. */
final class MergeCursor extends Cursor {
  private final LoserTree<Cursor> inputs;
  private boolean begun;

  MergeCursor(List<SSTable> oldestFirst) {
    inputs = new LoserTree<>(oldestFirst.stream().map(SSTable::cursor).toList());
  }

  @Override
  public boolean advance() {
    for (Cursor input = inputs.front(); input != null; input = inputs.front()) {
      boolean superseded = begun && input.high == high && input.low == low;
      begun = true;
      high = input.high;
      low = input.low;
      units = input.units;
      stamp = input.stamp;
      position = input.position;
      inputs.advance();
      if (!superseded) {
        return true;
      }
    }
    return false;
  }
}
