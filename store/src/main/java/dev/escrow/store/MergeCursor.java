package dev.escrow.store;

import java.util.List;

/** The latest charge of each key in several runs, unless it is forgotten. */
final class MergeCursor extends Cursor {
  /**
   * Those with charges left come first, oldest run first. Merges are narrow, so they are scanned.
   */
  private final Cursor[] inputs;

  private final long earliestStamp;
  private int live;

  MergeCursor(List<Run> oldestFirst, long horizonSecond) {
    inputs = new Cursor[oldestFirst.size()];
    earliestStamp = stamp(horizonSecond, 0);
    for (Run run : oldestFirst) {
      inputs[live++] = run.cursor();
      advanceInput(live - 1);
    }
  }

  @Override
  boolean advance() {
    while (live > 0) {
      int least = leastInput();
      Cursor input = inputs[least];
      high = input.high;
      low = input.low;
      units = input.units;
      stamp = input.stamp;
      boolean superseded = laterInputHasKey(least);
      advanceInput(least);
      if (!superseded && stamp >= earliestStamp) {
        return true;
      }
    }
    return false;
  }

  /** Of inputs with equal keys, the oldest. */
  private int leastInput() {
    int least = 0;
    for (int i = 1; i < live; i++) {
      if (precedes(inputs[i].high, inputs[i].low, inputs[least].high, inputs[least].low)) {
        least = i;
      }
    }
    return least;
  }

  private boolean laterInputHasKey(int than) {
    for (int i = than + 1; i < live; i++) {
      if (inputs[i].high == high && inputs[i].low == low) {
        return true;
      }
    }
    return false;
  }

  private void advanceInput(int number) {
    if (!inputs[number].advance()) {
      live--;
      System.arraycopy(inputs, number + 1, inputs, number, live - number);
    }
  }
}
