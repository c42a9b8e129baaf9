package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * The names of the accounts that this site has heard of. They are kept on the shelf, only so that a
 * {@link Loss} can name its account.
 */
final class Names {
  record Name(Key account, String text) {}

  private final Shelf.Spool spool;

  Names(Shelf.Spool spool) {
    this.spool = spool;
  }

  /** Keeps the account's name, unless it is empty or known. */
  void learn(Book book, String text) {
    if (!text.isEmpty() && book.row.get(Book.NAMED) == 0) {
      book.row.set(Book.NAMED, 1);
      Encoder out = new Encoder();
      book.account.encode(out);
      spool.append(out.text(text).take());
    }
  }

  long size() {
    return spool.end();
  }

  Name get(long position) {
    Decoder in = new Decoder(spool.read(position));
    return new Name(Key.decode(in), in.text());
  }
}
