package dev.escrow.core;

import dev.escrow.core.Message.Bequest;
import dev.escrow.core.Message.Bought;
import dev.escrow.core.Message.Holding;
import dev.escrow.core.Message.Recounted;
import dev.escrow.core.Message.Restated;
import dev.escrow.core.Message.Settled;
import dev.escrow.core.Message.Tally;
import dev.escrow.core.Message.Voided;
import dev.escrow.core.Table.Row;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * What a steward leaves with its heir, so that its books can be rebuilt if it is lost.
 *
 * <p>An account's estate is two sums, purchased and unspent. Adding every holder's {@link Tally} to
 * them gives the book's purchases and its ceiling. So the heir is sent little but what no other
 * site would remember: the steward's own sales and spending, and which {@link Payments} are void.
 * Where a figure is in doubt, unspent errs upwards, in the customer's favour. It never makes a
 * right.
 */
final class Estates {
  private static final int PURCHASED = 0;
  private static final int UNSPENT = 1;
  private static final int NAMED = 2;

  /** Minted sales that are in their sellers' tallies, in case a seller is lost as well. */
  private static final int UNTALLIED = 3;

  /** The spending in the estate's sums, which has no IDs. */
  private static final int NAMELESS = 4;

  /** The payments that a census has turned up. */
  private static final int RECOUNTED = 5;

  /** From here on, the spending in each site's {@link Holding}, until the book is closed. */
  private static final int SPENT_BY = 6;

  /** Those that other stewards have left with this site. */
  final Table table = new Table();

  final Bequests bequests;

  private final Site site;
  private final RequestIds redemptionIds;
  private final RequestIds purchaseIds;
  private final Names names;

  /** The first stewards whose accounts' estates are whole here, though others were their heirs. */
  private int restated;

  Estates(
      Site site, RequestIds redemptionIds, RequestIds purchaseIds, Names names, Bequests bequests) {
    this.site = site;
    this.redemptionIds = redemptionIds;
    this.purchaseIds = purchaseIds;
    this.names = names;
    this.bequests = bequests;
  }

  // As a steward.

  /**
   * @param first whether this site has sold nothing to the account before
   */
  void onSale(Request.Purchase sale, boolean first) {
    Key account = sale.account();
    if (!sale.id().minted()) {
      Key id = sale.id().key();
      String name = first ? sale.name() : "";
      bequests.add(new Bequest(account, false, sale.units(), sale.units(), 0, id, name));
    } else if (first && site.topology.stewardOf(account) == site.self) {
      bequests.add(Bequest.ofName(account, sale.name()));
    } else if (first) {
      names.add(account, sale.name());
    }
  }

  void onSaleElsewhere(Bought sale, boolean first) {
    bequests.add(new Bequest(sale.account(), false, 0, 0, sale.units(), first ? sale.name() : ""));
  }

  void onTally(int from, Tally tally) {
    long bought = tally.bought();
    long untallied = from == site.self ? 0 : -bought;
    bequests.add(
        new Bequest(tally.account(), false, bought, bought - tally.spent(), untallied, ""));
  }

  void onCredit(Key account, long units) {
    bequests.add(new Bequest(account, false, units, 0, 0, ""));
  }

  void restate(Key account, long purchased, long unspent) {
    bequests.add(new Bequest(account, true, purchased, unspent, 0, ""));
  }

  // As an heir.

  void onBequest(int from, Bequest bequest) {
    Row estate = table.findOrAdd(bequest.account());
    if (bequest.afresh()) {
      clear(estate);
      estate.set(UNTALLIED, 0);
      estate.set(NAMELESS, 0);
    }
    estate.add(NAMELESS, Math.max(0, bequest.purchased() - bequest.unspent()));
    estate.add(PURCHASED, bequest.purchased());
    estate.add(UNSPENT, bequest.unspent());
    estate.add(UNTALLIED, bequest.untallied());
    if (bequest.id() != null) {
      purchaseIds.remember(RequestId.own(bequest.id()), bequest.purchased(), from);
    }
    if (!bequest.name().isEmpty() && estate.get(NAMED) == 0) {
      estate.set(NAMED, 1);
      names.add(bequest.account(), bequest.name());
    }
  }

  void onVoided(Voided payment) {
    table.findOrAdd(payment.account()).add(UNSPENT, payment.units());
    redemptionIds.rememberVoided(payment);
  }

  void onSettled(Settled news) {
    if (news.holder() == site.self) {
      site.streams.outbox(news.steward(), Lane.BULK).settle(news.bulk());
      site.streams.outbox(news.steward(), Lane.URGENT).settle(news.urgent());
    } else {
      site.send(news.holder(), news);
    }
  }

  void onRestated(Restated news) {
    if (news.heir() == site.self) {
      restated |= news.firstStewards();
    }
  }

  /** The first stewards whose accounts have come to this site without their estates. */
  int lostBooks() {
    int whole = 1 << site.self | site.topology.foundedWithHeir(site.self) | restated;
    return site.topology.succeededBy(site.self) & ~whole;
  }

  /** What a lost steward's estate says is unspent, before any holder is counted. */
  long unspent(Key account) {
    return table.findOrBlank(account).get(UNSPENT);
  }

  /** Moves the estate of an account that this site now stewards into its book. */
  void inherit(Book book) {
    Row estate = table.findOrAdd(book.account);
    book.inherit(estate.get(PURCHASED), estate.get(UNSPENT));
    clear(estate);
  }

  void onHolding(int from, Holding holding) {
    Row estate = table.findOrAdd(holding.account());
    estate.add(UNTALLIED, -holding.bought());
    estate.add(SPENT_BY + from, holding.spent());
  }

  void onRecounted(Recounted payment) {
    table.findOrAdd(payment.account()).add(RECOUNTED, payment.units());
  }

  /**
   * The most that duplicates which no census can find may add to the tallies. One of their payments
   * is in the estate's sums, or was made by a site that was lost in the middle of the census.
   */
  long takeHiddenDuplicates(Key account) {
    Row estate = table.findOrBlank(account);
    long units = Math.min(estate.get(NAMELESS), estate.get(RECOUNTED));
    estate.set(RECOUNTED, 0);
    for (int holder = 0; holder < site.topology.size(); holder++) {
      units += site.topology.roster().isFenced(holder) ? estate.get(SPENT_BY + holder) : 0;
      estate.set(SPENT_BY + holder, 0);
    }
    return units;
  }

  /** Once every holding is counted, the sales that none has owned to were a lost site's. */
  void inheritLostSales(Book book) {
    Row estate = table.findOrBlank(book.account);
    long units = Math.max(0, estate.get(UNTALLIED));
    book.inherit(units, units);
    estate.set(UNTALLIED, 0);
  }

  private static void clear(Row estate) {
    estate.set(PURCHASED, 0);
    estate.set(UNSPENT, 0);
  }

  void save(Encoder out) {
    bequests.save(out.count(restated));
  }

  void load(Decoder in) {
    restated = (int) in.count();
    bequests.load(in);
  }
}
