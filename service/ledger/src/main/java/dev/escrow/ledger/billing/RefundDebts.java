package dev.escrow.ledger.billing;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.escrow.ledger.context.LazyBroadcast;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.ids.RefundList;
import dev.escrow.ledger.ids.RefundRecords;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.BindingRefund;
import dev.escrow.ledger.model.Message.BookCopy;
import dev.escrow.ledger.model.Message.ChargeRefunded;
import dev.escrow.ledger.model.Message.LostRefunds;
import dev.escrow.ledger.model.Message.Prolong;
import dev.escrow.ledger.model.Message.RefundCharge;
import dev.escrow.ledger.model.Message.RefundOwed;
import dev.escrow.ledger.model.Message.RefundedInAll;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RefundPart;
import dev.escrow.ledger.model.RefundParts;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Restatement;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Books;
import dev.escrow.ledger.steward.Voids;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Records which site owes each unit of every own ID's refund, whether or not it has paid.
 *
 * <p>A lost site's totals cannot say which refunds it had applied. So every member keeps this
 * record, and after a fence the units that only fenced sites owe take the place of what their
 * totals show. See journal/refunds-after-a-fence.md.
 *
 * <p>A minted ID has one payer and no voids, so for those the members keep only each payer's sum.
 */
public final class RefundDebts implements Component {
  // An account's row repeats these columns for each set of payers, and ends at an empty set.
  private static final int PAYERS = 0;
  private static final int UNITS = 1;
  private static final int COLUMNS = 2;

  private final LedgerContext site;
  private final Books books;
  private final RefundRecords records;
  private final RefundList list;
  private final LazyBroadcast broadcast;
  private final Table sums = new Table();

  /** By ID, the units of fenced sites' debt that a member's duplicate has taken over for now. */
  private final Table takenOver = new Table();

  public RefundDebts(LedgerContext site, Books books, RequestIds ids, LazyBroadcast broadcast) {
    this.site = site;
    this.books = books;
    records = ids.refundRecords;
    list = ids.refundList;
    this.broadcast = broadcast;
  }

  /** A statement of those parts, which must be sent to every member. */
  RefundOwed state(Key account, Key id, RefundParts parts) {
    return new RefundOwed(
        account, id, parts, site.self, broadcast.takeNumber(), broadcast.spread());
  }

  void tellAll(Key account, Key id, RefundParts parts) {
    if (!parts.equals(RefundParts.NONE)) {
      site.sendInBulk(site.topology.roster().members(), state(account, id, parts));
    }
  }

  public void onStatement(int from, RefundOwed owed) {
    take(from, owed, owed);
  }

  public void onRefundedInAll(int from, RefundedInAll news) {
    books.open(news.account()).learnRefunds(news.payer(), news.ofMintedIds(), news.ofOwnIds());
    var _ = sums.findOrAdd(news.account()); // So that the account is restated.
    if (news.ticket() != RefundCharge.NO_REPLY) {
      site.send(
          from, new ChargeRefunded(news.ticket(), 0, 0, /* isFull= */ false, RefundParts.NONE));
    }
  }

  /** Returns what was known of the ID before the order. */
  RefundParts onOrder(int from, RefundCharge order, boolean isBinding) {
    return take(from, order.owed(), messageOf(order.withoutReply(), isBinding));
  }

  static Message messageOf(RefundCharge order, boolean isBinding) {
    return isBinding ? new BindingRefund(order) : order;
  }

  /** All that any payers are known to owe, or to have paid, of the account's own IDs' refunds. */
  long recorded(Key account) {
    return sum(account, _ -> true);
  }

  /** A repeat that was passed on is not kept, or each reconfiguration would multiply the copies. */
  private RefundParts take(int from, RefundOwed owed, Message message) {
    boolean isFirstHand = from == owed.origin();
    RefundParts stored = isFirstHand ? null : records.get(owed.id());
    RefundParts before = enter(owed.account(), owed.id(), owed.parts(), isFirstHand);
    if (stored == null || !stored.equals(records.get(owed.id()))) {
      keep(owed, message);
    }
    return before;
  }

  /** A reply can overtake its sender's statement, and its caller may read the books at once. */
  void onReply(Key account, Key id, RefundParts parts) {
    enter(account, id, parts, /* isFirstHand= */ true);
  }

  /**
   * It precedes the {@link Message.Settled} by which the members would forget the earlier charge.
   */
  public void onMatch(Match match) {
    if (match.isLink() && site.upgrade.active() >= ProtocolVersion.SECOND) {
      site.sendInBulk(site.topology.roster().members(), prolongOf(match));
    } else if (match.earlier().kind() == ChargeRecord.Kind.IMPORTED
        && site.upgrade.active() >= ProtocolVersion.THIRD) {
      ChargeRecord later = match.later();
      tellAll(later.account(), later.id(), RefundParts.NONE.with(prolongOf(match).later()));
    }
  }

  /** Whether an imported charge has voided the first charge of a use that may still go on. */
  boolean beginsAtAnImport(Key account, Key id) {
    RefundParts early = inFirstWindow(account, id);
    return !early.all().isEmpty() && early.earliest().voided() > 0;
  }

  /** The parts of a use that may still go on, whose charges can duplicate an imported one. */
  RefundParts inFirstWindow(Key account, Key id) {
    RefundParts stored = records.get(id);
    long oldest = site.generations.forgotten(site.topology.slotOf(account)) + 1;
    return stored.between(stored.reachBackFrom(oldest), ChargeRecord.WINDOW);
  }

  /** Enters the link here, ahead of the message by which every member does. */
  public void link(Match match) {
    onProlong(prolongOf(match));
  }

  private static Prolong prolongOf(Match match) {
    ChargeRecord later = match.later();
    var duplicate = new RefundPart(later.payer(), later.generation(), Voids.unitsOf(match), 0);
    return new Prolong(match.earlier(), duplicate);
  }

  /** States the void with the whole use, which a site that has joined meanwhile lacks. */
  public void onFarMatch(Match match) {
    ChargeRecord later = match.later();
    RefundParts use = records.get(later.id()).ofUse(later.generation());
    tellAll(later.account(), later.id(), use.with(prolongOf(match).later()));
  }

  /**
   * Links the two charges in the ID's record. A void is ordinarily its payer's to state. But a
   * fenced payer states nothing, and a charge that far from the first would pass for a second use.
   */
  void onProlong(Prolong news) {
    ChargeRecord earlier = news.earlier();
    RefundPart later = news.later();
    // A smaller duplicate cannot void a third charge in full, so this one's units are remembered.
    long covered = earlier.units() > later.voided() ? earlier.units() : 0;
    var link =
        RefundParts.NONE.with(new RefundPart(earlier.payer(), earlier.generation(), 0, 0, covered));
    long first = records.get(earlier.id()).with(link).reachBackFrom(earlier.generation());
    long voided = later.generation() - first > ChargeRecord.WINDOW ? later.voided() : 0;
    link = link.with(new RefundPart(later.payer(), later.generation(), voided, 0));
    enter(earlier.account(), earlier.id(), link, /* isFirstHand= */ true);
  }

  private void keep(RefundOwed owed, Message message) {
    if (owed.origin() != site.self) {
      broadcast.keep(owed.origin(), message, owed.number());
      broadcast.onSpread(owed.origin(), owed.spread());
    }
  }

  /**
   * Merges the news into the ID's record, and returns that as it was. A forgotten use's part is
   * ignored, since it may repeat one whose record has gone.
   *
   * @param isFirstHand false for a lost site's news, whose event is in that site's own feed
   */
  private RefundParts enter(Key account, Key id, RefundParts news, boolean isFirstHand) {
    RefundParts stored = records.get(id);
    long oldest = site.generations.forgotten(site.topology.slotOf(account)) + 1;
    if (site.upgrade.active() >= ProtocolVersion.SECOND) {
      oldest = stored.with(news).reachBackFrom(oldest);
    }
    RefundParts before = stored.between(oldest, Long.MAX_VALUE);
    RefundParts after = before.with(news.between(oldest, Long.MAX_VALUE));
    if (after.equals(before)) {
      return before;
    }
    records.put(id, after);
    list.add(account, id, after);
    before.debts().forEach(debt -> add(account, debt.payers(), -debt.units()));
    after.debts().forEach(debt -> add(account, debt.payers(), debt.units()));
    if (speaksForFenced(account)) {
      long rise = after.owedBy(fenced()) - before.owedBy(fenced());
      if (rise != 0) {
        if (site.upgrade.active() < ProtocolVersion.THIRD) {
          addEvent(account, id, rise, isFirstHand);
        }
        tellSteward(account);
      }
    }
    return before;
  }

  /**
   * Units that go back to a fenced site with a duplicate's void have had their event already. From
   * the third version, the totals of a write-off's event take the place of this.
   */
  private void addEvent(Key account, Key id, long rise, boolean isFirstHand) {
    long before = takenOver.findOrBlank(id).get(0);
    if (rise < 0 || before > 0) {
      takenOver.findOrAdd(id).set(0, Math.max(0, before - rise));
    }
    if (rise > before && isFirstHand) {
      site.feed.add(EventType.REFUND, account, id, rise - before, 0);
    }
  }

  private void add(Key account, int payers, long units) {
    Table.Row row = sums.findOrAdd(account);
    int column = 0;
    while (row.get(column + PAYERS) != 0 && row.get(column + PAYERS) != payers) {
      column += COLUMNS;
    }
    row.set(column + PAYERS, payers);
    row.add(column + UNITS, units);
  }

  private long sum(Key account, IntPredicate ofPayers) {
    Table.Row row = sums.findOrBlank(account);
    long units = 0;
    for (int column = 0; row.get(column + PAYERS) != 0; column += COLUMNS) {
      units += ofPayers.test((int) row.get(column + PAYERS)) ? row.get(column + UNITS) : 0;
    }
    return units;
  }

  /**
   * A new site is sent the records that are still kept, and takes older refunds from the older
   * sites' totals. Those come with the accounts' names. They matter only once no older site is left
   * to speak for the fenced.
   */
  public void onBookCopy(BookCopy copy) {
    if (site.self < site.topology.founders() || copy.name().isEmpty()) {
      return;
    }
    for (int payer = 0; payer < Math.min(site.self, copy.totals().size()); payer++) {
      int bit = 1 << payer;
      long recorded = sum(copy.account(), payers -> (payers & bit) != 0);
      long missed = copy.totals().get(payer).ownIdRefunds() - recorded;
      if (missed > 0) {
        add(copy.account(), bit, missed);
      }
    }
  }

  /** A steward that has joined since the ID was refunded needs its record to decide a repeat. */
  public void onPoll(int steward, Message.Poll poll) {
    Key id = poll.id();
    if (id != null
        && steward != site.self
        && speaksForFenced(poll.account())
        && site.upgrade.active() >= ProtocolVersion.SECOND) {
      RefundParts parts = records.get(id);
      if (parts.highestAt(fenced()) > 0) {
        tellAll(poll.account(), id, parts);
      }
    }
  }

  boolean speaksForFenced(Key account) {
    return fenced() != 0 && site.topology.refundRecorderOf(account) == site.self;
  }

  /** A retired site has paid all that it owed, and its totals show that. */
  private int fenced() {
    return site.topology.configuration().lost();
  }

  private void tellSteward(Key account) {
    long units = sum(account, payers -> (payers & ~fenced()) == 0);
    site.send(site.topology.stewardOf(account), new LostRefunds(account, fenced(), units));
  }

  @Override
  public List<Restatement> restatements() {
    return List.of(Restatement.of(sums, this::restate));
  }

  /** A fenced site's totals may show a refund that has since turned out to be a member's. */
  private void restate(Key account) {
    for (int rest = site.requiresWitnesses() ? fenced() : 0; rest != 0; rest &= rest - 1) {
      int payer = Integer.numberOfTrailingZeros(rest);
      Book book = books.read(account);
      long minted = book.mintedRefunds(payer);
      long own = book.mostOwnIdRefunds(payer);
      if (minted + own > 0) {
        site.sendToAll(
            site.others(), new RefundedInAll(account, payer, minted, own, RefundCharge.NO_REPLY));
      }
    }
    if (speaksForFenced(account)) {
      tellSteward(account);
    }
  }

  @Override
  public List<Table> tables() {
    return List.of(sums, takenOver);
  }

  @Override
  public Empty save() {
    return Empty.getDefaultInstance();
  }

  @Override
  public void load(ByteString saved) {}
}
