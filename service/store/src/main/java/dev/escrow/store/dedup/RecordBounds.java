package dev.escrow.store.dedup;

import dev.escrow.ledger.dedup.Positions;

/**
 * What is known of some records of one generation without reading them.
 *
 * @param ranges the hash ranges of their IDs, a bit each
 * @param rows at least as many as there are
 * @param last each payer's highest position
 */
record RecordBounds(
    long generation, int ranges, long rows, Positions last, long firstTick, long lastTick) {
  RecordBounds and(RecordBounds other) {
    return new RecordBounds(
        generation,
        ranges | other.ranges,
        rows + other.rows,
        Positions.byPayer(payer -> Math.max(last.of(payer), other.last.of(payer))),
        Math.min(firstTick, other.firstTick),
        Math.max(lastTick, other.lastTick));
  }

  /** Whether any of the records lies beyond the floors. */
  boolean exceed(Positions floors) {
    return !floors.reach(last);
  }

  /** Whether a record of one of these ranges may lie beyond the floors. */
  boolean exceed(int wanted, Positions floors) {
    return (ranges & wanted) != 0 && exceed(floors);
  }
}
