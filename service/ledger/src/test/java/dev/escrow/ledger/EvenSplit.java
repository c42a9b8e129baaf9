package dev.escrow.ledger;

import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A placement simple enough to do in one's head: equal shares, and one more in the pool. */
public class EvenSplit implements Placement {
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
    int[] sites = IntStream.range(0, book.sites()).filter(book::reachable).toArray();
    long balance = book.pool() + Arrays.stream(sites).mapToLong(book::out).sum();
    long share = balance / (sites.length + 1);
    for (int site : sites) {
      if (book.out(site) <= share / 2) {
        book.lend(site, share - book.out(site));
      } else if (share > 0 && book.out(site) == balance) {
        book.recall(site, balance - share);
      }
    }
  }
}
