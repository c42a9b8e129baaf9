package dev.escrow.ledger.feed;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Spools;
import dev.escrow.ledger.state.Table;
import java.util.function.Consumer;

/**
 * The names of the accounts that this site has heard of, in that order. They lie in storage, and
 * memory holds only each name's position.
 */
public final class AccountNames {
  /** The position of an account whose name has not reached this site. */
  public static final long UNKNOWN = -1;

  public record Name(Key account, String text) {
    /** Reads a record of {@link Spools#NAMES}. */
    public static Name decode(byte[] record) {
      var in = new Decoder(record);
      return new Name(Key.decode(in), in.text());
    }
  }

  private final LedgerStorage.Spool spool;
  private final Table accounts;
  private final int column;
  private Consumer<Key> listener = _ -> {};

  /**
   * @param column where an account's row has its name's position plus one
   */
  public AccountNames(LedgerStorage storage, Table accounts, int column) {
    spool = Spools.NAMES.on(storage);
    this.accounts = accounts;
    this.column = column;
  }

  /** Keeps the account's name, unless it is empty or known. */
  public void learn(Key account, String text) {
    if (!text.isEmpty() && positionOf(account) == UNKNOWN) {
      var out = new Encoder();
      account.encode(out);
      spool.append(out.text(text).take());
      accounts.findOrAdd(account).set(column, spool.end());
      listener.accept(account);
    }
  }

  /** Has the listener told of each account whose name is new. */
  public void onLearned(Consumer<Key> listener) {
    this.listener = listener;
  }

  /** A hint that the account's name will soon be asked for. */
  public void expect(Key account) {
    accounts.expect(account);
  }

  public boolean knows(Key account) {
    return positionOf(account) != UNKNOWN;
  }

  long positionOf(Key account) {
    return accounts.findOrBlank(account).get(column) - 1;
  }

  public long size() {
    return spool.end();
  }

  public Name get(long position) {
    return Name.decode(spool.read(position));
  }
}
