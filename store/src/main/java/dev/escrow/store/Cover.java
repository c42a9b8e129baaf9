package dev.escrow.store;

import org.jspecify.annotations.Nullable;

/**
 * One filter for the charges of many successive tables. A put adds to the very cache line that the
 * lookup before it has loaded, so it is nearly free. It is never saved: each run has its own too.
 */
final class Cover {
  private static final long FIRST_KEYS = 1024;
  private static final long MAX_KEYS = 64_000_000;

  /** A cover has room for this many times what is on disk, so a young store merges seldom. */
  private static final int GROWTH = 3;

  private final Workspace workspace;
  private final Runs runs;
  private Filter filter = Filter.forKeys(FIRST_KEYS);
  private long room = FIRST_KEYS;
  private @Nullable Filter next;

  Cover(Workspace workspace, Runs runs) {
    this.workspace = workspace;
    this.runs = runs;
  }

  /** No lookup loads a new cover's lines, until a run lies under it. */
  long touch(long[] highs, int count) {
    return filter.touch(highs, count);
  }

  void add(long high, long low) {
    filter.add(high, low);
    if (--room == 0) {
      orderNext();
    }
  }

  /** Returns the filter that has the keys of the table just sealed. Covers change only here. */
  Filter endTable() {
    Filter used = filter;
    if (next != null) {
      filter = next;
      room = filter.bytes() / Filter.BYTES_PER_KEY;
      next = null;
    }
    return used;
  }

  /** Overfilling the old filter meanwhile costs less than allocating the new one on the loop. */
  private void orderNext() {
    long mostKeys = Math.clamp(runs.maxRunCharges() * 3 / 4, FIRST_KEYS, MAX_KEYS);
    long keys = Math.clamp(GROWTH * runs.charges(), FIRST_KEYS, mostKeys);
    workspace.compute(() -> Filter.forKeys(keys), made -> next = made);
  }
}
