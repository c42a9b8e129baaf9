package dev.escrow.ledger;

import dev.escrow.ledger.steward.Book;

/** Rights stay where they are bought. */
public final class NoLoans extends EvenSplit {
  @Override
  public void place(Book book) {}
}
