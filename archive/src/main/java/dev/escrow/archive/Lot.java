package dev.escrow.archive;

import dev.escrow.api.Event;
import java.time.Duration;

/**
 * A purchase that expires.
 *
 * @param units what is left of it
 * @param lost how many of those are written off, and so are gone unless they are credited
 * @param purchaseMillis the time of its event
 * @param asOfMillis the account's debits from before this time have been taken off
 * @param boughtMillis debits from this time on use it up. It is the time of its event, unless the
 *     sites' clocks differed then
 * @param usableMillis debits before this time use it up. It is the expiry, unless the sites' clocks
 *     differed then
 */
record Lot(
    String ref,
    long expiresMillis,
    long units,
    long lost,
    long purchaseMillis,
    long asOfMillis,
    long boughtMillis,
    long usableMillis) {
  static final String EXPIRY_PREFIX = "expiry:";

  /**
   * Events with one reference are about one purchase if they are closer than this. The cluster
   * keeps a purchase's ID for 30 days, and a restored purchase has another time than its original.
   */
  static final long SAME_PURCHASE_MILLIS = Duration.ofDays(29).toMillis();

  /** A reference is not enough, since a forgotten ID can buy again. */
  String name() {
    return ref + "@" + purchaseMillis;
  }

  static String nameOf(Event purchase) {
    return purchase.ref() + "@" + purchase.time().toEpochMilli();
  }

  /** How the ID of its withdrawal begins. Earlier releases used just this for one that ends it. */
  String expiryId() {
    return EXPIRY_PREFIX + ref;
  }

  long spendable() {
    return units - lost;
  }

  Lot with(long left, long lostOfThem) {
    return new Lot(
        ref,
        expiresMillis,
        left,
        lostOfThem,
        purchaseMillis,
        asOfMillis,
        boughtMillis,
        usableMillis);
  }
}
