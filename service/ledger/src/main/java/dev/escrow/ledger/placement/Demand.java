package dev.escrow.ledger.placement;

import dev.escrow.ledger.steward.Book;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where one account has been spending, over two spans. Its pace is about the last second, and tells
 * who is running dry. Its habit is about the last hour, and tells who would need what in a cut.
 */
final class Demand {
  private static final double PACE_SECONDS = 1;
  private static final double HABIT_SECONDS = 3600;

  /** A first few requests say little about a rate, so they count as having taken this long. */
  private static final double HEAD_START_SECONDS = 60;

  /** Before any request, the buyer counts for this many, and so do all the sites between them. */
  private static final double BUYER_REQUESTS = 4;

  private static final double STRAY_REQUESTS = 0.8;

  /** This many requests in the last second say as much about the next as the habit does. */
  private static final double TELLING_REQUESTS = 6;

  /** The chance that an account is nothing like the others. */
  private static final double DOUBT = 0.25;

  private static final int HEARD_MILLIS = 0;
  private static final int REVIEWED_MILLIS = 1;
  private static final int TOTALS = 2;
  private static final int SITES = 3;

  long reviewedMillis;

  private final Book book;
  private final double[] paceUnits;
  private final double[] habitRequests;
  private double @Nullable [] habit;
  private double habitUnits;
  private double habitSeconds = HEAD_START_SECONDS;

  /** The demand as of now, which is none for an account that has no notes. */
  Demand(Book book) {
    this.book = book;
    paceUnits = new double[book.sites()];
    habitRequests = new double[book.sites()];
    long[] notes = book.notes();
    if (notes == null) {
      return;
    }
    double silentSeconds = (book.nowMillis() - notes[HEARD_MILLIS]) / 1000.0;
    double paceKept = StrictMath.exp(-silentSeconds / PACE_SECONDS);
    double habitKept = StrictMath.exp(-silentSeconds / HABIT_SECONDS);
    reviewedMillis = notes[REVIEWED_MILLIS];
    habitUnits = first(notes[TOTALS]) * habitKept;
    habitSeconds = second(notes[TOTALS]) * habitKept + HABIT_SECONDS * (1 - habitKept);
    for (int site = 0; site < book.sites(); site++) {
      paceUnits[site] = first(notes[SITES + site]) * paceKept;
      habitRequests[site] = second(notes[SITES + site]) * habitKept;
    }
  }

  static int words(int sites) {
    return SITES + sites;
  }

  void save() {
    long[] notes = new long[words(book.sites())];
    notes[HEARD_MILLIS] = book.nowMillis();
    notes[REVIEWED_MILLIS] = reviewedMillis;
    notes[TOTALS] = pack(habitUnits, habitSeconds);
    for (int site = 0; site < book.sites(); site++) {
      notes[SITES + site] = pack(paceUnits[site], habitRequests[site]);
    }
    book.writeNotes(notes);
  }

  /**
   * Once the account has a habit, a request counts for no more units than all of that habit. One
   * outlier would otherwise set the average, and with it the size of a lot, for hours.
   */
  void add(int site, long requests, double units) {
    double most = habitUnits * (double) Math.max(1, requests);
    double counted = requests() < TELLING_REQUESTS ? units : Math.min(units, most);
    paceUnits[site] += counted;
    habitRequests[site] += (double) requests;
    habitUnits += counted;
    habit = null;
  }

  double requests() {
    return Shares.sum(habitRequests);
  }

  /** The size of the average request, which is one unit until there has been one. */
  double requestUnits() {
    return habitUnits > 0 ? Math.max(1, habitUnits / requests()) : 1;
  }

  /** By what fraction a site's share may be off, through chance alone. */
  double uncertainty() {
    return Math.clamp(0.7 / Math.sqrt(1 + requests()), 0.02, 0.2);
  }

  double habitualUnitsPerSecond() {
    return habitUnits / habitSeconds;
  }

  /** What each site spends a second now, leaving out the few requests that chance could explain. */
  double[] unitsPerSecond() {
    double byChance = TELLING_REQUESTS * requestUnits();
    double[] rates = new double[paceUnits.length];
    for (int site = 0; site < rates.length; site++) {
      rates[site] = Math.max(0, paceUnits[site] - byChance) / PACE_SECONDS;
    }
    return rates;
  }

  /** Each site's likely share of the requests to come. */
  double[] habit() {
    if (habit == null) {
      habit = workOutHabit();
    }
    return habit;
  }

  private double[] workOutHabit() {
    double requests = requests();
    // Whoever buys need not be whoever spends, so real requests soon outweigh the buyer.
    double buyer = BUYER_REQUESTS / (1 + requests);
    double all = requests + buyer + STRAY_REQUESTS;
    double[] shares = popularity();
    for (int site = 0; site < shares.length; site++) {
      shares[site] = (habitRequests[site] + STRAY_REQUESTS * shares[site]) / all;
    }
    shares[book.buyer()] += buyer / all;
    return shares;
  }

  /** The same for the next few requests, by what other accounts did after as many. */
  private double[] outlook() {
    var loyalty = new Loyalty(book, requests());
    if (!loyalty.isKnown()) {
      return habit();
    }
    double[] shares = popularity();
    double[] weights = weightsOfGuesses(loyalty);
    double requests = requests();
    for (int site = 0; site < shares.length; site++) {
      shares[site] =
          weights[Loyalty.OWN_SITES] * habitRequests[site] / requests
              + weights[Loyalty.POPULAR_SITES] * shares[site];
    }
    shares[book.buyer()] += weights[Loyalty.BUYER];
    return shares;
  }

  /** Until the steward has learnt better ones, they are in the proportions of the habit's. */
  private double[] weightsOfGuesses(Loyalty loyalty) {
    double[] weights = {requests(), BUYER_REQUESTS / (1 + requests()), STRAY_REQUESTS};
    if (loyalty.isKnown()) {
      Arrays.setAll(weights, loyalty::weightOf);
    }
    return weights;
  }

  /** Has the steward learn from where the account has turned up, before that is added. */
  void teach(int site) {
    var loyalty = new Loyalty(book, requests());
    if (loyalty.applies()) {
      double[] chances = weightsOfGuesses(loyalty);
      chances[Loyalty.OWN_SITES] *= habitRequests[site] / requests();
      chances[Loyalty.BUYER] *= site == book.buyer() ? 1 : 0;
      chances[Loyalty.POPULAR_SITES] *= popularity()[site];
      loyalty.learn(chances);
    }
  }

  /** Where accounts in general turn up. Every site starts with ten sightings. */
  private double[] popularity() {
    double[] shares = new double[book.sites()];
    for (int site = 0; site < shares.length; site++) {
      shares[site] = (double) book.sightings(site) + 10;
    }
    double all = Shares.sum(shares);
    for (int site = 0; site < shares.length; site++) {
      shares[site] = (1 - DOUBT) * shares[site] / all + DOUBT / shares.length;
    }
    return shares;
  }

  /** Each site's chance of getting the very next request. */
  double[] odds() {
    double habitWeight = TELLING_REQUESTS * requestUnits();
    double all = Shares.sum(paceUnits) + habitWeight;
    double[] outlook = outlook();
    double[] odds = new double[outlook.length];
    for (int site = 0; site < odds.length; site++) {
      odds[site] = (paceUnits[site] + habitWeight * outlook[site]) / all;
    }
    return odds;
  }

  /** Two floats without their signs. */
  private static long pack(double first, double second) {
    return (long) Float.floatToIntBits((float) first) << 31 | Float.floatToIntBits((float) second);
  }

  private static double first(long word) {
    return Float.intBitsToFloat((int) (word >>> 31));
  }

  private static double second(long word) {
    return Float.intBitsToFloat((int) word & Integer.MAX_VALUE);
  }
}
