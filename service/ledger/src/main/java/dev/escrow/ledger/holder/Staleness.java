package dev.escrow.ledger.holder;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.HoldCall;
import dev.escrow.ledger.model.Topology;

/**
 * Judges whether an attempt is <em>stale</em>: its caller may have given it up, and then had an
 * answer that the attempt would make untrue. A stale attempt changes nothing. It is turned back
 * with {@link Answer.No#STALE}, and comes again only if its caller says that it still waits.
 *
 * <p>An attempt enters the log with its {@linkplain Request#ageMillis age}. It is stale if one of
 * these has entered the log within that time:
 *
 * <ul>
 *   <li>for a redemption, a withdrawal, a hold, a refund or a purchase, a refusal of its ID or a
 *       call that found nothing under it;
 *   <li>for a change to a hold, the same for the hold, and for a capture also for its redemption;
 *   <li>for a threshold or a freeze, a call that set the account's to another value.
 * </ul>
 *
 * A cancel is never stale, since no later answer can contradict it.
 */
public final class Staleness {
  // Each tells one kind of note from those that are kept under a request's ID.
  private static final long THRESHOLD = 1;
  private static final long CHARGED_NOWHERE = 2;

  private final LedgerContext site;
  private final RecentRefusals recent;

  public Staleness(LedgerContext site, RecentRefusals recent) {
    this.site = site;
    this.recent = recent;
  }

  /** Version 11 dates and judges only redemptions, withdrawals, new holds and freezes. */
  public boolean judgesEveryChange() {
    return site.upgrade.active() >= ProtocolVersion.SECOND;
  }

  /** A parked call that came after {@code awaitedMillis} counts too, since it may be refused. */
  boolean isStale(long ticket, Request.Redeem request, long awaitedMillis, ParkedAttempts parked) {
    return recent.anySince(request, awaitedMillis)
        || (parked.hasId(request.id().key())
            && parked.twinOf(
                    request,
                    a ->
                        a.ticket() < ticket
                            && a.sinceMillis() >= awaitedMillis
                            && !request.replaces(a.request().copy()))
                != null);
  }

  public boolean isStale(HoldCall call) {
    return switch (call.action()) {
      case READ -> false;
      case RELEASE, EXTEND -> isOvertaken(call, call.hold());
      case CAPTURE, WITHDRAW ->
          isOvertaken(call, call.hold()) || isOvertaken(call, call.redemption().key());
    };
  }

  /** For a refund of a charge that this site knows. */
  public boolean isStale(Request.Refund refund) {
    return isOvertaken(refund, refund.id().key());
  }

  /**
   * For a refund whose charge the steward's poll has found. Every poll leaves a note at the sites
   * that have no charge, so only those count here that found none at any site.
   */
  public boolean isStaleAfterPoll(Request.Refund refund) {
    return isOvertaken(refund, keyOf(CHARGED_NOWHERE, refund.id().key()))
        || precedesStewardship(refund);
  }

  public boolean isStale(Request.Purchase purchase) {
    return isOvertaken(purchase, purchase.id().key())
        || (!purchase.id().minted() && precedesStewardship(purchase));
  }

  public boolean isStale(Request.Threshold threshold) {
    return threshold.ageMillis() > 0
        && recent.anyOtherValueSince(
            threshold.account(),
            keyOf(THRESHOLD, threshold.account()),
            threshold.units(),
            awaitedMillis(threshold));
  }

  /**
   * @param oppositeMillis when the opposite order, which is in force, was last applied
   */
  public boolean isStale(Request.Freeze freeze, long oppositeMillis) {
    return freeze.ageMillis() > 0 && oppositeMillis >= awaitedMillis(freeze);
  }

  /** Notes that a poll has found no charge of an own ID at any site. */
  public void noteChargedNowhere(Key account, Key id) {
    if (judgesEveryChange()) {
      recent.addLookup(account, keyOf(CHARGED_NOWHERE, id), site.nowMillis);
    }
  }

  public void noteSet(Request.Threshold threshold) {
    if (judgesEveryChange()) {
      Key account = threshold.account();
      recent.addValue(account, keyOf(THRESHOLD, account), threshold.units(), site.nowMillis);
    }
  }

  /** Until a follower hears of this entry, it dates the opposite order from before it. */
  public void noteFreeze() {
    recent.addNews();
  }

  /** Lookups are undecided for a moment, so that they cannot turn the purchase back for ever. */
  public void noteTurnedBack(Request.Purchase purchase) {
    recent.expect(purchase.id().key(), purchase.madeAt() != site.self, site.nowMillis);
  }

  /** A new steward lacks the last one's notes, so any call from before may have had its 404. */
  public void onReconfigured(Topology before) {
    if (judgesEveryChange()
        && (site.topology.slotsOf(site.self) & ~before.slotsOf(site.self)) != 0) {
      recent.addStewardship(site.nowMillis);
    }
  }

  private boolean precedesStewardship(Request request) {
    return request.ageMillis() > 0 && recent.anyStewardshipSince(awaitedMillis(request));
  }

  private boolean isOvertaken(Request request, Key subject) {
    return request.ageMillis() > 0
        && recent.anySince(request.account(), subject, awaitedMillis(request));
  }

  private long awaitedMillis(Request request) {
    return site.nowMillis - request.ageMillis();
  }

  private static Key keyOf(long kind, Key subject) {
    return new Key(subject.high() ^ kind, ~subject.low());
  }
}
