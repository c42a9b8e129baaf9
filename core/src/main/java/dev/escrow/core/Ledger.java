package dev.escrow.core;

import static dev.escrow.core.Invariants.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.core.Message.Answered;
import dev.escrow.core.Message.Ask;
import dev.escrow.core.Message.Attest;
import dev.escrow.core.Message.Bequest;
import dev.escrow.core.Message.Borrow;
import dev.escrow.core.Message.Bought;
import dev.escrow.core.Message.Bound;
import dev.escrow.core.Message.Charged;
import dev.escrow.core.Message.Clock;
import dev.escrow.core.Message.Confirm;
import dev.escrow.core.Message.Copy;
import dev.escrow.core.Message.Drain;
import dev.escrow.core.Message.Found;
import dev.escrow.core.Message.Gift;
import dev.escrow.core.Message.Gifted;
import dev.escrow.core.Message.Grant;
import dev.escrow.core.Message.GrantCopy;
import dev.escrow.core.Message.Heard;
import dev.escrow.core.Message.Help;
import dev.escrow.core.Message.Holding;
import dev.escrow.core.Message.Inquired;
import dev.escrow.core.Message.Inquiry;
import dev.escrow.core.Message.Intent;
import dev.escrow.core.Message.Intents;
import dev.escrow.core.Message.Lease;
import dev.escrow.core.Message.Lend;
import dev.escrow.core.Message.Listed;
import dev.escrow.core.Message.Offer;
import dev.escrow.core.Message.Paid;
import dev.escrow.core.Message.Ping;
import dev.escrow.core.Message.Poll;
import dev.escrow.core.Message.Polled;
import dev.escrow.core.Message.Pong;
import dev.escrow.core.Message.Probe;
import dev.escrow.core.Message.Race;
import dev.escrow.core.Message.Recall;
import dev.escrow.core.Message.Recounted;
import dev.escrow.core.Message.Refuse;
import dev.escrow.core.Message.Release;
import dev.escrow.core.Message.Renew;
import dev.escrow.core.Message.Renewed;
import dev.escrow.core.Message.Report;
import dev.escrow.core.Message.Restated;
import dev.escrow.core.Message.Return;
import dev.escrow.core.Message.Revoke;
import dev.escrow.core.Message.Room;
import dev.escrow.core.Message.Sale;
import dev.escrow.core.Message.Settled;
import dev.escrow.core.Message.Sold;
import dev.escrow.core.Message.Stale;
import dev.escrow.core.Message.Step;
import dev.escrow.core.Message.Taken;
import dev.escrow.core.Message.Tally;
import dev.escrow.core.Message.ToppedUp;
import dev.escrow.core.Message.Trace;
import dev.escrow.core.Message.Unpaid;
import dev.escrow.core.Message.Voided;
import dev.escrow.core.Message.Watch;
import dev.escrow.core.Message.Withdraw;
import dev.escrow.core.Message.Yield;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.dedup.IndexInput;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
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
  static final long TICK_MILLIS = 250;

  private final Components components = new Components();
  private final Site site;
  private final RequestIds redemptionIds;
  private final PurchaseIds purchaseIds;
  private final Deferrals deferrals;
  private final Holdings holdings;
  private final Asks asks;
  private final Redemptions redemptions;
  private final LateRefusals lateRefusals;
  private final GivenLeases givenLeases;
  private final HeldLeases heldLeases;
  private final Subscriptions subscriptions;
  private final Purchases purchases;
  private final Inquiries inquiries;
  private final Keepers keepers;
  private final Claims claims;
  private final Steward steward;
  private final Reads reads;
  private final Estates estates;
  private final Losses losses;
  private final Suspensions suspensions;
  private final Census census;
  private final Headroom headroom;
  private final IndexPort indexPort;
  private final long[] departedBySite = new long[Topology.MAX_SITES];
  private Objections objections = Objections.NONE;
  private long entries;
  private long nextTicket = 1;

  /** An empty ledger. The shelf must be empty too, unless an image is then loaded. */
  public Ledger(
      Topology topology, int self, Placement placement, Shelf plainShelf, Observer observer) {
    var digest = new RunningDigest();
    Shelf shelf = new DigestedShelf(plainShelf, digest);
    Table books = new Table();
    Nicknames nicknames = new Nicknames(this::topology, self, this::holdings, books);
    Streams streams = new Streams(topology.roster(), self, shelf, nicknames);
    site = new Site(topology, self, streams, observer, digest, shelf, () -> holdings().table);
    components.add("wall clock", site.wallClock);
    components.add("generations", site.generations);
    components.add("charge streams", site.chargeStreams);
    redemptionIds = components.add("redemption IDs", new RequestIds(site, shelf));
    purchaseIds = components.add("purchase IDs", new PurchaseIds(site, shelf));
    Bequests bequests = new Bequests(site, shelf.spool(Streams.SPOOLS + 1));
    inquiries = new Inquiries(site, redemptionIds);
    int idSpools = Streams.SPOOLS + 3 + 2 * Topology.MAX_SITES;
    keepers = new Keepers(site, redemptionIds, shelf.spool(idSpools), shelf.spool(idSpools + 1));
    var ownPayments = new OwnPayments(site, shelf.spool(Streams.SPOOLS + 2));
    deferrals = new Deferrals(site, shelf, Streams.SPOOLS + 3);
    Names names = new Names(shelf.spool(Streams.SPOOLS));
    var copies = new Copies(site, deferrals, shelf, Streams.SPOOLS + 3 + Topology.MAX_SITES);
    estates =
        new Estates(
            site, redemptionIds, purchaseIds, names, bequests, ownPayments, deferrals, copies);
    claims =
        new Claims(
            site, redemptionIds, new Payments(site, redemptionIds, estates), inquiries, keepers);
    holdings = new Holdings(site, placement, claims, ownPayments, keepers, deferrals);
    steward =
        new Steward(
            site, books, placement, claims, estates, redemptionIds, shelf.spool(idSpools + 2));
    asks = new Asks(site, holdings);
    suspensions = new Suspensions(site, purchaseIds);
    reads = new Reads(site, holdings, steward, claims, redemptionIds, inquiries);
    lateRefusals = new LateRefusals(reads::heldHere);
    var recentRefusals = new RecentRefusals();
    givenLeases = new GivenLeases(site, lateRefusals, recentRefusals);
    heldLeases = new HeldLeases(site, lateRefusals);
    subscriptions = new Subscriptions(site, lateRefusals);
    losses = new Losses(site, holdings, steward, claims, estates, names);
    purchases =
        new Purchases(
            site,
            purchaseIds,
            holdings,
            asks,
            steward,
            estates,
            losses,
            suspensions,
            givenLeases,
            subscriptions);
    redemptions =
        new Redemptions(
            site,
            holdings,
            purchases,
            asks,
            redemptionIds,
            reads,
            lateRefusals,
            recentRefusals,
            givenLeases);
    census = new Census(site, holdings, steward, estates, losses, names, redemptionIds);
    headroom = new Headroom(site, purchaseIds, holdings, steward, losses, purchases);
    components.add("packed", new PackedParts());
    components.add("listings", site.listings);
    components.add("comparisons", site.comparisons);
    indexPort = new IndexPort(site, claims, steward, reads, voids);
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
    boolean wasAway = entry.wasAway() || stopped();
    takeObjections(entry);
    entry.departures().forEach((other, nodes) -> departedBySite[other] = nodes);
    if (entry.timing() != null) {
      Topology.Timing timing = entry.timing();
      site.topology =
          site.topology.with(entries == 1 ? timing : timing.after(site.topology.timing()));
      if (entries == 1) {
        // This node's cluster file may name sites that joined later.
        setRoster(new Roster(timing.rttMillis().length, 0));
      }
    }
    if (stopped()) {
      entry.requests().forEach(_ -> site.answer(nextTicket++, Answer.No.UNDECIDED));
      return;
    }
    site.nowMillis += entry.elapsedMillis();
    if (entries > 1 && (wasAway || entry.timing() != null)) {
      site.wallClock.mayHaveLostTime(entry.wallMillis() - entry.elapsedMillis());
    }
    site.wallClock.advance(entry.wallMillis());
    redemptionIds.advance(entry.disksFull());
    purchaseIds.advance(entry.disksFull());
    View view = viewOf(entry.view());
    if (wasAway || !view.steersLike(site.view)) {
      changeView(view, wasAway ? ~(1 << site.self) : site.view.notUp());
    } else {
      site.view = view;
    }
    site.wallClock.tell();
    site.generations.advance(entry.elapsedMillis());
    site.listings.announce();
    subscriptions.advance();
    site.congestion.measure();
    site.backpressure.measure(entry.receipts());
    estates.bequests.beginEntry();
    estates.ownPayments.beginEntry();
    keepers.beginEntry();
    deferrals.release(holdings::reportDeferred);
    census.advance(entry.unsettled());
    if (site.strict) {
      redemptions.giveUpOnCopies();
    }
    holdings.sweep();
    estates.sweep();
    steward.beginEntry();
    asks.beginEntry();
    entry.confirmations().forEach(redemptions::onConfirmation);
    entry.frames().forEach(this::receive);
    site.comparisons.take(entry.indexReports(), indexPort);
    steward.postponements.bookSomeIfDue();
    headroom.flush();
    heldLeases.flush();
    if (givenLeases.flush()) {
      purchases.reviewSoon();
    }
    purchases.flush();
    reads.followTrails(entry.disksFull());
    Lookahead.over(
        entry.requests(),
        this::expect,
        request -> decide(nextTicket++, request, entry.disksFull()));
    do {
      purchases.flush();
      redemptions.flush();
      asks.flush();
      receiveFromSelf();
      inquiries.catchUpWithLostPayers(steward::onFound);
      if (inquiries.takeNews()) {
        steward.reviewInherited();
      }
      steward.flush();
      site.takeGivenBack().forEach(subscriptions::announce);
      inquiries.flush();
    } while (receiveFromSelf());
    redemptions.endEntry();
    estates.ownPayments.flush();
    keepers.flush();
    estates.copies.flush();
    redemptionIds.dropForgotten();
    site.streams.sealAll();
    estates.copies.endEntry();
    site.returns.endEntry();
    site.congestion.endEntry();
    site.backpressure.endEntry();
  }

  private void takeObjections(Entry entry) {
    int ended = stopped() ? entry.objections().withdrawnBy() | overruledIn(entry) : 0;
    int contradictedBy = site.streams.receive(entry.receipts());
    // A site that is fenced here has no say, though its word may have been in flight.
    int fencedBy = entry.objections().fencedBy() & ~site.topology.roster().fenced();
    objections = objections.without(ended).and(fencedBy, contradictedBy);
  }

  /**
   * The sites that an operator declares lost in this entry. A lost site can never withdraw its
   * objection. A stopped site reaches no other, so only an order to fence as a minority counts.
   */
  private static int overruledIn(Entry entry) {
    int sites = 0;
    for (Request request : entry.requests()) {
      if (request instanceof Request.Fence order
          && order.asMinority()
          && entry.view().of(order.site()) == Reach.CUT) {
        sites |= 1 << order.site();
      }
    }
    return sites;
  }

  /** Units that are withheld now may be acknowledged before the borrower's retry. */
  private void lend(int borrower, Borrow request) {
    long withheld = purchases.unheardUnits(request.account());
    if (withheld > 0) {
      site.send(borrower, new ToppedUp(request.account(), withheld));
    }
    holdings.onBorrow(borrower, request, withheld, redemptions.keptFrom(borrower, request));
  }

  private void expect(Request request) {
    int prefix = Index.prefixOf(request.account());
    if (request instanceof Request.Redeem) {
      holdings.table.expect(prefix);
    } else if (request instanceof Request.Purchase purchase) {
      (purchase.id().minted() ? holdings.table : steward.books).expect(prefix);
    }
  }

  private void expect(Message message, int prefix) {
    switch (message) {
      case Charged _ -> steward.books.expect(prefix);
      case Bequest _, Sale _ -> estates.table.expect(prefix);
      case Ask _, Report _, Return _, Offer _, Bought _, Sold _ -> steward.expect(prefix);
      default -> holdings.table.expect(prefix);
    }
  }

  /** What the ledger makes of a leader's view, which knows of links and not of members. */
  public View viewOf(View links) {
    Topology topology = site.topology;
    return links.among(
        topology.roster().members(), census.missedSites() | topology.unlistedSites());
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
    site.streams.withholdFrom(view);
    steward.catchUpWith(absent & site.upSites());
    redemptions.viewChanged();
    purchases.reviewSoon();
    reads.viewChanged();
    headroom.viewChanged();
  }

  private Answer fence(Request.Fence order) {
    int other = order.site();
    Roster roster = site.topology.roster();
    if (roster.isFenced(other)) {
      if (order.asMinority() && lacksQuorum()) {
        census.waive(roster.fenced());
        census.startAgain(); // Its markers tell the others.
      }
      return new Answer.Yes(0, site.self, true);
    }
    // The next site to join is out of reach too, though no view says so. A later one cannot be
    // fenced yet, since that would make members of those before it, expected or not.
    if (other != roster.size() && site.view.of(other) != Reach.CUT) {
      return Answer.No.NOT_CUT_OFF;
    }
    if (!order.asMinority() && !isMajority(site.upSites(), roster.size())) {
      return Answer.No.NO_MAJORITY;
    }
    if (!order.asMinority() && !fencesAreKnown()) {
      return census.fencesAreKnown(site.upSites()) ? Answer.No.UNDECIDED : Answer.No.NO_MAJORITY;
    }
    if (order.asMinority()) {
      census.waive(roster.fencing(other).fenced());
    }
    hearOf(roster.fencing(other));
    return new Answer.Yes(0, site.self, false);
  }

  /** See {@link Census#fencesAreKnown}. */
  public boolean fencesAreKnown() {
    return census.fencesAreKnown(/* assumed= */ 0);
  }

  /**
   * Whether these sites may speak for the cluster: see {@link Consent}. While a site is joining,
   * others may agree to a fence with or without it, so this takes a majority either way.
   */
  public boolean isQuorum(int sites) {
    return isMajority(sites, site.listings.mostSitesPossible());
  }

  /**
   * Whether no site beyond the first so many can have joined. One that is new here may have been
   * passed by a later one, and knows of those only once its census has ended.
   */
  public boolean rulesOutSitesBeyond(int count) {
    return site.listings.mostSitesPossible() <= count
        && (site.self < site.topology.founders() || site.counted);
  }

  private boolean isMajority(int sites, int mostSites) {
    int members = sites & site.topology.roster().members();
    return census.consent().isMajority(members, census.fewestSitesLogged(), mostSites);
  }

  /** Whether fences that were given at once have left too few sites to agree to them. */
  public boolean lacksQuorum() {
    Roster roster = site.topology.roster();
    return !isMajority(roster.members(), roster.size());
  }

  /** Takes in news of sites that have joined or are fenced. The census spreads it. */
  private void hearOf(Roster news) {
    Roster before = site.topology.roster();
    Roster roster = before.merge(news);
    site.everMembers |= before.members() | news.members();
    if (census.hasBegunFor(roster)) {
      return;
    }
    check(roster.has(site.self), "nothing is sent to a fenced site");
    // Whatever waits for a fenced site first gives up on it, as in a cut.
    int lost = roster.fenced() & ~before.fenced();
    changeView(site.view.among(~0, lost), 0);
    redemptions.giveUpOn(lost);
    holdings.forgetPledgesTo(lost);
    inquiries.giveUpOn(lost);
    setRoster(roster);
    suspensions.suspendInherited(site.topology.with(before));
    int joined = roster.members() & ~before.members();
    headroom.onJoined(joined);
    site.listings.onJoined(joined);
    census.begin(joined);
    for (int other = 0; other < roster.size(); other++) {
      if ((lost >> other & 1) != 0) {
        site.fencedMillis = site.nowMillis;
        steward.giveUpOn(other);
      }
    }
    if (lost != 0) {
      keepers.onFence();
      site.returns.onFence();
    }
    if (roster.size() > before.size()) {
      reads.onJoined(joined);
    }
    changeView(viewOf(site.view), ~before.members());
  }

  private void setRoster(Roster roster) {
    site.topology = site.topology.with(roster);
    site.streams.follow(roster);
    steward.fitNotesToRoster();
    estates.bequests.followRoster();
  }

  /** A read that another site should decide gets the best that this site can do without it. */
  private void decide(long ticket, Request request, boolean disksFull) {
    RequestId id = request.id();
    if (id != null && id.minted() && site.topology.roster().isFenced(id.mintedFor())) {
      site.answer(ticket, Answer.No.MINTED_FOR_FENCED);
      return;
    }
    boolean ours = request.decidedBy(site.topology, site.self) == site.self;
    switch (request) {
      case Request.Redeem redeem when ours -> redemptions.redeem(ticket, redeem, disksFull);
      case Request.Purchase purchase when ours -> headroom.purchase(ticket, purchase, disksFull);
      case Request.Credit credit when ours -> headroom.purchase(ticket, credit, disksFull);
      case Request.Fence fence -> site.answer(ticket, fence(fence));
      case Request.Reconcile order when ours -> site.answer(ticket, suspensions.reconcile(order));
      case Request.Reopen order -> site.answer(ticket, suspensions.reopen(order.firstSteward()));
      case Request.Redeem redeem -> site.answer(ticket, heldLeases.decide(redeem));
      case Request.Purchase _, Request.Credit _, Request.Reconcile _ ->
          site.answer(ticket, Answer.No.UNDECIDED);
      case Request.Lookup lookup when ours && !lookup.id().minted() -> reads.poll(ticket, lookup);
      case Request.Lookup lookup when !ours && lookup.id().minted() ->
          site.answer(ticket, Answer.No.UNDECIDED);
      case Request.Lookup lookup -> site.answer(ticket, redemptions.lookUp(lookup));
      case Request.Balance balance when ours -> reads.poll(ticket, balance);
      case Request.Balance balance -> site.answer(ticket, reads.partialBalance(balance.account()));
      case Request.LocalBalance local ->
          site.answer(ticket, new Answer.Held(held(local.account())));
    }
  }

  private boolean receiveFromSelf() {
    boolean any = false;
    for (; site.streams.hasToSelf(); any = true) {
      Lookahead.over(
          site.streams.takeToSelf(),
          message -> {
            if (message instanceof Message.About about) {
              expect(about, Index.prefixOf(about.account()));
            }
          },
          message -> receive(site.self, message));
    }
    return any;
  }

  /** Whether the site is a member, or is new and may join. Frames from any other are dropped. */
  private boolean takesFramesFrom(int other) {
    Roster roster = site.topology.roster();
    return other < roster.size() ? roster.has(other) : site.listings.allExpect(other);
  }

  /**
   * Whether a leader should take this frame in now. If not, its sender will send it again. A
   * backlog that is long overdue first waits a moment for the other sites' dates, since those may
   * show that this site or the sender has lost time.
   */
  public boolean isReadyFor(Frame frame) {
    int from = frame.from();
    return takesFramesFrom(from)
        && (frame.lane() == Lane.URGENT
            || !site.clocks.isHeldUp(from)
            || (site.view.of(from) != Reach.CUT && !awaitsDates()));
  }

  private void receive(Frame frame) {
    if (!takesFramesFrom(frame.from())) {
      return;
    }
    if (frame.from() >= site.topology.size()) {
      // A site joins by speaking.
      hearOf(new Roster(frame.from() + 1, site.topology.roster().fenced()));
    }
    site.clocks.beginFrame(frame);
    site.streams.receive(frame, this::expect, message -> receive(frame.from(), message));
    inquiries.catchUpWith(frame.from(), steward::onFound);
  }

  private void receive(int from, Message message) {
    switch (message) {
      case Charged m -> steward.onCharged(from, m);
      case Taken m -> steward.onTaken(from, m);
      case Report m -> steward.onReport(from, m);
      case Ask m -> steward.onAsk(from, m);
      case Confirm m -> steward.onConfirm(from, m);
      case Bound m -> steward.onBound(from, m);
      case Stale m -> steward.onStale(from, m);
      case Withdraw m -> steward.onWithdraw(from, m);
      case Return m -> steward.onReturn(from, m);
      case Offer m -> steward.onOffer(from, m);
      case Bought m -> {
        steward.onBought(from, m);
        reads.onSold(from, m.account(), m.units());
      }
      case Sold m -> {
        steward.onSold(from, m, "");
        reads.onSold(from, m.account(), m.units());
      }
      case Pong _ -> steward.onPong(from);
      case Message.Audit m -> holdings.onAudit(from, m);
      case Message.Audited m -> steward.onAudited(from, m);
      case Lend m -> holdings.onLend(m);
      case Message.Read m -> site.returns.onRead(m);
      case Recall m -> holdings.onRecall(from, m);
      case Race m -> race(m.account());
      case Drain m -> drain(m.account());
      case Help m -> help(from, m);
      case ToppedUp m -> redemptions.onTopUp(m);
      case Message.Subscribe _ -> subscriptions.onSubscribe(from);
      case Message.ToppedUpEarlier m ->
          lateRefusals.endThoseBy(m.account(), site.nowMillis - m.ageMillis());
      case Message.Subscribed m -> subscriptions.onSubscribed(m);
      case Message.Unsubscribe _ -> subscriptions.onUnsubscribe(from);
      case Watch m -> givenLeases.onWatch(from, m);
      case Lease m -> heldLeases.onLease(from, m);
      case Revoke m -> heldLeases.onRevoke(from, m);
      case Renew m -> givenLeases.onRenew(from, m);
      case Renewed m -> heldLeases.onRenewed(from, m);
      case Release m -> holdings.onRelease(m);
      case Borrow m -> lend(from, m);
      case Gift m -> redemptions.onGift(from, m);
      case Grant m -> redemptions.onGrant(from, m);
      case GrantCopy m -> redemptions.onGrantCopy(m);
      case Yield m -> redemptions.onYield(m.ticket());
      case Message.Counted m -> redemptions.onCounted(from, m);
      case Refuse m -> redemptions.onRefuse(m);
      case Heard m -> {
        site.streams.releaseYes(m.id());
        purchases.onHeard(from, m.id());
      }
      case Attest m -> estates.onAttest(m);
      case Sale m -> estates.onSale(from, m);
      case Copy m -> estates.onCopy(from, m);
      case Poll m -> reads.onPoll(from, m, redemptions.onPoll(m));
      case Polled m -> reads.onPolled(from, m);
      case Ping _ -> deferrals.onPing(from);
      case Trace _ -> {}
      case Intent m -> headroom.onIntent(from, m);
      case Message.Large m -> headroom.onLarge(from, m);
      case Intents m -> headroom.onIntents(from, m);
      case Room m -> headroom.onRoom(m);
      case Clock m -> site.wallClock.onClock(from, m);
      case Message.Ready m -> site.generations.onReady(from, m);
      case Listed m -> site.listings.record(from, m.sites());
      case Message.Expected m -> site.listings.onExpected(m.sites());
      case Tally m -> estates.onTally(from, m);
      case Gifted m -> losses.onGifted(m);
      case Holding m -> steward.onHolding(from, m);
      case Bequest m -> estates.onBequest(m);
      case Voided m -> {
        estates.onVoided(from, m);
        keepers.onVoided(from, m);
      }
      case Settled m -> estates.onSettled(m);
      case Restated m -> estates.onRestated(m);
      case Recounted m -> census.onRecounted(from, m);
      case Paid m -> keepers.onPaid(from, m);
      case Message.IdCopy m -> keepers.onCopy(from, m);
      case Message.RecountedFor m -> steward.onRecountedFor(from, m);
      case Inquiry m -> inquiries.onInquiry(from, m);
      case Found m -> inquiries.onFound(from, m, steward::onFound);
      case Probe m -> inquiries.onProbe(from, m);
      case Unpaid m -> inquiries.onUnpaid(from, m);
      case Inquired m -> site.send(from, new Answered(m.round()));
      case Answered m -> inquiries.onAnswered(from, m);
      case Step m -> {
        hearOf(m.roster());
        census.onStep(from, m);
        purchases.reviewSoon();
      }
    }
  }

  private void race(Key account) {
    asks.onRace(account);
    holdings.offerBought(account, purchases.unheardUnits(account));
  }

  private void drain(Key account) {
    asks.noteWanted(account);
    holdings.offerBought(account, purchases.unheardUnits(account));
  }

  private void help(int asker, Help help) {
    asks.onHelp(asker, help.account());
    holdings.onHelp(asker, help);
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
        stopped() ? Long.MAX_VALUE : Math.min(holdings.maxIdleMillis(), estates.maxIdleMillis());
    long idsMillis = 1000 * site.wallClock.stepSeconds();
    long readyMillis = stopped() ? Long.MAX_VALUE : site.generations.millisUntilReady();
    return Math.min(readyMillis, wantsTicks() ? TICK_MILLIS : Math.min(idsMillis, sweepMillis));
  }

  boolean wantsTicks() {
    return (components.wantTicks()
            || steward.wantsTicks()
            || reads.wantsTicks()
            || purchases.wantsTicks()
            || headroom.wantsTicks()
            || redemptions.wantsTicks()
            || givenLeases.wantsTicks()
            || heldLeases.wantsTicks()
            || site.counting
            || deferrals.areDue()
            || estates.ownPayments.areDue()
            || keepers.wantsTicks()
            || estates.bequests.areDue())
        && !stopped();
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
    return site.counting;
  }

  /** Whether this site is the steward of any accounts, and so stores the IDs that it is told of. */
  public boolean isSteward() {
    return site.topology.isSteward(site.self);
  }

  /** What the next entry should carry for a census to go on, if anything. */
  public @Nullable Unsettled nextUnsettled(boolean disksFull) {
    return stopped() ? null : census.nextUnsettled(disksFull);
  }

  /** Those records, with the ones left blank that the census can do without. */
  public Unsettled abridge(Unsettled records, Predicate<Key> isOnRecord) {
    return census.abridge(records, isOnRecord);
  }

  /** Whether this site has sales or duplicates to tell its heir of that are in no stream yet. */
  public boolean hasUnsentBequests() {
    return !estates.bequests.isEmpty();
  }

  /** The time on the ledger's own clock, by which IDs expire. */
  public long nowSecond() {
    return site.nowSecond();
  }

  /** The same more finely. It may run slow, but never fast or backwards. */
  public long nowMillis() {
    return site.nowMillis;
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
    return estates.lostBooks();
  }

  /** The first stewards whose accounts take no new own-ID purchase here until they are reopened. */
  public List<Integer> suspended() {
    return suspensions.suspended();
  }

  /** What a fence of that site would write off, as far as this one can tell. */
  public Loss.Page lastHeldAt(int holder, long from) {
    return losses.lastHeldAt(holder, from);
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

  /** The account's rights at this site, the steward's pool included. */
  public long held(Key account) {
    return reads.heldHere(account);
  }

  /** An estimate, from the rows alone. */
  public long imageBytes() {
    return components.tables().stream().mapToLong(Table::rowBytes).sum();
  }

  /** Everything that is not on the shelf. */
  public Image image() {
    return components.image();
  }

  /** Fills an empty ledger from the blocks of an {@link #image}, if there are any. */
  public void load(Iterator<byte[]> blocks) {
    if (blocks.hasNext()) {
      components.load(blocks);
    }
  }

  /** The parts that are not yet components of their own. */
  private final class PackedParts implements Component {
    @Override
    public List<Table> tables() {
      return List.of(
          holdings.table,
          holdings.gifts.table,
          steward.books,
          steward.notes.young,
          steward.notes.old,
          estates.table,
          estates.attested,
          estates.credits,
          inquiries.rounds,
          deferrals.sales,
          headroom.large,
          losses.table);
    }

    @Override
    public BytesValue save() {
      Encoder out = new Encoder();
      site.view.encode(out.count(entries).count(nextTicket).count(site.nowMillis));
      site.topology.timing().encode(out);
      site.topology.roster().encode(out);
      objections
          .encode(out)
          .count(site.fencedMillis)
          .count(site.everMembers)
          .count(site.tracedMillis);
      Arrays.stream(departedBySite).forEach(out::bits);
      site.returns.save(out);
      headroom.save(out);
      census.save(out);
      losses.save(out);
      estates.save(out);
      suspensions.save(out);
      site.streams.save(out);
      site.congestion.save(out);
      site.backpressure.save(out);
      deferrals.save(out);
      holdings.save(out);
      asks.save(out);
      redemptions.save(out);
      givenLeases.save(out);
      heldLeases.save(out);
      subscriptions.save(out);
      purchases.save(out);
      inquiries.save(out);
      keepers.save(out);
      claims.save(out);
      steward.save(out);
      reads.save(out);
      site.digest.save(out);
      return BytesValue.of(ByteString.copyFrom(out.take()));
    }

    @Override
    public void load(ByteString saved) throws InvalidProtocolBufferException {
      Decoder in = new Decoder(BytesValue.parseFrom(saved).getValue().toByteArray());
      entries = in.count();
      nextTicket = in.count();
      site.nowMillis = in.count();
      site.view = View.decode(in);
      site.topology = site.topology.with(Topology.Timing.decode(in));
      setRoster(Roster.decode(in));
      objections = Objections.decode(in);
      site.fencedMillis = in.count();
      site.everMembers = (int) in.count();
      site.tracedMillis = in.count();
      Arrays.setAll(departedBySite, _ -> in.bits());
      site.returns.load(in);
      headroom.load(in);
      census.load(in);
      losses.load(in);
      estates.load(in);
      suspensions.load(in);
      site.streams.load(in);
      site.congestion.load(in);
      site.backpressure.load(in);
      deferrals.load(in);
      holdings.load(in);
      asks.load(in);
      redemptions.load(in);
      givenLeases.load(in);
      heldLeases.load(in);
      subscriptions.load(in);
      purchases.load(in);
      inquiries.load(in);
      keepers.load(in);
      claims.load(in);
      steward.load(in);
      reads.load(in);
      site.digest.load(in);
    }
  }
}
