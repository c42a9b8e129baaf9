package dev.escrow.core.placement;

import dev.escrow.core.Book;
import dev.escrow.core.Placement;
import java.util.Arrays;

/**
 * Moves rights towards their {@link Shares}, at two speeds. A site that is short of its need is
 * refilled at once, with just that, since the demand may be gone in a moment. The rest of the
 * balance moves only after a purchase, or at a review that the account's own traffic brings on. So
 * an idle account costs nothing, and a hot one never has its whole balance chasing its demand.
 */
public final class Layered implements Placement {
  /** A site reports once it has spent one part in this many, or has served so many requests. */
  private static final long REPORT_PARTS = 8;

  private static final long REPORT_REQUESTS = 64;

  private static final long REVIEW_MILLIS = 120_000;

  /** A habit of fewer requests is too uncertain to recall rights for. */
  private static final double REVIEW_REQUESTS = 8;

  /** A review leaves a site alone while it has this much of its due. */
  private static final double NEAR_ENOUGH = 0.85;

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
    Demand demand = new Demand(book);
    if (demand.requests() == 0 && book.nowMillis() > book.settlesMillis()) {
      demand.reviewedMillis = book.nowMillis();
    }
    demand.add(site, requests, units);
    demand.save();
  }

  @Override
  public void place(Book book) {
    Demand demand = new Demand(book);
    Shares shares = new Shares(book, demand);
    if (book.nowMillis() < book.settlesMillis() && demand.requests() == 0) {
      if (book.buyer() != book.steward()) {
        book.lend(book.buyer(), shares.dues()[book.buyer()] - shares.has(book.buyer()));
      }
      return;
    }
    refill(book, shares);
    if (book.nowMillis() >= book.settlesMillis()) {
      spread(book, demand, shares);
    }
    keepOwnSiteSupplied(book, shares);
  }

  private static void refill(Book book, Shares shares) {
    long[] needs = new long[book.sites()];
    Arrays.setAll(needs, shares::need);
    long lacking = 0;
    for (int site = 0; site < book.sites(); site++) {
      if (site != book.steward() && shares.isShort(site)) {
        book.lend(site, needs[site] - shares.has(site));
        lacking += needs[site] - shares.has(site);
      }
    }
    if (lacking > 0 || shares.isShort(book.steward())) {
      recall(book, shares, needs, lacking + needs[book.steward()] - shares.has(book.steward()));
    }
  }

  /**
   * Hands out what the steward has beyond its due, and at a review recalls what is then lacking.
   */
  private static void spread(Book book, Demand demand, Shares shares) {
    long[] dues = shares.dues();
    int steward = book.steward();
    long lacking = 0;
    for (int site = 0; site < book.sites(); site++) {
      long wanted = dues[site] - shares.has(site);
      if (site != steward && (double) shares.has(site) < NEAR_ENOUGH * (double) dues[site]) {
        long spare = shares.has(steward) - dues[steward];
        if (2 * spare >= wanted) {
          book.lend(site, Math.min(wanted, spare));
        }
        lacking += dues[site] - shares.has(site);
      }
    }
    boolean reviewDue =
        demand.reviewedMillis < book.settlesMillis()
            || (demand.requests() >= REVIEW_REQUESTS
                && book.nowMillis() - demand.reviewedMillis >= REVIEW_MILLIS);
    if (reviewDue && !book.recalling()) {
      lacking += dues[steward] - shares.has(steward);
      if ((double) lacking > (1 - NEAR_ENOUGH) * shares.balance() / 2) {
        recall(book, shares, dues, lacking);
      }
      if (demand.requests() > 0) {
        demand.reviewedMillis = book.nowMillis();
        demand.save();
      }
    }
  }

  /** Recalls from as few sites as will do, the one furthest above its level first. */
  private static void recall(Book book, Shares shares, long[] levels, long units) {
    if (book.recalling()) {
      return;
    }
    long[] spare = new long[book.sites()];
    Arrays.setAll(spare, site -> book.reachable(site) ? shares.has(site) - levels[site] : 0);
    spare[book.steward()] = 0;
    for (long left = units; left > 0; ) {
      int richest = 0;
      for (int site = 1; site < spare.length; site++) {
        richest = spare[site] > spare[richest] ? site : richest;
      }
      if (spare[richest] <= 0) {
        return;
      }
      book.recall(richest, Math.min(left, spare[richest]));
      left -= spare[richest];
      spare[richest] = 0;
    }
  }

  /**
   * The pool can serve the steward's own site, but a holding does so with less work. So half of a
   * large sum is held, and a small one stays in the pool, where it is at hand for anyone.
   */
  private static void keepOwnSiteSupplied(Book book, Shares shares) {
    int steward = book.steward();
    long half = shares.has(steward) > 64 ? shares.has(steward) / 2 : 0;
    if (book.out(steward) < half / 2) {
      book.lend(steward, half - book.out(steward));
    } else if (book.pool() < book.out(steward) / 2) {
      book.recall(steward, book.out(steward) - half);
    }
  }
}
