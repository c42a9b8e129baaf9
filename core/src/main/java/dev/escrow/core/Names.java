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

  void add(Key account, String text) {
    Encoder out = new Encoder();
    account.encode(out);
    spool.append(out.text(text).take());
  }

  long size() {
    return spool.end();
  }

  Name get(long position) {
    Decoder in = new Decoder(spool.read(position));
    return new Name(Key.decode(in), in.text());
  }
}
