package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Bought;
import dev.escrow.core.Request.Purchase;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Decides this site's purchases. A double credit could be spent, so each ID has one deciding site:
 * the one that a minted ID names, or else the account's steward.
 *
 * <p>A minted purchase is acknowledged only once the steward has heard of it, so that no site is
 * then refused for want of it. If the steward is cut off there is no need to wait, since a steward
 * calls no balance insufficient until it has caught up with every site. That holds only for the
 * sites that it knows of, so a site that may be new to the steward waits in a cut too.
 */
final class Purchases {
  /** The room for answers that wait until the steward has heard of their purchase. */
  private static final int SHARED_WAITING = 100_000;

  /** A purchase that the steward has yet to hear of, with the answers that wait, by ticket. */
  private record Unheard(Key account, long units, Map<Long, Answer> answers) {
    Unheard(Key account, long units) {
      this(account, units, new LinkedHashMap<>());
    }
  }

  private final Site site;
  private final RequestIds ids;
  private final Holdings holdings;
  private final Asks asks;
  private final Steward steward;
  private final Estates estates;
  private final Suspensions suspensions;
  private final Map<Key, Unheard> unheard = new LinkedHashMap<>();
  private final Map<Key, Long> unheardUnits = new HashMap<>();
  private final Quota quota = new Quota(SHARED_WAITING);

  Purchases(
      Site site,
      RequestIds ids,
      Holdings holdings,
      Asks asks,
      Steward steward,
      Estates estates,
      Suspensions suspensions) {
    this.site = site;
    this.ids = ids;
    this.holdings = holdings;
    this.asks = asks;
    this.steward = steward;
    this.estates = estates;
    this.suspensions = suspensions;
  }

  void purchase(long ticket, Purchase request, boolean disksFull) {
    Answer settled = ids.settled(request.id(), request.units());
    boolean waits = settled == null || unheard.containsKey(request.id().key());
    if (request.id().minted() && waits && !quota.hasRoomFor(request.account())) {
      // A retry is of a purchase that has been credited, so it cannot be called turned away.
      site.answer(ticket, settled == null ? Answer.No.OVERLOADED : Answer.No.UNDECIDED);
      return;
    }
    Answer answer = settled != null ? settled : credit(request, disksFull);
    Unheard waiting = unheard.get(request.id().key());
    if (waiting == null) {
      site.answer(ticket, answer);
    } else {
      hold(waiting, ticket, answer);
    }
  }

  private void hold(Unheard purchase, long ticket, Answer answer) {
    quota.take(purchase.account);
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
    if (minted) {
      holdings.onBought(new Bought(account, request.id().key(), request.name(), units));
      if (asks.isWanted(account)) {
        holdings.offerBought(account, units);
      }
      if (!stewardWillCatchUp(account)) {
        await(request.id().key(), new Unheard(account, units));
      }
    } else {
      steward.purchase(account, request.name(), units, request.madeAt());
      holdings.handIn(account);
    }
    estates.onSale(request, soFar == 0);
    if (site.partitioned()) {
      site.sendToAll(site.uncutSites(), new Message.ToppedUp(account, units));
    }
    return new Answer.Yes(units, site.self, false);
  }

  /** Whether the account's steward is cut off, and knows that it must catch up with this site. */
  private boolean stewardWillCatchUp(Key account) {
    return site.stewardReach(account) == Reach.CUT
        && !site.mayBeUnknownTo(site.topology.stewardOf(account));
  }

  private void await(Key id, Unheard purchase) {
    unheard.put(id, purchase);
    unheardUnits.merge(purchase.account, purchase.units, Math::addExact);
  }

  boolean isParked(long ticket, Purchase request) {
    Unheard waiting = unheard.get(request.id().key());
    return waiting != null && waiting.answers.containsKey(ticket);
  }

  /** What was bought here, and may not have reached the steward yet. */
  long unheardUnits(Key account) {
    return unheardUnits.isEmpty() ? 0 : unheardUnits.getOrDefault(account, 0L);
  }

  void acknowledge(Key id) {
    Unheard waiting = unheard.remove(id);
    if (waiting != null) {
      unheardUnits.merge(waiting.account, -waiting.units, Math::addExact);
      unheardUnits.remove(waiting.account, 0L);
      waiting.answers.forEach(
          (ticket, answer) -> {
            quota.release(waiting.account);
            site.answer(ticket, answer);
          });
    }
  }

  void viewChanged() {
    acknowledgeAll(this::stewardWillCatchUp);
  }

  /** These stewards are being fenced, so they will never say that they have heard. */
  void giveUpOn(int lost) {
    acknowledgeAll(account -> (lost >> site.topology.stewardOf(account) & 1) != 0);
  }

  private void acknowledgeAll(Predicate<Key> ofAccount) {
    for (Key id : List.copyOf(unheard.keySet())) {
      if (ofAccount.test(requireNonNull(unheard.get(id)).account)) {
        acknowledge(id);
      }
    }
  }

  void save(Encoder out) {
    out.all(
        unheard.entrySet(),
        entry -> {
          entry.getKey().encode(out);
          entry.getValue().account.encode(out);
          out.count(entry.getValue().units);
          out.all(
              entry.getValue().answers.entrySet(),
              held -> held.getValue().encode(out.count(held.getKey())));
        });
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          Key id = Key.decode(in);
          Unheard purchase = new Unheard(Key.decode(in), in.count());
          await(id, purchase);
          in.repeat(() -> hold(purchase, in.count(), Answer.decode(in)));
        });
  }
}
