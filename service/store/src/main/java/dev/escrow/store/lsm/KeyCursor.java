package dev.escrow.store.lsm;

/**
 * Walks rows in the unsigned order of their keys, without making an object for each. Order and
 * filters go by 96 bits of a key: its high half, and the lower 32 bits of its low half.
 */
public abstract class KeyCursor {
  public long high;
  public int low;

  /** Moves to the next row, if there is one. A new cursor stands before the first. */
  public abstract boolean advance();
}
