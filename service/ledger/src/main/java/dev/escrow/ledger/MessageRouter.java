package dev.escrow.ledger;

import dev.escrow.ledger.billing.FeedClocks;
import dev.escrow.ledger.billing.Freezes;
import dev.escrow.ledger.billing.RefundDebts;
import dev.escrow.ledger.billing.RefundPayer;
import dev.escrow.ledger.billing.Refunds;
import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.hold.Holds;
import dev.escrow.ledger.holder.Asks;
import dev.escrow.ledger.holder.Barriers;
import dev.escrow.ledger.holder.GivenLeases;
import dev.escrow.ledger.holder.HeldLeases;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.holder.LateRefusals;
import dev.escrow.ledger.holder.RecheckReplies;
import dev.escrow.ledger.holder.Redemptions;
import dev.escrow.ledger.holder.Staleness;
import dev.escrow.ledger.membership.Handover;
import dev.escrow.ledger.membership.Membership;
import dev.escrow.ledger.membership.Quorum;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.ledger.membership.WriteOffEvents;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.purchase.Headroom;
import dev.escrow.ledger.purchase.Purchases;
import dev.escrow.ledger.purchase.Sales;
import dev.escrow.ledger.purchase.Subscriptions;
import dev.escrow.ledger.purchase.Suspensions;
import dev.escrow.ledger.read.Reads;
import dev.escrow.ledger.steward.Books;
import dev.escrow.ledger.steward.Steward;
import dev.escrow.ledger.steward.UnneededOffers;

/** Hands each message from a site, this one included, to the part of the ledger that acts on it. */
record MessageRouter(
    LedgerContext site,
    Books books,
    Deferrals deferrals,
    Holdings holdings,
    Asks asks,
    Redemptions redemptions,
    LateRefusals lateRefusals,
    GivenLeases givenLeases,
    HeldLeases heldLeases,
    Subscriptions subscriptions,
    Purchases purchases,
    Barriers barriers,
    RecheckReplies recheckReplies,
    UnneededOffers unneededOffers,
    Steward steward,
    Reads reads,
    Sales sales,
    Handover handover,
    Suspensions suspensions,
    Quorum quorum,
    Membership membership,
    Headroom headroom,
    Holds holds,
    RefundPayer refundPayer,
    RefundDebts refundDebts,
    FeedClocks feedClocks,
    WriteOffEvents writeOffEvents,
    Retirement retirement,
    Refunds refunds,
    Freezes freezes,
    Staleness staleness) {
  /** A hint that the message, which is about an account with this prefix, will soon come. */
  void expect(Message message, int prefix) {
    switch (message) {
      case Message.BookCopy _, Message.Sale _ -> books.table.expect(prefix);
      case Message.Ask _, Message.Report _, Message.Return _, Message.Offer _, Message.Bought _ ->
          books.expect(prefix);
      default -> holdings.table.expect(prefix);
    }
  }

  void receive(int from, Message message) {
    switch (message) {
      case Message.VoidCharge m -> onVoid(from, m);
      case Message.Voided m -> {
        books.onVoided(from, m);
        reads.onVoided(from, m);
      }
      case Message.Report m -> steward.onReport(from, m);
      case Message.Reported m -> holdings.reportedTimes.onReported(from, m);
      case Message.Ask m -> steward.onAsk(from, m);
      case Message.Confirm m -> steward.onConfirm(from, m);
      case Message.Bound m -> steward.onBound(from, m);
      case Message.Stale m -> steward.onStale(from, m);
      case Message.Withdraw m -> steward.onWithdraw(from, m);
      case Message.Return m -> {
        books.onReturn(from, m);
        steward.onReturn(from, m);
        holdings.takeFormerPool(m.account());
      }
      case Message.Offer m -> {
        unneededOffers.onOffer(from, m, books.onOffer(from, m));
        holdings.takeFormerPool(m.account());
      }
      case Message.Bought m -> sales.onBought(from, m);
      case Message.Pong _ -> steward.onPong(from);
      case Message.Barrier m -> pass(from, m);
      case Message.Passed m -> steward.onPassed(from, m);
      case Message.Lend m -> holdings.onLend(from, m);
      case Message.Recall m -> holdings.onRecall(from, m);
      case Message.Race m -> race(m.account());
      case Message.Help m -> help(from, m);
      case Message.ToppedUp m -> redemptions.onTopUp(m);
      case Message.Subscribe _ -> subscriptions.onSubscribe(from);
      case Message.ToppedUpEarlier m ->
          lateRefusals.endThoseBy(m.account(), site.nowMillis - m.ageMillis());
      case Message.Subscribed m -> subscriptions.onSubscribed(m);
      case Message.Unsubscribe _ -> subscriptions.onUnsubscribe(from);
      case Message.Watch m -> givenLeases.onWatch(from, m);
      case Message.Lease m -> heldLeases.onLease(from, m);
      case Message.Revoke m -> heldLeases.onRevoke(from, m);
      case Message.Renew m -> givenLeases.onRenew(from, m);
      case Message.Renewed m -> heldLeases.onRenewed(from, m);
      case Message.Release m -> holdings.onRelease(from, m);
      case Message.HoldsUncounted m ->
          holdings.onHoldsUncounted(from, m.account(), redemptions.verdicts.isAheadOfGrants());
      case Message.UncountedSeen m -> steward.onUncountedSeen(from, m.account());
      case Message.Borrow m -> lend(from, m);
      case Message.Gift m -> redemptions.onGift(from, m);
      case Message.Grant m -> redemptions.verdicts.onGrant(from, m);
      case Message.GrantCopy m -> redemptions.verdicts.onGrantCopy(m);
      case Message.Yield m -> redemptions.verdicts.onYield(m.ticket());
      case Message.Counted m -> redemptions.verdicts.onCounted(from, m);
      case Message.Refuse m -> redemptions.verdicts.onRefuse(from, m);
      case Message.Recheck m -> recheckReplies.onRecheck(from, m);
      case Message.Rechecked m -> redemptions.verdicts.rechecks.onRechecked(from, m);
      case Message.Remainder m -> asks.hints.onRemainder(m);
      case Message.Replay m -> redemptions.verdicts.onReplay(from, m);
      case Message.Heard m -> {
        site.streams.releaseYes(m.id());
        purchases.onHeard(from, m.id());
        holds.onHeard(m.id());
        refundPayer.onHeard(m.id());
      }
      case Message.RefundCharge m -> refundPayer.onRefundCharge(from, m, /* isBinding= */ false);
      case Message.BindingRefund m ->
          refundPayer.onRefundCharge(from, m.order(), /* isBinding= */ true);
      case Message.ChargeRefunded m -> refunds.onReply(from, m);
      case Message.RefundOwed m -> refundDebts.onStatement(from, m);
      case Message.RefundedInAll m -> refundDebts.onRefundedInAll(from, m);
      case Message.Prolong m -> {
        if (refundPayer.onProlong(m)) {
          retirement.stayThrough(m.later().generation());
        }
      }
      case Message.RefundMarker m -> refunds.promises.onMarker(m);
      case Message.FeedTime m -> feedClocks.onFeedTime(from, m);
      case Message.Archiving m -> site.feed.archivers.learn(m);
      case Message.LostRefunds m -> {
        books.onLostRefunds(from, m);
        writeOffEvents.onChanged(m.account());
      }
      case Message.WriteOffListed m -> writeOffEvents.onListed(m);
      case Message.SetFreeze m -> {
        freezes.onSetFreeze(from, m);
        staleness.noteFreeze();
      }
      case Message.FrozenAccounts m -> freezes.onFrozenAccounts(m);
      case Message.FreezeState m -> freezes.onFreezeState(from, m);
      case Message.Expiring m -> sales.onExpiring(m);
      case Message.Attest m -> sales.onAttest(from, m);
      case Message.Sale m -> sales.learn(m);
      case Message.Copy m -> sales.onCopy(from, m);
      case Message.BookCopy m -> {
        sales.onBookCopy(from, m);
        refundDebts.onBookCopy(m);
      }
      case Message.Settled m -> site.generations.onSettled(m.slot(), m.generation());
      case Message.Token m -> suspensions.takeToken(m.slot());
      case Message.PassedOn m -> handover.onPassedOn(from, m);
      case Message.Poll m -> onPoll(from, m);
      case Message.RefundPoll m -> {
        refundPayer.onPoll(from, m.poll());
        onPoll(from, m.poll());
      }
      case Message.Polled m -> reads.onPolled(from, m);
      case Message.Keep m -> reads.onKeep(from, m);
      case Message.Kept m -> reads.onKept(m);
      case Message.LostIds m -> reads.onLostIds(m);
      case Message.Ping _ -> deferrals.onPing(from);
      case Message.Trace _ -> {}
      case Message.Intent m -> headroom.onIntent(from, m);
      case Message.Large m -> headroom.onLarge(from, m);
      case Message.MaySell m -> headroom.onMaySell(from, m);
      case Message.Intents m -> headroom.onIntents(from, m);
      case Message.Room m -> headroom.onRoom(m);
      case Message.Clock m -> site.wallClock.onClock(from, m);
      case Message.Ready m -> site.generations.onReady(from, m);
      case Message.Listed m -> site.listings.record(from, m.sites());
      case Message.Expected m -> site.listings.onExpected(m.sites());
      case Message.Adopted m -> quorum.onAdopted(from, m);
      case Message.Restated m -> {
        steward.onRestated(from, m.slots());
        handover.onRestated(from, m);
        membership.onRestated(from, m);
      }
    }
  }

  /** A claim that waits for a duplicate's units should not wait for their recall too. */
  private void onVoid(int from, Message.VoidCharge order) {
    Key account = order.charge().account();
    long units = holdings.onVoid(from, order);
    refundPayer.onVoided(order.charge());
    if (units > 0 && from != site.self && asks.isWanted(account)) {
      holdings.offerBought(account, units);
    }
  }

  private void race(Key account) {
    asks.onRace(account);
    holdings.offerBought(account, purchases.unheardUnits(account));
  }

  /** Another site waits for these accounts, so fresh purchases go to their steward unrecalled. */
  private void pass(int origin, Message.Barrier barrier) {
    if (origin != site.self) {
      for (Key account : barrier.accounts()) {
        asks.noteWanted(account);
        holdings.offerBought(account, purchases.unheardUnits(account));
      }
    }
    barriers.onBarrier(origin, barrier);
  }

  private void help(int asker, Message.Help help) {
    asks.onHelp(asker, help.account());
    holdings.onHelp(asker, help);
  }

  /** Units that are withheld now may be acknowledged before the borrower's retry. */
  private void lend(int borrower, Message.Borrow request) {
    long withheld = purchases.unheardUnits(request.account());
    if (withheld > 0) {
      site.send(borrower, new Message.ToppedUp(request.account(), withheld));
    }
    holdings.onBorrow(
        borrower, request, withheld, redemptions.borrower.keptFrom(borrower, request));
  }

  private void onPoll(int from, Message.Poll poll) {
    refundDebts.onPoll(from, poll);
    reads.onPoll(from, poll, redemptions.onPoll(poll, holds.mayCapture(poll.id())));
  }
}
