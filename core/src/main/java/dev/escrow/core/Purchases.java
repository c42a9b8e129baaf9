package dev.escrow.core;

import dev.escrow.core.Message.Attest;
import dev.escrow.core.Message.Bought;
import dev.escrow.core.Message.Sale;
import dev.escrow.core.Request.Purchase;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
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
 * <p>A yes must also outlive this site. So unless the steward is another site and has heard, it
 * waits for a <em>witness</em>: the nearest site that is up, which passes the sale on to the
 * steward and its heir. Only a site that is cut off from all others says yes to a purchase of which
 * it has the sole copy, and a replay of that yes waits for a witness if there is one by then. The
 * yes does not wait for the {@link Copies} that all the other sites are sent.
 *
 * <p>A site that has forwarded the purchase is its witness, which saves a second round trip. It is
 * answered at once, and must keep that yes from its caller until its own log has the {@link
 * Attest}.
 */
final class Purchases {
  /** The room for answers that wait until another site has heard of their purchase. */
  private static final int SHARED_WAITING = 100_000;

  /**
   * Beyond this many unanswered, a burst of purchases takes the bulk lane, so that it holds up no
   * rights.
   */
  private static final int MAX_URGENT = 128;

  /** A purchase that another site has yet to hear of, with the answers that wait, by ticket. */
  private static final class Unheard {
    final Sale sale;
    final Map<Long, Answer> answers = new LinkedHashMap<>();

    /** Whether it has been acknowledged before, with no copy elsewhere. */
    final boolean replay;

    /** The steward that has been told, if that is another site and has not replied. */
    int steward = Topology.NOBODY;

    /** The sites that have been asked to attest it, and whether any was in the urgent lane. */
    int witnesses;

    boolean urgent;

    /** Whether another site has it. */
    boolean copied;

    /** It waits for the leases of refusals that had been revoked by its time, and no later one. */
    long revocation;

    Unheard(Sale sale, boolean replay) {
      this.sale = sale;
      this.replay = replay;
    }
  }

  private final Site site;
  private final RequestIds ids;
  private final Holdings holdings;
  private final Asks asks;
  private final Steward steward;
  private final Estates estates;
  private final Suspensions suspensions;
  private final GivenLeases leases;
  private final Map<Key, Unheard> unheard = new LinkedHashMap<>();
  private final Map<Key, Long> unheardUnits = new HashMap<>();
  private final Quota quota = new Quota(SHARED_WAITING);

  /** How many of the unheard are {@link Unheard#urgent}. */
  private int urgentCount;

  /** Whether something has changed that a purchase may wait for. It lasts only for an entry. */
  private boolean reviewIsDue;

  Purchases(
      Site site,
      RequestIds ids,
      Holdings holdings,
      Asks asks,
      Steward steward,
      Estates estates,
      Suspensions suspensions,
      GivenLeases leases) {
    this.site = site;
    this.ids = ids;
    this.holdings = holdings;
    this.asks = asks;
    this.steward = steward;
    this.estates = estates;
    this.suspensions = suspensions;
    this.leases = leases;
  }

  void purchase(long ticket, Purchase request, boolean disksFull) {
    Answer settled = ids.settled(request.id(), request.units());
    Key id = request.id().key();
    boolean needsWitness =
        settled instanceof Answer.Yes
            && !unheard.containsKey(id)
            && (!isAlone() || isForwarded(request))
            && ids.isSoleCopy(id);
    boolean waits = settled == null || needsWitness || unheard.containsKey(id);
    if (waits && !quota.hasRoomFor(request.account())) {
      // A retry is of a purchase that has been credited, so it cannot be called turned away.
      site.answer(ticket, settled == null ? Answer.No.OVERLOADED : Answer.No.UNDECIDED);
      return;
    }
    if (settled == null && !stewardKeepsUp(request.account())) {
      boolean silent = site.stewardReach(request.account()) == Reach.SILENT;
      site.answer(ticket, silent ? Answer.No.UNDECIDED : Answer.No.OVERLOADED);
      return;
    }
    if (needsWitness) {
      unheard.put(id, new Unheard(saleOf(request, holdings.addSold(request.account(), 0)), true));
    }
    Answer answer = settled != null ? settled : credit(request, disksFull);
    Unheard waiting = unheard.get(id);
    if (waiting == null) {
      site.answer(ticket, answer);
    } else if (isForwarded(request) && !awaitsSteward(waiting) && !awaitsLeases(waiting)) {
      askWitness(waiting, request.madeAt(), Lane.URGENT);
      site.answer(ticket, answer);
    } else {
      hold(waiting, ticket, answer);
      advance(waiting, /* askAnother= */ true);
    }
  }

  /** {@link Backpressure} limits no lane to a site that is cut off, or to this one. */
  boolean stewardKeepsUp(Key account) {
    return site.backpressure.admits(1 << site.topology.stewardOf(account), quota.isModest(account));
  }

  private boolean isForwarded(Purchase request) {
    return request.madeAt() != site.self && site.topology.roster().has(request.madeAt());
  }

  private Sale saleOf(Purchase request, long sold) {
    RequestId id = request.id();
    return new Sale(
        request.account(), request.name(), id.key(), id.minted(), request.units(), site.self, sold);
  }

  private void hold(Unheard purchase, long ticket, Answer answer) {
    quota.take(purchase.sale.account());
    purchase.answers.put(ticket, answer);
  }

  private Answer credit(Purchase request, boolean disksFull) {
    Answer objection = suspensions.objectionTo(request);
    if (objection != null) {
      return objection;
    }
    if (disksFull) {
      return Answer.No.DISKS_FULL;
    }
    Key account = request.account();
    long units = request.units();
    boolean minted = request.id().minted();
    long soFar = minted ? holdings.mintedTotal(account) : steward.purchased(account);
    if (soFar > Units.MAX - units) {
      return Answer.No.ACCOUNT_FULL;
    }

    ids.remember(request.id(), units, site.self);
    Sale sale = saleOf(request, holdings.addSold(account, units));
    Unheard purchase = new Unheard(sale, false);
    unheard.put(sale.id(), purchase);
    if (minted) {
      boolean told =
          holdings.onBought(new Bought(account, sale.id(), sale.name(), units, sale.sold()));
      if (asks.isWanted(account)) {
        holdings.offerBought(account, units);
      }
      if (told && site.topology.stewardOf(account) != site.self) {
        awaitSteward(purchase, site.topology.stewardOf(account));
      }
    } else {
      steward.purchase(account, units, request.madeAt());
      holdings.handIn(account);
    }
    estates.onOwnSale(sale);
    leases.review(account);
    purchase.revocation = leases.lastRevocation();
    if (site.partitioned()) {
      site.sendToAll(site.uncutSites(), new Message.ToppedUp(account, units));
    }
    return new Answer.Yes(units, site.self, false);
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
    holdings.open(purchase.sale.account()); // An heir hears of it now, however long its census.
    if (awaitsSteward(purchase)) {
      return;
    }
    if (purchase.copied || isAlone()) {
      if (!awaitsLeases(purchase)) {
        acknowledge(purchase);
      }
    } else if (askAnother || (purchase.witnesses & site.upSites()) == 0) {
      Lane lane = purchase.urgent || urgentCount < MAX_URGENT ? Lane.URGENT : Lane.BULK;
      boolean overtakes = lane == Lane.URGENT && !purchase.urgent;
      int nearest = site.nearestUp(overtakes ? ~0 : ~purchase.witnesses);
      if (nearest != Topology.NOBODY) {
        askWitness(purchase, nearest, lane);
      }
    }
  }

  private void askWitness(Unheard purchase, int witness, Lane lane) {
    purchase.witnesses |= 1 << witness;
    if (lane == Lane.URGENT && !purchase.urgent) {
      purchase.urgent = true;
      urgentCount++;
    }
    site.streams.send(witness, lane, new Attest(purchase.sale));
    site.streams.rush(witness, 0);
    estates.copies.onAttested(purchase.sale, witness);
  }

  boolean isParked(long ticket, Purchase request) {
    Unheard waiting = unheard.get(request.id().key());
    return waiting != null && waiting.answers.containsKey(ticket);
  }

  /** What was bought here, and may not have reached the steward yet. */
  long unheardUnits(Key account) {
    return unheardUnits.isEmpty() ? 0 : unheardUnits.getOrDefault(account, 0L);
  }

  void onHeard(int from, Key id) {
    Unheard purchase = unheard.get(id);
    if (purchase != null) {
      if (from == purchase.steward) {
        stopAwaitingSteward(purchase);
      }
      purchase.copied = true;
      advance(purchase, /* askAnother= */ false);
    }
  }

  private void acknowledge(Unheard purchase) {
    unheard.remove(purchase.sale.id());
    urgentCount -= purchase.urgent ? 1 : 0;
    if (purchase.steward != Topology.NOBODY) {
      stopAwaitingSteward(purchase);
    }
    if (!purchase.replay && !purchase.copied) {
      estates.onSoldAlone(purchase.sale);
    }
    if (purchase.replay || !purchase.copied) {
      ids.setSoleCopy(purchase.sale.id(), !purchase.copied);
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
  void reviewSoon() {
    reviewIsDue = true;
  }

  /** It comes after a change of the roster is complete, so that each steward is the present one. */
  void flush() {
    if (reviewIsDue) {
      reviewIsDue = false;
      List.copyOf(unheard.values()).forEach(each -> advance(each, /* askAnother= */ false));
    }
  }

  void save(Encoder out) {
    out.all(
        unheard.values(),
        purchase -> {
          purchase.sale.account().encode(out);
          purchase.sale.encode(out);
          out.flag(purchase.replay).flag(purchase.copied).count(purchase.revocation);
          out.flag(purchase.urgent).count(purchase.witnesses).signed(purchase.steward);
          out.all(
              purchase.answers.entrySet(),
              held -> held.getValue().encode(out.count(held.getKey())));
        });
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          Unheard purchase = new Unheard(Sale.decode(Key.decode(in), in), in.flag());
          unheard.put(purchase.sale.id(), purchase);
          purchase.copied = in.flag();
          purchase.revocation = in.count();
          purchase.urgent = in.flag();
          urgentCount += purchase.urgent ? 1 : 0;
          purchase.witnesses = (int) in.count();
          int told = (int) in.signed();
          if (told != Topology.NOBODY) {
            awaitSteward(purchase, told);
          }
          in.repeat(() -> hold(purchase, in.count(), Answer.decode(in)));
        });
  }
}
