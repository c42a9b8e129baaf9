package dev.escrow.core;

import dev.escrow.core.Clocks.Made;
import dev.escrow.core.Message.Recounted;

/**
 * Decides which of the duplicates that a census finds can go back to the pool.
 *
 * <p>A lost steward may have returned and spent all but the largest of an ID's payments that it had
 * read when it last {@linkplain Returns passed a duplicate on} to a site that received it. But it
 * has nothing to spend for any later charge. So each of those pays for one of the ID's {@linkplain
 * Payments void} payments, up to its own units, and only once. What is left always covers the
 * largest payment, whichever are paired and in whatever order their news comes.
 */
final class Refunds {
  /** The largest void payments for an ID that a census has found and not returned, all equal. */
  record Unreturned(long units, int count) {
    static final Unreturned NONE = new Unreturned(0, 0);

    Unreturned and(long voided) {
      if (voided == 0 || voided < units) {
        return this;
      }
      return new Unreturned(
          voided, voided > units ? 1 : Math.min(count + 1, Topology.MAX_SITES - 1));
    }

    Unreturned lessOne() {
      return count == 1 ? NONE : new Unreturned(units, count - 1);
    }
  }

  private final RequestIds ids;

  Refunds(RequestIds ids) {
    this.ids = ids;
  }

  /**
   * Follows the booking of a payment, which may have been known already, and returns the units that
   * go back. A census's dates can be vague, so nothing is paired that may be of another use.
   *
   * @param voided the units that it has just made void
   */
  long onRecounted(int payer, Recounted payment, Made made, long voided) {
    Key id = payment.id();
    if ((voided == 0 && !payment.unreturned()) || !ids.isSurelyOfPresentUse(id, made)) {
      return 0;
    }
    Unreturned before = ids.unreturned(id);
    Unreturned left = before.and(voided);
    Charge waiting = ids.unreturnedCharge(id);
    if (waiting != null && ids.hasPaidForRefund(id, waiting.site())) {
      waiting = null;
    }
    long refund = 0;
    if (left.count > 0 && waiting != null) {
      ids.markPaidForRefund(id, waiting.site());
      refund += Math.min(left.units, waiting.units());
      left = left.lessOne();
      waiting = null;
    }
    if (payment.unreturned() && left.count > 0 && !ids.hasPaidForRefund(id, payer)) {
      ids.markPaidForRefund(id, payer);
      refund += Math.min(left.units, payment.units());
      left = left.lessOne();
    } else if (payment.unreturned() && waiting == null) {
      ids.markUnreturnedCharge(id, payer, payment.units());
    }
    if (!left.equals(before)) {
      ids.setUnreturned(id, left);
    }
    return refund;
  }
}
