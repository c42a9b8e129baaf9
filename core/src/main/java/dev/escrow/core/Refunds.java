package dev.escrow.core;

import dev.escrow.core.Clocks.Made;
import dev.escrow.core.Message.Recounted;

/**
 * Decides which of the duplicates that a census finds can go back to the pool.
 *
 * <p>A lost steward may have returned and spent all but the largest of an ID's payments that it had
 * heard of. But it has returned nothing for a charge that its payer's {@link Outbox} withheld. So
 * each withheld charge pays for one of the ID's {@linkplain Payments void} payments, up to its own
 * units, and only once. What is left always covers the largest payment, whichever are paired and in
 * whatever order their news comes.
 */
final class Refunds {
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
    if ((voided == 0 && !payment.withheld()) || !ids.isSurelyOfPresentUse(id, made)) {
      return 0;
    }
    long unreturned = Math.max(voided, ids.unreturned(id));
    Charge waiting = ids.withheld(id);
    if (waiting != null && ids.hasPaidForRefund(id, waiting.site())) {
      waiting = null;
    }
    long refund = 0;
    if (unreturned > 0 && waiting != null) {
      refund = pay(id, waiting.site(), Math.min(unreturned, waiting.units()));
    } else if (unreturned > 0 && payment.withheld() && !ids.hasPaidForRefund(id, payer)) {
      refund = pay(id, payer, Math.min(unreturned, payment.units()));
    } else if (voided > 0) {
      ids.setUnreturned(id, unreturned);
    }
    if (payment.withheld() && (waiting == null || refund > 0)) {
      ids.markWithheld(id, payer, payment.units());
    }
    return refund;
  }

  private long pay(Key id, int payer, long units) {
    ids.markPaidForRefund(id, payer);
    ids.setUnreturned(id, 0);
    return units;
  }
}
