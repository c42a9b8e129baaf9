package dev.escrow.simulator.rivals;

import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;

/** Gives each site an equal share, and keeps one more share in the pool to top them up. */
public final class EvenSplit implements Placement {
  @Override
  public int notes(int sites) {
    return 0;
  }

  @Override
  public boolean worthReporting(long held, long spent, long requests) {
    return spent >= held;
  }

  @Override
  public long gift(long held, long wanted) {
    return wanted;
  }

  @Override
  public void place(Book book) {
    long balance = book.pool();
    int shares = 1;
    for (int site = 0; site < book.sites(); site++) {
      if (book.reachable(site)) {
        balance += book.out(site);
        shares++;
      }
    }
    long share = balance / shares;
    for (int site = 0; site < book.sites(); site++) {
      if (book.reachable(site) && book.out(site) <= share / 2) {
        book.lend(site, share - book.out(site));
      } else if (book.reachable(site) && share > 0 && book.out(site) == balance) {
        book.recall(site, balance - share);
      }
    }
  }
}
