package dev.escrow.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.billing.FeedClocks;
import dev.escrow.ledger.billing.Freezes;
import dev.escrow.ledger.billing.FrozenRetries;
import dev.escrow.ledger.billing.RefundDebts;
import dev.escrow.ledger.billing.RefundPayer;
import dev.escrow.ledger.billing.RefundPromises;
import dev.escrow.ledger.billing.Refunds;
import dev.escrow.ledger.channel.AccountAliases;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.LazyBroadcast;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Objections;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.context.Upgrade;
import dev.escrow.ledger.dedup.IndexInput;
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
import dev.escrow.ledger.holder.RecentRefusals;
import dev.escrow.ledger.holder.Redemptions;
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
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.ledger.model.Digest;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.ledger.proto.SiteProto;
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
import dev.escrow.ledger.state.Index;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Lookahead;
import dev.escrow.ledger.state.RunningDigest;
import dev.escrow.ledger.state.Snapshot;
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
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One site's replicated state, a pure function of its log's entries.
 *
 * <p>Every site is a holder of rights, and some are also the steward of a share of the accounts.
 * This class only hands each input to the part that owns it. {@link Holdings} is the place to start
 * reading, then {@link Redemptions} and {@link Steward}.
 */
public final class Ledger {
  /** How often a ledger that {@link #wantsTicks} should get an entry, even an empty one. */
  public static final long TICK_MILLIS = 250;

  public final LedgerContext site;
  final Books books;
  final Claims claims;
  final Components components = new Components();

  private final Snapshots snapshots = new Snapshots(components, this::activeVersion);
  private final RequestIds redemptionIds;
  private final PurchaseIds purchaseIds;
  private final Deferrals deferrals;
  private final Holdings holdings;
  private final Asks asks;
  private final Redemptions redemptions;
  private final LateRefusals lateRefusals;
  private final RecentRefusals recentRefusals;
  private final GivenLeases givenLeases;
  private final HeldLeases heldLeases;
  private final Subscriptions subscriptions;
  private final Purchases purchases;
  private final Barriers barriers;
  private final Refusals refusals;
  private final Steward steward;
  private final Reads reads;
  private final SaleCopies saleCopies;
  private final LazyBroadcast saleBroadcast;
  private final LazyBroadcast refundBroadcast;
  private final PurchaseList purchaseList;
  private final Recount recount;
  private final TotalsSweep totalsSweep;
  private final Settlement settlement;
  private final Handover handover;
  private final Losses losses;
  private final WriteOffEvents writeOffEvents;
  private final Suspensions suspensions;
  private final Quorum quorum;
  private final Membership membership;
  private final Restating restating;
  private final Retirement retirement;
  private final HoldStore holdStore;
  private final Headroom headroom;
  private final IndexPort indexPort;
  private final Holds holds;
  private final Refunds refunds;
  private final Freezes freezes;
  private final FeedClocks feedClocks;
  final UnheardCloses unheardCloses;
  private final RequestRouter requests;
  private final MessageRouter messages;
  private final long[] departedBySite = new long[Topology.MAX_SITES];
  private Objections objections = Objections.NONE;
  private long entries;
  private long nextTicket = 1;

  /** An empty ledger. The storage must be empty too, unless an image is then loaded. */
  public Ledger(
      Topology topology,
      int self,
      Placement placement,
      LedgerStorage plainShelf,
      Observer observer) {
    this(topology, self, placement, plainShelf, observer, HoldLimits.STANDARD);
  }

  Ledger(
      Topology topology,
      int self,
      Placement placement,
      LedgerStorage plainShelf,
      Observer observer,
      HoldLimits holdLimits) {
    var digest = new RunningDigest();
    LedgerStorage storage = new DigestedStorage(plainShelf, digest);
    Table bookRows = new Table();
    AccountAliases aliases = new AccountAliases(this::topology, self, this::holdings, bookRows);
    Streams streams = new Streams(this::topology, self, storage, aliases, this::headerFor);
    var names = new AccountNames(storage, bookRows, Book.NAMED);
    var feed = new EventFeed(storage, names);
    site =
        new LedgerContext(
            topology, self, streams, observer, digest, storage, feed, () -> holdings().table);
    components.add("site", new OwnState());
    components.add("upgrade", site.upgrade);
    components.add("streams", streams);
    components.add("feed", feed);
    components.add("reconfiguration", site.reconfiguration);
    components.add("listings", site.listings);
    quorum = components.add("quorum", new Quorum(site));
    membership = new Membership(site, components, quorum, this::flushSales, this::changeView);
    restating = components.add("restating", new Restating(site, components::restatements));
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
        components.add("holdings", new Holdings(site, placement, redemptionIds, books, deferrals));
    saleBroadcast =
        components.add("sale copies", new LazyBroadcast(site, storage, Spools.SALE_COPIES));
    refundBroadcast =
        components.add("refund copies", new LazyBroadcast(site, storage, Spools.REFUND_COPIES));
    saleCopies = new SaleCopies(site, deferrals, saleBroadcast);
    purchaseList =
        components.add(
            "purchase list", new PurchaseList(site, purchaseIds, Spools.PURCHASE_LIST.on(storage)));
    Sales sales = new Sales(site, books, names, purchaseIds, purchaseList, saleCopies, deferrals);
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
    reads =
        components.add("reads", new Reads(site, holdings, books, claims, redemptionIds, handover));
    lateRefusals = new LateRefusals(reads::heldHere);
    recentRefusals = new RecentRefusals();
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
        new Holds(site, holdStore, unheardCloses, holdings, redemptionIds, redemptions, holdLimits);
    RefundDebts refundDebts =
        components.add(
            "refund debts", new RefundDebts(site, redemptionIds.refundRecords, refundBroadcast));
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
        components.add("refund payer", new RefundPayer(site, holdings, redemptionIds, refundDebts));
    refunds =
        components.add(
            "refunds",
            new Refunds(site, redemptionIds, reads, refundPayer, refundDebts, refundPromises));
    freezes = components.add("freezes", new Freezes(site));
    feedClocks = components.add("feed clocks", new FeedClocks(site));
    var moves = new Moves(site, membership, handover, losses, writeOffEvents, suspensions);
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
            refunds,
            freezes);
    indexPort =
        new IndexPort(site, redemptionIds, claims, steward, reads, voids, recount, settlement);
  }

  private void flushSales() {
    saleCopies.flush();
  }

  private boolean mayYetCharge() {
    return holdStore.openHolds() > 0 || !redemptions.parked.isEmpty();
  }

  private Holdings holdings() {
    return holdings;
  }

  /**
   * Applies the next entry of the log.
   *
   * @throws Digest.MismatchException if the entry shows that this replica has diverged
   */
  public void apply(Entry entry) {
    Digest agreed = entry.agreedDigest();
    if (agreed != null) {
      site.digest.checkAgainst(agreed);
    }
    site.observer.applying(entries++, entry);
    take(entry);
    if (agreed != null) {
      site.digest.add(site.nowMillis).finishRound(components.tables());
    }
    site.observer.applied();
  }

  private void take(Entry entry) {
    site.streams.beginEntry();
    if (entries == 1) {
      site.upgrade.beginAt(entry.version());
    }
    boolean wasAway = entry.wasAway() || stopped();
    takeObjections(entry);
    entry.departures().forEach((other, nodes) -> departedBySite[other] = nodes);
    if (entry.timing() != null) {
      takeTiming(entry.timing());
    }
    if (stopped()) {
      entry.requests().forEach(_ -> site.answer(nextTicket++, Answer.No.UNDECIDED));
      return;
    }
    site.upgrade.beginEntry(entry.version());
    boolean mightCharge = mayYetCharge();
    site.nowMillis += entry.elapsedMillis();
    if (entries > 1 && (wasAway || entry.timing() != null)) {
      site.wallClock.mayHaveLostTime(entry.wallMillis() - entry.elapsedMillis());
    }
    site.wallClock.advance(entry.wallMillis());
    site.disks = entry.disks();
    site.feed.advance(entry.wallMillis(), entry.feedBytes());
    redemptionIds.advance(entry.disksFull());
    purchaseIds.advance(entry.disksFull());
    View view = viewOf(entry.view());
    if (wasAway || !view.steersLike(site.view)) {
      changeView(view, wasAway ? ~(1 << site.self) : site.view.notUp());
    } else {
      site.view = view;
    }
    site.wallClock.tell();
    feedClocks.beginEntry();
    site.generations.advance(entry.elapsedMillis());
    site.listings.announce();
    subscriptions.advance();
    site.congestion.measure();
    site.backpressure.measure(entry.receipts());
    deferrals.release(holdings::reportDeferred);
    holdings.sweep();
    purchaseList.dropExpired();
    suspensions.endExpired();
    steward.beginEntry();
    asks.beginEntry();
    entry.confirmations().forEach(redemptions::onConfirmation);
    entry.frames().forEach(this::receive);
    site.comparisons.take(entry.indexReports(), indexPort);
    books.advance();
    headroom.flush();
    heldLeases.flush();
    if (givenLeases.flush()) {
      purchases.reviewSoon();
    }
    purchases.flush();
    holds.beginEntry();
    refunds.beginEntry();
    Lookahead.over(
        entry.requests(),
        requests::expect,
        request -> requests.decide(nextTicket++, request, entry));
    holdings.reportFreed(asks::isWanted);
    retirement.advance();
    restate();
    do {
      flushWithinSite();
      reads.flush(refunds::onFound);
      requests.flushFrozenRetries();
    } while (receiveFromSelf());
    redemptions.endEntry();
    saleCopies.flush();
    feedClocks.tell();
    recount.advance();
    writeOffEvents.advance();
    settlement.advance();
    handover.advance();
    totalsSweep.advance(handover.hasSentTotals());
    redemptionIds.dropForgotten();
    site.streams.sealAll();
    saleBroadcast.endEntry(deferrals.isEmpty());
    refundBroadcast.endEntry(/* allAreQueued= */ true);
    retirement.endEntry(mightCharge);
    site.congestion.endEntry();
    site.backpressure.endEntry();
  }

  /**
   * Lets the holder and the steward at this site answer each other until neither has more to say.
   */
  private void flushWithinSite() {
    do {
      purchases.flush();
      redemptions.flush();
      receiveFromSelf();
      retirement.flush();
      steward.flush();
      barriers.flush();
      site.takeGivenBack().forEach(subscriptions::announce);
    } while (receiveFromSelf());
  }

  private void takeObjections(Entry entry) {
    int ended = stopped() ? entry.objections().withdrawnBy() | Quorum.overruledIn(entry) : 0;

    // A site that is fenced here has no say, though its word may have been in flight.
    int heard = ~site.topology.roster().fenced();
    int fencedBy = entry.objections().fencedBy() & heard;
    int contradictedBy =
        site.streams.receive(entry.receipts()) | (entry.objections().contradictedBy() & heard);
    objections = objections.without(ended).and(fencedBy, contradictedBy);
  }

  private void takeTiming(Topology.Timing timing) {
    if (entries == 1) {
      membership.start(timing);
    } else {
      site.topology = site.topology.with(timing.after(site.topology.timing()));
    }
  }

  /** A copy of a fenced steward's grant is a transfer from it, so all copies must come first. */
  private void restate() {
    if (site.reconfiguration.newlyFenced() != 0 && quorum.allHaveShownFences()) {
      redemptions.verdicts.giveUpOnCopies();
    }
    if (restating.isDue() && !redemptions.verdicts.awaitsGrantCopies()) {
      restating.advance();
    }
  }

  /** What an entry should carry of its leader's view. */
  public View linksOf(View links) {
    return membership.linksOf(links);
  }

  /** What the ledger makes of a leader's view: see {@link Membership#viewOf}. */
  public View viewOf(View links) {
    return membership.viewOf(links);
  }

  private void changeView(View view, int absent) {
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

  /** See {@link Quorum#fencesAreAgreed}. */
  public boolean fencesAreKnown() {
    return quorum.fencesAreAgreed();
  }

  /** See {@link Quorum#isMetBy}. */
  public boolean isQuorum(int sites) {
    return quorum.isMetBy(sites);
  }

  /** See {@link Quorum#isLacking}. */
  public boolean lacksQuorum() {
    return quorum.isLacking();
  }

  /**
   * Whether no site beyond the first so many can have joined. One that is new here may have been
   * passed by a later one, and knows of those only once every member has restated.
   */
  public boolean rulesOutSitesBeyond(int count) {
    return site.listings.mostSitesPossible() <= count
        && (site.self < site.topology.founders() || site.reconfiguration.hasCompletedAny());
  }

  private LaneHeader headerFor(int receiver) {
    return membership.headerFor(receiver, retirement.hasLeft());
  }

  private boolean receiveFromSelf() {
    boolean any = false;
    for (; site.streams.hasToSelf(); any = true) {
      Lookahead.over(
          site.streams.takeToSelf(),
          message -> {
            if (message instanceof Message.About about) {
              messages.expect(about, Index.prefixOf(about.account()));
            }
          },
          message -> messages.receive(site.self, message));
    }
    return any;
  }

  /** Whether a leader should take this frame in now. If not, its sender will send it again. */
  public boolean isReadyFor(Frame frame) {
    return !retirement.hasLeft() && membership.isReadyFor(frame);
  }

  /** The frame without its records, if the ledger is not ready for those but needs its header. */
  public @Nullable Frame headerNews(Frame frame) {
    return retirement.hasLeft() ? null : membership.headerNews(frame);
  }

  private void receive(Frame frame) {
    if (!retirement.hasLeft() && membership.admit(frame)) {
      site.streams.receive(
          frame, messages::expect, message -> messages.receive(frame.from(), message));
    }
  }

  /** See {@link Upgrade#active}. */
  public int activeVersion() {
    return site.upgrade.active();
  }

  public boolean hasEntries() {
    return entries > 0;
  }

  /** How many entries it has applied. */
  public long entries() {
    return entries;
  }

  /** The digest of the last finished round, which the replicas are to compare next. */
  public Digest digest() {
    return site.digest.lastRound();
  }

  /** The ticket that the next request will get. */
  public long nextTicket() {
    return nextTicket;
  }

  /** Whether this write got that ticket, and has yet to be answered. */
  public boolean isParked(long ticket, Request request) {
    return request instanceof Request.Purchase purchase
        ? purchases.isParked(ticket, purchase) || headroom.isParked(ticket, purchase)
        : redemptions.isParked(ticket, request);
  }

  /**
   * Whether a redemption that this other site decides should first pass through this site's log. It
   * is then {@link Answer.No#UNDECIDED} if it has to be forwarded: see {@link HeldLeases}.
   */
  public boolean mayRefuseFor(int decider) {
    return heldLeases.areOfUseFor(decider);
  }

  /** Whether the refusal that this redemption has just been given was an earlier attempt's. */
  public boolean wasRefusedAgain(Request.Redeem retry) {
    return lateRefusals.wasRepeated(retry);
  }

  /** Whether that refusal is still true, for all the top-ups that have been heard of since. */
  public boolean refusalStillHolds(Request.Redeem retry) {
    return lateRefusals.stillHolds(retry);
  }

  /** See {@link Subscriptions#hasToldAllTo}. */
  public boolean hasToldAllTopUpsTo(int other) {
    return subscriptions.hasToldAllTo(other);
  }

  /** Whether the ticket is that of a parked redemption that needs a {@link Confirmation}. */
  public boolean isParkedAsStale(long ticket) {
    return redemptions.isParkedAsStale(ticket);
  }

  /** Whether a refusal or a lookup has been noted since the last call. No snapshot keeps this. */
  public boolean takeNewRefusals() {
    return recentRefusals.takeNews();
  }

  /** How far back it holds when a lookup finds no charge of a caller's own ID. */
  public long lookupHorizonSeconds() {
    return site.generations.rememberedSeconds();
  }

  /** Whether only a {@link Confirmation} keeps the redemption from being charged. */
  public boolean holdsGrantFor(long ticket) {
    return redemptions.holdsGrantFor(ticket);
  }

  /**
   * How long the ledger may go without an entry. Its clock advances only with entries, so even an
   * idle ledger needs a few in each retention period in order to forget IDs.
   */
  public long maxIdleMillis() {
    if ((deferrals.areDue() || steward.isBehind()) && !stopped()) {
      return Deferrals.BATCH_MILLIS;
    }
    // A stopped ledger's clock stands still, so entries would bring no sweep nearer.
    long sweepMillis =
        stopped()
            ? Long.MAX_VALUE
            : Math.min(holdings.maxIdleMillis(), totalsSweep.maxIdleMillis());
    long idsMillis = 1000 * site.wallClock.stepSeconds();
    long dueMillis =
        stopped()
            ? Long.MAX_VALUE
            : Math.min(site.generations.millisUntilReady(), holds.maxIdleMillis());
    return Math.min(dueMillis, wantsTicks() ? TICK_MILLIS : Math.min(idsMillis, sweepMillis));
  }

  boolean wantsTicks() {
    return components.wantTicks() && !stopped();
  }

  /** Whether it has stopped, since the rights that it seems to hold may not be its own. */
  public boolean stopped() {
    return objections.sites() != 0;
  }

  /** The nodes that another site has said are no longer its members, one bit for each. */
  public long departedFrom(int other) {
    return departedBySite[other];
  }

  public Objections objections() {
    return objections;
  }

  /** Whether another site says that it has fenced this one. */
  public boolean isFenced() {
    return objections.fencedBy() != 0;
  }

  /** Whether a change of the roster is still being settled, so that losses are not final. */
  public boolean isCounting() {
    return !site.reconfiguration.isComplete()
        || !losses.areFinal()
        || !handover.hasSentTotals()
        || handover.isFollowingMoves();
  }

  /** Whether this site is the steward of any accounts, and so stores the IDs that it is told of. */
  public boolean isSteward() {
    return site.topology.isSteward(site.self);
  }

  /** The time on the ledger's own clock, by which IDs expire. */
  public long nowSecond() {
    return site.nowSecond();
  }

  /** The same more finely. It may run slow, but never fast or backwards. */
  public long nowMillis() {
    return site.nowMillis;
  }

  /** The leader's wall clock in the newest entry that has been applied, or 0 if there is none. */
  public long wallMillis() {
    return site.wallClock.millis();
  }

  public Topology topology() {
    return site.topology;
  }

  /** What has been written off the accounts that this site stewards, from that position on. */
  public Loss.Page writtenOff(long from) {
    return losses.writtenOff(from);
  }

  /** The first stewards whose books were lost with their heirs, so that losses are unknown. */
  public int lostBooks() {
    return handover.lostBooks();
  }

  /** The first stewards whose accounts take no new own-ID purchase here until they are reopened. */
  public List<Integer> suspended() {
    return suspensions.suspended();
  }

  /** What a fence of that site would write off, as far as this one can tell. */
  public Loss.Page lastHeldAt(int holder, long from) {
    return losses.lastHeldAt(holder, from);
  }

  public Retirement.Stage retirement() {
    return retirement.stage();
  }

  public View view() {
    return site.view;
  }

  /** A live view for this node's duplicate indexes. */
  public IndexInput indexInput() {
    return indexPort;
  }

  public Streams streams() {
    return site.streams;
  }

  /** The account's rights at this site, with the steward's pool and those in holds. */
  public long held(Key account) {
    return reads.rightsHere(account);
  }

  /** The part of those that is in open holds. */
  public long reserved(Key account) {
    return holdings.reserved(account);
  }

  /** An estimate, from the rows alone. */
  public long imageBytes() {
    return snapshots.fullBytes();
  }

  /** Everything that is not in storage. It starts a new chain of {@link Snapshots}. */
  public Snapshot image() {
    return snapshots.takeFull();
  }

  /** The same, but it may hold only what has changed since the last one taken or loaded. */
  public Snapshot nextImage() {
    return snapshots.takeNext();
  }

  /** Fills an empty ledger from the blocks of a chain of images, if there are any. */
  public void load(Iterator<byte[]> blocks) {
    snapshots.load(blocks);
  }

  /** The fields of the ledger itself and of its {@link LedgerContext}. */
  private final class OwnState implements Component {
    @Override
    public SiteProto save() {
      return SiteProto.newBuilder()
          .setEntries(entries)
          .setNextTicket(nextTicket)
          .setNowMillis(site.nowMillis)
          .setTracedMillis(site.tracedMillis)
          .setView(packed(site.view::encode))
          .setTiming(packed(site.topology.timing()::encode))
          .setConfiguration(site.topology.configuration().toProto())
          .setFencedBy(objections.fencedBy())
          .setContradictedBy(objections.contradictedBy())
          .addAllDepartedNodes(Arrays.stream(departedBySite).boxed().toList())
          .build();
    }

    private static ByteString packed(Consumer<Encoder> encode) {
      var out = new Encoder();
      encode.accept(out);
      return ByteString.copyFrom(out.lend());
    }

    @Override
    public void load(ByteString bytes) throws InvalidProtocolBufferException {
      var saved = SiteProto.parseFrom(bytes);
      entries = saved.getEntries();
      nextTicket = saved.getNextTicket();
      site.nowMillis = saved.getNowMillis();
      site.tracedMillis = saved.getTracedMillis();
      site.view = View.decode(new Decoder(saved.getView().toByteArray()));
      var timing = Topology.Timing.decode(new Decoder(saved.getTiming().toByteArray()));
      site.topology = site.topology.with(timing).with(Configuration.of(saved.getConfiguration()));
      objections = new Objections(saved.getFencedBy(), saved.getContradictedBy());
      Arrays.setAll(departedBySite, saved::getDepartedNodes);
    }
  }
}
