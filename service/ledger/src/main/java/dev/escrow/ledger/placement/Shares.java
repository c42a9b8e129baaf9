package dev.escrow.ledger.placement;

import dev.escrow.ledger.steward.Book;
import java.util.Arrays;

/**
 * How an account's balance would best lie among the sites in reach. It is dealt in layers, the most
 * pressing first, until it runs out:
 *
 * <ol>
 *   <li>A few seconds of each site's present pace, so that a refill arrives in time.
 *   <li>A few requests' worth, a lot at a time, to wherever it is likeliest to save a wait.
 *   <li>A moment of the whole account's pace for every site, since demand can jump.
 *   <li>What each site habitually spends in a long cut.
 *   <li>The rest evenly, so that no cut strands much of it.
 * </ol>
 *
 * The first three are what a site needs. All five are its due.
 */
final class Shares {
  private static final double REFILL_SECONDS = 3;
  private static final double JUMP_SECONDS = 1;

  /** Four times a cut of two hours, since a few minutes' requests often understate a habit. */
  private static final double CUT_SECONDS = 8 * 3600;

  /** A site is refilled once it is down to this much of what its pace calls for. */
  private static final double LOW_WATER = 0.7;

  // A model of request sizes: most fit in one lot, and each further lot covers some of the rest.
  private static final double REQUESTS_PER_LOT = 0.7;
  private static final double OVER_ONE_LOT = 0.25;
  private static final double OVER_ANOTHER_LOT = 0.7;

  /** Lots that would save fewer waits than this are not needed. */
  private static final double NEGLIGIBLE_WAITS = 0.0005;

  /** The pool also serves the requests that other sites cannot, without troubling a third. */
  private static final double POOL_ODDS = 0.05;

  /** Below this, a double holds every whole number. */
  private static final double EXACT_UNITS = 0x1p53;

  private final Book book;
  private final Demand demand;

  /** The sites that {@linkplain Book#hasAShare have a share}, a bit each. */
  private final int sharers;

  private final double[] odds;
  private final double[] even;
  private final double lotUnits;
  private final double[] paced;
  private final double[] needs;
  private final double balance;

  private double undealt;

  /** The waits that one more lot would save, at the best site for it. */
  private double lotWorth;

  Shares(Book book, Demand demand) {
    this.book = book;
    this.demand = demand;
    even = new double[book.sites()];
    Arrays.fill(even, 1);
    odds = demand.odds();
    odds[book.steward()] += POOL_ODDS;
    lotUnits = Math.max(1, Math.rint(REQUESTS_PER_LOT * demand.requestUnits()));
    sharers = sharersOf(book);
    for (int site = 0; site < book.sites(); site++) {
      undealt += shares(site) ? (double) has(site) : 0;
    }
    balance = undealt;

    double[] pace = demand.unitsPerSecond();
    paced = new double[book.sites()];
    needs = new double[book.sites()];
    undealt -= deal(paced, Math.min(undealt, REFILL_SECONDS * sum(pace)), pace);
    if (!dealAmpleLots()) {
      dealScarceLots();
    }
    undealt -= deal(paced, Math.min(undealt, JUMP_SECONDS * sum(pace) * book.sites()), even);
    for (int site = 0; site < needs.length; site++) {
      needs[site] += paced[site];
    }
  }

  private static int sharersOf(Book book) {
    int sites = 0;
    for (int site = 0; site < book.sites(); site++) {
      sites |= book.hasAShare(site) ? 1 << site : 0;
    }
    return sites;
  }

  private boolean shares(int site) {
    return (sharers >> site & 1) != 0;
  }

  /** Adds the units to the shares of the sites in reach, by weight, and says how many it dealt. */
  private double deal(double[] shares, double units, double[] weights) {
    double whole = 0;
    for (int site = 0; site < shares.length; site++) {
      whole += shares(site) ? weights[site] : 0;
    }
    for (int site = 0; site < shares.length && whole > 0; site++) {
      shares[site] += shares(site) ? units * weights[site] / whole : 0;
    }
    return whole > 0 ? units : 0;
  }

  /**
   * Most balances cover every lot that is worth dealing, so the order does not matter. The result
   * is that of {@link #dealScarceLots} to the last bit, since whole numbers add up exactly.
   */
  private boolean dealAmpleLots() {
    double dealt = 0;
    double bestWorth = 0;
    for (int site = 0; site < needs.length; site++) {
      int lots = 0;
      double worth = worthOfFirstLot(site);
      for (; worth >= NEGLIGIBLE_WAITS; lots++) {
        worth = worthOfNextLot(site, worth, /* afterFirst= */ lots == 0);
      }
      needs[site] = lots * lotUnits;
      dealt += needs[site];
      bestWorth = Math.max(bestWorth, worth);
    }
    if (!(dealt <= undealt && undealt < EXACT_UNITS)) {
      Arrays.fill(needs, 0);
      return false;
    }
    undealt -= dealt;
    lotWorth = bestWorth;
    return true;
  }

  private double worthOfFirstLot(int site) {
    return shares(site) ? odds[site] * (1 - OVER_ONE_LOT) : 0;
  }

  private double worthOfNextLot(int site, double worth, boolean afterFirst) {
    return afterFirst
        ? odds[site] * OVER_ONE_LOT * (1 - OVER_ANOTHER_LOT)
        : worth * OVER_ANOTHER_LOT;
  }

  private void dealScarceLots() {
    double[] worths = new double[book.sites()];
    Arrays.setAll(worths, this::worthOfFirstLot);
    while (true) {
      int best = largest(worths);
      lotWorth = worths[best];
      if (undealt < 1 || lotWorth < NEGLIGIBLE_WAITS) {
        return;
      }
      worths[best] = worthOfNextLot(best, worths[best], /* afterFirst= */ needs[best] == 0);
      double lot = Math.min(lotUnits, undealt);
      needs[best] += lot;
      undealt -= lot;
    }
  }

  /** The chance that a request is for more than this. */
  private double risk(double units) {
    double lots = units / lotUnits;
    return lots < 1
        ? 1 - (1 - OVER_ONE_LOT) * lots
        : OVER_ONE_LOT * StrictMath.pow(OVER_ANOTHER_LOT, lots - 1);
  }

  double balance() {
    return balance;
  }

  /** What the site can spend without the WAN. At the steward that includes the pool. */
  long has(int site) {
    return book.out(site) + (site == book.steward() ? book.pool() : 0);
  }

  double lotUnits() {
    return lotUnits;
  }

  long[] needs() {
    return whole(needs);
  }

  /** How many waits it is likely to save to bring the site up to its need, at others' cost. */
  double waitsSavedByRefill(int site) {
    double has = (double) has(site);
    double lacking = Math.floor(needs[site]) - has;
    if (lacking <= 0) {
      return 0;
    }
    if (has < LOW_WATER * paced[site]) {
      return lacking / lotUnits;
    }
    double saved = odds[site] * (risk(has) - risk(needs[site]));
    return Math.max(0, saved - lotWorth * lacking / lotUnits);
  }

  long[] dues() {
    double[] dues = needs.clone();
    double forCut = Math.min(undealt, CUT_SECONDS * demand.habitualUnitsPerSecond());
    double rest = undealt - deal(dues, forCut, demand.habit());
    double kept = rest * partForAbsentSites();
    dues[book.steward()] += kept;
    deal(dues, rest - kept, even);
    return whole(dues);
  }

  /**
   * The steward keeps the even shares of the members that are out of reach and hold nothing. After
   * the heal those are beyond its due, so it lends them at the account's next use.
   */
  private double partForAbsentSites() {
    int inReach = 0;
    int absent = 0;
    for (int site = 0; site < book.sites(); site++) {
      if (shares(site)) {
        inReach++;
      } else if (book.takesLoans(site) && has(site) == 0) {
        absent++;
      }
    }
    return (double) absent / (inReach + absent);
  }

  private static long[] whole(double[] shares) {
    long[] whole = new long[shares.length];
    for (int site = 0; site < whole.length; site++) {
      whole[site] = (long) shares[site];
    }
    return whole;
  }

  static double sum(double[] values) {
    double sum = 0;
    for (double value : values) {
      sum += value;
    }
    return sum;
  }

  static int largest(double[] values) {
    int best = 0;
    double most = values[0];
    for (int i = 1; i < values.length; i++) {
      if (values[i] > most) {
        best = i;
        most = values[i];
      }
    }
    return best;
  }
}
