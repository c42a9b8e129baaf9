package dev.escrow.ledger.membership;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.feed.AccountNames;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Books;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this site's accounts have lost with fenced sites. Nobody can know how much of it those sites
 * spent, so it counts as redeemed, and comes back only as an operator's credit.
 *
 * <p>A write-off is not stored. It is {@link Book#lost}, which follows from the totals: what the
 * fenced sites sold, less their {@linkplain Recount recounted} spending and what the members have
 * had from them. A credit is one of the steward's sales, so it is written off in turn if it is lost
 * with that steward.
 */
public final class Losses {
  /** A page is read on the node's one thread, while callers wait. */
  private static final int PAGE_ACCOUNTS = 5_000;

  private final LedgerContext site;
  private final Holdings holdings;
  private final Books books;
  private final AccountNames names;
  private final Handover handover;
  private final Recount recount;

  public Losses(
      LedgerContext site,
      Holdings holdings,
      Books books,
      AccountNames names,
      Handover handover,
      Recount recount) {
    this.site = site;
    this.holdings = holdings;
    this.books = books;
    this.names = names;
    this.handover = handover;
    this.recount = recount;
  }

  /**
   * Whether the slot's books have all that any member or index knows of the fenced sites. Until
   * then a write-off may be too large or too small. From then on, it can only grow.
   */
  private boolean isFinal(int slot) {
    return site.reconfiguration.isComplete(slot)
        && handover.isReceived(slot)
        && site.comparisons.isRecovered(slot)
        && recount.isFinished(slot);
  }

  /** Whether the write-offs of all this site's accounts are final. */
  public boolean areFinal() {
    for (int rest = site.topology.slotsOf(site.self); rest != 0; rest &= rest - 1) {
      if (!isFinal(Integer.numberOfTrailingZeros(rest))) {
        return false;
      }
    }
    return true;
  }

  public long credited(Key account) {
    return books.read(account).row.get(Book.CREDITED);
  }

  public long addedBy(Request.Credit order) {
    return Math.max(0, order.totalUnits() - credited(order.account()));
  }

  /** Why the account's credits must not rise to this total, or null if they may. */
  public @Nullable No objectionTo(Request.Credit order) {
    int slot = site.topology.slotOf(order.account());
    Book book = books.read(order.account());
    if (site.topology.stewardOfSlot(slot) != site.self || !isFinal(slot)) {
      return No.UNDECIDED;
    }
    if (addedBy(order) > 0 && order.totalUnits() > book.lost()) {
      return No.NOT_WRITTEN_OFF;
    }
    if (addedBy(order) > 0 && mayLackCopies()) {
      return No.UNDECIDED;
    }
    return book.purchased() > Units.MAX - addedBy(order) ? No.ACCOUNT_FULL : null;
  }

  /** A lost site may have admitted a new one, and have copied its last charges only there. */
  private boolean mayLackCopies() {
    return site.listings.expectsANewSite() && site.upgrade.active() >= ProtocolVersion.SECOND;
  }

  public Loss.Page writtenOff(long from) {
    List<Loss> losses =
        namesFrom(from, site.self)
            .filter(name -> isFinal(site.topology.slotOf(name.account())))
            .map(
                name ->
                    new Loss(
                        name.text(), books.read(name.account()).lost(), credited(name.account())))
            .filter(loss -> loss.units() > 0)
            .toList();
    return new Loss.Page(losses, List.of(), next(from, names.size()));
  }

  /**
   * A steward knows what the holder has of its accounts. For the holder's own accounts, its heir
   * gives its totals, and every site takes off what it has had from it.
   */
  public Loss.Page lastHeldAt(int holder, long from) {
    List<Loss> losses =
        namesFrom(from, site.self)
            .map(
                name -> {
                  Book book = books.read(name.account());
                  return new Loss(
                      name.text(),
                      Math.min(book.out(holder) + book.inHolds(holder), book.remainder()),
                      0);
                })
            .filter(loss -> loss.units() > 0)
            .toList();
    Stream<Loss.Part> inTotals =
        namesFrom(from, holder)
            .filter(
                name ->
                    site.topology.heirsOf(1 << site.topology.slotOf(name.account()))
                        == 1 << site.self)
            .map(
                name ->
                    new Loss.Part(
                        name.account(),
                        name.text(),
                        books.read(name.account()).totals(holder).unspent()));
    Stream<Loss.Part> inTransfers =
        page(from, holdings.table.size())
            .mapToObj(row -> holdings.table.key((int) row))
            .filter(account -> site.topology.stewardOf(account) == holder)
            .map(account -> new Loss.Part(account, null, -holdings.netFrom(account, 1 << holder)));
    return new Loss.Page(
        losses,
        Stream.concat(inTotals, inTransfers).toList(),
        next(from, Math.max(names.size(), holdings.table.size())));
  }

  /** That steward's accounts among one page of the names. */
  private Stream<AccountNames.Name> namesFrom(long from, int steward) {
    return page(from, names.size())
        .mapToObj(names::get)
        .filter(name -> site.topology.stewardOf(name.account()) == steward);
  }

  private static LongStream page(long from, long size) {
    return LongStream.range(from, size).limit(PAGE_ACCOUNTS);
  }

  private static long next(long from, long size) {
    return size - from > PAGE_ACCOUNTS ? from + PAGE_ACCOUNTS : Loss.Page.END;
  }
}
