package dev.escrow.raft.shared;

import dev.escrow.raft.model.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * Some committed items, in order.
 *
 * @param at the last entry that they stand for
 * @param logBytes how much the shared log has grown since the step before
 */
record Step(Position at, List<Item> items, long logBytes) {
  Step of(int part) {
    List<Item> own = new ArrayList<>();
    for (Item item : items) {
      if (item.isOf(part)) {
        own.add(item);
      }
    }
    return new Step(at, own, logBytes);
  }

  long weight() {
    return Item.weightOf(items);
  }
}
