package dev.escrow.ledger.ids;

import dev.escrow.ledger.model.Charge;
import org.jspecify.annotations.Nullable;

/**
 * What has become of one charge of an own ID. A void and a refund each cover the charge from its
 * first unit up, so the larger of the two has come back, whichever came first.
 *
 * @param voided how many of its units an earlier charge has paid for
 * @param refunded the highest total of its refunds
 */
record ChargeNote(long voided, long refunded, boolean isWithdrawal) {
  static final ChargeNote WITHDRAWAL = new ChargeNote(0, 0, true);

  /** The units that count as refunded here. Those that are voided count at the earlier charge. */
  long refundedHere() {
    return Math.max(0, refunded - voided);
  }

  ChargeNote voidedUpTo(long units) {
    return new ChargeNote(Math.max(voided, units), refunded, isWithdrawal);
  }

  ChargeNote refundedUpTo(long units) {
    return new ChargeNote(voided, Math.max(refunded, units), isWithdrawal);
  }

  /** It is stored in the fields of a charge. */
  Charge toStored(long second) {
    return new Charge(voided, isWithdrawal ? 1 : 0, second, refunded);
  }

  /** A redemption has no stored note until it is voided or refunded. */
  static ChargeNote of(@Nullable Charge stored) {
    return stored == null
        ? new ChargeNote(0, 0, false)
        : new ChargeNote(stored.units(), stored.position(), stored.site() == 1);
  }
}
