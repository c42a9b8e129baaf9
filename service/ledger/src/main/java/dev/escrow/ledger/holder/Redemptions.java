package dev.escrow.ledger.holder;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Gift;
import dev.escrow.ledger.model.Message.Poll;
import dev.escrow.ledger.model.Message.ToppedUp;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides this site's redemptions and new holds. One that local rights cover is answered in its own
 * entry. Any other is parked, and waits in one of three ways:
 *
 * <ul>
 *   <li>It asks the steward ({@link Asks}), which grants or refuses it ({@link Verdicts}).
 *   <li>If the steward is cut off, it borrows from the sites still in reach ({@link Borrower}).
 *   <li>If the steward has refused it without the rights of sites that only this one reaches, it
 *       borrows from those and asks again ({@link Errand}).
 * </ul>
 *
 * An ID that has asked the steward spends local rights only by withdrawing that ask, so no ID is
 * paid for twice at one site.
 *
 * <p>A refusal, or a lookup's "not charged", is final for the attempts that their callers had given
 * up on by then. Such an attempt can reach the log after the call that was refused, so one that may
 * have been overtaken is {@linkplain Staleness stale}. It is refused or replayed like any other,
 * but not charged. If it is parked, a {@link Confirmation} that its caller still waits can renew
 * it, and its grant is {@linkplain HeldVerdicts held} for that. Otherwise it is turned back with
 * {@link No#STALE}. Two copies of one attempt are treated like two attempts, so the refusal of
 * either is final for the other, unless that one {@linkplain Redeem#replaces replaces} it.
 */
public final class Redemptions {
  public final ParkedAttempts parked = new ParkedAttempts();
  public final Verdicts verdicts;
  public final Borrower borrower;

  private final LedgerContext site;
  private final Holdings holdings;
  private final RequestIds ids;
  private final Asks asks;
  private final LateRefusals lateRefusals;
  private final RecentRefusals recentRefusals;
  private final Staleness staleness;
  private final GivenLeases leases;
  private final Outcomes outcomes;

  /** This lasts only until the end of an entry. */
  private final List<Attempt> newlyParked = new ArrayList<>();

  /**
   * @param localRights an account's rights at this site, a steward's pool included
   */
  public Redemptions(
      LedgerContext site,
      Holdings holdings,
      RequestIds ids,
      Asks asks,
      ToLongFunction<Key> localRights,
      LateRefusals lateRefusals,
      RecentRefusals recentRefusals,
      Staleness staleness,
      GivenLeases leases) {
    this.site = site;
    this.holdings = holdings;
    this.ids = ids;
    this.asks = asks;
    this.lateRefusals = lateRefusals;
    this.recentRefusals = recentRefusals;
    this.staleness = staleness;
    this.leases = leases;
    outcomes =
        new Outcomes(site, holdings, ids, asks, parked, lateRefusals, recentRefusals, leases);
    verdicts = new Verdicts(site, holdings, ids, asks, parked, outcomes, localRights);
    borrower = new Borrower(site, holdings, parked, outcomes);
  }

  /**
   * @param objection why the site takes no such request unless it is a replay, or null if it does
   */
  public void redeem(long ticket, Redeem request, @Nullable No objection) {
    if (leases.covers(request.id().key())) {
      leases.decide(ticket, request);
      return;
    }
    boolean stale =
        request.ageMillis() > 0
            && staleness.isStale(ticket, request, site.nowMillis - request.ageMillis(), parked);
    long toppedUp = lateRefusals.toppedUp(request.account());
    Attempt attempt = new Attempt(ticket, request, site.nowMillis, toppedUp, 0, stale);
    No reason = objection != null ? objection : site.objectionToNew(request.id());
    Answer answer = reason != null ? answerWithoutCharging(request, reason) : answerAtOnce(attempt);
    if (answer != null) {
      outcomes.answer(attempt, answer);
      if (answer == No.CUT_OFF) {
        outcomes.offerLease(request);
      }
      return;
    }
    // A kept refusal must not answer a retry while this attempt may be charged.
    lateRefusals.forget(attempt.id());
    parked.add(attempt);
    newlyParked.add(attempt);
    if (site.stewardReach(request.account()) == Reach.CUT) {
      borrower.borrowFor(attempt);
    } else {
      verdicts.rechecks.beforeAsk(attempt);
      verdicts.await(attempt);
    }
  }

  public void onConfirmation(Confirmation news) {
    Attempt attempt = parked.find(news.ticket());
    if (attempt == null || !attempt.stale()) {
      return;
    }
    if (news.waiting()) {
      renewUnlessStale(attempt, site.nowMillis - news.ageMillis());
      return;
    }
    outcomes.abandon(attempt, No.UNDECIDED);
    // Or each of an impatient caller's retries could leave the next one stale.
    for (Attempt twin : parked.withId(attempt.id())) {
      if (twin.stale()) {
        renewUnlessStale(twin, twin.awaitedMillis());
      }
    }
  }

  private void renewUnlessStale(Attempt attempt, long awaitedMillis) {
    if (!staleness.isStale(attempt.ticket(), attempt.request(), awaitedMillis, parked)) {
      parked.replace(attempt.renewed());
      if (parked.isAsking(attempt)) {
        asks.renew(attempt);
      }
    }
  }

  /** Null if the request must wait for other sites. */
  private @Nullable Answer answerAtOnce(Attempt attempt) {
    Redeem request = attempt.request();
    Answer answer = outcomes.decideLocally(attempt, !parked.hasId(attempt.id()));
    if (answer == null && holdings.takeFormerPool(request.account())) {
      return answerAtOnce(attempt);
    }
    if (answer == No.STALE && request.forwarded() && !site.partitioned()) {
      answer = null; // Others could spend these rights before it came again, but not its grant.
    }
    if (answer == null && isInDoubt(attempt.id())) {
      answer = keepPromiseLocally(attempt);
    } else if (answer == null && site.maySayCutOff()) {
      answer = lateRefusals.take(request);
    }
    return answer != null ? answer : objectionToWaiting(attempt);
  }

  private @Nullable No objectionToWaiting(Attempt attempt) {
    Key account = attempt.account();
    if (!parked.hasRoomFor(attempt)) {
      return turnAway(attempt.id(), No.OVERLOADED);
    }
    int steward = site.topology.stewardOf(account);
    Reach reach = site.view.of(steward);
    // The leader has admitted it by the time that verdicts take. A retry has bypassed that.
    if (reach == Reach.UP
        && site.upgrade.active() >= ProtocolVersion.THIRD
        && !parked.hasId(attempt.id())) {
      return null;
    }
    boolean inVain = reach != Reach.CUT && asks.areOverdue(account);
    int needed = reach == Reach.CUT ? site.upSites() : 1 << steward;
    if (!inVain && site.backpressure.admits(needed, parked.isModest(account))) {
      return null;
    }
    return reach == Reach.SILENT ? No.UNDECIDED : turnAway(attempt.id(), No.OVERLOADED);
  }

  /** A replay, or an ID that is refused for its own sake, meets no freeze and needs no space. */
  private Answer answerWithoutCharging(Redeem request, No objection) {
    Answer settled = ids.settled(request);
    return settled != null ? settled : turnAway(request.id().key(), objection);
  }

  /** An ID with a parked attempt may yet be charged, so it cannot be called turned away. */
  private No turnAway(Key id, No reason) {
    return parked.hasId(id) ? No.UNDECIDED : reason;
  }

  /** Whether the ID has a bound ask at a steward that is out of reach, or has been replaced. */
  private boolean isInDoubt(Key id) {
    return asks.areAnyBound() && parked.withId(id).stream().anyMatch(asks::isInDoubt);
  }

  /** A bound ask promises only that the ID is charged, and local rights can see to that too. */
  private Answer keepPromiseLocally(Attempt retry) {
    List<Attempt> earlier = parked.withId(retry.id());
    Answer answer =
        outcomes.decideLocally(retry, earlier.stream().allMatch(a -> a.units() == retry.units()));
    if (answer == null) {
      return No.UNDECIDED;
    }
    if (answer != No.STALE) {
      earlier.forEach(attempt -> outcomes.abandon(attempt, No.UNDECIDED));
    }
    return answer;
  }

  /**
   * Rules out all later attempts under the ID, unless this site has said yes.
   *
   * <p>The cancel is undecided until the ID's parked redemptions and holds have their verdicts.
   * Withdrawing one would leave its grant unspent, and make other requests wait for those rights to
   * come back.
   */
  public Answer cancel(Request.Cancel request, boolean disksFull) {
    RequestId id = request.id();
    Charge known = ids.recordOf(id);
    if (known != null) {
      return new Answer.Cancellation(known.units(), known.site());
    }
    if (parked.hasId(id.key())
        || (site.upgrade.active() >= ProtocolVersion.FOURTH
            && parked.hasId(RequestId.holdKeyOf(id.key())))) {
      return No.UNDECIDED;
    }
    Answer objection = disksFull ? No.DISKS_FULL : ids.objectionTo(id);
    if (objection != null) {
      return objection;
    }
    ids.cancel(request);
    site.leaveTrace();
    return new Answer.Cancellation(0, site.self);
  }

  public boolean isParked(long ticket, Request request) {
    Attempt attempt = parked.find(ticket);
    return attempt != null && attempt.request().withAge(0, 0).equals(request);
  }

  public boolean isParkedAsStale(long ticket) {
    Attempt attempt = parked.find(ticket);
    return attempt != null && attempt.stale();
  }

  public boolean holdsGrantFor(long ticket) {
    Attempt attempt = parked.get(ticket);
    return attempt != null && parked.held.hasGrant(attempt.request().account(), ticket);
  }

  /** What this site alone knows of an ID. Another site may have charged an own ID more. */
  public Answer lookUp(Request.Lookup lookup) {
    RequestId id = lookup.id();
    if (!id.minted()) {
      return No.UNDECIDED;
    }
    Charge charge = ids.find(id);
    if (charge != null) {
      return Answer.replay(charge, charge.units());
    }
    if (!ruleOutEarlierAttempts(lookup.account(), id.key())) {
      return No.UNDECIDED;
    }
    return ids.expired(id) ? No.EXPIRED : No.NOT_CHARGED;
  }

  /**
   * Sees to it that no attempt under the ID counts if its caller has given up by now, so that a
   * caller can be told that the ID is unknown. The result is false if an attempt is in the way.
   */
  public boolean ruleOutEarlierAttempts(Key account, Key id) {
    if (parked.hasId(id) || recentRefusals.expects(id, site.nowMillis)) {
      return false;
    }
    recentRefusals.addLookup(account, id, site.nowMillis);
    return true;
  }

  public boolean knowsChargeOf(RequestId id) {
    return ids.find(id) != null;
  }

  /** Whether another site may be counting on a grant or a refusal for this ID. */
  public boolean isBeingDecided(Key id) {
    return parked.hasId(id) || leases.covers(id);
  }

  /** Whether the ID is being decided, or has a refusal that is kept for its retry. */
  public boolean hasBegunOn(Key id) {
    return isBeingDecided(id) || lateRefusals.kept(id) != null;
  }

  /** Stops far sites from repeating a refusal of the ID, which a capture is about to charge. */
  public void revokeLease(Key id) {
    leases.revokeIfLive(id);
  }

  /**
   * The steward's poll may be for a lookup, and what that calls uncharged must stay so.
   *
   * @param isHeld whether a hold under the ID is open here
   * @return whether the lookup must not say that, because an attempt here may yet be charged
   */
  public boolean onPoll(Poll poll, boolean isHeld) {
    Key id = poll.id();
    boolean mayBeRenewed = id != null && awaitsItsCaller(id);
    borrower.abandonAll(poll.account());
    if (id == null || mayBeRenewed || parked.hasId(id)) {
      return id != null;
    }
    // A note of a lookup that cannot end in a 404 would make captures and refunds stale for
    // nothing.
    if (!staleness.judgesEveryChange() || !(isHeld || ids.find(RequestId.own(id)) != null)) {
      recentRefusals.addLookup(poll.account(), id, site.nowMillis);
    }
    return isHeld;
  }

  private boolean awaitsItsCaller(Key id) {
    return recentRefusals.expects(id, site.nowMillis)
        || parked.withId(id).stream().anyMatch(Attempt::stale);
  }

  public void onTopUp(ToppedUp news) {
    lateRefusals.noteTopUp(news.account(), news.units(), site.nowMillis);
    leases.review(news.account());
  }

  public void onGift(int giver, Gift gift) {
    holdings.onGift(giver, gift);
    verdicts.onGift(giver, gift);
    borrower.onGift(giver, gift);
  }

  /** An attempt asks while its steward is in reach, and borrows while it is not. */
  public void viewChanged() {
    for (Attempt attempt : parked.all()) {
      boolean stewardCut = site.stewardReach(attempt.account()) == Reach.CUT;
      if (parked.isBorrowing(attempt) != stewardCut && !asks.isBound(attempt.ticket())) {
        outcomes.abandon(attempt, No.UNDECIDED);
        if (stewardCut) {
          borrower.borrowForRetryOf(attempt);
        }
      }
    }
    verdicts.viewChanged();
    borrower.viewChanged();
  }

  public void flush() {
    borrower.flush();
    verdicts.flush();
    asks.flush();
  }

  public void endEntry() {
    for (Attempt attempt : newlyParked) {
      if (parked.find(attempt.ticket()) != null) {
        site.observer.waited(attempt.request());
      }
    }
    newlyParked.clear();
    verdicts.rechecks.expire();
    lateRefusals.expire(site.nowMillis);
    recentRefusals.expire(site.nowMillis);
  }
}
