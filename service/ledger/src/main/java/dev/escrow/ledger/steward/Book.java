package dev.escrow.ledger.steward;

import static dev.escrow.base.Invariants.check;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Report;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.state.UnsettledColumns;
import dev.escrow.ledger.state.Widths;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A steward's record of one account, as {@link Placement} may see and change it.
 *
 * <p>The pool is rights that the steward holds. The rest follows from each site's {@link Totals},
 * which come late: the true balance is at most the ceiling, and a site holds at most what is out.
 *
 * <p>Every site has a book for every account, and most of those hold nothing but sales. So the
 * sites' other figures lie in a second, wide row, which a book gets only when it needs one.
 */
public final class Book {
  public static final int POOL = 0;
  public static final int BUYER = 1;
  static final int SETTLES_MILLIS = 2;
  public static final int INTRODUCED_AT = 3;
  private static final int RECALLING = 4;

  // These belong to Names, TotalsSweep and Losses.
  public static final int NAMED = 5;
  public static final int UNTOLD = 6;
  public static final int CREDITED = 7;

  /** 1 if the book has a wide row. It spares the others a search for one. */
  private static final int IS_WIDE = 8;

  /** From here on, one column for each site. */
  private static final int SOLD = 9;

  // The columns of the wide row, which are repeated for each site.
  private static final int OUT = 0;

  /** What the pool has lent the site, less what it has taken back. It may wrap round. */
  private static final int LENT = 1;

  private static final int SPENT = 2;
  private static final int RETURNED = 3;
  private static final int POSITION = 4;

  /** See {@link Report#fromFenced}. */
  private static final int FROM_FENCED = 5;

  private static final int IN_HOLDS = 6;
  private static final int DECLARED = 7;
  private static final int REFUNDED = 8;
  private static final int WITHDRAWN = 9;
  private static final int MINTED_REFUNDS = 10;
  private static final int PROMISED = 11;
  private static final int UNSETTLED = 12;

  private static final int COLUMNS_PER_SITE = UNSETTLED + UnsettledColumns.COLUMNS;

  static final Widths WIDE_ROW_WIDTHS =
      Widths.inGroupsOf(COLUMNS_PER_SITE)
          .with(Widths.UNITS, SPENT)
          .with(Widths.POSITION, POSITION)
          .withUnsettled(UNSETTLED);

  // The columns of the rare figures, which are repeated likewise.
  private static final int GRANTED = 0;

  /** See {@link #noteReplayed}. */
  private static final int REPLAYED_POSITION = 1;

  /** How many of the site's replies to {@link #stopCountingHolds} are on their way. */
  private static final int UNSEEN_STOPS = 2;

  private static final int RARE_COLUMNS_PER_SITE = 3;

  // The columns of the lost refunds.
  private static final int OWING_SITES = 0;
  private static final int OWED_UNITS = 1;

  // What a site has told its witnesses of its refunds. These two are repeated for each site.
  private static final int WITNESSED_MINTED = 2;
  private static final int WITNESSED_OWN = 3;

  public final Key account;
  public final Table.Row row;
  private final LedgerContext site;
  private final Books books;
  private Table.@Nullable Row wideRow;
  private long reserved;

  Book(LedgerContext site, Books books, Key account, Table.Row row) {
    this.site = site;
    this.books = books;
    this.account = account;
    this.row = row;
  }

  public int sites() {
    return site.topology.size();
  }

  /** The site that keeps this book, and whose requests the pool can serve at once. */
  public int steward() {
    return site.self;
  }

  /** The ledger's own clock. */
  public long nowMillis() {
    return site.nowMillis;
  }

  /** Where the latest purchase was made. */
  public int buyer() {
    return (int) row.get(BUYER);
  }

  /** From this time on the latest purchase may be spread: see {@link Settling}. */
  public long settlesMillis() {
    return row.get(SETTLES_MILLIS);
  }

  /** A copy of placement's notes, or null if it has written none lately. */
  public long @Nullable [] notes() {
    return books.notes.read(account);
  }

  public void writeNotes(long[] words) {
    books.notes.write(account, words);
  }

  /** Counts the account towards a site's {@link #sightings}, as each purchase is counted. */
  public void sighted(int holder) {
    books.notes.sighted(holder);
  }

  /** How many of all the steward's accounts have lately been seen at the site. */
  public long sightings(int holder) {
    return books.notes.sightings(holder);
  }

  /** Whether the protocol's version has {@linkplain #commonNote common notes}. */
  public boolean keepsCommonNotes() {
    return site.upgrade.active() >= ProtocolVersion.THIRD;
  }

  /** One of the few words that placement keeps on all of the steward's accounts. It starts as 0. */
  public long commonNote(int word) {
    return books.notes.common(word);
  }

  public void setCommonNote(int word, long value) {
    books.notes.setCommon(word, value);
  }

  /** Whether a site in reach has yet to answer a recall. */
  public boolean recalling() {
    return (row.get(RECALLING) & site.upSites()) != 0;
  }

  /** Whether a link has a queue, so that any move that can wait should. */
  public boolean congested() {
    return site.congestion.queued();
  }

  /** Whether the site may be lent rights. */
  public boolean takesLoans(int holder) {
    return site.topology.roster().has(holder) && !site.topology.isRetiring(holder);
  }

  public boolean reachable(int holder) {
    return (site.upSites() >> holder & 1) != 0;
  }

  /**
   * Whether some of the balance should lie at that site. The first version counts a drained site
   * too, and so recalls rights for it that it can never lend.
   */
  public boolean hasAShare(int holder) {
    return reachable(holder)
        && (takesLoans(holder)
            || holder == site.self
            || site.upgrade.active() < ProtocolVersion.SECOND);
  }

  /** The rights that may be lent: those in the pool that no waiting request needs. */
  public long pool() {
    return Math.max(0, row.get(POOL) - reserved);
  }

  /** What the site holds or is about to, outside holds, as far as the steward knows. */
  public long out(int holder) {
    return site.topology.roster().isFenced(holder) ? 0 : Math.max(0, get(OUT, holder));
  }

  /** Lends up to this many units from the pool. */
  public void lend(int holder, long units) {
    long lent = Math.min(units, pool());
    if (lent > 0 && takesLoans(holder)) {
      takeBack(holder, -lent);
      site.transfer(holder, new Message.Lend(account, lent), lent);
    }
  }

  /** Asks the site to return up to this many units to the pool. */
  public void recall(int holder, long units) {
    if (units > 0) {
      row.set(RECALLING, row.get(RECALLING) | 1L << holder);
      site.send(holder, new Message.Recall(account, units));
    }
  }

  void recalled(int holder, long units) {
    row.set(RECALLING, row.get(RECALLING) & ~(1L << holder));
    takeBack(holder, units);
  }

  void reserve(long units) {
    reserved = units;
  }

  /** Whether the rights in reach are more than the waiting requests need. */
  boolean hasRightsToPlace() {
    return within(site.upSites()) > reserved;
  }

  /** All of the account's rights, in the pool and at every site. */
  public long rights() {
    return within(~0);
  }

  /** The most that the pool and these sites could raise between them. */
  long within(int holders) {
    long units = row.get(POOL);
    for (int rest = holders & members(); rest != 0; rest &= rest - 1) {
      units += get(OUT, Integer.numberOfTrailingZeros(rest));
    }
    return units;
  }

  /** Moves rights from a site's column to the pool, or the other way if they are negative. */
  public void takeBack(int holder, long units) {
    setOut(holder, (site.topology.roster().isFenced(holder) ? 0 : get(OUT, holder)) - units);
    set(LENT, holder, get(LENT, holder) - units);
    row.add(POOL, units);
  }

  /**
   * Gives up rights from the pool for a grant. They are not out until their receiver reports that
   * it has kept them, since a pledge may take back whatever is out and has not arrived.
   */
  void grant(int asker, long units) {
    check(row.get(POOL) >= units, "the steward pays only what it has");
    row.add(POOL, -units);
    if (asker != site.self) {
      setRare(GRANTED, asker, getRare(GRANTED, asker) + units);
    }
  }

  /** Gives up all of the pool's rights, and returns how many. */
  public long emptyPool() {
    long units = row.get(POOL);
    grant(site.self, units);
    return units;
  }

  void setTransfers(int holder, Report report) {
    setOut(holder, report.totals().unspent() + report.received() + get(LENT, holder));
    set(FROM_FENCED, holder, report.fromFenced());
    set(IN_HOLDS, holder, report.reserved());
    set(PROMISED, holder, report.promised());
    set(
        DECLARED,
        holder,
        report.declared() > 0 && getRare(UNSEEN_STOPS, holder) == 0 ? report.declared() : 0);
  }

  /** Ignores what the site declares until it has {@linkplain #onStopSeen seen} this. */
  void stopCountingHolds(int holder) {
    set(DECLARED, holder, 0);
    setRare(UNSEEN_STOPS, holder, getRare(UNSEEN_STOPS, holder) + 1);
  }

  void onStopSeen(int holder) {
    setRare(UNSEEN_STOPS, holder, getRare(UNSEEN_STOPS, holder) - 1);
  }

  private void setOut(int holder, long units) {
    if (units < 0) {
      check(
          site.upgrade.active() >= ProtocolVersion.SECOND, "a site parts with no more than it had");
      books.doubts.add(account);
    }
    set(OUT, holder, units);
  }

  /** The members that, by their own word, have parted with more than they had. */
  int overdrawnAt() {
    return (int) sum(members(), at -> get(OUT, at) < 0 ? 1L << at : 0);
  }

  /** The latest that are known here. */
  public Totals totals(int holder) {
    return new Totals(
            sold(holder),
            get(SPENT, holder),
            get(RETURNED, holder),
            get(REFUNDED, holder),
            get(MINTED_REFUNDS, holder),
            get(WITHDRAWN, holder),
            get(POSITION, holder),
            books.unsettled.read(account, wideRow(), UNSETTLED + COLUMNS_PER_SITE * holder))
        .settledThrough(site.generations.settled(site.topology.slotOf(account)));
  }

  /**
   * Merges in a site's totals, and tells whether any rose. A steward must have a member's spending
   * only from that member's urgent lane, or a grant could count both as a claim and as spent.
   */
  public boolean learn(int holder, Totals news) {
    Totals before = totals(holder);
    Totals after = before.max(news);
    if (after.equals(before)) {
      return false;
    }
    if (after.spent() > before.spent() && site.topology.stewardOf(account) == site.self) {
      books.checked.onSpent(account, holder, before, after);
    }
    replace(holder, after);
    return true;
  }

  public void replace(int holder, Totals totals) {
    row.set(SOLD + holder, totals.sold());
    set(SPENT, holder, totals.spent());
    set(RETURNED, holder, totals.returned());
    set(REFUNDED, holder, totals.refunded());
    set(MINTED_REFUNDS, holder, totals.mintedRefunds());
    set(WITHDRAWN, holder, totals.withdrawn());
    set(POSITION, holder, totals.position());
    if (!totals.unsettled().isEmpty()) {
      row.set(IS_WIDE, 1);
    }
    books.unsettled.write(
        account, wideRow(), UNSETTLED + COLUMNS_PER_SITE * holder, totals.unsettled());
  }

  /** Merges in a site's sales alone. */
  public void learnSold(int seller, long sold) {
    if (sold > sold(seller)) {
      row.set(SOLD + seller, sold);
    }
  }

  /** The position of the site's last own-ID charge that is known here. */
  public long position(int holder) {
    return get(POSITION, holder);
  }

  /** What the members hold or are sending each other, by their latest totals. */
  public long remainder() {
    return poolsNetFromFenced()
        + sum(
            members(),
            at ->
                sold(at)
                    + get(REFUNDED, at)
                    + get(RETURNED, at)
                    - get(SPENT, at)
                    + get(FROM_FENCED, at));
  }

  /** The rights that were in the site's open holds at its latest report. */
  public long inHolds(int holder) {
    return get(IN_HOLDS, holder);
  }

  /**
   * The part of those that counts, since the site will tell no caller of their close before this
   * steward.
   */
  public long declared(int holder) {
    long units = get(DECLARED, holder);
    return units > 0 && getRare(REPLAYED_POSITION, holder) > position(holder) ? 0 : units;
  }

  /**
   * A caller is being shown this charge, which may be a capture whose stream has overtaken its
   * report. So its payer's holds do not count until its totals include it.
   */
  void noteReplayed(ChargeRecord charge) {
    int payer = charge.payer();
    if (charge.position() > Math.max(position(payer), getRare(REPLAYED_POSITION, payer))
        && charge.kind() != ChargeRecord.Kind.IMPORTED) {
      setRare(REPLAYED_POSITION, payer, charge.position());
    }
  }

  long inHoldsAt(int holders) {
    return sum(holders & members(), this::inHolds);
  }

  long declaredAt(int holders) {
    return sum(holders & members(), this::declared);
  }

  /** The members that have more in holds than they have declared, a bit each. */
  int undeclaredAt() {
    return (int) sum(members(), at -> inHolds(at) > declared(at) ? 1L << at : 0);
  }

  /** The remainder, less the members' declared holds. */
  public long available() {
    return remainder() - declaredAt(~0);
  }

  /**
   * What is available, and all that duplicates and promised refunds could add to it. Claims are yet
   * to be taken off.
   */
  public long ceiling() {
    return available() + unchecked(members()) + promised();
  }

  /** The most that acknowledged refunds may add to what the members have reported. */
  public long promised() {
    return sum(members(), this::promisedBy);
  }

  long promisedBy(int holder) {
    return get(PROMISED, holder);
  }

  /** The most that duplicates could bring back of the spending that these members have reported. */
  long unchecked(int holders) {
    return sum(holders & members(), this::uncheckedSpent)
        + books.voids.dueTo(holders & members(), account);
  }

  /**
   * The same for the duplicates that can be found while only these members are in reach. Another's
   * stream may have broken off in an earlier generation, and then nothing later is ever checked.
   */
  long uncheckedAmong(int members) {
    IntToLongFunction open =
        at ->
            get(SPENT, at)
                - books.checked.among(members, account, at, get(SPENT, at), position(at));
    return sum(members, open) + books.voids.dueTo(members, account);
  }

  private long uncheckedSpent(int at) {
    return get(SPENT, at) - checkedSpent(at);
  }

  public long checkedSpent(int holder) {
    return books.checked.of(account, holder, get(SPENT, holder), get(POSITION, holder));
  }

  /** Whether any member has reported the charge of an own ID. */
  boolean countsOwnIds() {
    return sum(members(), at -> Long.signum(get(POSITION, at))) > 0;
  }

  /** All that the sites are known to have sold or refunded. A refund counts as a new credit. */
  public long purchased() {
    return sales() + refunded();
  }

  /**
   * The most that this site may refund. It leaves room for all that sites can add unasked. Older
   * sites may have used the larger shares of a smaller cluster.
   */
  public long shareForRefunds(long pendingSales) {
    if (site.upgrade.active() < ProtocolVersion.SECOND) {
      return (Units.MAX - sales()) / sites();
    }
    // Each site sells a share under minted IDs, and the steward one more under own IDs.
    long unasked = (sites() + 1) * Units.FREE_SHARE + sites() * Units.BINDING_SHARE;
    long share = (Units.MAX - Math.max(sales() + pendingSales, unasked)) / sites();
    int older = site.self < site.topology.founders() ? 0 : (1 << site.self) - 1;
    return share - sum(older, at -> Math.max(0, mintedRefunds(at) + mostOwnIdRefunds(at) - share));
  }

  /** What a further sale must leave of the limit, so that no site's refunds exceed its share. */
  public long roomTaken() {
    long most = IntStream.range(0, sites()).mapToLong(at -> get(REFUNDED, at)).max().orElse(0);
    return Math.max(purchased(), Math.min(Units.MAX, sales() + sites() * most));
  }

  public long refunded() {
    return reportedRefunds() + unpaidRefunds() + unrecordedRefunds();
  }

  /** The part of that which fenced sites have paid or owe. */
  public long refundedByFenced() {
    return refunded() - sum(members(), at -> get(REFUNDED, at));
  }

  /** All that the site has refunded under minted IDs, by its totals or by its word to witnesses. */
  public long mintedRefunds(int payer) {
    return Math.max(get(MINTED_REFUNDS, payer), witnessed(WITNESSED_MINTED, payer));
  }

  /** The same for own IDs. It is only a bound, since voids take such refunds back. */
  public long mostOwnIdRefunds(int payer) {
    return Math.max(totals(payer).ownIdRefunds(), witnessed(WITNESSED_OWN, payer));
  }

  public void learnRefunds(int payer, long ofMintedIds, long ofOwnIds) {
    raiseWitnessed(WITNESSED_MINTED, payer, ofMintedIds);
    raiseWitnessed(WITNESSED_OWN, payer, ofOwnIds);
  }

  private long witnessed(int column, int payer) {
    return books.lostRefunds.findOrBlank(account).get(column + 2 * payer);
  }

  private void raiseWitnessed(int column, int payer, long units) {
    if (units > witnessed(column, payer)) {
      books.lostRefunds.findOrAdd(account).set(column + 2 * payer, units);
    }
  }

  /** The refunds of fenced sites' minted IDs that are later than their last known totals. */
  private long witnessedRefunds() {
    return sum(site.topology.roster().fenced(), at -> mintedRefunds(at) - get(MINTED_REFUNDS, at));
  }

  private long reportedRefunds() {
    return sum((1 << sites()) - 1, at -> get(REFUNDED, at)) + witnessedRefunds();
  }

  void setLostRefunds(int fenced, long units) {
    Table.Row owed = books.lostRefunds.findOrAdd(account);
    owed.set(OWING_SITES, fenced);
    owed.set(OWED_UNITS, units);
  }

  /**
   * What fenced sites owe of own IDs' refunds, less what their totals show them to have paid. It is
   * negative if they have refunded duplicates. It never takes the purchases past their limit.
   */
  private long unpaidRefunds() {
    if (site.topology.roster().fenced() == 0) {
      return 0;
    }
    Table.Row owed = books.lostRefunds.findOrBlank(account);
    long paid = sum((int) owed.get(OWING_SITES), at -> totals(at).ownIdRefunds());
    long room = Units.MAX - sum((1 << sites()) - 1, this::sold) - reportedRefunds();
    // Rights that a member has had from a refund show that it was made, even if its order is lost.
    return Math.clamp(owed.get(OWED_UNITS) - paid, Math.min(0, -lostByTotals()), Math.max(0, room));
  }

  /** Rights from lost sites that nothing else explains, as far as those told of refunds. */
  public long unrecordedRefunds() {
    int lost = site.topology.configuration().lost();
    long told = sum(lost, at -> mostOwnIdRefunds(at) - totals(at).ownIdRefunds());
    return told == 0 ? 0 : Math.max(0, Math.min(told, -lostByTotals()) - unpaidRefunds());
  }

  public long withdrawn() {
    return sum((1 << sites()) - 1, at -> get(WITHDRAWN, at));
  }

  /** All that the sites are known to have sold. */
  public long sales() {
    long units = forgottenSales();
    for (int seller = sites() - 1; seller >= 0; seller--) {
      units += sold(seller);
    }
    return units;
  }

  /** What fenced sites have passed on beyond their known sales. Its news was lost with them. */
  long forgottenSales() {
    int fenced = site.topology.roster().fenced();
    int slot = site.topology.slotOf(account);
    if (fenced == 0 || !site.reconfiguration.isComplete(slot)) {
      return 0;
    }
    long mayBeDuplicates = sum(fenced, at -> totals(at).unsettledUnits());
    return Math.max(0, -lost() - mayBeDuplicates);
  }

  /**
   * What the fenced sites took with them, once every member has restated. It is negative if they
   * passed on more than they are known to have had.
   */
  public long lost() {
    return lostByTotals() + unpaidRefunds() + unrecordedRefunds();
  }

  private long lostByTotals() {
    return sum(site.topology.roster().fenced(), at -> totals(at).unspent())
        + witnessedRefunds()
        - netFromFenced();
  }

  private long netFromFenced() {
    return poolsNetFromFenced() + sum(members(), at -> get(FROM_FENCED, at));
  }

  private long poolsNetFromFenced() {
    return poolsNetFrom(site.topology.roster().fenced());
  }

  /** What the pool has had from these sites, less what it has sent them. */
  public long poolsNetFrom(int sites) {
    return -sum(sites, at -> get(LENT, at) + getRare(GRANTED, at));
  }

  private int members() {
    return site.topology.roster().members();
  }

  private static long sum(int sites, IntToLongFunction figure) {
    long sum = 0;
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      sum += figure.applyAsLong(Integer.numberOfTrailingZeros(rest));
    }
    return sum;
  }

  private long sold(int seller) {
    return row.get(SOLD + seller);
  }

  private Table.Row wideRow() {
    if (wideRow == null) {
      if (row.get(IS_WIDE) == 0) {
        return Table.Blank.ZEROS;
      }
      wideRow = books.wideRows.findOrAdd(account);
    }
    return wideRow;
  }

  private long get(int column, int holder) {
    return wideRow().get(column + COLUMNS_PER_SITE * holder);
  }

  /** Writing even a zero would give the book a wide row. */
  private void set(int column, int holder, long value) {
    if (value != get(column, holder)) {
      row.set(IS_WIDE, 1);
      wideRow().set(column + COLUMNS_PER_SITE * holder, value);
    }
  }

  private long getRare(int column, int holder) {
    return books.rareFigures.findOrBlank(account).get(column + RARE_COLUMNS_PER_SITE * holder);
  }

  private void setRare(int column, int holder, long value) {
    books.rareFigures.findOrAdd(account).set(column + RARE_COLUMNS_PER_SITE * holder, value);
  }

  /** Has the totals of those sites only. */
  public Message.BookCopy copy(int ofSites, String name) {
    List<Totals> copied = new ArrayList<>();
    for (int holder = 0; holder < sites(); holder++) {
      copied.add((ofSites >> holder & 1) == 0 ? Totals.ZERO : totals(holder));
    }
    while (!copied.isEmpty() && copied.getLast().equals(Totals.ZERO)) {
      copied.removeLast();
    }
    return new Message.BookCopy(account, name, row.get(CREDITED), copied);
  }
}
