package dev.escrow.ledger.membership;

import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.state.Table;

/**
 * What a fenced payer had reported of one account's own-ID spending, in unsettled generations that
 * are over a retention period old, and that a {@link Recount} has not found again.
 *
 * <p>A missing charge is written off because its retry would be charged again. These IDs are past
 * their retries, and an index may have forgotten or evicted them. So they stay spent.
 *
 * @param row the account's, in which each payer's columns follow the first column
 */
record OldSpending(Table.Row row, int payer) {
  /** What the recount has yet to find. */
  private static final int MISSING = 0;

  /** What it did not find, and has counted all the same. */
  private static final int KEPT = 1;

  /** The position up to which spending is old. */
  private static final int LAST = 2;

  /** The totals' spending at the rewind, which rises as soon as any steward counts a charge. */
  private static final int SPENT = 3;

  private static final int COLUMNS = 4;

  /**
   * Takes the totals as they are before a rewind. A recount that was interrupted has already
   * rewound them, so what it missed is still missing.
   */
  void begin(Totals totals, long lastOldGeneration) {
    long missing = totals.spent() == get(SPENT) ? get(MISSING) : 0;
    long units = totals.unsettledUnitsThrough(lastOldGeneration);
    if (units > missing) {
      set(LAST, Math.min(totals.position(), Position.of(lastOldGeneration + 1, 0) - 1));
      set(SPENT, totals.spent());
    }
    set(MISSING, Math.max(units, missing));
    set(KEPT, 0);
  }

  boolean isMissing() {
    return get(MISSING) > 0;
  }

  long last() {
    return get(LAST);
  }

  /**
   * Takes the generations' sums in order, and returns what the last old one must count besides. A
   * sum includes duplicates that the payer may have taken back, so the result is never too large.
   */
  long onCounted(long generation, long units) {
    long missing = Math.max(0, get(MISSING) - units);
    if (generation != Position.generation(last())) {
      set(MISSING, missing);
      return 0;
    }
    set(MISSING, 0);
    set(KEPT, missing);
    return missing;
  }

  /** Takes off a duplicate that is in no sum, and returns how much of it had been counted. */
  long onDuplicate(long position, long units) {
    long old = position <= last() ? units : 0;
    long counted = Math.min(old, get(KEPT));
    set(MISSING, Math.max(0, get(MISSING) - old));
    set(KEPT, get(KEPT) - counted);
    return counted;
  }

  private long get(int column) {
    return row.get(1 + COLUMNS * payer + column);
  }

  private void set(int column, long value) {
    if (value != get(column)) {
      row.set(1 + COLUMNS * payer + column, value);
    }
  }
}
