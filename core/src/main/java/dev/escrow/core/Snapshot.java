package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * A {@link Book}'s figures at one moment. A steward learns only later that it had missed no
 * purchase by then, and the book may have moved on.
 */
record Snapshot(long ceiling, long pool, long risen, long millis) {
  /** No site is ever known to have been heard since this one. */
  static final Snapshot NONE = new Snapshot(0, -1, 0, Long.MAX_VALUE);

  static Snapshot of(Book book) {
    return new Snapshot(book.ceiling(), book.row.get(Book.POOL), book.risen(), book.nowMillis());
  }

  boolean lastsIn(Book book) {
    return ceiling == book.ceiling() && pool == book.row.get(Book.POOL) && risen == book.risen();
  }

  /**
   * What the ceiling would be if it had not fallen since. A fall may be the spending of a purchase
   * that has not been heard of, so it shows nothing about the balance.
   */
  long ceilingWithoutFalls(Book book) {
    long rises = book.risen() - risen;
    return ceiling + (rises < 0 ? Units.PLENTY : Math.min(rises, Units.PLENTY));
  }

  void save(Encoder out) {
    out.signed(ceiling).signed(pool).word(risen).word(millis);
  }

  static Snapshot load(Decoder in) {
    return new Snapshot(in.signed(), in.signed(), in.word(), in.word());
  }
}
