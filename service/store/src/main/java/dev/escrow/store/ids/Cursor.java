package dev.escrow.store.ids;

import dev.escrow.ledger.model.Charge;
import dev.escrow.store.lsm.KeyCursor;

/** Walks charges, whose keys the store keeps in 96 bits. */
public abstract class Cursor extends KeyCursor {
  public static final int SITE_BITS = 5;

  /**
   * Cached for a key that has no charge. It is older than any horizon, so it is never an answer.
   * Every new ID meets it, so all share this one.
   */
  static final Charge NONE = new Charge(0, 0, -1);

  long units;

  /** The second and the site in one number, which grows with the second. */
  long stamp;

  long position;

  static long stamp(long second, int site) {
    return (second << SITE_BITS) | site;
  }

  static Charge charge(long units, long stamp, long position) {
    if (stamp == stamp(NONE.second(), NONE.site())) {
      return NONE;
    }
    return new Charge(units, (int) stamp & ((1 << SITE_BITS) - 1), stamp >> SITE_BITS, position);
  }
}
