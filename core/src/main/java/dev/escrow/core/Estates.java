package dev.escrow.core;

import dev.escrow.core.Message.Bequest;
import dev.escrow.core.Message.Bequest.Totals;
import dev.escrow.core.Message.Copy;
import dev.escrow.core.Message.Holding;
import dev.escrow.core.Message.Recounted;
import dev.escrow.core.Message.Restated;
import dev.escrow.core.Message.Sale;
import dev.escrow.core.Message.Settled;
import dev.escrow.core.Message.Sold;
import dev.escrow.core.Message.Tally;
import dev.escrow.core.Message.Voided;
import dev.escrow.core.Table.Row;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * What a steward leaves with its heir, so that its books can be rebuilt if it is lost.
 *
 * <p>An account's estate is two sums, purchased and unspent, and the totals that each site is known
 * to have sold, spent and made void, which the sums include. A site's totals only grow and it never
 * gives them up, so news of them may come twice, late or never: a higher total adds its difference
 * to the sums, and a lower one nothing. Once every surviving holder has stated its own, the sums
 * are the book's purchases and its ceiling. Where a figure is in doubt, unspent errs upwards, in
 * the customer's favour. It never makes a right.
 *
 * <p>An operator's credits are one more such total. The sums leave it out, and count a write-off as
 * unspent only as far as it has not been credited.
 *
 * <p>A steward keeps the totals of its own accounts too. Their sums are only what is not in the
 * book. Every other site keeps the totals too, in case it outlives both steward and heir. It hears
 * of sales at once, and of the rest from the steward's {@link Sweep}.
 */
final class Estates {
  private static final int PURCHASED = 0;
  private static final int UNSPENT = 1;
  private static final int NAMED = 2;

  /** The sites that have stated a {@link Holding} since the book was last closed, a bit each. */
  private static final int COUNTED = 3;

  /** The spending in the estate's sums, whose IDs a census may be unable to find. */
  private static final int NAMELESS = 4;

  /** The payments that a census has turned up. */
  private static final int RECOUNTED = 5;

  /** At the steward, the sites that have not been sent the latest totals, a bit each. */
  private static final int UNTOLD = 6;

  /** From here on, three columns for each site. */
  private static final int TOTALS = 7;

  final Table table = new Table();

  /**
   * For this site's own accounts, what witnesses say that each holder has sold. The holder's own
   * news will bring the rights with it, so this counts only once the holder is fenced.
   */
  final Table attested = new Table();

  /** For each account that has had a credit, the highest total that this site has heard of. */
  final Table credits = new Table();

  final Bequests bequests;
  final OwnPayments ownPayments;
  final Deferrals deferrals;
  final Copies copies;

  private final Site site;
  private final RequestIds redemptionIds;
  private final RequestIds purchaseIds;
  private final Names names;
  private final Sweep sweep;

  /** The first stewards whose accounts' estates are whole here, though others were their heirs. */
  private int restated;

  Estates(
      Site site,
      RequestIds redemptionIds,
      RequestIds purchaseIds,
      Names names,
      Bequests bequests,
      OwnPayments ownPayments,
      Deferrals deferrals,
      Copies copies) {
    this.site = site;
    this.redemptionIds = redemptionIds;
    this.purchaseIds = purchaseIds;
    this.names = names;
    this.bequests = bequests;
    this.ownPayments = ownPayments;
    this.deferrals = deferrals;
    this.copies = copies;
    sweep = new Sweep(site, table);
  }

  private static int soldBy(int site) {
    return TOTALS + 3 * site;
  }

  private static int spentBy(int site) {
    return soldBy(site) + 1;
  }

  private static int voidedBy(int site) {
    return soldBy(site) + 2;
  }

  /** Takes in news of a site's totals, and returns how much more it has spent than was known. */
  private static long raise(Row estate, Totals totals) {
    long sold = raise(estate, soldBy(totals.site()), totals.sold());
    long spent = raise(estate, spentBy(totals.site()), totals.spent());
    estate.add(PURCHASED, sold);
    estate.add(UNSPENT, sold - spent + raise(estate, voidedBy(totals.site()), totals.voided()));
    return spent;
  }

  private static long raise(Row estate, int column, long total) {
    long more = Math.max(0, total - estate.get(column));
    if (more > 0) {
      estate.add(column, more);
    }
    return more;
  }

  private List<Totals> totalsIn(Row estate) {
    List<Totals> all = new ArrayList<>();
    for (int holder = 0; holder < site.topology.size(); holder++) {
      var totals =
          new Totals(
              holder,
              estate.get(soldBy(holder)),
              estate.get(spentBy(holder)),
              estate.get(voidedBy(holder)));
      if (totals.sold() > 0 || totals.spent() > 0 || totals.voided() > 0) {
        all.add(totals);
      }
    }
    return all;
  }

  /** Keeps the account's name, and tells whether it is new here. */
  private boolean name(Key account, Row estate, String name) {
    boolean isNew = !name.isEmpty() && estate.get(NAMED) == 0;
    if (isNew) {
      estate.set(NAMED, 1);
      names.add(account, name);
    }
    return isNew;
  }

  // As a seller.

  void onOwnSale(Sale sale) {
    copies.onOwnSale(sale);
    if (site.topology.stewardOf(sale.account()) != site.self) {
      name(sale.account(), table.findOrAdd(sale.account()), sale.name());
    } else if (!sale.minted()) {
      booked(sale.account(), sale.name(), sale.units(), new Totals(site.self, sale.sold(), 0));
    }
  }

  /**
   * After the heal the copies wait behind the cut's IDs. A holder's sale reaches the steward ahead
   * of those, and so must a steward's reach its heir, which then serves as the witness.
   */
  void onSoldAlone(Sale sale) {
    if (site.topology.stewardOf(sale.account()) == site.self) {
      bequests.add(new Message.Attest(sale, 0));
    }
  }

  // As a witness.

  /**
   * The sale waits at this site for as long as the steward or its heir is cut off. A minted one
   * stands in for this site's {@link Copy}, and so it waits for every member that is cut off.
   */
  void onAttest(Message.Attest request) {
    Sale sale = request.sale();
    int steward = site.topology.stewardOf(sale.account());
    int sites = 1 << site.self | 1 << steward | 1 << site.topology.heirOf(steward);
    if (sale.minted()) {
      sites |= site.view.cut() & site.topology.roster().members();
    }
    for (int rest = sites & ~(1 << sale.seller()); rest != 0; rest &= rest - 1) {
      deferrals.passOn(Integer.numberOfTrailingZeros(rest), sale);
    }
    int waiting = 1 << sale.seller() | request.forwarders();
    if ((request.forwarders() >> site.self & 1) != 0) {
      site.streams.holdYes(sale.seller(), sale.id());
      waiting = 1 << sale.seller();
    }
    for (; waiting != 0; waiting &= waiting - 1) {
      site.send(Integer.numberOfTrailingZeros(waiting), new Message.Heard(sale.id()));
      site.streams.rush(Integer.numberOfTrailingZeros(waiting), 0);
    }
  }

  // As a steward.

  void onSold(int from, Sold sale, String name) {
    var totals = new Totals(from, sale.sold(), 0);
    boolean named = booked(sale.account(), name, sale.units(), totals);
    if (from != site.self) {
      bequests.add(Bequest.ofTotals(sale.account(), totals, named ? name : ""));
    }
  }

  /** Notes a sale that the book has, and tells whether the account's name is new here. */
  private boolean booked(Key account, String name, long units, Totals totals) {
    Row estate = table.findOrAdd(account);
    raise(estate, totals);
    estate.add(PURCHASED, -units);
    estate.add(UNSPENT, -units);
    return name(account, estate, name);
  }

  /** The book hears of this spending by reports and charges, so the sums stay as they are. */
  void onTally(int from, Tally tally) {
    Row estate = table.findOrAdd(tally.account());
    raise(estate, spentBy(from), tally.spent());
    tellLater(estate);
    Bequest news = Bequest.ofTotals(tally.account(), new Totals(from, 0, tally.spent()), "");
    if (from == site.self) {
      ownPayments.add(news);
    } else {
      bequests.add(news);
    }
  }

  /** Counts a void payment, and returns all that this site has made void of the account. */
  long addVoided(Key account, long units) {
    Row estate = table.findOrAdd(account);
    estate.add(voidedBy(site.self), units);
    tellLater(estate);
    return estate.get(voidedBy(site.self));
  }

  /** The members that hear of the totals only from a sweep. */
  private int bystanders() {
    int heir = site.topology.heirOf(site.self);
    return heir == Topology.NOBODY
        ? 0
        : site.topology.roster().members() & ~(1 << site.self | 1 << heir);
  }

  private void tellLater(Row estate) {
    int sites = bystanders();
    if (sites != 0) {
      estate.set(UNTOLD, sites);
      sweep.schedule();
    }
  }

  /** Otherwise a fence of both steward and heir would write off all that they had ever spent. */
  void sweep() {
    sweep.advance(this::tellBystanders);
  }

  /**
   * A site that is not up waits for a later sweep, so that a cut leaves no backlog. Void payments
   * wait until the heir has been sent them, since until then a census would find them again.
   */
  private void tellBystanders(Key account) {
    Row estate = table.findOrBlank(account);
    int untold = (int) estate.get(UNTOLD);
    if (untold == 0) {
      return;
    }
    untold &= bystanders();
    boolean withVoids = tellTotals(untold & site.upSites(), account, "");
    estate.set(UNTOLD, withVoids ? untold & ~site.upSites() : untold);
    if (estate.get(UNTOLD) != 0) {
      sweep.schedule();
    }
  }

  /** Sites that have just joined were sent no copy of the account's earlier sales. */
  void introduce(Names.Name name, int newcomers) {
    if ((newcomers & bystanders()) != 0) {
      var _ = tellTotals(newcomers & bystanders(), name.account(), name.text());
    }
  }

  /**
   * Tells whether the void payments could be included. If not, neither is the spending, since that
   * counts a duplicate twice.
   */
  private boolean tellTotals(int sites, Key account, String name) {
    Row estate = table.findOrBlank(account);
    boolean withVoids = estate.get(voidedBy(site.self)) == 0 || bequests.isEmpty();
    List<Totals> totals =
        totalsIn(estate).stream()
            .map(each -> withVoids ? each : new Totals(each.site(), each.sold(), 0))
            .toList();
    var news = new Bequest(account, false, 0, 0, totals, credited(account), name);
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      site.streams.send(Integer.numberOfTrailingZeros(rest), Lane.BULK, news);
    }
    return withVoids;
  }

  long maxIdleMillis() {
    return sweep.maxIdleMillis();
  }

  void onOwnCredit(Sale credit) {
    noteCredit(credit.account(), credit.units());
    copies.onOwnCredit(credit);
  }

  long credited(Key account) {
    return credits.findOrBlank(account).get(0);
  }

  private void noteCredit(Key account, long total) {
    if (total > credited(account)) {
      credits.findOrAdd(account).set(0, total);
    }
  }

  void restate(Key account, long purchased, long unspent) {
    List<Totals> totals = totalsIn(table.findOrBlank(account));
    bequests.add(new Bequest(account, true, purchased, unspent, totals, credited(account), ""));
    if (!totals.isEmpty()) {
      tellLater(table.findOrAdd(account)); // A new site may lack the void payments.
    }
  }

  // As an heir, or as any site that may become one.

  void onCopy(int from, Copy copy) {
    int seller = copy.latest().seller();
    if (from == seller) {
      copies.keep(seller, copy);
      copies.keepOnly(seller, copy.unspread());
    }
    copy.earlier()
        .forEach(each -> purchaseIds.remember(RequestId.own(each.id()), each.units(), seller));
    note(copy.latest());
  }

  void onSale(int from, Sale sale) {
    if (from == sale.seller()) {
      copies.keep(from, sale);
    }
    note(sale);
  }

  private void note(Sale sale) {
    Row estate = table.findOrAdd(sale.account());
    if (sale.isCredit()) {
      noteCredit(sale.account(), sale.units());
      return;
    }
    if (site.topology.stewardOf(sale.account()) == site.self) {
      raise(attested.findOrAdd(sale.account()), sale.seller(), sale.sold());
    } else {
      raise(estate, new Totals(sale.seller(), sale.sold(), 0));
    }
    name(sale.account(), estate, sale.name());
    if (!sale.minted()) {
      purchaseIds.remember(RequestId.own(sale.id()), sale.units(), sale.seller());
    }
  }

  /**
   * A witness passes a sale on to the steward and its heir. If the account has gone on to a third
   * site, that one must be told what the lost sites are known to have sold, spent and credited.
   */
  void tellOfLostSales(Names.Name name) {
    Topology topology = site.topology;
    int steward = topology.stewardOf(name.account());
    int firstStewards = 1 << steward | topology.foundedWithHeir(steward);
    if (steward == site.self
        || (firstStewards >> topology.firstStewardOf(name.account()) & 1) != 0) {
      return;
    }
    List<Totals> ofLostSites =
        totalsIn(table.findOrBlank(name.account())).stream()
            .filter(totals -> topology.roster().isFenced(totals.site()))
            .toList();
    long credited = credited(name.account());
    site.streams.send(
        steward,
        Lane.BULK,
        new Bequest(name.account(), false, 0, 0, ofLostSites, credited, name.text()));
  }

  void onBequest(Bequest bequest) {
    Row estate = table.findOrAdd(bequest.account());
    if (bequest.afresh()) {
      restart(estate, bequest);
    } else {
      bequest.totals().forEach(totals -> estate.add(NAMELESS, raise(estate, totals)));
    }
    noteCredit(bequest.account(), bequest.credited());
    name(bequest.account(), estate, bequest.name());
  }

  /** News of a site's totals may have overtaken the restatement, and still counts. */
  private void restart(Row estate, Bequest restatement) {
    List<Totals> known = totalsIn(estate);
    known.forEach(totals -> setTotals(estate, new Totals(totals.site(), 0, 0)));
    restatement.totals().forEach(totals -> setTotals(estate, totals));
    estate.set(PURCHASED, restatement.purchased());
    estate.set(UNSPENT, restatement.unspent());
    known.forEach(totals -> raise(estate, totals));
    estate.set(NAMELESS, Math.max(0, estate.get(PURCHASED) - estate.get(UNSPENT)));
  }

  private static void setTotals(Row estate, Totals totals) {
    estate.set(soldBy(totals.site()), totals.sold());
    estate.set(spentBy(totals.site()), totals.spent());
    estate.set(voidedBy(totals.site()), totals.voided());
  }

  void onVoided(int steward, Voided payment) {
    raise(table.findOrAdd(payment.account()), new Totals(steward, 0, 0, payment.total()));
    redemptionIds.rememberVoidedBySteward(
        payment, site.clocks.latestAtTheirs(steward, payment.second()));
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

  /** What a lost steward's estate says is unspent, without the other members' totals. */
  long unspent(Key account) {
    Row estate = table.findOrBlank(account);
    int holders = site.topology.roster().members() & ~(1 << site.topology.stewardOf(account));
    return estate.get(UNSPENT)
        - totalsIn(estate).stream()
            .filter(totals -> (holders >> totals.site() & 1) != 0)
            .mapToLong(totals -> totals.sold() - totals.spent())
            .sum();
  }

  /** Moves the sums of an account that this site stewards into its book. */
  void inherit(Book book) {
    Row estate = table.findOrAdd(book.account);
    book.inherit(estate.get(PURCHASED), estate.get(UNSPENT));
    estate.set(PURCHASED, 0);
    estate.set(UNSPENT, 0);
  }

  /** The same, with the sales that fenced holders had told only to witnesses. */
  void inheritLostSales(Book book) {
    Row sold = attested.findOrBlank(book.account);
    for (int rest = site.topology.roster().fenced(); rest != 0; rest &= rest - 1) {
      int seller = Integer.numberOfTrailingZeros(rest);
      raise(table.findOrAdd(book.account), new Totals(seller, sold.get(seller), 0));
    }
    inherit(book);
  }

  void onHolding(Book book, int from, Holding holding) {
    Row estate = table.findOrAdd(holding.account());
    raise(estate, new Totals(from, holding.sold(), holding.spent()));
    estate.set(COUNTED, estate.get(COUNTED) | 1L << from);
    inherit(book);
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
    long lostMidway = estate.get(COUNTED) & site.topology.roster().fenced();
    estate.set(COUNTED, 0);
    for (; lostMidway != 0; lostMidway &= lostMidway - 1) {
      units += estate.get(spentBy(Long.numberOfTrailingZeros(lostMidway)));
    }
    return units;
  }

  void save(Encoder out) {
    bequests.save(out.count(restated));
    ownPayments.save(out);
    copies.save(out);
    sweep.save(out);
  }

  void load(Decoder in) {
    restated = (int) in.count();
    bequests.load(in);
    ownPayments.load(in);
    copies.load(in);
    sweep.load(in);
  }
}
