package dev.escrow.ledger;

import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;
import java.util.SplittableRandom;

/** A placement that moves rights at random, until it is calm. */
final class Whimsy implements Placement {
  private final SplittableRandom random;
  boolean calm;

  Whimsy(SplittableRandom random) {
    this.random = random;
  }

  @Override
  public int notes(int sites) {
    return 0;
  }

  @Override
  public boolean worthReporting(long held, long spent, long requests) {
    return random.nextInt(3) == 0;
  }

  @Override
  public long gift(long held, long wanted) {
    return random.nextLong(2 * wanted + 1);
  }

  @Override
  public void place(Book book) {
    if (!calm) {
      book.lend(random.nextInt(book.sites()), random.nextInt(-2, 9));
      book.recall(random.nextInt(book.sites()), random.nextInt(-9, 5));
    }
  }
}
