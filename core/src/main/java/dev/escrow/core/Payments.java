package dev.escrow.core;

import dev.escrow.core.Message.Found;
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
  private final Bequests bequests;

  Payments(Site site, RequestIds ids, Bequests bequests) {
    this.site = site;
    this.ids = ids;
    this.bequests = bequests;
  }

  /**
   * Whether a payment that a census has turned up was added before, here or by a lost steward. It
   * is judged by its date, as {@link #add} would judge it.
   */
  boolean isKnown(int payer, Key id) {
    long lapsedSecond = site.clocks.lapsedForArrival(payer);
    Charge counted = ids.anywhere(id, lapsedSecond);
    return (counted != null && counted.site() == payer)
        || ids.voided(id, payer, lapsedSecond) != null;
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
  long add(int payer, Payment payment) {
    if (payer == site.self) {
      return 0; // It pays only for an ID of which it has no record, and has just made the first.
    }
    bequests.heardFrom(payer);
    // The reply to an inquiry tells of a payment that is older than its lane's date.
    boolean dated = !(payment instanceof Found);
    Key id = dated ? ids.useRepeatedBy(payer, payment.id()) : payment.id();
    site.clocks.recording(payer, dated);
    long lapsedSecond = dated ? site.clocks.lapsedForArrival(payer) : lapsedForReply(payer);
    Charge earlier = ids.anywhere(id, lapsedSecond);
    // A site pays for an ID again only after the retention period.
    if (earlier == null || earlier.site() == payer || isVoid(id, earlier, payment, lapsedSecond)) {
      boolean anew = ids.rememberAnywhere(id, payment.units(), payer, lapsedSecond);
      if (anew && payment instanceof Message.Charged && id.equals(payment.id())) {
        ids.dateArrival(id, payer);
      }
      return 0;
    }
    Voided smaller = new Voided(payment.account(), payment.id(), payer, payment.units());
    if (payment.units() > earlier.units()) {
      ids.rememberAnywhere(id, payment.units(), payer, lapsedSecond);
      smaller = new Voided(payment.account(), payment.id(), earlier.site(), earlier.units());
    }
    makeVoid(smaller);
    return smaller.units();
  }

  /**
   * An inquiry is also made for an ID whose record has lapsed, by a date that may be a step ahead
   * of this site's clock. The reply's date may be earlier, and must not revive a record from before
   * the fence, since the lost steward may have returned that duplicate.
   */
  private long lapsedForReply(int payer) {
    Clocks clocks = site.clocks;
    long lapsingSecond = clocks.horizon(clocks.retentionSeconds() - clocks.stepSeconds());
    long beforeFence = Math.min(lapsingSecond, site.fencedMillis / 1000 + 1);
    return Math.max(clocks.lapsedForArrival(payer), beforeFence);
  }

  void makeVoid(Voided payment) {
    ids.rememberVoided(payment);
    bequests.add(payment);
  }

  /**
   * An heir's record may be of a payment that gave way to one which it never heard of. A recount
   * tells of that one, however late. To any other payment, old news of a void may be of an earlier
   * use of the ID.
   */
  private boolean isVoid(Key id, Charge record, Payment arriving, long lapsedSecond) {
    Charge voided =
        arriving instanceof Message.Recounted
            ? ids.voided(id, record.site(), lapsedSecond)
            : ids.voided(id, record.site());
    return voided != null && voided.second() >= record.second();
  }
}
