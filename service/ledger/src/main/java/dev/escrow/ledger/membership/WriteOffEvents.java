package dev.escrow.ledger.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.WriteOffEventsState;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.steward.Books;
import java.util.List;

/**
 * Puts write-offs into the feed. A write-off follows from a book's totals, and no one entry makes
 * it. So once the {@link Losses} of a fence are final, this visits every book.
 */
public final class WriteOffEvents implements Component {
  private static final int BOOKS_PER_ENTRY = 2_000;

  /** The one column: how much of the account's write-off this site's feed has had. */
  private static final int LISTED = 0;

  private final LedgerContext site;
  private final Books books;
  private final Losses losses;
  private final Table table = new Table();
  private int fenced;
  private int unvisitedBooks;

  /** The slots that have just moved here, and whose write-offs their last steward has listed. */
  private int movedSlots;

  public WriteOffEvents(LedgerContext site, Books books, Losses losses) {
    this.site = site;
    this.books = books;
    this.losses = losses;
  }

  /** Notes a write-off that a migrated account's opening balance already leaves out. */
  public void importWriteOff(Key account, long units) {
    table.findOrAdd(account).set(LISTED, units);
  }

  @Override
  public void onReconfigured(Topology before) {
    int lost = site.topology.configuration().lost();
    int gained = site.topology.slotsOf(site.self) & site.topology.slotsChangedSince(before);
    if (lost != before.configuration().lost()) {
      movedSlots = 0;
    } else if (lost != 0 && gained != 0) {
      movedSlots |= gained;
      unvisitedBooks = books.table.size();
    }
  }

  /** Does an entry's share of the work. */
  public void advance() {
    if (!wantsTicks()) {
      return;
    }
    if (fenced != site.topology.roster().fenced()) {
      fenced = site.topology.roster().fenced();
      unvisitedBooks = books.table.size();
    }
    for (int end = Math.max(0, unvisitedBooks - BOOKS_PER_ENTRY); unvisitedBooks > end; ) {
      visit(books.table.key(--unvisitedBooks));
    }
    if (unvisitedBooks == 0) {
      movedSlots = 0;
    }
  }

  /** A refund can enlarge a write-off after its book has been visited. */
  public void onChanged(Key account) {
    if (losses.areFinal()) {
      visit(account);
    } else {
      unvisitedBooks = books.table.size();
    }
  }

  private void visit(Key account) {
    if (site.topology.stewardOf(account) != site.self) {
      return;
    }
    long more = books.read(account).lost() - table.findOrBlank(account).get(LISTED);
    if (more > 0) {
      table.findOrAdd(account).add(LISTED, more);
      if ((movedSlots >> site.topology.slotOf(account) & 1) == 0) {
        site.feed.add(EventType.WRITE_OFF, account, null, more, 0);
      }
    }
  }

  @Override
  public boolean wantsTicks() {
    return (unvisitedBooks > 0 || fenced != site.topology.roster().fenced()) && losses.areFinal();
  }

  @Override
  public List<Table> tables() {
    return List.of(table);
  }

  @Override
  public WriteOffEventsState save() {
    return WriteOffEventsState.newBuilder()
        .setFenced(fenced)
        .setMovedSlots(movedSlots)
        .setUnvisitedBooks(unvisitedBooks)
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = WriteOffEventsState.parseFrom(saved);
    fenced = state.getFenced();
    movedSlots = state.getMovedSlots();
    unvisitedBooks = state.getUnvisitedBooks();
  }
}
