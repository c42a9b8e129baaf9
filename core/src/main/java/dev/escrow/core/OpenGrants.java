package dev.escrow.core;

import java.util.TreeMap;

/** One account's grants that are neither confirmed nor withdrawn. */
final class OpenGrants {
  private final TreeMap<Long, Integer> countByConfirmationMillis = new TreeMap<>();
  private long units;

  void add(Claim granted) {
    countByConfirmationMillis.merge(granted.confirmationMillis, 1, Integer::sum);
    units += granted.units;
  }

  /** Takes the grant out, and tells whether any are left. */
  boolean remainAfter(Claim closed) {
    countByConfirmationMillis.merge(closed.confirmationMillis, -1, Integer::sum);
    countByConfirmationMillis.remove(closed.confirmationMillis, 0);
    units -= closed.units;
    return !countByConfirmationMillis.isEmpty();
  }

  long units() {
    return units;
  }

  long firstConfirmationMillis() {
    return countByConfirmationMillis.firstKey();
  }
}
