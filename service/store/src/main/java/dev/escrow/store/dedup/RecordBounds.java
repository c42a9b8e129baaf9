package dev.escrow.store.dedup;

import dev.escrow.ledger.dedup.Positions;

/**
 * What is known of some records of one generation without reading them.
 *
 * @param rows at least as many as there are
 * @param last each payer's highest position
 */
record RecordBounds(long generation, long rows, Positions last, long firstTick, long lastTick) {
  RecordBounds and(RecordBounds other) {
    return new RecordBounds(
        generation,
        rows + other.rows,
        Positions.byPayer(payer -> Math.max(last.of(payer), other.last.of(payer))),
        Math.min(firstTick, other.firstTick),
        Math.max(lastTick, other.lastTick));
  }

  /** Whether any of the records lies beyond the floors. */
  boolean exceed(Positions floors) {
    return !floors.reach(last);
  }
}
