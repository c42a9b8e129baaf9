package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * The units of an own ID's refund that one charge's payer owes. A refund covers the ID's units from
 * the first up, and each of them is owed by the earliest payer that charged it.
 *
 * <p>All three bounds only rise, so statements about one charge can be merged in any order.
 *
 * @param generation the charge's. A payer charges an ID at most once in a generation
 * @param voided the units up to this one are known to be an earlier payer's
 * @param upTo the refund's total, or the charge's units if those are fewer
 * @param covered how many of a later charge's units this one is known to pay for, or 0
 */
public record RefundPart(int payer, long generation, long voided, long upTo, long covered) {
  public RefundPart(int payer, long generation, long voided, long upTo) {
    this(payer, generation, voided, upTo, 0);
  }

  public boolean isOfSameCharge(RefundPart other) {
    return payer == other.payer && generation == other.generation;
  }

  public RefundPart max(RefundPart other) {
    return new RefundPart(
        payer,
        generation,
        Math.max(voided, other.voided),
        Math.max(upTo, other.upTo),
        Math.max(covered, other.covered));
  }

  /**
   * A rise of a duplicate's refund is this payer's to pay, as far as it has voided that duplicate.
   */
  RefundPart following(RefundPart other) {
    return Math.abs(generation - other.generation) <= ChargeRecord.WINDOW
        ? owing(other.upTo)
        : this;
  }

  /** This part, once a duplicate of its charge has been refunded so many units. */
  public RefundPart owing(long total) {
    return max(new RefundPart(payer, generation, 0, Math.min(covered, total)));
  }

  public boolean covers(long unit) {
    return voided < unit && unit <= upTo;
  }

  public void encode(Encoder out) {
    out.count(payer).count(generation).count(voided).count(upTo).count(covered);
  }

  public static RefundPart decode(Decoder in) {
    return new RefundPart(
        in.below(Topology.MAX_SITES), in.count(), in.count(), in.count(), in.count());
  }
}
