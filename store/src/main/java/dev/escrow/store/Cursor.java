package dev.escrow.store;

import dev.escrow.core.Charge;

/**
 * Walks charges in the unsigned order of their keys, without making an object for each. The store
 * keeps 96 bits of a key: its high half, and the lower 32 bits of its low half.
 */
abstract class Cursor {
  static final int SITE_BITS = 5;

  long high;
  int low;
  long units;

  /** The second and the site in one number, which grows with the second. */
  long stamp;

  long position;

  /** Moves to the next charge, if there is one. A new cursor stands before the first. */
  abstract boolean advance();

  static long stamp(long second, int site) {
    return (second << SITE_BITS) | site;
  }

  static Charge charge(long units, long stamp, long position) {
    return new Charge(units, (int) stamp & ((1 << SITE_BITS) - 1), stamp >> SITE_BITS, position);
  }
}
