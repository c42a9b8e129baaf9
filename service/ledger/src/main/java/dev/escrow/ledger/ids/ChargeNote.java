package dev.escrow.ledger.ids;

import dev.escrow.ledger.model.Charge;
import org.jspecify.annotations.Nullable;

/**
 * What has become of one charge of an own ID. A void and a refund each cover the charge from its
 * first unit up, so the larger of the two has come back, whichever came first.
 *
 * @param voided how many of its units an earlier charge has paid for
 * @param earlierPayer the site that made that charge
 * @param earlierAge by how many generations that charge precedes this one
 * @param refunded the highest total of its refunds
 */
record ChargeNote(
    long voided, int earlierPayer, int earlierAge, long refunded, boolean isWithdrawal) {
  static final ChargeNote WITHDRAWAL = new ChargeNote(0, 0, 0, 0, true);

  private static final int AGE_BITS = 5;

  /** The units that count as refunded here. Those that are voided count at the earlier charge. */
  long refundedHere() {
    return Math.max(0, refunded - voided);
  }

  ChargeNote voidedUpTo(long units, int payer, int age) {
    return units > voided ? new ChargeNote(units, payer, age, refunded, isWithdrawal) : this;
  }

  ChargeNote refundedUpTo(long units) {
    return new ChargeNote(
        voided, earlierPayer, earlierAge, Math.max(refunded, units), isWithdrawal);
  }

  /** It is stored in the fields of a charge. */
  Charge toStored(long second) {
    long packed = (refunded << AGE_BITS | earlierAge) << 1 | (isWithdrawal ? 1 : 0);
    return new Charge(voided, earlierPayer, second, packed);
  }

  /** A redemption has no stored note until it is voided or refunded. */
  static ChargeNote of(@Nullable Charge stored) {
    if (stored == null) {
      return new ChargeNote(0, 0, 0, 0, false);
    }
    long figures = stored.position() >> 1;
    return new ChargeNote(
        stored.units(),
        stored.site(),
        (int) (figures % (1 << AGE_BITS)),
        figures >> AGE_BITS,
        (stored.position() & 1) != 0);
  }
}
