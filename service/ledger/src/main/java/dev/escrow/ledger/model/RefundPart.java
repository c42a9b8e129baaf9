package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * The units of an own ID's refund that one charge's payer owes. A refund covers the ID's units from
 * the first up, and each of them is owed by the earliest payer that charged it.
 *
 * <p>Both bounds only rise, so statements about one charge can be merged in any order.
 *
 * @param generation the charge's. A payer charges an ID at most once in a generation
 * @param voided the units up to this one are known to be an earlier payer's
 * @param upTo the refund's total, or the charge's units if those are fewer
 */
public record RefundPart(int payer, long generation, long voided, long upTo) {
  public boolean isOfSameCharge(RefundPart other) {
    return payer == other.payer && generation == other.generation;
  }

  public RefundPart max(RefundPart other) {
    return new RefundPart(
        payer, generation, Math.max(voided, other.voided), Math.max(upTo, other.upTo));
  }

  public boolean covers(long unit) {
    return voided < unit && unit <= upTo;
  }

  public void encode(Encoder out) {
    out.count(payer).count(generation).count(voided).count(upTo);
  }

  public static RefundPart decode(Decoder in) {
    return new RefundPart(in.below(Topology.MAX_SITES), in.count(), in.count(), in.count());
  }
}
