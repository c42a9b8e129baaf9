package dev.escrow.simulator.rivals;

import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;

/**
 * AntidoteDB's policy: a purchase's rights stay where it was made, nothing is fetched ahead, and a
 * site that lacks rights gets exactly its shortfall.
 *
 * <p>The original refuses the request and fetches on a 100 ms tick, for a retry to use. Here the
 * request waits instead, and the fetch starts at once, by way of the steward.
 */
public final class ExactShortfall implements Placement {
  @Override
  public int notes(int sites) {
    return 0;
  }

  @Override
  public boolean worthReporting(long held, long spent, long requests) {
    return false;
  }

  @Override
  public long gift(long held, long wanted) {
    return held >= wanted ? wanted : 0;
  }

  @Override
  public void place(Book book) {
    if (book.nowMillis() < book.settlesMillis() && book.reachable(book.buyer())) {
      book.lend(book.buyer(), book.pool());
    }
  }
}
