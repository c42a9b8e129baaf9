package dev.escrow.ledger.purchase;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.ledger.context.Backpressure;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Quota;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.holder.Asks;
import dev.escrow.ledger.holder.GivenLeases;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.ids.PurchaseIds;
import dev.escrow.ledger.membership.Losses;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Attest;
import dev.escrow.ledger.model.Message.Bought;
import dev.escrow.ledger.model.Message.Sale;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Purchase;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.PurchasesState;
import dev.escrow.ledger.proto.UnheardPurchase;
import dev.escrow.ledger.proto.UnheardPurchase.HeldAnswer;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.steward.Books;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides this site's purchases. A double credit could be spent, so each ID has one deciding site:
 * the one that a minted ID names, or else the account's steward.
 *
 * <p>A minted purchase is acknowledged only once the steward has heard of it, so that no site is
 * then refused for want of it. If the steward is cut off there is no need to wait, since a steward
 * calls no balance insufficient until it has caught up with every site. That holds only for the
 * sites that it knows of, so a site that may be new to the steward waits in a cut too.
 *
 * <p>A yes must also outlive this site, even if another is lost with it. So it waits until two
 * others have the sale: the steward if that has been told, and for the rest a <em>witness</em>, the
 * nearest site that is up, which passes the sale on to the steward and its heir. In a cluster of
 * two or three sites, one is enough if no other is up and {@linkplain Witnesses prompt}, or if
 * there is no time for two. A site that reaches too few records no purchase. A replay or a lookup
 * waits likewise, unless this site knows that the purchase has had its witnesses. The yes does not
 * wait for the {@link SaleCopies} that all the other sites are sent.
 *
 * <p>Under the first version one witness can be enough in any cluster, and a site that is alone
 * says yes to its sole copy.
 *
 * <p>A site that has forwarded the purchase is a witness, which saves a second round trip. It is
 * answered at once, and must keep that yes from its caller until its own log has the {@link Attest}
 * and the other witness's reply.
 *
 * <p>An operator's credit is a purchase that the steward decides, and its yes waits in the same
 * way.
 */
public final class Purchases implements Component {
  /** The room for answers that wait until another site has heard of their purchase. */
  private static final int SHARED_WAITING = 100_000;

  /**
   * Beyond this many unanswered, a burst of purchases takes the bulk lane, so that it holds up no
   * rights.
   */
  private static final int MAX_URGENT = 128;

  /** What the commits and the packets at both ends usually add to a round trip. */
  private static final long SLACK_MILLIS = 50;

  private final LedgerContext site;
  private final PurchaseIds ids;
  private final Holdings holdings;
  private final Asks asks;
  private final Books books;
  private final Sales sales;
  private final SaleCopies copies;
  private final Losses losses;
  private final Suspensions suspensions;
  private final GivenLeases leases;
  private final Subscriptions subscriptions;
  private final Map<Key, Unheard> unheard = new LinkedHashMap<>();
  private final Map<Key, Long> unheardUnits = new HashMap<>();
  private final Witnesses witnesses;
  private final Quota quota = new Quota(SHARED_WAITING);

  /** How many of the unheard are {@link Unheard#urgent}. */
  private int urgentCount;

  /** Whether something has changed that a purchase may wait for. It lasts only for an entry. */
  private boolean reviewIsDue;

  public Purchases(
      LedgerContext site,
      PurchaseIds ids,
      Holdings holdings,
      Asks asks,
      Books books,
      Sales sales,
      SaleCopies copies,
      Losses losses,
      Suspensions suspensions,
      GivenLeases leases,
      Subscriptions subscriptions) {
    this.site = site;
    this.ids = ids;
    this.holdings = holdings;
    this.asks = asks;
    this.books = books;
    this.sales = sales;
    this.copies = copies;
    this.losses = losses;
    this.suspensions = suspensions;
    this.leases = leases;
    witnesses = new Witnesses(site);
    this.subscriptions = subscriptions;
  }

  void purchase(long ticket, Purchase request, boolean disksFull) {
    Answer settled = ids.settled(request.id(), request.units());
    Key id = request.id().key();
    boolean needsWitness =
        settled instanceof Answer.Yes yes
            && !unheard.containsKey(id)
            && (site.requiresWitnesses()
                || !isAlone()
                || isForwarded(request)
                || isFromNewSite(request))
            && mayLackWitnesses(id, yes.site());
    boolean waits = settled == null || needsWitness || unheard.containsKey(id);
    // A cut can outlast the ID of a purchase that still waits, and a new one would take its place.
    boolean isTaken =
        settled == null
            && unheard.containsKey(id)
            && site.upgrade.active() >= ProtocolVersion.THIRD;
    if (isTaken || (waits && site.lacksWitnesses())) {
      site.answer(ticket, Answer.No.UNDECIDED);
      return;
    }
    if (waits && !quota.hasRoomFor(request.account())) {
      // A retry is of a purchase that has been credited, so it cannot be called turned away.
      site.answer(ticket, settled == null ? Answer.No.OVERLOADED : Answer.No.UNDECIDED);
      return;
    }
    if ((settled == null || needsWitness) && isAlone() && isFromNewSite(request)) {
      site.answer(ticket, Answer.No.UNDECIDED);
      return;
    }
    if (settled == null && !stewardKeepsUp(request.account())) {
      boolean silent = site.stewardReach(request.account()) == Reach.SILENT;
      site.answer(ticket, silent ? Answer.No.UNDECIDED : Answer.No.OVERLOADED);
      return;
    }
    if (needsWitness && settled instanceof Answer.Yes yes) {
      witnessAgain(request, yes.site());
    }
    Answer answer = settled != null ? settled : credit(request, disksFull);
    Unheard waiting = unheard.get(id);
    if (waiting != null
        && isForwarded(request)
        && !witnesses.secondFitsInTimeFor(request.madeAt())) {
      waiting.wantedCopies = 1;
    }
    if (waiting == null) {
      site.answer(ticket, answer);
    } else if (isForwarded(request) && !awaitsSteward(waiting) && !awaitsLeases(waiting)) {
      if (waiting.steward != Topology.NOBODY) {
        stopAwaitingSteward(waiting); // Its caller may have the yes before this site hears so.
      }
      int forwarder = 1 << request.madeAt();
      if ((waiting.forwarders & forwarder) == 0
          && !areEnough(waiting, waiting.copiedAt | forwarder)) {
        addForwarder(waiting, forwarder);
      }
      askWitness(waiting, request.madeAt(), Lane.URGENT);
      site.answer(ticket, answer);
      advance(waiting, /* askAnother= */ false);
    } else {
      waiting.askedByNewSite |= isFromNewSite(request);
      hold(waiting, ticket, answer);
      advance(waiting, /* askAnother= */ true);
    }
  }

  /** A former steward may have been lost, or have moved the account, before it had its replies. */
  private boolean mayLackWitnesses(Key id, int seller) {
    return (site.requiresWitnesses() && seller != site.self)
        ? !ids.isWitnessed(id)
        : ids.isSoleCopy(id);
  }

  private Unheard witnessAgain(Purchase request, int seller) {
    Key account = request.account();
    Sale sale =
        seller == site.self || !site.requiresWitnesses()
            ? saleOf(request, site.self, holdings.addSold(account, 0))
            : saleOf(request, seller, books.read(account).totals(seller).sold());
    var purchase = new Unheard(sale, true, wantedCopies());
    unheard.put(sale.id(), purchase);
    return purchase;
  }

  /**
   * A credit states a total, so that it counts once however late it is repeated. A repeat waits for
   * a witness too, since the first yes may have had none.
   */
  void giveBack(long ticket, Request.Credit order, boolean disksFull) {
    Key account = order.account();
    long more = losses.addedBy(order);
    Answer objection = losses.objectionTo(order);
    if (objection == null && more > 0 && disksFull) {
      objection = Answer.No.DISKS_FULL;
    }
    if (objection != null || !quota.hasRoomFor(account) || site.lacksWitnesses()) {
      site.answer(ticket, objection != null ? objection : Answer.No.UNDECIDED);
      return;
    }

    long total = losses.credited(account) + more;
    Sale sale = Sale.ofCredit(account, total, site.self, holdings.addSold(account, more));
    Unheard credit =
        unheard.computeIfAbsent(sale.id(), _ -> new Unheard(sale, more == 0, wantedCopies()));
    if (more > 0) {
      holdings.addToPool(account, more, site.self);
      sales.onOwnSale(sale);
      endRefusals(credit, more);
      site.feed.add(EventType.CREDIT, account, null, more, 0);
    }
    hold(credit, ticket, new Answer.Yes(sale.units(), site.self, more == 0));
    advance(credit, /* askAnother= */ true);
  }

  /** {@link Backpressure} limits no lane to a site that is cut off, or to this one. */
  boolean stewardKeepsUp(Key account) {
    return site.backpressure.admits(1 << site.topology.stewardOf(account), quota.isModest(account));
  }

  /** How many witnesses there is time for. A yes waits for those that it needs in any case. */
  private int wantedCopies() {
    return witnesses.twoFitInTime() ? 2 : 1;
  }

  private boolean isForwarded(Purchase request) {
    return request.madeAt() != site.self && site.topology.roster().has(request.madeAt());
  }

  /** A purchase that an heir's own caller makes names the lost steward, which is no new site. */
  private boolean isFromNewSite(Purchase request) {
    return request.madeAt() >= site.topology.roster().size();
  }

  private Sale saleOf(Purchase request, int seller, long sold) {
    RequestId id = request.id();
    return new Sale(
        request.account(),
        request.name(),
        id.key(),
        id.minted() ? Sale.Kind.MINTED_ID : Sale.Kind.OWN_ID,
        request.units(),
        seller,
        sold,
        losses.credited(request.account()));
  }

  private void hold(Unheard purchase, long ticket, Answer answer) {
    quota.take(purchase.sale.account());
    purchase.answers.put(ticket, answer);
  }

  private Answer credit(Purchase request, boolean disksFull) {
    Answer objection =
        request.id().minted()
            ? site.objectionToNew(request.id())
            : suspensions.objectionTo(request.account(), request.id());
    if (objection != null) {
      return objection;
    }
    if (disksFull) {
      return Answer.No.DISKS_FULL;
    }
    Key account = request.account();
    long units = request.units();
    boolean minted = request.id().minted();
    long soFar = minted ? holdings.mintedTotal(account) : books.read(account).purchased();
    if (soFar > Units.MAX - units || exceedsShare(request)) {
      return Answer.No.ACCOUNT_FULL;
    }

    Sale sale = saleOf(request, site.self, holdings.addSold(account, units));
    Unheard purchase = new Unheard(sale, false, wantedCopies());
    Label label = request.id().label();
    if (site.upgrade.active() >= ProtocolVersion.THIRD && label.unpack().expiresMillis() > 0) {
      purchase.expiring = new Message.Expiring(label, units);
    }
    unheard.put(sale.id(), purchase);
    if (minted) {
      ids.remember(request.id(), units, site.self);
      boolean told =
          holdings.onBought(
              new Bought(account, sale.id(), sale.name(), units, sale.sold()), purchase.expiring);
      if (asks.isWanted(account)) {
        holdings.offerBought(account, units);
      }
      if (told && site.topology.stewardOf(account) != site.self) {
        awaitSteward(purchase, site.topology.stewardOf(account));
      }
    } else {
      holdings.addToPool(account, units, request.madeAt());
    }
    sales.onOwnSale(sale);
    endRefusals(purchase, units);
    site.feed.add(EventType.PURCHASE, request.id().label(), units);
    return new Answer.Yes(units, site.self, false);
  }

  boolean exceedsShare(Purchase request) {
    return site.upgrade.active() >= ProtocolVersion.THIRD
        && holdings.totals(request.account()).sold() + request.units() > Units.SITE_SHARE;
  }

  /** Other sites may be repeating refusals that these units make untrue. */
  private void endRefusals(Unheard purchase, long units) {
    leases.review(purchase.sale.account());
    purchase.revocation = leases.lastRevocation();
    announce(purchase, units);
  }

  private void announce(Unheard purchase, long units) {
    purchase.announcedMillis = site.nowMillis;
    subscriptions.announce(purchase.sale.account(), units);
    site.observer.toppedUp(purchase.sale.id());
  }

  private void awaitSteward(Unheard purchase, int told) {
    purchase.steward = told;
    unheardUnits.merge(purchase.sale.account(), purchase.sale.units(), Math::addExact);
  }

  private void stopAwaitingSteward(Unheard purchase) {
    purchase.steward = Topology.NOBODY;
    unheardUnits.merge(purchase.sale.account(), -purchase.sale.units(), Math::addExact);
    unheardUnits.remove(purchase.sale.account(), 0L);
  }

  /**
   * There is no need to wait once the steward that was told is cut off or fenced, if the account's
   * present steward knows that it must catch up with this site.
   */
  private boolean awaitsSteward(Unheard purchase) {
    if (purchase.steward == Topology.NOBODY) {
      return false;
    }
    int present = site.topology.stewardOf(purchase.sale.account());
    return (present == purchase.steward && site.view.of(present) != Reach.CUT)
        || (present != site.self && site.mayBeUnknownTo(present));
  }

  private boolean awaitsLeases(Unheard purchase) {
    return leases.isRevoking(purchase.sale.account(), purchase.revocation);
  }

  private boolean isAlone() {
    return site.uncutSites() == 1 << site.self;
  }

  /**
   * Acknowledges the purchase if it may be, and otherwise sees that a site in reach is asked.
   *
   * @param askAnother for a retry, since a witness may be up and yet take nothing, with full disks
   */
  private void advance(Unheard purchase, boolean askAnother) {
    holdings.open(
        purchase.sale.account()); // An heir hears of it now, however long restating takes.
    releaseForwarders(purchase, forwardersWithEnough(purchase));
    if (awaitsSteward(purchase)) {
      askWitnesses(purchase, 1 << purchase.steward, /* askAnother= */ false);
    } else if (!areEnough(purchase, purchase.copiedAt)) {
      askWitnesses(purchase, 0, askAnother);
    } else if (!awaitsLeases(purchase)) {
      acknowledge(purchase);
    }
  }

  /** The forwarders at which the purchase will have enough copies once it has their own. */
  private int forwardersWithEnough(Unheard purchase) {
    int found = 0;
    for (int rest = purchase.forwarders; rest != 0; rest &= rest - 1) {
      int counted = Integer.lowestOneBit(site.requiresWitnesses() ? rest : purchase.forwarders);
      found |= areEnough(purchase, purchase.copiedAt | counted) ? Integer.lowestOneBit(rest) : 0;
    }
    return found;
  }

  /** Whether a yes may rest on copies at these other sites. */
  private boolean areEnough(Unheard purchase, int copies) {
    if (site.areTooFewWitnesses(copies)) {
      return false;
    }
    return copies == 0
        ? isAlone() && !purchase.askedByNewSite
        : Integer.bitCount(copies) >= purchase.wantedCopies || (witnesses.prompt() & ~copies) == 0;
  }

  /** The witnesses so far must reply to it too, or its yes would take a fourth hop. */
  private void addForwarder(Unheard purchase, int forwarder) {
    purchase.forwarders |= forwarder;
    for (int rest = purchase.witnesses & ~forwarder; rest != 0; rest &= rest - 1) {
      int witness = Integer.numberOfTrailingZeros(rest);
      sendAttest(purchase, witness, Lane.URGENT, forwarder);
      site.streams.rush(witness, 0);
    }
  }

  private void releaseForwarders(Unheard purchase, int forwarders) {
    purchase.forwarders &= ~forwarders;
    for (int rest = forwarders; rest != 0; rest &= rest - 1) {
      int forwarder = Integer.numberOfTrailingZeros(rest);
      site.send(forwarder, new Message.Heard(purchase.sale.id()));
      site.streams.rush(forwarder, 0);
    }
  }

  /**
   * @param told the sites that will reply without being asked
   */
  private void askWitnesses(Unheard purchase, int told, boolean askAnother) {
    Lane lane = purchase.urgent || urgentCount < MAX_URGENT ? Lane.URGENT : Lane.BULK;
    if (askAnother && lane == Lane.URGENT && !purchase.urgent) {
      purchase.witnesses = 0; // They are asked again, ahead of the bulk lane.
    }
    int prompt = witnesses.prompt();
    int sure = (purchase.copiedAt | told) & (site.requiresWitnesses() ? site.others() : ~0);
    witnesses.await(purchase.witnesses & ~sure & prompt);
    for (boolean more = askAnother; ; more = false) {
      int expected = sure | (purchase.witnesses & prompt);
      // The copies that a yes needs are waited for, however long they take.
      boolean isShort = expected == 0 || site.areTooFewWitnesses(expected);
      int unasked = ~sure & ~purchase.witnesses;
      int candidates =
          unasked
              & (isShort && (unasked & prompt) == 0 ? site.upSites() & ~(1 << site.self) : prompt);
      boolean wantsSpare = lane == Lane.URGENT && (expected & ~sure & witnesses.lagging()) != 0;
      int wanted = Math.max(purchase.wantedCopies, site.witnessesNeeded()) + (wantsSpare ? 1 : 0);
      if (candidates == 0 || (!more && Integer.bitCount(expected) >= wanted)) {
        return;
      }
      askWitness(purchase, witnesses.bestOf(candidates), lane);
    }
  }

  private void askWitness(Unheard purchase, int witness, Lane lane) {
    purchase.witnesses |= 1 << witness;
    if (lane == Lane.URGENT && !purchase.urgent) {
      purchase.urgent = true;
      urgentCount++;
    }
    sendAttest(purchase, witness, lane, purchase.forwarders);
    witnesses.await(1 << witness);
    if (lane == Lane.URGENT) {
      witnesses.time(witness, purchase.sale.id());
    }
    site.streams.rush(witness, 0);
    copies.onAttested(purchase.sale, witness);
  }

  private void sendAttest(Unheard purchase, int witness, Lane lane, int forwarders) {
    if (purchase.expiring != null) {
      site.streams.send(witness, lane, purchase.expiring);
    }
    site.streams.send(witness, lane, copies.attest(purchase.sale, forwarders));
  }

  /** Tells whether the lookup now waits, since its purchase must first have witnesses. */
  public boolean holdForWitnesses(long ticket, Request.PurchaseLookup lookup) {
    RequestId id = lookup.id();
    Charge credit = ids.find(id);
    if (credit == null
        || unheard.containsKey(id.key())
        || mayBeShown(id.key(), credit)
        || site.lacksWitnesses()
        || !quota.hasRoomFor(lookup.account())) {
      return false;
    }
    var repeat = new Purchase(lookup.account(), "", id, credit.units(), site.self);
    Unheard waiting = witnessAgain(repeat, credit.site());
    hold(waiting, ticket, Answer.replay(credit, credit.units()));
    advance(waiting, /* askAnother= */ false);
    return true;
  }

  /**
   * A purchase is not shown before its yes may be given, since it could yet be lost with this site.
   */
  private boolean mayBeShown(Key id, Charge credit) {
    return !unheard.containsKey(id)
        && !(site.requiresWitnesses() && mayLackWitnesses(id, credit.site()));
  }

  public Answer lookUp(Request.PurchaseLookup lookup) {
    RequestId id = lookup.id();
    Charge credit = ids.find(id);
    if (credit != null) {
      return mayBeShown(id.key(), credit)
          ? Answer.replay(credit, credit.units())
          : Answer.No.UNDECIDED;
    }
    if (ids.expired(id)) {
      return Answer.No.EXPIRED;
    }
    Answer doubt = suspensions.objectionTo(lookup.account(), id);
    return doubt != null ? doubt : Answer.No.NO_SUCH_PURCHASE;
  }

  public boolean isParked(long ticket, Purchase request) {
    Unheard waiting = unheard.get(request.id().key());
    return waiting != null && waiting.answers.containsKey(ticket);
  }

  /** What was bought here, and may not have reached the steward yet. */
  public long unheardUnits(Key account) {
    return unheardUnits.isEmpty() ? 0 : unheardUnits.getOrDefault(account, 0L);
  }

  public void onHeard(int from, Key id) {
    witnesses.onReply(from, id);
    Unheard purchase = unheard.get(id);
    if (purchase != null) {
      if (from == purchase.steward) {
        stopAwaitingSteward(purchase);
        announceAgainIfSlow(purchase, from);
      }
      purchase.copiedAt |= 1 << from;
      advance(purchase, /* askAnother= */ false);
    }
  }

  /**
   * If the news was slow to reach the steward, it may have refused a third site for want of these
   * units after that site had heard of them.
   */
  private void announceAgainIfSlow(Unheard purchase, int told) {
    long usualMillis = site.topology.rttMillis(site.self, told) + SLACK_MILLIS;
    boolean hasThirdSite = (site.uncutSites() & ~(1 << site.self | 1 << told)) != 0;
    if (hasThirdSite && site.nowMillis - purchase.announcedMillis > usualMillis) {
      announce(purchase, purchase.sale.units());
    }
  }

  private void acknowledge(Unheard purchase) {
    unheard.remove(purchase.sale.id());
    books.onWitnessed(purchase.sale.account());
    releaseForwarders(purchase, purchase.forwarders);
    urgentCount -= purchase.urgent ? 1 : 0;
    if (purchase.steward != Topology.NOBODY) {
      stopAwaitingSteward(purchase);
    }
    boolean isSoleCopy = purchase.copiedAt == 0;
    if (purchase.sale.kind() != Sale.Kind.CREDIT && (purchase.replay || isSoleCopy)) {
      ids.setSoleCopy(purchase.sale.id(), isSoleCopy);
    }
    purchase.answers.forEach(
        (ticket, answer) -> {
          quota.release(purchase.sale.account());
          site.answer(ticket, answer);
        });
  }

  /**
   * The view or the roster has changed, a site has shown that it knows of this one, or a lease has
   * ended.
   */
  public void reviewSoon() {
    reviewIsDue = true;
  }

  /** It comes after a change of the roster is complete, so that each steward is the present one. */
  public void flush() {
    if (witnesses.noteOverdue() || reviewIsDue) {
      reviewIsDue = false;
      List.copyOf(unheard.values()).forEach(each -> advance(each, /* askAnother= */ false));
    }
  }

  @Override
  public boolean wantsTicks() {
    return !unheard.isEmpty() && witnesses.mayBecomeOverdue();
  }

  @Override
  public PurchasesState save() {
    return PurchasesState.newBuilder()
        .setWitnesses(witnesses.save())
        .addAllUnheard(unheard.values().stream().map(Unheard::toProto).toList())
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    PurchasesState state = PurchasesState.parseFrom(saved);
    witnesses.load(state.getWitnesses());
    state.getUnheardList().forEach(this::restore);
  }

  private void restore(UnheardPurchase saved) {
    Unheard purchase = Unheard.of(saved);
    unheard.put(purchase.sale.id(), purchase);
    urgentCount += purchase.urgent ? 1 : 0;
    if (saved.getSteward() != Topology.NOBODY) {
      awaitSteward(purchase, saved.getSteward());
    }
    for (HeldAnswer held : saved.getAnswersList()) {
      hold(purchase, held.getTicket(), Answer.decode(new Decoder(held.getAnswer().toByteArray())));
    }
  }
}
