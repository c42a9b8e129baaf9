package dev.escrow.ledger.placement;

import dev.escrow.ledger.steward.Book;

/**
 * How much an account's first few requests say about its next. In one cluster accounts stay where
 * they began, and in another they roam, so a steward learns this from all of its accounts.
 *
 * <p>There are three guesses at the next request's site: where the account has spent, who bought
 * its units, and where accounts in general turn up. Each request credits the guesses by how well
 * they foretold it, and their credits are their weights from then on. This is online expectation
 * maximization (Cappé and Moulines, 2009). See journal/learning-loyalty.md.
 */
final class Loyalty {
  static final int OWN_SITES = 0;
  static final int BUYER = 1;
  static final int POPULAR_SITES = 2;
  static final int GUESSES = 3;

  /** Accounts with about 1, 2, 4 and 8 requests are judged apart. A longer habit is trusted. */
  private static final int CLASSES = 4;

  /** What one request is worth. */
  private static final long CREDIT = 1 << 10;

  /** Fewer requests than this teach nothing, and at four times as many the older ones fade. */
  private static final long TELLING_CREDITS = 500 * CREDIT;

  /** No guess is ever ruled out, since it could then earn no credit again. */
  private static final double LEAST_WEIGHT = 0.005;

  private final Book book;
  private final int lengthClass;

  Loyalty(Book book, double requests) {
    this.book = book;
    lengthClass = Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.round(requests));
  }

  boolean applies() {
    return book.keepsCommonNotes() && lengthClass >= 0 && lengthClass < CLASSES;
  }

  boolean isKnown() {
    return applies() && credits() >= TELLING_CREDITS;
  }

  double weightOf(int guess) {
    double share = (double) credit(guess) / (double) credits();
    return LEAST_WEIGHT + (1 - GUESSES * LEAST_WEIGHT) * share;
  }

  /** Takes in a request, to whose site the weighted guesses had given these chances. */
  void learn(double[] chances) {
    int fading = credits() >= 4 * TELLING_CREDITS ? 2 : 1;
    for (int guess = 0; guess < GUESSES; guess++) {
      long earned = Math.round(CREDIT * chances[guess] / Shares.sum(chances));
      book.setCommonNote(GUESSES * lengthClass + guess, credit(guess) / fading + earned);
    }
  }

  private long credit(int guess) {
    return book.commonNote(GUESSES * lengthClass + guess);
  }

  private long credits() {
    return credit(OWN_SITES) + credit(BUYER) + credit(POPULAR_SITES);
  }
}
