package dev.escrow.store;

/**
 * Walks rows in the unsigned order of their keys, without making an object for each. Order and
 * filters go by 96 bits of a key: its high half, and the lower 32 bits of its low half.
 */
abstract class KeyCursor {
  long high;
  int low;

  /** Moves to the next row, if there is one. A new cursor stands before the first. */
  abstract boolean advance();
}
