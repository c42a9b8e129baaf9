package dev.escrow.simulator.rivals;

import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The policy of the prototype of Balegas et al. (2015): rights start evenly split, and a site that
 * spends while it has fewer than 1,000 gets half of the richest site's, at most every 5 s.
 *
 * <p>Here the half travels by way of the steward, one at a time for each account, and so counts as
 * two moves. A request that finds too little waits for the steward, where the original would refuse
 * it during the cool-down.
 */
public final class ThresholdAndHalf implements Placement {
  private static final long THRESHOLD = 1_000;
  private static final long COOL_DOWN_MILLIS = 5_000;

  private static final int RECEIVER = 0;
  private static final int COOL_UNTIL = 1;

  @Override
  public int notes(int sites) {
    return COOL_UNTIL + sites;
  }

  @Override
  public boolean worthReporting(long held, long spent, long requests) {
    return held < THRESHOLD ? held + spent >= THRESHOLD || spent >= held / 8 : spent >= held;
  }

  @Override
  public long gift(long held, long wanted) {
    return Math.ceilDiv(held, 2);
  }

  @Override
  public void demanded(Book book, int site, long requests, long units) {
    long[] notes = book.notes();
    if (notes == null) {
      notes = new long[notes(book.sites())];
    }
    if (book.out(site) >= THRESHOLD
        || book.nowMillis() < notes[COOL_UNTIL + site]
        || book.recalling()) {
      return;
    }
    notes[RECEIVER] = site;
    notes[COOL_UNTIL + site] = book.nowMillis() + COOL_DOWN_MILLIS;
    book.writeNotes(notes);
    reachable(book)
        .filter(other -> other != site)
        .boxed()
        .max(Comparator.comparingLong(book::out))
        .ifPresent(richest -> book.recall(richest, Math.ceilDiv(book.out(richest), 2)));
  }

  @Override
  public void place(Book book) {
    long[] notes = book.notes();
    long sites = reachable(book).count();
    if (notes == null || book.nowMillis() < book.settlesMillis()) {
      long share = book.pool() / sites;
      reachable(book).forEach(site -> book.lend(site, share));
    } else if (book.reachable((int) notes[RECEIVER])) {
      book.lend((int) notes[RECEIVER], book.pool());
    }
    long atBuyer = book.out(book.buyer());
    if (notes == null
        && !book.recalling()
        && atBuyer == reachable(book).mapToLong(book::out).sum()) {
      book.recall(book.buyer(), atBuyer >= sites && sites > 1 ? atBuyer : 0);
    }
  }

  private static IntStream reachable(Book book) {
    return IntStream.range(0, book.sites()).filter(book::reachable);
  }
}
