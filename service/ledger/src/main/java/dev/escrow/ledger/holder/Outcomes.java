package dev.escrow.ledger.holder;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request.Redeem;
import org.jspecify.annotations.Nullable;

/** The ways in which an {@link Attempt} ends, whatever it has waited for. */
final class Outcomes {
  /**
   * While partitioned, the caller of one that has been parked this long may have been told to
   * retry. That is done at 150 ms, which include the way into the log and two slow commits.
   */
  private static final long PATIENCE_MILLIS = 50;

  private final LedgerContext site;
  private final Holdings holdings;
  private final RequestIds ids;
  private final Asks asks;
  private final ParkedAttempts parked;
  private final LateRefusals lateRefusals;
  private final RecentRefusals recentRefusals;
  private final GivenLeases leases;

  Outcomes(
      LedgerContext site,
      Holdings holdings,
      RequestIds ids,
      Asks asks,
      ParkedAttempts parked,
      LateRefusals lateRefusals,
      RecentRefusals recentRefusals,
      GivenLeases leases) {
    this.site = site;
    this.holdings = holdings;
    this.ids = ids;
    this.asks = asks;
    this.parked = parked;
    this.lateRefusals = lateRefusals;
    this.recentRefusals = recentRefusals;
    this.leases = leases;
  }

  /** The answer that this site's records or rights give, if any. A new yes has been charged. */
  @Nullable Answer decideLocally(Attempt attempt, boolean maySpend) {
    Redeem request = attempt.request();
    Answer settled = ids.settled(request);
    if (settled != null || !maySpend) {
      return settled;
    }
    if (attempt.stale()) {
      return holdings.held(request.account()) >= request.units() ? No.STALE : null;
    }
    return holdings.spend(request) ? request.yes(site.self, false) : null;
  }

  /**
   * Answers an attempt that is not parked. A refusal is given only if no earlier attempt can still
   * be charged, and is then remembered.
   */
  void answer(Attempt attempt, Answer answer) {
    long ticket = attempt.ticket();
    if (answer == No.STALE) {
      recentRefusals.expect(attempt.id(), attempt.request().forwarded(), site.nowMillis);
    }
    if (answer != No.INSUFFICIENT && answer != No.CUT_OFF && answer != No.FROZEN) {
      site.answer(ticket, answer);
    } else if (parked.twinOf(attempt.request(), a -> a.ticket() < ticket && !a.stale()) != null) {
      site.answer(ticket, No.UNDECIDED);
    } else {
      recentRefusals.addRefusal(attempt.request(), attempt.sinceMillis());
      site.answer(ticket, answer);
    }
  }

  /** Whether a refusal or a lookup has overtaken the attempt while it was parked. */
  boolean isOvertaken(Attempt attempt) {
    return recentRefusals.anySince(attempt.request(), attempt.sinceMillis());
  }

  /** Answers a parked attempt that has no open ask. */
  void finish(Attempt attempt, Answer answer) {
    parked.remove(attempt);
    answer(attempt, answer);
  }

  /** Answers a parked attempt without waiting for its verdict. */
  void abandon(Attempt attempt, Answer answer) {
    if (parked.isAsking(attempt)) {
      asks.withdraw(attempt);
    }
    HeldVerdicts.Verdict held = parked.held.remove(attempt.account(), attempt.ticket());
    if (held != null && held.grant()) {
      asks.doubtRefusals(attempt.account());
      keepGrant(held.steward(), attempt.account(), attempt.units());
    }
    finish(attempt, answer);
  }

  /** Takes the rights of a grant that pays for nothing. They go back at once if others wait. */
  void keepGrant(int steward, Key account, long units) {
    holdings.receive(steward, account, units);
    if (asks.isWanted(account)) {
      holdings.offerBought(account, units);
    }
  }

  /**
   * Refuses a parked attempt that has no open ask. In a partition, a refusal that comes too late
   * for its caller is kept for the retry.
   */
  void refuse(Attempt attempt, No reason, long lacking) {
    finish(attempt, reason);
    Redeem request = attempt.request();
    // One that was forwarded has spent its caller's patience on the way.
    boolean late = request.forwarded() || site.nowMillis - attempt.sinceMillis() > PATIENCE_MILLIS;
    if (!late || !site.partitioned() || reason == No.UNDECIDED) {
      return;
    }
    No lasting = reason == No.ID_REUSED ? reason : No.CUT_OFF;
    if (lasting == No.CUT_OFF && isBound(attempt.id())) {
      return; // The ID may yet be charged here.
    }
    long reachable = Math.max(0, request.units() - lacking);
    var kept =
        new LateRefusals.Refusal(
            lasting, request.units(), reachable, attempt.sinceMillis(), attempt.toppedUp());
    boolean stewardIsHere = site.topology.stewardOf(request.account()) == site.self;
    for (Attempt retry : parked.withId(attempt.id())) {
      // A steward here may have just granted it, out of the rights that now look too few.
      boolean mayBeGranted = stewardIsHere && retry.units() < request.units();
      if (!asks.isBound(retry.ticket())
          && !mayBeGranted
          && lateRefusals.repeat(kept, retry.request())) {
        abandon(retry, lasting);
      }
    }
    lateRefusals.keep(attempt.id(), kept);
    offerLease(request);
  }

  /** Keeps a {@code cut_off} for the retry of an attempt that has been answered already. */
  void keepCutOff(Attempt ended, long reachable) {
    if (!parked.hasId(ended.id())) {
      lateRefusals.keep(
          ended.id(),
          new LateRefusals.Refusal(
              No.CUT_OFF, ended.units(), reachable, ended.sinceMillis(), ended.toppedUp()));
    }
  }

  void offerLease(Redeem refused) {
    if (!parked.hasId(refused.id().key())) {
      leases.offer(refused);
    }
  }

  /** Whether this site has promised to charge the ID if its steward grants it. */
  boolean isBound(Key id) {
    return asks.areAnyBound() && parked.withId(id).stream().anyMatch(a -> asks.isBound(a.ticket()));
  }
}
