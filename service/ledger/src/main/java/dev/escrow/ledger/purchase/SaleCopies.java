package dev.escrow.ledger.purchase;

import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.LazyBroadcast;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Attest;
import dev.escrow.ledger.model.Message.Copy;
import dev.escrow.ledger.model.Message.Sale;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings every sale to every site, so that a purchase is lost only with all the sites that its news
 * could reach.
 *
 * <p>The seller sends each member a {@link Copy} by {@link LazyBroadcast}. It waits in the outbox
 * or among the {@link Deferrals} for as long as that member is cut off. Each member keeps a
 * seller's latest own IDs, whether copied or attested, until all have them. A minted sale needs no
 * keeping, since the seller's total stands for it.
 */
public final class SaleCopies {
  /** So that a copy is well below the size of a record. */
  private static final int MAX_SALES = 16;

  private final LedgerContext site;
  private final Deferrals deferrals;

  private final LazyBroadcast broadcast;

  /** By account. It lasts only until the end of an entry. */
  private Map<Key, List<Sale>> unsent = new LinkedHashMap<>();

  /** The witnesses of this entry's minted sales, by ID. */
  private Map<Key, Integer> witnesses = new HashMap<>();

  public SaleCopies(LedgerContext site, Deferrals deferrals, LazyBroadcast broadcast) {
    this.deferrals = deferrals;
    this.site = site;
    this.broadcast = broadcast;
  }

  void onOwnSale(Sale sale) {
    List<Sale> ofAccount = unsent.computeIfAbsent(sale.account(), _ -> new ArrayList<>(1));
    ofAccount.add(sale);
    if (ofAccount.size() == MAX_SALES) {
      send(ofAccount);
      unsent.remove(sale.account());
    }
  }

  /** The request to a witness, which says until when it must keep the sale. */
  Attest attest(Sale sale, int forwarders) {
    return new Attest(sale, forwarders, broadcast.sent() + unsent.size());
  }

  /** A witness takes the total of a minted sale from its {@link Attest}. */
  void onAttested(Sale sale, int witness) {
    if (sale.minted() && unsent.containsKey(sale.account())) {
      witnesses.merge(sale.id(), 1 << witness, (earlier, next) -> earlier | next);
    }
  }

  /** Sends one copy for each account of the entry, instead of one for each sale. */
  public void flush() {
    if (!unsent.isEmpty() || !witnesses.isEmpty()) {
      unsent.values().forEach(this::send);
      unsent = new LinkedHashMap<>();
      witnesses = new HashMap<>();
    }
  }

  /** The steward needs none, since it is the seller or is sent {@link Message.Bought}. */
  private void send(List<Sale> sales) {
    Sale latest = sales.removeLast();
    List<Copy.Earlier> earlier = new ArrayList<>();
    for (Sale sale : sales) {
      if (sale.kind() == Sale.Kind.OWN_ID) {
        earlier.add(new Copy.Earlier(sale.id(), sale.units()));
      }
    }
    var copy = new Copy(latest, earlier, broadcast.takeNumber(), broadcast.spread());
    int steward = site.topology.stewardOf(latest.account());
    int told = 1 << steward | (earlier.isEmpty() ? witnesses.getOrDefault(latest.id(), 0) : 0);
    for (int rest = site.others() & ~told; rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      if (earlier.isEmpty() && latest.minted() && deferrals.applyTo(member)) {
        deferrals.passOn(member, latest);
      } else {
        site.streams.send(member, Lane.BULK, copy);
      }
    }
  }

  void keep(Copy copy) {
    int seller = copy.latest().seller();
    if (copy.latest().kind() == Sale.Kind.OWN_ID || !copy.earlier().isEmpty()) {
      broadcast.keep(seller, copy, copy.number());
    }
    broadcast.onSpread(seller, copy.spread());
  }

  void keep(Attest request) {
    if (request.sale().kind() == Sale.Kind.OWN_ID) {
      broadcast.keep(request.sale().seller(), request.sale(), request.copy());
    }
  }
}
