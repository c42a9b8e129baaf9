package dev.escrow.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Objections;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.context.Upgrade;
import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.hold.HoldLimits;
import dev.escrow.ledger.hold.OldHolds;
import dev.escrow.ledger.holder.HeldLeases;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.holder.Redemptions;
import dev.escrow.ledger.membership.Membership;
import dev.escrow.ledger.membership.Quorum;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.ledger.model.Digest;
import dev.escrow.ledger.model.FlatRequests;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.ledger.proto.SiteProto;
import dev.escrow.ledger.purchase.Subscriptions;
import dev.escrow.ledger.read.SiteSums;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Index;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Lookahead;
import dev.escrow.ledger.state.Snapshot;
import dev.escrow.ledger.state.Snapshots;
import dev.escrow.ledger.steward.Doubts;
import dev.escrow.ledger.steward.Placement;
import dev.escrow.ledger.steward.Steward;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One site's replicated state, a pure function of its log's entries.
 *
 * <p>Every site is a holder of rights, and some are also the steward of a share of the accounts.
 * This class only hands each input to the one of its {@link LedgerParts} that owns it. {@link
 * Holdings} is the place to start reading, then {@link Redemptions} and {@link Steward}.
 */
public final class Ledger {
  public final LedgerContext site;
  final LedgerParts parts;
  private final long[] departedBySite = new long[Topology.MAX_SITES];
  private Objections objections = Objections.NONE;
  private long entries;
  private long nextTicket = 1;
  private boolean usesPlainLane = true;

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
    parts =
        new LedgerParts(
            topology, self, placement, plainShelf, observer, holdLimits, new OwnState());
    site = parts.site;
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
      site.digest.add(site.nowMillis).finishRound(parts.components.tables());
    }
    site.observer.applied();
  }

  /**
   * Slows this replica and changes nothing else, so that it checks the others' {@link PlainLane}.
   */
  public void avoidPlainLane() {
    usesPlainLane = false;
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
    boolean mightCharge = parts.mayYetCharge();
    advanceClocks(entry, wasAway);
    beginEntry(entry, wasAway);
    takeNews(entry);
    decideRequests(entry);
    answerWithinSite();
    endEntry(mightCharge);
  }

  private void advanceClocks(Entry entry, boolean wasAway) {
    site.nowMillis += entry.elapsedMillis();
    if (entries > 1 && (wasAway || entry.timing() != null)) {
      site.wallClock.mayHaveLostTime(entry.wallMillis() - entry.elapsedMillis());
      parts.redemptions.verdicts.rechecks.endWatches();
    }
    site.wallClock.advance(entry.wallMillis());
    site.disks = entry.disks();
    if (entry.followsLoss()) {
      site.feed.noteLossUntil(entry.wallMillis());
    }
    site.feed.advance(entry.wallMillis(), entry.feedBytes());
    if (site.upgrade.active() >= ProtocolVersion.SECOND) {
      site.feed.stampOnce();
    }
    parts.redemptionIds.advance(entry.disksFull());
    parts.purchaseIds.advance(entry.disksFull());
  }

  private void beginEntry(Entry entry, boolean wasAway) {
    View view = viewOf(entry.view());
    if (wasAway || !view.steersLike(site.view)) {
      parts.changeView(view, wasAway ? ~(1 << site.self) : site.view.notUp());
    } else {
      site.view = view;
    }
    site.wallClock.tell();
    parts.feedClocks.beginEntry();
    site.generations.advance(entry.elapsedMillis());
    site.listings.announce();
    parts.subscriptions.advance();
    site.congestion.measure();
    site.backpressure.measure(entry.receipts());
    parts.deferrals.release(parts.holdings::reportDeferred);
    parts.holdings.sweep();
    parts.purchaseList.dropExpired();
    parts.suspensions.endExpired();
    parts.steward.beginEntry();
    parts.asks.beginEntry();
    parts.reads.beginEntry();
    parts.freezes.standing.beginEntry();
  }

  /** Takes in what other sites and the indexes say, and acts on it before any request. */
  private void takeNews(Entry entry) {
    entry.confirmations().forEach(parts.redemptions::onConfirmation);
    entry.frames().forEach(this::receive);
    site.comparisons.take(entry.indexReports(), parts.indexPort);
    parts.books.advance();
    parts.headroom.flush();
    parts.freezes.advance();
    parts.heldLeases.flush();
    if (parts.givenLeases.flush()) {
      parts.purchases.reviewSoon();
    }
    parts.purchases.flush();
    parts.holds.beginEntry();
    parts.refunds.beginEntry();
  }

  private void decideRequests(Entry entry) {
    if (usesPlainLane && entry.requests() instanceof FlatRequests flat) {
      parts.plainLane.decide(nextTicket, flat, entry);
      nextTicket += flat.size();
    } else {
      Lookahead.over(
          entry.requests(),
          parts.requests::expect,
          request -> parts.requests.decide(nextTicket++, request, entry));
    }
  }

  private void answerWithinSite() {
    parts.holdings.reportFreed(parts.asks::isWanted);
    parts.retirement.advance();
    restate();
    do {
      flushWithinSite();
      parts.reads.flush(parts.refunds::onFound);
      parts.requests.flushFrozenRetries();
    } while (receiveFromSelf());
  }

  private void endEntry(boolean mightCharge) {
    parts.redemptions.endEntry();
    parts.saleCopies.flush();
    parts.feedClocks.tell();
    tellOfArchivers();
    parts.recount.advance(parts.writeOffEvents::onVoided);
    parts.writeOffEvents.advance();
    parts.settlement.advance();
    parts.handover.advance();
    parts.totalsSweep.advance(parts.handover.hasSentTotals());
    parts.redemptionIds.dropForgotten();
    site.streams.sealAll();
    parts.saleBroadcast.endEntry(parts.deferrals.isEmpty());
    parts.refundBroadcast.endEntry(/* allAreQueued= */ true);
    parts.retirement.endEntry(mightCharge);
    site.congestion.endEntry();
    site.backpressure.endEntry();
  }

  /**
   * Lets the holder and the steward at this site answer each other until neither has more to say.
   */
  private void flushWithinSite() {
    do {
      parts.purchases.flush();
      parts.redemptions.flush();
      receiveFromSelf();
      parts.retirement.flush();
      parts.steward.flush();
      parts.barriers.flush();
      site.takeGivenBack().forEach(parts.subscriptions::announce);
    } while (receiveFromSelf());
  }

  private void tellOfArchivers() {
    int untold = site.feed.archivers.takeUntold(site.others());
    if (untold != 0) {
      site.sendToAll(untold, site.feed.archivers.shared());
    }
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
      parts.membership.start(timing);
    } else {
      site.topology = site.topology.with(timing.after(site.topology.timing()));
    }
  }

  /** A copy of a fenced steward's grant is a transfer from it, so all copies must come first. */
  private void restate() {
    if (site.reconfiguration.newlyFenced() != 0 && parts.quorum.allHaveShownFences()) {
      parts.redemptions.verdicts.giveUpOnCopies();
    }
    if (parts.restating.isDue() && !parts.redemptions.verdicts.awaitsGrantCopies()) {
      parts.restating.advance();
    }
  }

  /** What an entry should carry of its leader's view. */
  public View linksOf(View links) {
    return parts.membership.linksOf(links);
  }

  /** What the ledger makes of a leader's view: see {@link Membership#viewOf}. */
  public View viewOf(View links) {
    return parts.membership.viewOf(links);
  }

  /** See {@link Quorum#fencesAreAgreed}. */
  public boolean fencesAreKnown() {
    return parts.quorum.fencesAreAgreed();
  }

  /** See {@link Quorum#fencedByAMinority}. */
  public int fencedByAMinority() {
    return parts.quorum.fencedByAMinority();
  }

  /** See {@link Quorum#isMetBy}. */
  public boolean isQuorum(int sites) {
    return parts.quorum.isMetBy(sites);
  }

  /** See {@link Quorum#isLacking}. */
  public boolean lacksQuorum() {
    return parts.quorum.isLacking();
  }

  /**
   * Whether no site beyond the first so many can have joined. One that is new here may have been
   * passed by a later one, and knows of those only once every member has restated.
   */
  public boolean rulesOutSitesBeyond(int count) {
    return site.listings.mostSitesPossible() <= count
        && (site.self < site.topology.founders() || site.reconfiguration.hasCompletedAny());
  }

  private boolean receiveFromSelf() {
    boolean any = false;
    for (; site.streams.hasToSelf(); any = true) {
      Lookahead.over(
          site.streams.takeToSelf(),
          message -> {
            if (message instanceof Message.About about) {
              parts.messages.expect(about, Index.prefixOf(about.account()));
            }
          },
          message -> parts.messages.receive(site.self, message));
    }
    return any;
  }

  /** Whether a leader should take this frame in now. If not, its sender will send it again. */
  public boolean isReadyFor(Frame frame) {
    return !parts.retirement.hasLeft() && parts.membership.isReadyFor(frame);
  }

  /** The frame without its records, if the ledger is not ready for those but needs its header. */
  public @Nullable Frame headerNews(Frame frame) {
    return parts.retirement.hasLeft() ? null : parts.membership.headerNews(frame);
  }

  private void receive(Frame frame) {
    if (!parts.retirement.hasLeft() && parts.membership.admit(frame)) {
      site.streams.receive(
          frame, parts.messages::expect, message -> parts.messages.receive(frame.from(), message));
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

  /** See {@link dev.escrow.ledger.read.Reads#uncheckedBalances}. */
  public Map<Long, Answer> uncheckedBalances(Set<Long> tickets) {
    return parts.reads.uncheckedBalances(tickets);
  }

  /** Whether this write got that ticket, and has yet to be answered. */
  public boolean isParked(long ticket, Request request) {
    return request instanceof Request.Purchase purchase
        ? parts.purchases.isParked(ticket, purchase) || parts.headroom.isParked(ticket, purchase)
        : parts.redemptions.isParked(ticket, request);
  }

  /**
   * Whether a redemption that this other site decides should first pass through this site's log. It
   * is then {@link Answer.No#UNDECIDED} if it has to be forwarded: see {@link HeldLeases}.
   */
  public boolean mayRefuseFor(int decider) {
    return parts.heldLeases.areOfUseFor(decider);
  }

  /**
   * Whether a redemption under a new ID would now have to wait for its steward. It reads no disk,
   * and is only a forecast, since the entries in flight come first.
   */
  public boolean wouldAskStewardFor(Request.Redeem request) {
    Key account = request.account();
    return parts.holdings.held(account) < request.units()
        && parts.reads.heldHere(account) < request.units()
        && request.decidedBy(site.topology, site.self) == site.self
        && (request.withdrawal() || !parts.freezes.isFrozen(account))
        && !parts.redemptions.hasBegunOn(request.id().key());
  }

  /** Whether the refusal that this redemption has just been given was an earlier attempt's. */
  public boolean wasRefusedAgain(Request.Redeem retry) {
    return parts.lateRefusals.wasRepeated(retry);
  }

  /** Whether that refusal is still true, for all the top-ups that have been heard of since. */
  public boolean refusalStillHolds(Request.Redeem retry) {
    return parts.lateRefusals.stillHolds(retry);
  }

  /** See {@link Subscriptions#hasToldAllTo}. */
  public boolean hasToldAllTopUpsTo(int other) {
    return parts.subscriptions.hasToldAllTo(other);
  }

  /** Whether the ticket is that of a parked redemption that needs a {@link Confirmation}. */
  public boolean isParkedAsStale(long ticket) {
    return parts.redemptions.isParkedAsStale(ticket);
  }

  /** Whether a refusal or a lookup has been noted since the last call. No snapshot keeps this. */
  public boolean takeNewRefusals() {
    return parts.recentRefusals.takeNews();
  }

  /** How far back it holds when a lookup finds no charge of a caller's own ID. */
  public long lookupHorizonSeconds() {
    return site.generations.rememberedSeconds();
  }

  /** Whether only a {@link Confirmation} keeps the redemption from being charged. */
  public boolean holdsGrantFor(long ticket) {
    return parts.redemptions.holdsGrantFor(ticket);
  }

  /**
   * How long the ledger may go without an entry. Its clock advances only with entries, so even an
   * idle ledger needs a few in each retention period in order to forget IDs.
   */
  public long maxIdleMillis() {
    if ((parts.deferrals.areDue() || parts.steward.isBehind()) && !stopped()) {
      return Deferrals.BATCH_MILLIS;
    }
    // A stopped ledger's clock stands still, so entries would bring no sweep nearer.
    long sweepMillis =
        stopped()
            ? Long.MAX_VALUE
            : Math.min(parts.holdings.maxIdleMillis(), parts.totalsSweep.maxIdleMillis());
    long idsMillis = 1000 * site.wallClock.stepSeconds();
    long dueMillis =
        stopped()
            ? Long.MAX_VALUE
            : Math.min(site.generations.millisUntilReady(), parts.holds.maxIdleMillis());
    return Math.min(dueMillis, wantsTicks() ? Entry.TICK_MILLIS : Math.min(idsMillis, sweepMillis));
  }

  boolean wantsTicks() {
    return parts.components.wantTicks() && !stopped();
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
        || !parts.losses.areFinal()
        || !parts.handover.hasSentTotals()
        || parts.handover.isFollowingMoves();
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

  public SiteSums sums() {
    return new SiteSums(
        site,
        parts.holdings,
        parts.books,
        parts.writeOffEvents,
        parts.unheardCloses,
        parts.freezes::wasUnfrozen);
  }

  /** What has been written off the accounts that this site stewards, from that position on. */
  public Loss.Page writtenOff(long from) {
    return parts.losses.writtenOff(from);
  }

  /** See {@link dev.escrow.ledger.holder.ReportedTimes#bySite}. */
  public Map<Integer, Long> reportedMillis() {
    return parts.holdings.reportedTimes.bySite();
  }

  /** The first stewards whose books were lost with their heirs, so that losses are unknown. */
  public int lostBooks() {
    return parts.handover.lostBooks();
  }

  /** The first stewards whose accounts take no new own-ID purchase here until they are reopened. */
  public List<Integer> suspended() {
    return parts.suspensions.suspended();
  }

  /** See {@link Doubts}. */
  public Optional<Doubts.Summary> doubts() {
    return parts.books.doubts.summary();
  }

  /** What a fence of that site would write off, as far as this one can tell. */
  public Loss.Page lastHeldAt(int holder, long from) {
    return parts.losses.lastHeldAt(holder, from);
  }

  public OldHolds searchForOldHolds(Predicate<String> isOldId) {
    return new OldHolds(parts.holdStore, isOldId);
  }

  /** What an order to fence, move, retire or leave would now be told. It changes nothing. */
  public Answer rehearse(Request order) {
    return switch (order) {
      case Request.Fence fence -> parts.quorum.rehearseFence(fence.site());
      case Request.Move move -> parts.moves.rehearse(move.to());
      case Request.Retire _ -> parts.retirement.rehearseBeginning();
      case Request.Leave _ -> parts.retirement.rehearseLeaving();
      default -> throw new IllegalArgumentException("no order that changes the sites");
    };
  }

  public Retirement.Stage retirement() {
    return parts.retirement.stage();
  }

  public View view() {
    return site.view;
  }

  /** A live view for this node's duplicate indexes. */
  public IndexInput indexInput() {
    return parts.indexPort;
  }

  public Streams streams() {
    return site.streams;
  }

  /** The account's rights at this site, with the steward's pool and those in holds. */
  public long held(Key account) {
    return parts.reads.rightsHere(account);
  }

  /** The part of those that is in open holds. */
  public long reserved(Key account) {
    return parts.holdings.reserved(account);
  }

  /** An estimate, from the rows alone. */
  public long imageBytes() {
    return parts.snapshots.fullBytes();
  }

  /** Everything that is not in storage. It starts a new chain of {@link Snapshots}. */
  public Snapshot image() {
    return parts.snapshots.takeFull();
  }

  /** The same, but it may hold only what has changed since the last one taken or loaded. */
  public Snapshot nextImage() {
    return parts.snapshots.takeNext();
  }

  /** Fills an empty ledger from the blocks of a chain of images, if there are any. */
  public void load(Iterator<byte[]> blocks) {
    parts.snapshots.load(blocks);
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
