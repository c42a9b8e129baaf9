package dev.escrow.ledger.placement;

import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;

/**
 * Moves rights towards their {@link Shares}, at two speeds. A site that is short of its need is
 * refilled at once, with just that, since the demand may be gone in a moment. The rest of the
 * balance moves only after a purchase, or at a review that the account's own traffic brings on. So
 * an idle account costs nothing, and a hot one never has its whole balance chasing its demand.
 */
public final class Layered implements Placement {
  // A site reports once it has spent one part in so many, or has served so many requests.
  private static final long REPORT_PARTS = 10;
  private static final long REPORT_REQUESTS = 64;

  // The prices of a refill's messages, in the waits that they must be likely to save.
  private static final double WAITS_PER_LOAN = 0.01;
  private static final double WAITS_PER_RECALL = 0.015;

  /** Lots of more than one part in so many of the balance could leave some site without any. */
  private static final long LARGE_PARTS = 64;

  private static final long REVIEW_MILLIS = 120_000;

  /** A habit of fewer requests is too uncertain to recall rights for. */
  private static final double REVIEW_REQUESTS = 8;

  // Less than these is not worth a review's recall, or a holding beside the pool.
  private static final double REVIEW_LOTS = 4;
  private static final double HOLDING_LOTS = 32;

  @Override
  public int notes(int sites) {
    return Demand.words(sites);
  }

  @Override
  public boolean worthReporting(long held, long spent, long requests) {
    return spent >= held / REPORT_PARTS || requests >= REPORT_REQUESTS;
  }

  /** More than is wanted, so that the borrower's next requests need no round of their own. */
  @Override
  public long gift(long held, long wanted) {
    return Math.max(wanted, held / 8);
  }

  @Override
  public void demanded(Book book, int site, long requests, long units) {
    count(book, new Demand(book), site, requests, (double) units);
  }

  /**
   * Until a large request is granted, it counts for no more than the account's average request. A
   * refused one therefore shows where the callers are, but cannot inflate the size of a lot.
   */
  @Override
  public void asked(Book book, int site, long units) {
    Demand demand = new Demand(book);
    double most = isLarge(book, units) ? demand.requestUnits() : (double) units;
    count(book, demand, site, 1, Math.min((double) units, most));
  }

  @Override
  public void granted(Book book, int site, long units) {
    if (isLarge(book, units)) {
      Demand demand = new Demand(book);
      count(book, demand, site, 0, Math.max(0, (double) units - demand.requestUnits()));
    }
  }

  private static boolean isLarge(Book book, long units) {
    return units > book.rights() / LARGE_PARTS;
  }

  private static void count(Book book, Demand demand, int site, long requests, double units) {
    if (demand.requests() == 0) {
      book.sighted(site);
      demand.reviewedMillis = book.nowMillis();
    }
    if (requests > 0) {
      demand.teach(site);
    }
    demand.add(site, requests, units);
    demand.save();
  }

  @Override
  public void place(Book book) {
    Demand demand = new Demand(book);
    Shares shares = new Shares(book, demand);
    boolean settled = book.nowMillis() >= book.settlesMillis();
    if (demand.requests() > 0) {
      refill(book, shares);
    } else if (!settled && book.buyer() != book.steward() && !book.congested()) {
      book.lend(book.buyer(), shares.dues()[book.buyer()] - shares.has(book.buyer()));
    }
    if (settled) {
      spread(book, demand, shares);
    }
    if (settled || demand.requests() > 0) {
      keepOwnSiteSupplied(book, shares);
    }
  }

  private static void refill(Book book, Shares shares) {
    long[] needs = shares.needs();
    int steward = book.steward();
    long lacking = 0;
    double waits = 0;
    for (int site = 0; site < book.sites(); site++) {
      if (site != steward && shares.waitsSavedByRefill(site) > WAITS_PER_LOAN) {
        book.lend(site, needs[site] - shares.has(site));
        lacking += needs[site] - shares.has(site);
        waits += shares.waitsSavedByRefill(site);
      }
    }
    lacking += Math.max(0, needs[steward] - shares.has(steward));
    waits += shares.waitsSavedByRefill(steward);
    if (waits > WAITS_PER_RECALL && !book.recalling()) {
      recall(book, shares, needs, lacking, (double) lacking * WAITS_PER_RECALL / waits);
    }
  }

  /** Hands out what the steward has beyond its due. A review also recalls what is then lacking. */
  private static void spread(Book book, Demand demand, Shares shares) {
    long[] dues = shares.dues();
    int steward = book.steward();
    boolean review = reviewIsDue(book, demand);
    double noticeable = demand.uncertainty() / 2 * shares.balance();
    if (!review
        && (book.congested() || (double) (shares.has(steward) - dues[steward]) < noticeable)) {
      return;
    }
    long lacking = 0;
    for (int site = 0; site < book.sites(); site++) {
      long wanted = dues[site] - shares.has(site);
      if (site != steward && (double) wanted > demand.uncertainty() * (double) dues[site]) {
        long spare = shares.has(steward) - dues[steward];
        if (2 * spare >= wanted) {
          book.lend(site, Math.min(wanted, spare));
        }
        lacking += dues[site] - shares.has(site);
      }
    }
    if (review && !book.recalling()) {
      lacking += dues[steward] - shares.has(steward);
      if ((double) lacking > noticeable) {
        recall(book, shares, dues, lacking, REVIEW_LOTS * shares.lotUnits());
      }
      if (demand.requests() > 0) {
        demand.reviewedMillis = book.nowMillis();
        demand.save();
      }
    }
  }

  private static boolean reviewIsDue(Book book, Demand demand) {
    return demand.reviewedMillis < book.settlesMillis()
        || (book.nowMillis() - demand.reviewedMillis >= REVIEW_MILLIS
            && demand.requests() >= REVIEW_REQUESTS
            && !book.congested());
  }

  /** Recalls from as few sites as will do, the one furthest above its level first. */
  private static void recall(Book book, Shares shares, long[] levels, long units, double least) {
    double[] spare = new double[book.sites()];
    for (int site = 0; site < spare.length; site++) {
      if (site != book.steward() && book.reachable(site)) {
        spare[site] = (double) (shares.has(site) - levels[site]);
      }
    }
    for (long left = units; left > 0; ) {
      int richest = Shares.largest(spare);
      long taken = Math.min(left, (long) spare[richest]);
      if (taken <= 0 || (double) taken < least) {
        return;
      }
      book.recall(richest, taken);
      left -= taken;
      spare[richest] = 0;
    }
  }

  /**
   * The pool can serve the steward's own site, but a holding does so with less work. So half of a
   * large sum is held, and a small one stays in the pool, where it is at hand for anyone.
   */
  private static void keepOwnSiteSupplied(Book book, Shares shares) {
    int steward = book.steward();
    long half = shares.has(steward) / 2;
    long held = (double) half > HOLDING_LOTS * shares.lotUnits() ? half : 0;
    if (book.out(steward) < held / 2) {
      book.lend(steward, held - book.out(steward));
    } else if (book.pool() < book.out(steward) / 2) {
      book.recall(steward, book.out(steward) - held);
    }
  }
}
