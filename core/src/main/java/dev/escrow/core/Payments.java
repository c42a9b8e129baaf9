package dev.escrow.core;

import dev.escrow.core.Clocks.Dating;
import dev.escrow.core.Message.Payment;
import dev.escrow.core.Message.Voided;

/**
 * Which of the sites that paid for a caller's own ID count. Each has its payment in its tally,
 * whether it spent its own rights or a grant. Of any two, the smaller is <em>void</em>, so the
 * tallies less the void payments are what the IDs cost.
 *
 * <p>Only a payment that has been made can be void, and the heir is told of each by ID and payer.
 * Holders keep their payments until it has been ({@link Message.Settled}). So the heir of a lost
 * steward finds the rest by the same rule, and none twice.
 */
final class Payments {
  private final Site site;
  private final RequestIds ids;
  private final Estates estates;

  Payments(Site site, RequestIds ids, Estates estates) {
    this.site = site;
    this.ids = ids;
    this.estates = estates;
  }

  /**
   * Whether a payment that a census has turned up was added before, here or by a lost steward. It
   * is looked for in every use of the ID that it may belong to.
   */
  boolean isKnown(int payer, Payment payment, Dating dating) {
    Key id = payment.id();
    long lapsedSecond =
        Math.min(dating.lapsedSecond(), site.clocks.datingOf(dating.made()).lapsedSecond());
    Key use = ids.useRepeatedBy(id, dating.made());
    for (Charge counted;
        (counted = ids.anywhere(use, lapsedSecond)) != null;
        use = RequestIds.earlierKey(use)) {
      // Outside a census, the use that a note is about may not have been set aside.
      long notedSecond = payment instanceof Message.Found ? lapsedSecond : ids.recordedSecond(use);
      if (counted.site() == payer || ids.voided(use, payer, notedSecond) != null) {
        return true;
      }
    }
    return ids.wasVoidedBySteward(id, payer, dating.lapsedSecond());
  }

  /** Whether the ID has no payment that counts, but for one that this site has just made. */
  boolean isFirst(int payer, Payment payment) {
    long lapsedSecond = site.clocks.lapsedForArrival(payer);
    Charge earlier = payer == site.self ? null : ids.anywhere(payment.id(), lapsedSecond);
    return earlier == null || isVoid(payment.id(), earlier, payment, lapsedSecond);
  }

  /**
   * Adds a payment by its date, however late it comes, and returns the units that it makes void.
   */
  long add(int payer, Payment payment, Dating dating) {
    if (payer == site.self) {
      return 0; // It pays only for an ID of which it has no record, and has just made the first.
    }
    estates.bequests.heardFrom(payer);
    Key id = ids.useRepeatedBy(payment.id(), dating.made());
    site.clocks.recording(
        payer, payment instanceof Message.Charged || payment instanceof Message.Taken);
    long lapsedSecond = dating.lapsedSecond();
    Charge earlier = ids.anywhere(id, lapsedSecond);
    // A site pays for an ID again only after the retention period.
    if (earlier == null || earlier.site() == payer || isVoid(id, earlier, payment, lapsedSecond)) {
      ids.rememberAnywhere(id, payment, payer, dating);
      return 0;
    }
    if (payment.units() <= earlier.units()) {
      makeVoid(id, payment, payer, payment.units(), dating.made().latestSecond());
      return payment.units();
    }
    long second = ids.madeBetween(id).latestSecond();
    ids.rememberAnywhere(id, payment, payer, dating);
    makeVoid(id, payment, earlier.site(), earlier.units(), second);
    return earlier.units();
  }

  /** Makes void what that payer had paid by that second, for the same ID as the other payment. */
  void makeVoid(Key use, Payment other, int payer, long units, long second) {
    long total = estates.addVoided(other.account(), units);
    var payment = new Voided(other.account(), other.id(), payer, units, second, total);
    ids.rememberVoided(use, payment);
    estates.bequests.add(payment);
  }

  /**
   * An heir's record may be of a payment that gave way to one which it never heard of. A recount
   * tells of that one, however late. To any other payment, old news of a void may be of an earlier
   * use of the ID, unless it is as late as the heir's own payment.
   */
  private boolean isVoid(Key use, Charge record, Payment arriving, long lapsedSecond) {
    if (arriving instanceof Message.Recounted) {
      return ids.wasVoidedBySteward(arriving.id(), record.site(), lapsedSecond);
    }
    if (!use.equals(arriving.id())) {
      return false; // No inquiry would find the payment to which an earlier use's record gave way.
    }
    if (record.site() == site.self
        && ids.wasVoidedBySteward(use, site.self, ids.madeBetween(use).earliestSecond())) {
      return true;
    }
    Charge voided = ids.voided(use, record.site());
    return voided != null && voided.second() >= record.second();
  }
}
