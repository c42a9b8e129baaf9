package dev.escrow.ledger.steward;

/**
 * Decides where an account's rights should wait for their demand. It only proposes: the ledger
 * stays right whatever it does. It is part of the replicated state, so it must be a pure function
 * of its arguments.
 */
public interface Placement {
  /**
   * How many words of {@linkplain Book#notes notes} it keeps on an active account. When a site
   * joins, the new words come last, as zeros.
   */
  int notes(int sites);

  /**
   * Whether a site that has just spent should tell the steward of its spending since it last did.
   */
  boolean worthReporting(long held, long spent, long requests);

  /** What a site gives to another that wants rights while the steward is cut off. */
  long gift(long held, long wanted);

  /** The steward has heard that a site has served these requests. */
  default void demanded(Book book, int site, long requests, long units) {}

  /**
   * A site has a request that it cannot serve. The request may yet be refused, and a caller can ask
   * for any number of units at no cost.
   */
  default void asked(Book book, int site, long units) {
    demanded(book, site, 1, units);
  }

  /** The steward has paid for a request that it was {@link #asked} for. */
  default void granted(Book book, int site, long units) {}

  /**
   * Called after each entry that changed the book, and again when a purchase has settled, unless
   * waiting requests need all the rights that are left.
   */
  void place(Book book);
}
