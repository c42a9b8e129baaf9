package dev.escrow.core;

/**
 * Decides where an account's rights should wait for their demand. It only proposes: the ledger
 * stays right whatever it does. It is part of the replicated state, so it must be a pure function
 * of its arguments.
 */
public interface Placement {
  /** How many words it keeps in each {@link Book}. */
  int notes(int sites);

  /**
   * Whether a site that has just spent should tell the steward of its spending since it last did.
   */
  boolean worthReporting(long held, long spent, long requests);

  /** What a site gives to another that wants rights while the steward is cut off. */
  long gift(long held, long wanted);

  /** Called after each entry that changed the book. */
  void place(Book book);
}
