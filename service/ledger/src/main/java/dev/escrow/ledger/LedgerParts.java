package dev.escrow.ledger;

import dev.escrow.ledger.billing.FeedClocks;
import dev.escrow.ledger.billing.Freezes;
import dev.escrow.ledger.billing.FrozenRetries;
import dev.escrow.ledger.billing.RefundDebts;
import dev.escrow.ledger.billing.RefundPayer;
import dev.escrow.ledger.billing.RefundPromises;
import dev.escrow.ledger.billing.Refunds;
import dev.escrow.ledger.channel.AccountAliases;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.LazyBroadcast;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.feed.AccountNames;
import dev.escrow.ledger.feed.EventFeed;
import dev.escrow.ledger.hold.HoldLimits;
import dev.escrow.ledger.hold.HoldStore;
import dev.escrow.ledger.hold.Holds;
import dev.escrow.ledger.hold.UnheardCloses;
import dev.escrow.ledger.holder.Asks;
import dev.escrow.ledger.holder.Barriers;
import dev.escrow.ledger.holder.GivenLeases;
import dev.escrow.ledger.holder.HeldLeases;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.holder.LateRefusals;
import dev.escrow.ledger.holder.PlainSpending;
import dev.escrow.ledger.holder.RecentRefusals;
import dev.escrow.ledger.holder.RecheckReplies;
import dev.escrow.ledger.holder.Redemptions;
import dev.escrow.ledger.holder.Staleness;
import dev.escrow.ledger.ids.PurchaseIds;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.membership.Handover;
import dev.escrow.ledger.membership.Losses;
import dev.escrow.ledger.membership.Membership;
import dev.escrow.ledger.membership.Moves;
import dev.escrow.ledger.membership.Quorum;
import dev.escrow.ledger.membership.Recount;
import dev.escrow.ledger.membership.Restating;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.ledger.membership.Settlement;
import dev.escrow.ledger.membership.TotalsSweep;
import dev.escrow.ledger.membership.WriteOffEvents;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.ledger.purchase.Headroom;
import dev.escrow.ledger.purchase.PurchaseList;
import dev.escrow.ledger.purchase.Purchases;
import dev.escrow.ledger.purchase.SaleCopies;
import dev.escrow.ledger.purchase.Sales;
import dev.escrow.ledger.purchase.Subscriptions;
import dev.escrow.ledger.purchase.Suspensions;
import dev.escrow.ledger.read.Reads;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Components;
import dev.escrow.ledger.state.DigestedStorage;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Restatement;
import dev.escrow.ledger.state.RunningDigest;
import dev.escrow.ledger.state.Snapshots;
import dev.escrow.ledger.state.Spools;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.steward.BarrierWaits;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Books;
import dev.escrow.ledger.steward.CheckedSpending;
import dev.escrow.ledger.steward.Claims;
import dev.escrow.ledger.steward.Placement;
import dev.escrow.ledger.steward.Refusals;
import dev.escrow.ledger.steward.RemainderHints;
import dev.escrow.ledger.steward.Steward;
import dev.escrow.ledger.steward.UnneededOffers;
import dev.escrow.ledger.steward.Voids;
import java.util.List;
import java.util.stream.Stream;

/** Builds the parts of one {@link Ledger}, and connects them to each other. */
final class LedgerParts {
  final LedgerContext site;
  final Books books;
  final Claims claims;
  final Components components = new Components();

  final Snapshots snapshots = new Snapshots(components, this::activeVersion);
  final RequestIds redemptionIds;
  final PurchaseIds purchaseIds;
  final Deferrals deferrals;
  final Holdings holdings;
  final Asks asks;
  final Redemptions redemptions;
  final LateRefusals lateRefusals;
  final RecentRefusals recentRefusals;
  final GivenLeases givenLeases;
  final HeldLeases heldLeases;
  final Subscriptions subscriptions;
  final Purchases purchases;
  final Barriers barriers;
  final Refusals refusals;
  final Steward steward;
  final Reads reads;
  final SaleCopies saleCopies;
  final LazyBroadcast saleBroadcast;
  final LazyBroadcast refundBroadcast;
  final PurchaseList purchaseList;
  final Recount recount;
  final TotalsSweep totalsSweep;
  final Settlement settlement;
  final Handover handover;
  final Losses losses;
  final WriteOffEvents writeOffEvents;
  final Suspensions suspensions;
  final Quorum quorum;
  final Membership membership;
  final Restating restating;
  final Moves moves;
  final Retirement retirement;
  final HoldStore holdStore;
  final Headroom headroom;
  final IndexPort indexPort;
  final Holds holds;
  final Refunds refunds;
  final Freezes freezes;
  final FeedClocks feedClocks;
  final UnheardCloses unheardCloses;
  final RequestRouter requests;
  final PlainLane plainLane;
  final MessageRouter messages;

  /**
   * @param ledgersOwnState it comes first in a snapshot, since the other parts read the topology as
   *     they load
   */
  LedgerParts(
      Topology topology,
      int self,
      Placement placement,
      LedgerStorage plainShelf,
      Observer observer,
      HoldLimits holdLimits,
      Component ledgersOwnState) {
    var digest = new RunningDigest();
    LedgerStorage storage = new DigestedStorage(plainShelf, digest);
    Table bookRows = new Table();
    AccountAliases aliases =
        new AccountAliases(this::topology, self, this::holdings, bookRows, Book.INTRODUCED_AT);
    Streams streams = new Streams(this::topology, self, storage, aliases, this::headerFor);
    var names = new AccountNames(storage, bookRows, Book.NAMED);
    var feed = new EventFeed(storage, names, self);
    site =
        new LedgerContext(
            topology, self, streams, observer, digest, storage, feed, () -> holdings().table);
    components.add("site", ledgersOwnState);
    components.add("upgrade", site.upgrade);
    components.add("streams", streams);
    components.add("feed", feed);
    components.add("reconfiguration", site.reconfiguration);
    components.add("listings", site.listings);
    quorum = components.add("quorum", new Quorum(site));
    membership = new Membership(site, components, quorum, this::flushSales, this::changeView);
    restating = components.add("restating", new Restating(site, this::restatements));
    components.add("wall clock", site.wallClock);
    components.add("generations", site.generations);
    components.add("charge streams", site.chargeStreams);
    holdStore = components.add("holds", new HoldStore(site, storage));
    redemptionIds = components.add("redemption IDs", new RequestIds(site, storage, holdStore));
    purchaseIds = components.add("purchase IDs", new PurchaseIds(site, storage));
    deferrals = components.add("deferrals", new Deferrals(site, storage));
    Voids voids = components.add("voids", new Voids(site));
    var checked = components.add("checked spending", new CheckedSpending(site));
    books = components.add("books", new Books(site, bookRows, placement, checked, voids));
    holdings =
        components.add(
            "holdings", new Holdings(site, placement, redemptionIds, books, deferrals, storage));
    saleBroadcast =
        components.add("sale copies", new LazyBroadcast(site, storage, Spools.SALE_COPIES));
    refundBroadcast =
        components.add("refund copies", new LazyBroadcast(site, storage, Spools.REFUND_COPIES));
    saleCopies = new SaleCopies(site, deferrals, saleBroadcast);
    purchaseList =
        components.add(
            "purchase list", new PurchaseList(site, purchaseIds, Spools.PURCHASE_LIST.on(storage)));
    Sales sales =
        new Sales(
            site, books, names, purchaseIds, purchaseList, saleCopies, deferrals, this::isDrained);
    suspensions = components.add("suspensions", new Suspensions(site, purchaseIds));
    totalsSweep = components.add("totals sweep", new TotalsSweep(site, books));
    recount = components.add("recount", new Recount(site, books, totalsSweep));
    handover =
        components.add(
            "handover",
            new Handover(
                site,
                books,
                names,
                List.of(saleBroadcast, refundBroadcast),
                purchaseList,
                redemptionIds.refundList,
                suspensions,
                deferrals,
                recount));
    books.onReported(totalsSweep::onReported);
    settlement = new Settlement(site, voids, totalsSweep, recount);
    barriers = components.add("barriers", new Barriers(site, holdings, deferrals));
    claims = components.add("claims", new Claims(site, new BarrierWaits(site, books, barriers)));
    var hints = components.add("remainder hints", new RemainderHints(site));
    refusals = components.add("refusals", new Refusals(site, claims, hints));
    UnneededOffers unneededOffers =
        components.add("unneeded offers", new UnneededOffers(site, books, hints));
    steward =
        components.add(
            "steward",
            new Steward(site, books, placement, claims, refusals, hints, unneededOffers));
    asks = components.add("asks", new Asks(site, holdings, barriers, hints));
    recentRefusals = new RecentRefusals();
    var staleness = new Staleness(site, recentRefusals);
    reads =
        components.add(
            "reads", new Reads(site, holdings, books, claims, redemptionIds, handover, staleness));
    lateRefusals = new LateRefusals(reads::heldHere);
    givenLeases = new GivenLeases(site, lateRefusals, recentRefusals);
    heldLeases = new HeldLeases(site, lateRefusals);
    subscriptions = new Subscriptions(site, lateRefusals);
    losses = new Losses(site, holdings, books, names, handover, recount);
    writeOffEvents = components.add("write-off events", new WriteOffEvents(site, books, losses));
    purchases =
        new Purchases(
            site,
            purchaseIds,
            holdings,
            asks,
            books,
            sales,
            saleCopies,
            losses,
            suspensions,
            givenLeases,
            subscriptions);
    components.add("purchases", purchases);
    redemptions =
        new Redemptions(
            site,
            holdings,
            redemptionIds,
            asks,
            reads::heldHere,
            lateRefusals,
            recentRefusals,
            staleness,
            givenLeases);
    components.add("parked attempts", redemptions.parked);
    components.add("verdicts", redemptions.verdicts);
    headroom =
        components.add(
            "headroom", new Headroom(site, purchaseIds, holdings, books, losses, purchases));
    components.add("congestion", site.congestion);
    components.add("backpressure", site.backpressure);
    components.add("late refusals", lateRefusals);
    components.add("recent refusals", recentRefusals);
    components.add("given leases", givenLeases);
    components.add("held leases", heldLeases);
    components.add("subscriptions", subscriptions);
    components.add("digest", site.digest);
    components.add("comparisons", site.comparisons);
    unheardCloses = components.add("unheard closes", new UnheardCloses(site));
    holds =
        new Holds(
            site,
            holdStore,
            unheardCloses,
            holdings,
            redemptionIds,
            redemptions,
            staleness,
            holdLimits);
    RefundDebts refundDebts =
        components.add(
            "refund debts", new RefundDebts(site, books, redemptionIds, refundBroadcast));
    var refundPromises =
        components.add(
            "refund promises",
            new RefundPromises(
                site,
                holdings,
                account -> {
                  steward.onPromiseKept(account);
                  reads.onPromiseKept(account);
                }));
    RefundPayer refundPayer =
        components.add(
            "refund payer", new RefundPayer(site, holdings, redemptionIds, refundDebts, headroom));
    refunds =
        components.add(
            "refunds",
            new Refunds(
                site,
                redemptionIds,
                books,
                reads,
                refundPayer,
                refundDebts,
                refundPromises,
                headroom));
    freezes = components.add("freezes", new Freezes(site, staleness, this::isDrained));
    feedClocks = components.add("feed clocks", new FeedClocks(site));
    moves = new Moves(site, membership, handover, losses, writeOffEvents, suspensions);
    retirement =
        components.add("retirement", new Retirement(site, moves, holdings, this::mayYetCharge));
    requests =
        new RequestRouter(
            site,
            holdings,
            books,
            redemptions,
            holds,
            refunds,
            freezes,
            staleness,
            components.add("frozen retries", new FrozenRetries(site, redemptions.parked)),
            purchases,
            heldLeases,
            headroom,
            suspensions,
            reads,
            quorum,
            membership,
            handover,
            moves,
            retirement);
    plainLane =
        new PlainLane(
            requests,
            new PlainSpending(site, holdings, redemptionIds, redemptions, recentRefusals));
    messages =
        new MessageRouter(
            site,
            books,
            deferrals,
            holdings,
            asks,
            redemptions,
            lateRefusals,
            givenLeases,
            heldLeases,
            subscriptions,
            purchases,
            barriers,
            new RecheckReplies(site, holdings, books, refusals),
            unneededOffers,
            steward,
            reads,
            sales,
            handover,
            suspensions,
            quorum,
            membership,
            headroom,
            holds,
            refundPayer,
            refundDebts,
            feedClocks,
            writeOffEvents,
            retirement,
            refunds,
            freezes,
            staleness);
    indexPort =
        new IndexPort(
            site, redemptionIds, claims, steward, reads, voids, refundDebts, recount, settlement);
  }

  private int activeVersion() {
    return site.upgrade.active();
  }

  private Topology topology() {
    return site.topology;
  }

  private Holdings holdings() {
    return holdings;
  }

  private void flushSales() {
    saleCopies.flush();
  }

  boolean mayYetCharge() {
    return holdStore.openHolds() > 0 || !redemptions.parked.isEmpty();
  }

  void changeView(View view, int absent) {
    if (view.cut() != site.view.cut()) {
      givenLeases.revokeAll();
      heldLeases.dropAll();
    }
    if ((site.view.cut() & ~view.cut()) != 0) {
      subscriptions.onHeal();
    }
    site.view = view;
    barriers.viewChanged();
    steward.viewChanged(absent & site.upSites());
    redemptions.viewChanged();
    purchases.reviewSoon();
    reads.viewChanged();
    refunds.viewChanged();
    freezes.viewChanged();
    headroom.viewChanged();
  }

  private LaneHeader headerFor(int receiver) {
    return membership.headerFor(receiver, retirement.hasLeft());
  }

  /** A checkpoint names a list by its position, so those of later versions come last. */
  private List<Restatement> restatements() {
    return Stream.concat(
            components.restatements().stream(), Stream.of(writeOffEvents.restatement()))
        .toList();
  }

  private boolean isDrained() {
    return retirement.hasOutlivedItsIds();
  }
}
