package dev.escrow.ledger.ids;

/**
 * What one refund has changed at one site.
 *
 * @param earlierTotal the highest total that the site had applied to its charges of the ID
 * @param total the same afterwards
 * @param share how much of the total the site has given back, now or before
 * @param freed how much of that it gives back now
 * @param isFull whether it has left a charge as it was, since the account has no room for the units
 */
public record RefundEffect(long earlierTotal, long total, long share, long freed, boolean isFull) {
  static final RefundEffect NONE = new RefundEffect(0, 0, 0, 0, false);
  static final RefundEffect FULL = new RefundEffect(0, 0, 0, 0, true);

  RefundEffect and(RefundEffect other) {
    return new RefundEffect(
        Math.max(earlierTotal, other.earlierTotal),
        Math.max(total, other.total),
        share + other.share,
        freed + other.freed,
        isFull || other.isFull);
  }
}
