package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Bought;
import dev.escrow.core.Request.Purchase;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Decides this site's purchases. A double credit could be spent, so each ID has one deciding site:
 * the one that a minted ID names, or else the account's steward.
 *
 * <p>A minted purchase is acknowledged only once the steward has heard of it, so that no site is
 * then refused for want of it. If the steward is cut off there is no need to wait, since a steward
 * calls no balance insufficient until it has caught up with every site.
 */
final class Purchases {
  private record Held(long ticket, Answer answer) {}

  private record Unheard(Key account, long units, List<Held> answers) {}

  private final Site site;
  private final RequestIds ids;
  private final Holdings holdings;
  private final Asks asks;
  private final Steward steward;
  private final Estates estates;
  private final Suspensions suspensions;
  private final Map<Key, Unheard> unheard = new LinkedHashMap<>();
  private final Map<Key, Long> unheardUnits = new HashMap<>();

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

  void purchase(long ticket, Purchase request) {
    Answer settled = ids.settled(request.id(), request.units());
    Answer answer = settled != null ? settled : credit(request);
    Unheard waiting = unheard.get(request.id().key());
    if (waiting == null) {
      site.answer(ticket, answer);
    } else {
      waiting.answers.add(new Held(ticket, answer));
    }
  }

  private Answer credit(Purchase request) {
    Answer objection = suspensions.objectionTo(request);
    if (objection != null) {
      return objection;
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
      if (site.stewardReach(account) != Reach.CUT) {
        await(request.id().key(), new Unheard(account, units, new ArrayList<>(1)));
      }
    } else {
      steward.purchase(account, request.name(), units, request.madeAt());
      holdings.handIn(account);
    }
    estates.onSale(request, soFar == 0);
    return new Answer.Yes(units, site.self, false);
  }

  private void await(Key id, Unheard purchase) {
    unheard.put(id, purchase);
    unheardUnits.merge(purchase.account, purchase.units, Math::addExact);
  }

  boolean isParked(long ticket, Purchase request) {
    Unheard waiting = unheard.get(request.id().key());
    return waiting != null && waiting.answers.stream().anyMatch(held -> held.ticket == ticket);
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
      waiting.answers.forEach(held -> site.answer(held.ticket, held.answer));
    }
  }

  void viewChanged() {
    for (Key id : List.copyOf(unheard.keySet())) {
      if (site.stewardReach(requireNonNull(unheard.get(id)).account) == Reach.CUT) {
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
          out.all(entry.getValue().answers, r -> r.answer.encode(out.count(r.ticket)));
        });
  }

  void load(Decoder in) {
    Supplier<Held> held = () -> new Held(in.count(), Answer.decode(in));
    in.repeat(() -> await(Key.decode(in), new Unheard(Key.decode(in), in.count(), in.all(held))));
  }
}
