package dev.escrow.core;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.escrow.core.Clocks.Dating;
import dev.escrow.core.Clocks.Made;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one kind that this site has said yes to, and the callers' own IDs that it has
 * heard of as their steward. One record serves both: an ID's first charge, made here or elsewhere.
 * The rare ID that is then charged for more elsewhere gets a second, so that a yes given here
 * always replays.
 *
 * <p>They are forgotten by the ledger's own clock, so a wrong wall clock can never drop one early.
 * And no minted ID is accepted whose time lies among those of the forgotten ones, so a wrong wall
 * clock can never have one charged again. A steward keeps its records beyond that for as long as a
 * payment that repeats one may be on its way, and any site while an heir may ask about one ({@link
 * Clocks}). No caller is answered from those.
 */
final class RequestIds {
  /**
   * A site's payment for one use of a caller's own ID.
   *
   * @param payersSecond the payer's own clock then showed at least this
   */
  record Use(int payer, long units, Made made, long payersSecond) {}

  /** The minted times of the IDs that were charged between two moments, under one wall clock. */
  private static final class Mark {
    long endSecond;
    long oldestMillis = Long.MAX_VALUE;
    long newestMillis;

    /** Whether that clock may have been far ahead. */
    boolean early;

    void save(Encoder out) {
      out.count(endSecond).flag(newestMillis > 0);
      if (newestMillis > 0) {
        out.count(oldestMillis).count(newestMillis).flag(early);
      }
    }

    static Mark load(Decoder in) {
      Mark mark = new Mark();
      mark.endSecond = in.count();
      if (in.flag()) {
        mark.oldestMillis = in.count();
        mark.newestMillis = in.count();
        mark.early = in.flag();
      }
      return mark;
    }
  }

  /** This bounds the work of a new use, if an ID is used in every period of a very long cut. */
  private static final int MAX_EARLIER_USES = 64;

  /** An heir can count so many of a site's payments for an ID, and keep others' beside them. */
  static final int MAX_RANK = MAX_EARLIER_USES / 2 - 1;

  // The units of a note of a date: none, or two ages of up to two years.
  private static final long NO_DATE = 1;
  private static final int AGE_BITS = 26;
  private static final long MAX_AGE = (1L << AGE_BITS) - 1;

  private final Site site;
  private final Clocks clocks;
  private final Timeline timeline;
  private final IdKind kind;
  private final Shelf.Charges charges;

  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private final Spans forgottenMintedMillis = new Spans();
  private final EarlyIds early;
  private Mark openMark = new Mark();
  private long markedWallMillis;

  /** Whether the open mark's minted IDs are early ones. */
  private boolean markIsEarly;

  /** No caller is answered from a record before this second. */
  private long endedSecond;

  private long forgottenSecond;

  /** When a steward's own payment last came so late that it needed a note of its date. */
  private long stewardsDatedSecond = -1;

  /** The sites of whose payments there have ever been copies here, a bit each. */
  private int copiedPayers;

  RequestIds(Site site, IdKind kind, Shelf shelf) {
    this.site = site;
    this.kind = kind;
    clocks = site.clocks;
    timeline = site.timeline;
    charges = shelf.charges(kind);
    early = new EarlyIds(charges, forgottenMintedMillis);
  }

  private long retentionSeconds() {
    return kind.retentionSeconds(clocks.retentionSeconds());
  }

  private long keptSeconds() {
    return kind.keptSeconds(clocks.retentionSeconds());
  }

  /** Follows the time of an entry. */
  void advance(boolean disksFull) {
    charges.keepFor(keptSeconds());
    while (!marks.isEmpty() && mayEnd(marks.getFirst())) {
      Mark mark = marks.removeFirst();
      if (mark.newestMillis > expiryMillis() || (mark.newestMillis > 0 && mark.early)) {
        var charged = new Shelf.Seconds(endedSecond, mark.endSecond);
        early.add(charged, mark.oldestMillis, mark.newestMillis);
      } else if (mark.newestMillis > 0) {
        forgottenMintedMillis.add(mark.oldestMillis, mark.newestMillis);
      }
      endedSecond = mark.endSecond;
    }
    long needlessSecond = releasedSecond();
    for (int rest = endedSecond > forgottenSecond ? holders() : 0; rest != 0; rest &= rest - 1) {
      int holder = Integer.numberOfTrailingZeros(rest);
      needlessSecond = Math.min(needlessSecond, timeline.secondAt(clocks.owedSince(holder)));
    }
    if (needlessSecond > forgottenSecond && !isKeptForPostponements()) {
      forgottenSecond = needlessSecond;
      charges.forgetBefore(needlessSecond);
    }
    long stepSeconds = retentionSeconds() / Clocks.STEPS_PER_RETENTION + 1;
    boolean isEarly = clocks.mayBeFarAhead() && !disksFull;
    if (marks.isEmpty()
        || markIsEarly != isEarly
        || site.nowSecond() - marks.getLast().endSecond >= stepSeconds
        || Math.abs(clocks.wallMillis() - markedWallMillis) > 2000 * stepSeconds) {
      openMark.endSecond = site.nowSecond();
      openMark.early = markIsEarly;
      marks.add(openMark);
      openMark = new Mark();
      markedWallMillis = clocks.wallMillis();
      markIsEarly = isEarly;
    }
    if (disksFull) {
      early.giveUpUntil(Long.MAX_VALUE);
    } else if (!isEarly) {
      early.giveUpUntil(expiryMillis());
    }
  }

  /** No ID is accepted that was minted after this. */
  private long latestMillis() {
    return clocks.wallMillis() + 1000 * IdKind.toleranceSeconds(clocks.retentionSeconds());
  }

  /**
   * IDs that were minted ahead of their time are kept until they have expired, or fresh ones would
   * be taken for them. Only a clock that was further out than the contract allows outlasts that.
   */
  private boolean mayEnd(Mark mark) {
    return mark.endSecond < clocks.horizon(keptSeconds())
        && (mark.newestMillis <= expiryMillis()
            || mark.endSecond < clocks.horizon(kind.longestKeptSeconds(clocks.retentionSeconds())));
  }

  /** Whether other sites may pay for the same own IDs. */
  private boolean isShared() {
    return kind == IdKind.REDEMPTION && clocks.others() != 0;
  }

  /** The sites whose payments are compared with these records. */
  private int holders() {
    return kind == IdKind.REDEMPTION && site.topology.isSteward(site.self) ? clocks.others() : 0;
  }

  private boolean isKeptForPostponements() {
    return kind == IdKind.REDEMPTION && site.postponedPayers != 0;
  }

  /** The sites for whose sake alone records are kept that could otherwise be forgotten. */
  int keptFor() {
    if (isKeptForPostponements()) {
      return holders();
    }
    int sites = 0;
    for (int rest = endedSecond > forgottenSecond ? holders() : 0; rest != 0; rest &= rest - 1) {
      int holder = Integer.numberOfTrailingZeros(rest);
      sites |= timeline.secondAt(clocks.owedSince(holder)) < endedSecond ? 1 << holder : 0;
    }
    return sites;
  }

  /** The records before the result have ended, and are no longer kept for a census or an heir. */
  private long releasedSecond() {
    return kind == IdKind.REDEMPTION && endedSecond > forgottenSecond
        ? Math.max(
            forgottenSecond, Math.min(endedSecond, timeline.secondAt(clocks.comparableSince())))
        : endedSecond;
  }

  /** Whether every ID that was charged by then has ended, and will not be recounted. */
  boolean haveEnded(long second) {
    return second < releasedSecond();
  }

  boolean haveBeenForgotten(long moment) {
    return timeline.secondAt(moment) < forgottenSecond;
  }

  /** The record that answers a caller who sends the ID to this site. */
  @Nullable Charge charge(RequestId id) {
    Charge charge = charges.get(id.key());
    if (charge == null || charge.second() < endedSecond) {
      Charge spared = id.minted() ? early.charge(id) : null;
      return spared == null || expired(id) ? null : spared;
    }
    boolean ended =
        id.minted()
            ? charge.second() < clocks.horizon(keptSeconds()) && expired(id)
            : charge.second() < clocks.horizon(ownIdSeconds())
                || (holders() != 0
                    && madeBy(id.key(), charge) < clocks.momentBefore(ownIdSeconds()));
    return ended ? null : charge;
  }

  long ownIdSeconds() {
    return kind.ownIdSeconds(clocks.retentionSeconds());
  }

  /** The answer that the ID alone decides, or null if it is new. */
  @Nullable Answer settled(RequestId id, long units) {
    Charge charge = charge(id);
    if (charge != null) {
      return Answer.replay(
          charge.units() == units ? charge : paymentOf(id.key(), units, charge), units);
    }
    if (expired(id)) {
      return Answer.No.EXPIRED;
    }
    return id.minted() && id.mintedMillis() > latestMillis()
        ? Answer.No.MINTED_IN_THE_FUTURE
        : null;
  }

  /** At its steward an ID replays for any amount that was paid, even one that has since risen. */
  private Charge paymentOf(Key id, long units, Charge first) {
    Charge largest = laterCharge(id, first);
    if (largest == null) {
      return first;
    }
    for (int payer = 0; payer < site.topology.size(); payer++) {
      Charge smaller = voided(id, payer);
      if (smaller != null && smaller.units() == units) {
        return smaller;
      }
    }
    return largest;
  }

  boolean expired(RequestId id) {
    return id.minted()
        && (id.mintedMillis() <= expiryMillis()
            || forgottenMintedMillis.contains(id.mintedMillis()));
  }

  private long expiryMillis() {
    return Math.max(0, clocks.agreedWallMillis() - 1000 * retentionSeconds());
  }

  void remember(RequestId id, long units, int chargedAt) {
    if (id.minted()) {
      openMark.oldestMillis = Math.min(openMark.oldestMillis, id.mintedMillis());
      openMark.newestMillis = Math.max(openMark.newestMillis, id.mintedMillis());
    }
    if (!id.minted() && isShared() && charges.get(id.key()) != null) {
      beginAnew(id.key(), units, chargedAt, 0);
    } else {
      charges.put(id.key(), new Charge(units, chargedAt, site.nowSecond()));
    }
  }

  /**
   * An ID is being used anew. Its last use is set aside, and that one's predecessor in turn, for as
   * long as reports of them may be on their way, or a census may ask for them.
   */
  private void beginAnew(Key id, long units, int payer, int depth) {
    Charge last = anywhere(id, 0);
    if (last != null) {
      Made made = madeBetween(id);
      long neededSecond = Math.min(clocks.lapsedForAll(), clocks.comparableSince());
      boolean isKept = depth < MAX_EARLIER_USES && made.latestSecond() >= neededSecond;
      if (isKept) {
        long payersSecond =
            last.site() == site.self ? payersSecond(id, last) : mostPayersSecond(id);
        beginAnew(earlierKey(id), last.units(), last.site(), depth + 1);
        noteDate(earlierKey(id), last.site(), made);
        notePayersSecond(earlierKey(id), last.site(), payersSecond);
      }
      if (isKept || depth > 0) {
        removeVoids(id, isKept);
      }
    }
    replace(id, units, payer);
    if (wasPaidBeforeFence(id)) {
      // No refund may pair the payments of two uses.
      markUnreturnedCharge(id, site.self, 0);
      setUnreturned(id, Refunds.Unreturned.NONE);
    }
    if (charges.get(laterKey(id)) != null) {
      replace(laterKey(id), units, payer); // It may be of this very second.
    }
  }

  long recordedSecond(Key use) {
    return requireNonNull(charges.get(use)).second();
  }

  /** The notes go with their use, or they would pass for ones about its successor. */
  private void removeVoids(Key use, boolean setsAside) {
    long usedSecond = recordedSecond(use);
    for (int payer = 0; payer < site.topology.size(); payer++) {
      Charge note = voidedSince(use, payer, usedSecond);
      if (note != null) {
        cancelVoid(use, payer);
        if (setsAside) {
          charges.put(
              payerKey(earlierKey(use), payer), new Charge(note.units(), payer, site.nowSecond()));
        }
      }
    }
  }

  /** Puts a record, and cancels the notes of its predecessor's date. */
  private void replace(Key key, long units, int payer) {
    charges.put(key, new Charge(units, payer, site.nowSecond()));
    if (charges.get(dateKey(key)) != null) {
      charges.put(dateKey(key), new Charge(NO_DATE, site.self, site.nowSecond()));
      if (charges.get(payersSecondKey(key)) != null) {
        charges.put(payersSecondKey(key), new Charge(1, payer ^ 1, site.nowSecond()));
      }
    }
  }

  /** The key of the use of this ID to which a payment of that time belongs. */
  Key useRepeatedBy(Key id, Made payment) {
    Charge first = charges.get(id);
    return first != null && clocks.datingOf(made(id, first)).lapsedSecond() > payment.latestSecond()
        ? useRepeatedBy(earlierKey(id), payment)
        : id;
  }

  /** Whether a payment of that time is surely within a period of all of the ID's present use. */
  boolean isSurelyOfPresentUse(Key id, Made payment) {
    if (charges.get(id) == null) {
      return false;
    }
    Made use = madeBetween(id);
    return payment.latestSecond() - use.earliestSecond() <= retentionSeconds()
        && use.latestSecond() - payment.earliestSecond() <= retentionSeconds();
  }

  /**
   * Whether another site's payment for the ID lies over a period from this one, and none of the
   * same amount lies within it, if every gap of the {@link Timeline} is believed.
   */
  boolean seemsApartFromOthersUses(Key id, int payer, long units, Made payment) {
    boolean any = false;
    Key use = id;
    for (Charge counted; (counted = anywhere(use, 0)) != null; use = earlierKey(use)) {
      if (counted.site() != payer) {
        Made made = madeBetween(use);
        if (payment.earliestSecond() - made.latestSecond() > retentionSeconds()
            || made.earliestSecond() - payment.latestSecond() > retentionSeconds()) {
          any = true;
        } else if (counted.units() == units) {
          return false;
        }
      }
    }
    return any;
  }

  /** The number of the ID's last report among the {@link Postponements}, or -1. */
  long lastPostponed(Key id) {
    Charge note = charges.get(id) == null ? null : charges.get(postponedKey(id));
    return note == null ? -1 : note.units() - 2;
  }

  void setLastPostponed(Key id, long number) {
    charges.put(postponedKey(id), new Charge(number + 2, site.self, site.nowSecond()));
  }

  /**
   * The use for which one of these sites' payments counts, if it has this one's amount and a date
   * that fits. Dates that are in doubt may fit several uses, and only the amount tells those apart.
   */
  @Nullable Key useCounting(Key newest, long units, int payers, Dating dating) {
    Key use = newest;
    for (Charge first; (first = charges.get(use)) != null; use = earlierKey(use)) {
      Charge later = laterCharge(use, first);
      Charge counted = requireNonNullElse(later, first);
      if (counted.units() == units
          && (payers >> counted.site() & 1) != 0
          && mayBeOfOneUse(made(later == null ? use : laterKey(use), counted), dating)) {
        return use;
      }
    }
    return null;
  }

  /** Whether the ID's present use began before that second, and lasted until it or the payment. */
  boolean isInUseSinceBefore(Key id, long lapsedSecond, Made payment) {
    Charge first = charges.get(id);
    return first != null
        && made(id, first).latestSecond() < lapsedSecond
        && madeBy(id, first)
            >= Math.min(lapsedSecond, timeline.before(payment.latestSecond(), retentionSeconds()));
  }

  /** The note goes with the record of the same site and second. Its units hold two ages. */
  private void noteDate(Key id, int payer, Made made) {
    long mostAge =
        Math.clamp(timeline.earliest(site.nowSecond()) - made.earliestSecond(), 0, MAX_AGE);
    long leastAge = Math.clamp(timeline.now() - made.latestSecond(), 0, MAX_AGE);
    long units = NO_DATE + 1 + (mostAge << AGE_BITS | leastAge);
    charges.put(dateKey(id), new Charge(units, payer, site.nowSecond()));
  }

  private Made made(Key id, Charge first) {
    return requireNonNullElse(notedDate(id, first), clocks.madeAt(first));
  }

  private @Nullable Made notedDate(Key id, Charge first) {
    Charge note = charges.get(dateKey(id));
    if (note == null
        || note.units() == NO_DATE
        || note.site() != first.site()
        || note.second() != first.second()) {
      return null;
    }
    long ages = note.units() - NO_DATE - 1;
    long mostAge = ages >> AGE_BITS;
    return new Made(
        mostAge == MAX_AGE ? 0 : Math.max(0, timeline.earliest(note.second()) - mostAge),
        timeline.latest(note.second()) - (ages & MAX_AGE));
  }

  /** The latest second at which any payment of the ID's present use can have been made. */
  private long madeBy(Key id, Charge first) {
    Charge later = laterCharge(id, first);
    long second = made(id, first).latestSecond();
    return later == null ? second : Math.max(second, made(laterKey(id), later).latestSecond());
  }

  /** The bounds of all the payments of a use that is on record. */
  Made madeBetween(Key id) {
    Charge first = requireNonNull(charges.get(id));
    Charge later = laterCharge(id, first);
    long second = made(id, first).earliestSecond();
    return new Made(
        later == null ? second : Math.min(second, made(laterKey(id), later).earliestSecond()),
        madeBy(id, first));
  }

  static Key earlierKey(Key id) {
    return new Key(id.high() + 1, id.low());
  }

  /**
   * What a caller's own ID now costs across all sites. This lapses before any site's own record
   * does, so that an ID reused after the retention period is not taken for a duplicate.
   */
  @Nullable Charge anywhere(Key id) {
    return anywhere(id, lapsedSecond());
  }

  /** The same at a moment when the records before that second had lapsed. */
  @Nullable Charge anywhere(Key id, long lapsedSecond) {
    Charge first = charges.get(id);
    return first == null || madeBy(id, first) < lapsedSecond
        ? null
        : requireNonNullElse(laterCharge(id, first), first);
  }

  /**
   * Records a payment that counts. Most reports come within the eighth of a period by which an own
   * ID may outlive it, and need no note of their date.
   */
  void rememberAnywhere(Key id, Message.Payment payment, int chargedAt, Dating dating) {
    long units = payment.units();
    long lapsedSecond = dating.lapsedSecond();
    Charge first = charges.get(id);
    Key key = id;
    if (first == null) {
      charges.put(id, new Charge(units, chargedAt, site.nowSecond()));
    } else if (timeline.latest(first.second()) < lapsedSecond
        || madeBy(id, first) < lapsedSecond
        || requireNonNullElse(laterCharge(id, first), first).site() == chargedAt) {
      beginAnew(id, units, chargedAt, 0);
    } else {
      if (first.second() < site.nowSecond() - clocks.stepSeconds()) {
        renew(id, lapsedSecond); // The later record is found only through the first.
      }
      key = laterKey(id);
      replace(key, units, chargedAt);
    }
    if (first != null && voided(id, chargedAt) != null) {
      // That was a payment of an earlier use, though a backlog may bring both in one second.
      cancelVoid(id, chargedAt);
    }
    if (timeline.now() - dating.made().earliestSecond() > clocks.undatedSeconds()) {
      if (payment instanceof Message.Taken
          && timeline.now() - dating.made().latestSecond() <= clocks.undatedSeconds()) {
        // A full steward takes these too, and has room to date only those that a cut has caught.
        clocks.leaveUndated(chargedAt);
      } else {
        noteDate(key, chargedAt, dating.made());
      }
    } else if (clocks.stepSecondsAt(site.nowSecond()) > clocks.stepSeconds()) {
      noteDate(key, chargedAt, dating.made()); // It would pass for one from before a shortening.
    }
  }

  /** Keeps the ID's records for another period, if a payment that is on its way repeats them. */
  void renew(Key id, long lapsedSecond) {
    if (anywhere(id, lapsedSecond) != null) {
      for (Key use = id; charges.get(use) != null; use = earlierKey(use)) {
        Charge first = requireNonNull(charges.get(use));
        Charge later = laterCharge(use, first);
        rewrite(use, first);
        if (later != null) {
          rewrite(laterKey(use), later);
        }
        // Without the notes, a reply to an inquiry could return the same duplicate again.
        for (int payer = 0; payer < site.topology.size(); payer++) {
          rewriteNote(payerKey(use, payer), first.second());
          rewriteNote(refundKey(use, payer), 0);
        }
      }
      rewriteNote(paidBeforeFenceKey(id), 0);
    }
  }

  private void rewrite(Key key, Charge record) {
    notePayersSecond(
        key,
        record.site(),
        record.site() == site.self
            ? ownUse(key, record).payersSecond()
            : notedPayersSecond(key, record).orElse(Age.UNBOUNDED));
    noteDate(key, record.site(), made(key, record));
    charges.put(key, new Charge(record.units(), record.site(), site.nowSecond()));
  }

  private void rewriteNote(Key key, long sinceSecond) {
    Charge note = charges.get(key);
    if (note != null && note.second() >= sinceSecond) {
      charges.put(key, new Charge(note.units(), note.site(), site.nowSecond()));
    }
  }

  /** The site's payment for the ID, if that is known to be {@linkplain Payments void}. */
  @Nullable Charge voided(Key id, int payer) {
    return voidedSince(id, payer, clocks.horizon(retentionSeconds()));
  }

  /** The same, going by the notes from that second on. */
  @Nullable Charge voidedSince(Key id, int payer, long second) {
    Charge payment = charges.get(payerKey(id, payer));
    return payment == null || payment.site() != payer || payment.second() < second ? null : payment;
  }

  void rememberVoided(Key use, Message.Voided payment) {
    int payer = payment.payer();
    charges.put(payerKey(use, payer), new Charge(payment.units(), payer, site.nowSecond()));
  }

  /** An heir may have no record of that use, so it also keeps a dated note that never moves. */
  void rememberVoidedBySteward(Message.Voided payment, long latestSecond) {
    if (latestSecond >= lapsedSecond()) {
      rememberVoided(payment.id(), payment);
    }
    Key key = voidedByStewardKey(payment.id(), payment.payer(), payment.units());
    rememberTold(
        key, payment.payersSecond() + 1, payment.payer(), new Made(latestSecond, latestSecond));
    replaceVoided(payment, latestSecond);
  }

  /** If the heir has the void payment on record, retries are compared with the one that counts. */
  private void replaceVoided(Message.Voided payment, long latestSecond) {
    Key use = payment.id();
    for (Charge counted; (counted = anywhere(use, 0)) != null; use = earlierKey(use)) {
      Made made = madeBetween(use);
      if (counted.site() == payment.payer()
          && counted.units() == payment.units()
          && made.earliestSecond() <= latestSecond
          && payersSecond(use, counted) <= payment.payersSecond()) {
        replace(laterKey(use), payment.countedUnits(), payment.countedPayer());
        noteDate(laterKey(use), payment.countedPayer(), made);
        if (payment.countedPayer() != site.self) {
          notePayersSecond(laterKey(use), payment.countedPayer(), payment.countedPayersSecond());
        }
        return;
      }
    }
  }

  /**
   * The note of a later use stands for the earlier ones too, which the steward had seen first. Its
   * key has the amount, and its units hold the second on the payer's clock.
   */
  boolean wasVoidedBySteward(Key id, int payer, long units, long lapsedSecond, long payersSecond) {
    Key key = voidedByStewardKey(id, payer, units);
    Charge note = charges.get(key);
    return note != null
        && note.units() > payersSecond
        && madeBySteward(key, note).latestSecond() >= lapsedSecond;
  }

  /**
   * A census may tell of a payment again. If its date is in doubt, the note of its use may by then
   * be about another payment by that site, so this one goes by the amount instead. Its units count
   * such payments, and its date covers them all.
   */
  void rememberVoidedInCensus(Message.Voided payment, Made made) {
    Key key = voidedInCensusKey(payment.id(), payment.payer(), payment.units());
    Charge note = charges.get(key);
    Made others = note == null ? made : made(key, note);
    charges.put(
        key, new Charge(note == null ? 1 : note.units() + 1, payment.payer(), site.nowSecond()));
    noteDate(
        key,
        payment.payer(),
        new Made(
            Math.min(made.earliestSecond(), others.earliestSecond()),
            Math.max(made.latestSecond(), others.latestSecond())));
  }

  /**
   * How many of the site's payments of that amount count for the ID, or were made void in a census.
   * Those known to precede that second of its clock are left out.
   */
  long paymentsBooked(Key id, int payer, long units, long payersSecond) {
    Charge voids = charges.get(voidedInCensusKey(id, payer, units));
    long count = voids == null ? 0 : voids.units();
    Key use = id;
    for (Charge counted; (counted = anywhere(use, 0)) != null; use = earlierKey(use)) {
      count +=
          counted.site() == payer
                  && counted.units() == units
                  && mostPayersSecond(use) >= payersSecond
              ? 1
              : 0;
    }
    return count;
  }

  boolean wasVoidedInCensus(Message.Payment payment, int payer, Dating dating) {
    Key key = voidedInCensusKey(payment.id(), payer, payment.units());
    Charge note = charges.get(payment.id()) == null ? null : charges.get(key);
    return note != null && mayBeOfOneUse(made(key, note), dating);
  }

  private boolean mayBeOfOneUse(Made recorded, Dating payment) {
    return recorded.latestSecond() >= payment.lapsedSecond()
        && clocks.datingOf(recorded).lapsedSecond() <= payment.made().latestSecond();
  }

  /** A note counts only if it names its payer. */
  private void cancelVoid(Key use, int payer) {
    charges.put(payerKey(use, payer), new Charge(1, payer ^ 1, site.nowSecond()));
  }

  /** This site's own payments for a caller's own ID, however old. The newest comes first. */
  List<Use> paidHere(Key id) {
    List<Use> uses = new ArrayList<>(0);
    Key use = id;
    for (Charge first; (first = charges.get(use)) != null; use = earlierKey(use)) {
      if (first.site() == site.self) {
        uses.add(ownUse(use, first));
      }
    }
    return uses;
  }

  private Use ownUse(Key use, Charge record) {
    long second = record.second();
    Made noted = notedDate(use, record);
    return noted == null
        ? new Use(
            site.self,
            record.units(),
            new Made(timeline.earliest(second), timeline.latest(second)),
            second)
        : new Use(
            site.self,
            record.units(),
            noted,
            notedPayersSecond(use, record)
                .orElse(Math.max(0, timeline.secondAt(noted.earliestSecond()))));
  }

  /**
   * Lost time can blur a record's date, but not the second on its payer's clock. This site's own is
   * noted when the record is put again. Of another site's, a steward may tell the most that it can
   * be.
   */
  private void notePayersSecond(Key key, int payer, long second) {
    if (second < Age.UNBOUNDED) {
      charges.put(payersSecondKey(key), new Charge(1 + second, payer, site.nowSecond()));
    }
  }

  private OptionalLong notedPayersSecond(Key key, Charge record) {
    Charge note = charges.get(payersSecondKey(key));
    return note == null || note.site() != record.site() || note.second() != record.second()
        ? OptionalLong.empty()
        : OptionalLong.of(note.units() - 1);
  }

  /** The most that another site's clock showed at its payment that counts for the use. */
  long mostPayersSecond(Key use) {
    Charge first = requireNonNull(charges.get(use));
    Charge later = laterCharge(use, first);
    Charge counted = requireNonNullElse(later, first);
    return counted.site() == site.self
        ? Age.UNBOUNDED
        : notedPayersSecond(later == null ? use : laterKey(use), counted).orElse(Age.UNBOUNDED);
  }

  /** The least that a counted payment's own site's clock showed, as far as is known here. */
  long payersSecond(Key use, Charge counted) {
    return counted.site() == site.self
        ? ownUse(use, requireNonNull(charges.get(use))).payersSecond()
        : 0;
  }

  /** Keeps a purchase's own ID from being credited here, for the retention period. */
  void block(RequestId id) {
    charges.put(blockedKey(id.key()), new Charge(1, site.self, site.nowSecond()));
  }

  boolean isBlocked(RequestId id) {
    return charges.get(blockedKey(id.key())) != null;
  }

  private static Key blockedKey(Key id) {
    return new Key(~id.high(), id.low());
  }

  /** Notes whether any other site has a copy of a purchase that was acknowledged without one. */
  void setSoleCopy(Key id, boolean sole) {
    charges.put(soleCopyKey(id), new Charge(sole ? 1 : 2, site.self, site.nowSecond()));
  }

  boolean isSoleCopy(Key id) {
    Charge note = charges.get(soleCopyKey(id));
    return note != null && note.units() == 1;
  }

  /** Keeps the latest payment that another site has told of under that key. */
  private void rememberTold(Key key, long units, int payer, Made made) {
    if (timeline.now() - made.earliestSecond() > clocks.undatedSeconds()) {
      stewardsDatedSecond = site.nowSecond();
    }
    if (made.latestSecond() < lapsedSecond()) {
      Charge known = charges.get(key);
      if (known != null && madeBySteward(key, known).latestSecond() > made.latestSecond()) {
        return; // A later use has passed this one.
      }
    }
    charges.put(key, new Charge(units, payer, site.nowSecond()));
    // A note of this very second would otherwise pass for one about this payment.
    if (stewardsDatedSecond == site.nowSecond()) {
      noteDate(key, payer, made);
    }
  }

  private Made madeBySteward(Key key, Charge record) {
    long earliestSecond =
        Math.max(0, timeline.earliest(record.second()) - clocks.undatedSecondsAt(record.second()));
    return requireNonNullElse(
        notedDate(key, record), new Made(earliestSecond, timeline.latest(record.second())));
  }

  /**
   * Keeps a copy of another site's payment apart, since it counts only after its steward's fence.
   * The record's key has the payer, and the record names the steward.
   */
  void rememberCopy(Key id, long units, int payer, int steward, Made made) {
    copiedPayers |= 1 << payer;
    rememberTold(copyKey(id, payer), units, steward, made);
  }

  /** Whether there is a copy of the use that was made by that moment, or of a later one. */
  boolean hasCopy(Message.IdCopy copy, long moment) {
    Key key = copyKey(copy.id(), copy.payer());
    Charge known = charges.get(key);
    return known != null
        && known.units() == copy.units()
        && madeBySteward(key, known).latestSecond() >= moment - retentionSeconds() / 2;
  }

  /**
   * The last payments that these sites made under stewards that are lost, however old. A steward
   * that lives books its holders' payments itself, and could return a duplicate twice if it were
   * told of them here too.
   */
  List<Use> copiesOf(Key id, int payers) {
    List<Use> uses = new ArrayList<>(0);
    for (int rest = payers & copiedPayers; rest != 0; rest &= rest - 1) {
      int payer = Integer.numberOfTrailingZeros(rest);
      Key key = copyKey(id, payer);
      Charge copy = charges.get(key);
      if (copy != null && site.topology.roster().isFenced(copy.site())) {
        Made made = madeBySteward(key, copy);
        long earliestSecond = Math.min(made.earliestSecond(), made.latestSecond());
        uses.add(new Use(payer, copy.units(), new Made(earliestSecond, made.latestSecond()), 0));
      }
    }
    return uses;
  }

  /**
   * A payment since that second whose report to this steward was lost with its site. Any record of
   * the ID here goes first, since a copy's date is vaguer.
   */
  @Nullable Charge paidByLostHolder(Key id, long lapsedSecond) {
    for (int rest = site.topology.roster().fenced() & copiedPayers; rest != 0; rest &= rest - 1) {
      int payer = Integer.numberOfTrailingZeros(rest);
      Key key = copyKey(id, payer);
      Charge copy = charges.get(key);
      if (copy != null
          && copy.site() == site.self
          && charges.get(id) == null
          && madeBySteward(key, copy).latestSecond() >= lapsedSecond) {
        return new Charge(copy.units(), payer, copy.second());
      }
    }
    return null;
  }

  /** Notes that an heir has booked a payment for the ID that was made under a lost steward. */
  void markPaidBeforeFence(Key id) {
    Charge waiting = unreturnedCharge(id);
    if (waiting == null) {
      markUnreturnedCharge(id, site.self, 0);
    } else {
      markUnreturnedCharge(id, waiting.site(), waiting.units());
    }
  }

  /** The same for a charge that may pay for a refund, which the note names: see {@link Refunds}. */
  void markUnreturnedCharge(Key id, int payer, long units) {
    charges.put(paidBeforeFenceKey(id), new Charge(1 + units, payer, site.nowSecond()));
  }

  @Nullable Charge unreturnedCharge(Key id) {
    return noteOnPresentUse(id, paidBeforeFenceKey(id));
  }

  /** The note has their count in place of a site. */
  void setUnreturned(Key id, Refunds.Unreturned voids) {
    charges.put(unreturnedKey(id), new Charge(1 + voids.units(), voids.count(), site.nowSecond()));
  }

  Refunds.Unreturned unreturned(Key id) {
    Charge note = noteOnPresentUse(id, unreturnedKey(id));
    return note == null
        ? Refunds.Unreturned.NONE
        : new Refunds.Unreturned(note.units(), note.site());
  }

  /** No record has zero units, so these notes are kept with one more. */
  private @Nullable Charge noteOnPresentUse(Key id, Key key) {
    Charge first = charges.get(id);
    Charge note = first == null ? null : charges.get(key);
    return note == null || first == null || note.units() == 1 || note.second() < first.second()
        ? null
        : new Charge(note.units() - 1, note.site(), note.second());
  }

  void markPaidForRefund(Key id, int payer) {
    charges.put(refundKey(id, payer), new Charge(1, payer, site.nowSecond()));
  }

  boolean hasPaidForRefund(Key id, int payer) {
    return charges.get(refundKey(id, payer)) != null;
  }

  /** This does not lapse, since a reply that a cut has delayed still finds the ID's records. */
  boolean wasPaidBeforeFence(Key id) {
    return charges.get(paidBeforeFenceKey(id)) != null;
  }

  void markInquired(Key id, long lapsedSecond) {
    charges.put(
        inquiredKey(id), new Charge(1 + Math.max(0, lapsedSecond), site.self, site.nowSecond()));
  }

  /** The {@link Message.Inquiry#lapsedSecond} of the last inquiry about the ID in a census. */
  OptionalLong inquiredSince(Key id) {
    Charge note = charges.get(inquiredKey(id));
    return note == null ? OptionalLong.empty() : OptionalLong.of(note.units() - 1);
  }

  // The notes beside an ID's record have the keys of payers that cannot exist.

  static Key soleCopyKey(Key id) {
    return payerKey(id, Topology.MAX_SITES);
  }

  static Key copyKey(Key id, int payer) {
    return payerKey(new Key(id.high(), id.low() + 2).shortened(), payer);
  }

  static Key paidBeforeFenceKey(Key id) {
    return payerKey(id, Topology.MAX_SITES + 2);
  }

  static Key voidedByStewardKey(Key id, int payer, long units) {
    return payerKey(new Key(id.high() - units, id.low()), payer);
  }

  static Key voidedInCensusKey(Key id, int payer, long units) {
    return voidedByStewardKey(laterKey(id), payer, units);
  }

  private static Key unreturnedKey(Key id) {
    return payerKey(id, Topology.MAX_SITES + 4);
  }

  private static Key inquiredKey(Key id) {
    return payerKey(id, Topology.MAX_SITES + 5);
  }

  private static Key postponedKey(Key id) {
    return payerKey(id, Topology.MAX_SITES + 12);
  }

  private static Key payersSecondKey(Key id) {
    return payerKey(id, Topology.MAX_SITES + 13);
  }

  private static Key refundKey(Key id, int payer) {
    return payerKey(new Key(id.high(), id.low() + 1), payer);
  }

  private static Key dateKey(Key id) {
    return payerKey(id, Topology.MAX_SITES + 3);
  }

  /** The keys that decide the refund for a recounted ID that is on record. */
  static List<Key> keysOfRefund(Key id) {
    return List.of(paidBeforeFenceKey(id), unreturnedKey(id), inquiredKey(id));
  }

  /** The keys that are usually looked up once an ID's first charge has been found. */
  static List<Key> keysFollowing(Key id, Charge first) {
    return List.of(laterKey(id), payerKey(id, first.site()), dateKey(id), earlierKey(id));
  }

  static Key payerKey(Key id, int payer) {
    return new Key(Long.rotateLeft(id.high(), payer + 1), ~id.low());
  }

  private @Nullable Charge laterCharge(Key id, Charge first) {
    Charge charge = charges.get(laterKey(id));
    return charge != null && charge.second() >= first.second() && !charge.equals(first)
        ? charge
        : null;
  }

  private long lapsedSecond() {
    return clocks.momentBefore(retentionSeconds());
  }

  private static Key laterKey(Key id) {
    return new Key(~id.high(), ~id.low());
  }

  void save(Encoder out) {
    out.signed(markedWallMillis)
        .count(endedSecond)
        .count(forgottenSecond)
        .signed(stewardsDatedSecond);
    openMark.save(out.all(marks, mark -> mark.save(out)));
    forgottenMintedMillis.save(out);
    early.save(out.flag(markIsEarly));
    out.count(copiedPayers);
  }

  void load(Decoder in) {
    markedWallMillis = in.signed();
    endedSecond = in.count();
    forgottenSecond = in.count();
    stewardsDatedSecond = in.signed();
    marks.addAll(in.all(() -> Mark.load(in)));
    openMark = Mark.load(in);
    forgottenMintedMillis.load(in);
    markIsEarly = in.flag();
    early.load(in);
    copiedPayers = (int) in.count();
  }
}
