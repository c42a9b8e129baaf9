package dev.escrow.core;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.escrow.core.Clocks.Dating;
import dev.escrow.core.Clocks.Made;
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
  boolean isKnown(int payer, Payment payment, Age age, Dating dating) {
    return fitsAKnownPayment(payer, payment, age, dating) && !isOneMore(payer, payment, age);
  }

  /**
   * Lost time may blur a site's equal payments into each other. But it tells of them in order, so
   * one is missing here if fewer are booked than its rank, and the steward made none of them void.
   */
  private boolean isOneMore(int payer, Payment payment, Age age) {
    return payer != site.self
        && rankOf(payment) > 0
        && ids.paymentsBooked(payment.id(), payer, payment.units(), age.payersSecond())
            < rankOf(payment)
        && !ids.wasVoidedBySteward(
            payment.id(), payer, payment.units(), Long.MIN_VALUE, age.payersSecond());
  }

  private static int rankOf(Payment payment) {
    return payment instanceof Message.Recounted recounted ? recounted.rank() : 0;
  }

  private boolean fitsAKnownPayment(int payer, Payment payment, Age age, Dating dating) {
    Key repeated = ids.useRepeatedBy(payment.id(), dating.made());
    Charge counted = ids.anywhere(repeated, dating.lapsedSecond());
    if (payment instanceof Message.Found && counted != null && counted.site() == payer) {
      return true; // Any other payment by that site is of another use, and is left to the census.
    }
    long lapsedSecond =
        Math.min(dating.lapsedSecond(), site.clocks.datingOf(dating.made()).lapsedSecond());
    for (Key use = repeated;
        ids.anywhere(use, lapsedSecond) != null;
        use = RequestIds.earlierKey(use)) {
      // Outside a census, the use that a note is about may not have been set aside.
      long notedSecond =
          payment instanceof Message.Found
              ? site.timeline.secondAt(lapsedSecond)
              : ids.recordedSecond(use);
      Charge note = ids.voidedSince(use, payer, notedSecond);
      if (note != null && note.units() == payment.units()) {
        return true;
      }
    }
    var widest = new Dating(dating.made(), lapsedSecond);
    return mayBeCounted(payment.id(), payer, payment.units(), age, widest)
        || (payment instanceof Message.Recounted && ids.wasVoidedInCensus(payment, payer, widest))
        || ids.wasVoidedBySteward(
            payment.id(), payer, payment.units(), dating.lapsedSecond(), age.payersSecond());
  }

  private boolean mayBeCounted(Key newest, int payer, long units, Age age, Dating dating) {
    Key use = ids.useCounting(newest, units, 1 << payer, dating);
    return use != null
        && (ids.mostPayersSecond(use) >= age.payersSecond()
            || mayBeCounted(RequestIds.earlierKey(use), payer, units, age, dating));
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
    if (payer != site.self) {
      estates.bequests.heardFrom(payer);
      site.clocks.recording(
          payer, payment instanceof Message.Charged || payment instanceof Message.Taken);
    } else if (!isOnlyInOutbox(payment, dating)) {
      return 0; // It pays only for an ID of which it has no record, and has just made the first.
    }
    Key id = useOf(payer, payment, dating);
    long lapsedSecond = dating.lapsedSecond();
    Charge earlier = ids.anywhere(id, lapsedSecond);
    // A site pays for an ID again only after the retention period.
    if (earlier == null || earlier.site() == payer || isVoid(id, earlier, payment, lapsedSecond)) {
      ids.rememberAnywhere(id, payment, payer, dating);
      return 0;
    }
    var arriving = new Charge(payment.units(), payer, site.nowSecond());
    Made made = ids.madeBetween(id);
    if (payment.units() <= earlier.units()) {
      makeVoid(id, payment, arriving, dating.made(), earlier, made);
      return payment.units();
    }
    ids.rememberAnywhere(id, payment, payer, dating);
    makeVoid(id, payment, earlier, made, arriving, dating.made());
    return earlier.units();
  }

  private boolean isOnlyInOutbox(Payment payment, Dating dating) {
    return payment instanceof Message.Recounted recounted
        && recounted.withheld()
        && ids.haveBeenForgotten(dating.made().earliestSecond());
  }

  /** A site tells a census of its uses in any order, but never pays twice for one. */
  private Key useOf(int payer, Payment payment, Dating dating) {
    int others = ~(1 << payer);
    Key use = ids.useCounting(payment.id(), payment.units(), others, dating);
    if (use != null
        && isVoid(use, requireNonNull(ids.anywhere(use, 0)), payment, dating.lapsedSecond())) {
      // A grant that is taken a period late is void, and the use that it repeats may count.
      Key earlier = ids.useCounting(RequestIds.earlierKey(use), payment.units(), others, dating);
      return requireNonNullElse(earlier, use);
    }
    if (use != null) {
      return use;
    }
    use = ids.useRepeatedBy(payment.id(), dating.made());
    while (payment instanceof Message.Recounted && isLaterPayment(use, payer, dating.made())) {
      use = ids.useRepeatedBy(RequestIds.earlierKey(use), dating.made());
    }
    return use;
  }

  private boolean isLaterPayment(Key use, int payer, Made than) {
    Charge counted = ids.anywhere(use, 0);
    return counted != null
        && counted.site() == payer
        && ids.madeBetween(use).latestSecond() > than.latestSecond();
  }

  /** Some units of a payment from a grant are void, though no record says which payment counts. */
  void makeVoid(int payer, Message.Taken payment, long units) {
    var part = new Charge(units, payer, site.nowSecond());
    Made made = site.clocks.arrival(payer).made();
    makeVoid(payment.id(), payment, part, made, part, made);
  }

  private void makeVoid(
      Key use, Payment arriving, Charge smaller, Made made, Charge counted, Made countedMade) {
    boolean isArriving =
        smaller.units() == arriving.units() && !(arriving instanceof Message.Found);
    var payment =
        new Voided(
            arriving.account(),
            arriving.id(),
            smaller.site(),
            smaller.units(),
            secondOf(made),
            site.clocks.theirSecond(smaller.site(), isArriving),
            counted.site(),
            counted.units(),
            secondOf(countedMade),
            site.clocks.theirSecond(counted.site(), /* arriving= */ false),
            estates.addVoided(arriving.account(), smaller.units()));
    ids.rememberVoided(use, payment);
    if (site.counting && site.topology.isInherited(payment.account())) {
      ids.rememberVoidedInCensus(payment, made);
    }
    estates.bequests.add(payment);
  }

  /** The heir counts back along this site's clock, so lost time makes the second earlier. */
  private long secondOf(Made made) {
    return site.nowSecond() - site.timeline.leastAge(made.latestSecond());
  }

  /**
   * An heir's record may be of a payment that gave way to one which it never heard of. A recount
   * tells of that one, however late. To any other payment, old news of a void may be of an earlier
   * use of the ID, unless it is as late as the heir's own payment.
   */
  private boolean isVoid(Key use, Charge record, Payment arriving, long lapsedSecond) {
    if (arriving instanceof Message.Recounted) {
      return wasVoidedBySteward(arriving.id(), use, record, lapsedSecond);
    }
    if (!use.equals(arriving.id())) {
      return false; // No inquiry would find the payment to which an earlier use's record gave way.
    }
    if (record.site() == site.self
        && wasVoidedBySteward(use, use, record, ids.madeBetween(use).earliestSecond())) {
      return true;
    }
    Charge voided = ids.voided(use, record.site());
    return voided != null && voided.second() >= record.second();
  }

  private boolean wasVoidedBySteward(Key id, Key use, Charge record, long lapsedSecond) {
    long payersSecond = ids.payersSecond(use, record);
    return ids.wasVoidedBySteward(id, record.site(), record.units(), lapsedSecond, payersSecond);
  }
}
