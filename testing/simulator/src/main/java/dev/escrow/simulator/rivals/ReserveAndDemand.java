package dev.escrow.simulator.rivals;

import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The policy that the design began with. The steward keeps a reserve, splits two hours of demand by
 * each site's recent requests, and spreads the rest evenly. A site that is nearly dry is topped up
 * at once; the others are seen to after a purchase, and every two minutes of an active account.
 *
 * <p>As first written it heard of every request, and waited 3 s after a purchase. Here sites report
 * every 16 requests, or sooner when they run low, and it waits 1 s.
 */
public final class ReserveAndDemand implements Placement {
  private static final double WINDOW_REQUESTS = 1000;
  private static final double CUT_SECONDS = 7200;
  private static final long REVIEW_MILLIS = 120_000;

  private static final int HEARD_MILLIS = 0;
  private static final int REVIEWED_MILLIS = 1;
  // The rest are floats: sums over the longer of the last second and the last 1,000 requests.
  private static final int SECONDS = 2;
  private static final int UNITS = 3;
  private static final int REQUESTS = 4;

  @Override
  public int notes(int sites) {
    return REQUESTS + sites;
  }

  @Override
  public boolean worthReporting(long held, long spent, long requests) {
    return spent >= held / 8 || requests >= 16;
  }

  @Override
  public long gift(long held, long wanted) {
    return wanted;
  }

  @Override
  public void demanded(Book book, int site, long requests, long units) {
    long[] notes = book.notes();
    if (notes == null) {
      notes = new long[notes(book.sites())];
      notes[HEARD_MILLIS] = book.nowMillis() - 1000;
      notes[REVIEWED_MILLIS] = book.nowMillis() > book.settlesMillis() ? book.nowMillis() : 0;
    }
    double seconds = (book.nowMillis() - notes[HEARD_MILLIS]) / 1000.0;
    double kept = StrictMath.exp(-Math.min(seconds, (double) requests / WINDOW_REQUESTS));
    notes[HEARD_MILLIS] = book.nowMillis();
    for (int word = SECONDS; word < notes.length; word++) {
      notes[word] = bits(value(notes[word]) * kept);
    }
    notes[SECONDS] = bits(value(notes[SECONDS]) + seconds);
    notes[UNITS] = bits(value(notes[UNITS]) + (double) units);
    notes[REQUESTS + site] = bits(value(notes[REQUESTS + site]) + (double) requests);
    book.writeNotes(notes);
  }

  @Override
  public void place(Book book) {
    long[] kept = book.notes();
    long[] notes = kept != null ? kept : new long[notes(book.sites())];
    int[] sites = IntStream.range(0, book.sites()).filter(book::reachable).toArray();
    double[] weights = new double[book.sites()];
    for (int site : sites) {
      weights[site] = value(notes[REQUESTS + site]) + 1.0 / 6 + (site == book.buyer() ? 2 : 0);
    }
    double weight = Arrays.stream(weights).sum();
    double perSecond = value(notes[UNITS]) / Math.max(1, value(notes[SECONDS]));
    double balance = (double) (book.pool() + Arrays.stream(sites).mapToLong(book::out).sum());
    double reserve =
        Math.min(balance, Math.max(Math.max(balance / 16, perSecond), Math.min(balance / 4, 8)));
    double byDemand = Math.min(balance - reserve, Math.max(64, CUT_SECONDS * perSecond));

    boolean review =
        book.nowMillis() >= book.settlesMillis()
            && (notes[REVIEWED_MILLIS] < book.settlesMillis()
                || book.nowMillis() - notes[REVIEWED_MILLIS] >= REVIEW_MILLIS);
    long[] targets = new long[book.sites()];
    long unmet = 0;
    for (int site : sites) {
      double share = weights[site] / weight;
      targets[site] = (long) (byDemand * share + (balance - reserve - byDemand) / sites.length);
      long out = book.out(site);
      boolean nearlyDry =
          kept != null && 2 * out < targets[site] && out < Math.max(8, 2 * perSecond * share);
      if (nearlyDry || (review && 4 * out < 3 * targets[site])) {
        book.lend(site, targets[site] - out);
        unmet += targets[site] - book.out(site);
      }
    }
    if (book.recalling()) {
      return;
    }
    for (int site : sites) {
      if ((unmet > 0 || book.pool() < reserve / 2) && 4 * book.out(site) > 5 * targets[site]) {
        book.recall(site, book.out(site) - targets[site]);
      }
    }
    if (review && kept != null && !book.recalling()) {
      notes[REVIEWED_MILLIS] = book.nowMillis();
      book.writeNotes(notes);
    }
  }

  private static double value(long word) {
    return Float.intBitsToFloat((int) word);
  }

  private static long bits(double value) {
    return Float.floatToIntBits((float) value);
  }
}
