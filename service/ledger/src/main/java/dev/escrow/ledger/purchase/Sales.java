package dev.escrow.ledger.purchase;

import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.feed.AccountNames;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.ids.PurchaseIds;
import dev.escrow.ledger.model.Message.Attest;
import dev.escrow.ledger.model.Message.BookCopy;
import dev.escrow.ledger.model.Message.Bought;
import dev.escrow.ledger.model.Message.Copy;
import dev.escrow.ledger.model.Message.Expiring;
import dev.escrow.ledger.model.Message.Heard;
import dev.escrow.ledger.model.Message.Sale;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Books;
import java.util.function.BooleanSupplier;

/**
 * Takes in what this site hears of any site's sales: the account's name, the seller's total, the
 * operator's credits and a caller's own ID. Every site keeps these, in case it outlives the seller
 * and the steward. The totals only grow, so the news may come twice, late and by any route.
 */
public final class Sales {
  private final LedgerContext site;
  private final Books books;
  private final AccountNames names;
  private final PurchaseIds ids;
  private final PurchaseList list;
  private final SaleCopies copies;
  private final Deferrals deferrals;
  private final BooleanSupplier isDrained;

  public Sales(
      LedgerContext site,
      Books books,
      AccountNames names,
      PurchaseIds ids,
      PurchaseList list,
      SaleCopies copies,
      Deferrals deferrals,
      BooleanSupplier isDrained) {
    this.isDrained = isDrained;
    this.site = site;
    this.books = books;
    this.names = names;
    this.ids = ids;
    this.list = list;
    this.copies = copies;
    this.deferrals = deferrals;
  }

  void onOwnSale(Sale sale) {
    learn(sale);
    copies.onOwnSale(sale);
  }

  /** The report ahead of it has booked the purchase. */
  public void onBought(int from, Bought bought) {
    names.learn(bought.account(), bought.name());
    if (from != site.self) {
      site.send(from, new Heard(bought.id()));
    }
  }

  /**
   * A witness passes the sale on to the steward and its heir. A minted sale stands in for this
   * site's {@link Copy}, and so it also goes to every member that is cut off.
   */
  public void onAttest(int from, Attest request) {
    Sale sale = request.sale();
    learn(sale);
    if (from == sale.seller()) {
      copies.keep(request);
    }
    int slot = site.topology.slotOf(sale.account());
    int sites = 1 << site.topology.stewardOfSlot(slot) | site.topology.heirsOf(1 << slot);
    if (sale.minted()) {
      sites |= site.view.cut();
    }
    for (int rest = sites & site.others() & ~(1 << sale.seller()); rest != 0; rest &= rest - 1) {
      deferrals.passOn(Integer.numberOfTrailingZeros(rest), sale);
    }
    int waiting = 1 << from | request.forwarders();
    if ((request.forwarders() >> site.self & 1) != 0) {
      site.streams.holdYes(from, sale.id());
      waiting = 1 << from;
    }
    for (; waiting != 0; waiting &= waiting - 1) {
      site.send(Integer.numberOfTrailingZeros(waiting), new Heard(sale.id()));
      site.streams.rush(Integer.numberOfTrailingZeros(waiting), 0);
    }
  }

  /** A drained site leaves only once its feed has ended. */
  public void onExpiring(Expiring purchase) {
    if (!isDrained.getAsBoolean() || site.upgrade.active() < ProtocolVersion.FOURTH) {
      site.feed.add(EventType.WITNESSED, purchase.label(), purchase.units());
    }
  }

  public void onCopy(int from, Copy copy) {
    Sale latest = copy.latest();
    if (from == latest.seller()) {
      copies.keep(copy);
    }
    for (Copy.Earlier each : copy.earlier()) {
      remember(Sale.ofId(latest.account(), each.id(), each.units(), latest.seller()));
    }
    learn(latest);
  }

  /** A steward takes a member's spending only from that member: see {@link Book#learn}. */
  public void onBookCopy(int from, BookCopy copy) {
    Book book = books.open(copy.account());
    boolean isSteward = site.topology.stewardOf(copy.account()) == site.self;
    for (int holder = 0; holder < copy.totals().size(); holder++) {
      if (!isSteward || site.topology.roster().isFenced(holder)) {
        book.learn(holder, copy.totals().get(holder));
      }
    }
    learnCredits(book, copy.credited());
    names.learn(copy.account(), copy.name());
  }

  public void learn(Sale sale) {
    Book book = books.open(sale.account());
    book.learnSold(sale.seller(), sale.sold());
    learnCredits(book, sale.credited());
    names.learn(sale.account(), sale.name());
    if (sale.kind() == Sale.Kind.OWN_ID) {
      remember(sale);
    }
  }

  private static void learnCredits(Book book, long total) {
    if (total > book.row.get(Book.CREDITED)) {
      book.row.set(Book.CREDITED, total);
    }
  }

  private void remember(Sale sale) {
    ids.remember(RequestId.own(sale.id()), sale.units(), sale.seller());
    list.add(sale);
  }
}
