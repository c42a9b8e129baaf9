package dev.escrow.ledger.purchase;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.steward.Book;

/**
 * The names of the accounts that this site has heard of. They are kept in storage, only so that a
 * {@link Loss} can name its account.
 */
public final class AccountNames {
  public record Name(Key account, String text) {}

  private final LedgerStorage.Spool spool;

  public AccountNames(LedgerStorage.Spool spool) {
    this.spool = spool;
  }

  /** Keeps the account's name, unless it is empty or known. */
  public void learn(Book book, String text) {
    if (!text.isEmpty() && book.row.get(Book.NAMED) == 0) {
      book.row.set(Book.NAMED, 1);
      Encoder out = new Encoder();
      book.account.encode(out);
      spool.append(out.text(text).take());
    }
  }

  public long size() {
    return spool.end();
  }

  public Name get(long position) {
    Decoder in = new Decoder(spool.read(position));
    return new Name(Key.decode(in), in.text());
  }
}
