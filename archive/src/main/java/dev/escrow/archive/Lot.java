package dev.escrow.archive;

/**
 * A purchase that expires.
 *
 * @param units what is left of it
 * @param asOfMillis the account's debits from before this time have been taken off
 * @param usableMillis debits before this time use it up. It is the expiry, unless the sites' clocks
 *     differed then
 */
record Lot(
    String ref,
    long expiresMillis,
    long units,
    long asOfMillis,
    long boughtMillis,
    long usableMillis) {
  static final String EXPIRY_PREFIX = "expiry:";

  /** The ID of a withdrawal that ends it. One that takes a part has a colon and more after this. */
  String expiryId() {
    return EXPIRY_PREFIX + ref;
  }

  Lot less(long used) {
    return new Lot(ref, expiresMillis, units - used, asOfMillis, boughtMillis, usableMillis);
  }
}
