package dev.escrow.ledger.holder;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Message.Recheck;
import dev.escrow.ledger.model.Message.Rechecked;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Books;
import dev.escrow.ledger.steward.Refusals;

/** What a site says to {@link Rechecks}, as a holder and as a steward. It changes nothing. */
public final class RecheckReplies {
  private final LedgerContext site;
  private final Holdings holdings;
  private final Books books;
  private final Refusals refusals;

  public RecheckReplies(LedgerContext site, Holdings holdings, Books books, Refusals refusals) {
    this.site = site;
    this.holdings = holdings;
    this.books = books;
    this.refusals = refusals;
  }

  public void onRecheck(int asker, Recheck recheck) {
    site.send(
        asker, new Rechecked(recheck.ticket(), recheck.items().stream().map(this::read).toList()));
    site.streams.rush(asker, 0);
  }

  /** A refund that is promised here is in no site's totals yet. */
  private Rechecked.Item read(Recheck.Item item) {
    long mark =
        site.partitioned() || holdings.promised(item.account()) > 0
            ? Rechecked.Item.UNSURE
            : markOf(holdings.totals(item.account()), item);
    int slot = site.topology.slotOf(item.account());
    if (site.topology.stewardOf(item.account()) != site.self) {
      return new Rechecked.Item(item.number(), mark, 0, 0);
    }
    Book book = books.read(item.account());
    long digest = 0;
    for (int rest = site.topology.roster().members(); rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      digest += Rechecked.Item.digestOf(member, markOf(book.totals(member), item));
    }
    boolean isBounded = site.reconfiguration.isComplete(slot) && site.comparisons.isRecovered(slot);
    long ceiling = isBounded ? book.ceiling() + refusals.doubtfulHolds(book) : Units.PLENTY;
    return new Rechecked.Item(item.number(), mark, digest, Math.max(0, ceiling));
  }

  private static long markOf(Totals totals, Recheck.Item item) {
    long credits = totals.sold() + totals.returned() + totals.refunded();
    return credits + (item.ownId() ? totals.position() : 0);
  }
}
