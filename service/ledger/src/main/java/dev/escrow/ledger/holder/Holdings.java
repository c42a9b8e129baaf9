package dev.escrow.ledger.holder;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.ledger.holder.HoldingColumns.BORROWED;
import static dev.escrow.ledger.holder.HoldingColumns.BOUGHT;
import static dev.escrow.ledger.holder.HoldingColumns.COUNTED_WITH_HOLDS;
import static dev.escrow.ledger.holder.HoldingColumns.DECLARED;
import static dev.escrow.ledger.holder.HoldingColumns.DEFERRED;
import static dev.escrow.ledger.holder.HoldingColumns.HELD;
import static dev.escrow.ledger.holder.HoldingColumns.INTRODUCED;
import static dev.escrow.ledger.holder.HoldingColumns.MINTED_REFUNDS;
import static dev.escrow.ledger.holder.HoldingColumns.MINTED_TOTAL;
import static dev.escrow.ledger.holder.HoldingColumns.OPEN_HOLDS;
import static dev.escrow.ledger.holder.HoldingColumns.POSITION;
import static dev.escrow.ledger.holder.HoldingColumns.PROMISED;
import static dev.escrow.ledger.holder.HoldingColumns.QUEUED;
import static dev.escrow.ledger.holder.HoldingColumns.REFUNDED;
import static dev.escrow.ledger.holder.HoldingColumns.REQUESTS;
import static dev.escrow.ledger.holder.HoldingColumns.RESERVED;
import static dev.escrow.ledger.holder.HoldingColumns.RETURNED;
import static dev.escrow.ledger.holder.HoldingColumns.SOLD;
import static dev.escrow.ledger.holder.HoldingColumns.SPENT;
import static dev.escrow.ledger.holder.HoldingColumns.SPENT_LATELY;
import static dev.escrow.ledger.holder.HoldingColumns.STEWARD;
import static dev.escrow.ledger.holder.HoldingColumns.UNREPORTED;
import static dev.escrow.ledger.holder.HoldingColumns.UNSETTLED;
import static dev.escrow.ledger.holder.HoldingColumns.WIDTHS;
import static dev.escrow.ledger.holder.HoldingColumns.WITHDRAWN;
import static dev.escrow.ledger.holder.HoldingColumns.has;
import static dev.escrow.ledger.holder.HoldingColumns.hasNews;
import static dev.escrow.ledger.holder.HoldingColumns.lower;
import static dev.escrow.ledger.holder.HoldingColumns.raise;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.LedgerImport;
import dev.escrow.ledger.channel.AccountAliases;
import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Sweep;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.ids.VoidEffect;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Borrow;
import dev.escrow.ledger.model.Message.Bought;
import dev.escrow.ledger.model.Message.Confirm;
import dev.escrow.ledger.model.Message.Expiring;
import dev.escrow.ledger.model.Message.Gift;
import dev.escrow.ledger.model.Message.Help;
import dev.escrow.ledger.model.Message.Lend;
import dev.escrow.ledger.model.Message.Offer;
import dev.escrow.ledger.model.Message.Recall;
import dev.escrow.ledger.model.Message.Release;
import dev.escrow.ledger.model.Message.Report;
import dev.escrow.ledger.model.Message.Return;
import dev.escrow.ledger.model.Message.UncountedSeen;
import dev.escrow.ledger.model.Message.VoidCharge;
import dev.escrow.ledger.model.Message.Voided;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Stock;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.HoldingsState;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Restatement;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.state.Table.Row;
import dev.escrow.ledger.state.UnsettledColumns;
import dev.escrow.ledger.steward.Books;
import dev.escrow.ledger.steward.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rights that this site holds, for every account. All safety rests here: a site spends only
 * what it holds, and gives rights up before it sends them.
 *
 * <p>Spending is reported lazily. A steward that has not heard thinks the balance larger than it
 * is, which costs a recall and never an answer.
 */
public final class Holdings implements Component, AccountAliases.Introductions {
  public final Table table = new Table(WIDTHS);
  public final Gifts gifts = new Gifts();
  public final ReportedTimes reportedTimes;
  final SpendingReports reports;

  private final StewardTransfers fromStewards = new StewardTransfers();

  private final UnsettledColumns unsettled = new UnsettledColumns();

  private final LedgerContext site;
  private final Placement placement;
  private final RequestIds ids;
  private final Books books;
  private final Deferrals deferrals;

  private final Pledges pledges = new Pledges();

  /** The accounts to which a hold has just given back rights that their stewards do not count. */
  private final List<Key> understated = new ArrayList<>();

  private final Sweep sweep;

  /** The slots that this site has stewarded and does not now, a bit each. */
  private int formerSlots;

  /** The accounts that have gained rights in this entry, if this site is retiring. */
  private final List<Key> gained = new ArrayList<>();

  public Holdings(
      LedgerContext site,
      Placement placement,
      RequestIds ids,
      Books books,
      Deferrals deferrals,
      LedgerStorage storage) {
    this.site = site;
    this.placement = placement;
    this.ids = ids;
    this.books = books;
    this.deferrals = deferrals;
    sweep = new Sweep(site, table);
    reportedTimes = new ReportedTimes(site);
    reports = new SpendingReports(site, storage, table);
  }

  /** The rights that can be spent, which leaves out those in holds. */
  public long held(Key account) {
    Row row = table.find(account);
    return row == null ? 0 : row.get(HELD);
  }

  public long reserved(Key account) {
    return table.findOrBlank(account).get(RESERVED);
  }

  public long openHolds(Key account) {
    return table.findOrBlank(account).get(OPEN_HOLDS);
  }

  /** The account's row, if it has one, ready to be changed. */
  private @Nullable Row find(Key account) {
    Row row = table.find(account);
    return row == null ? null : movedIfDue(account, row);
  }

  public Row open(Key account) {
    return movedIfDue(account, table.findOrAdd(account));
  }

  public long mintedTotal(Key account) {
    return table.findOrBlank(account).get(MINTED_TOTAL);
  }

  /** For a {@link LedgerImport}: these rights count as a loan from the present steward's pool. */
  public void importRights(Key account, long held, long mintedTotal) {
    Row row = importedRow(account);
    row.set(HELD, held);
    row.set(BORROWED, held);
    row.set(MINTED_TOTAL, mintedTotal);
  }

  /** For a {@link LedgerImport}: the totals that the steward's book has for this site already. */
  public void importTotals(Key account, Totals totals) {
    Row row = importedRow(account);
    row.set(SOLD, totals.sold());
    row.set(SPENT, totals.spent());
  }

  private Row importedRow(Key account) {
    Row row = table.findOrAdd(account);
    int steward = site.topology.stewardOf(account);
    if (stewardOf(account, row) != steward) {
      row.set(STEWARD, steward + 1L);
    }
    return row;
  }

  @Override
  public void introduce(int steward, Key account) {
    Row row = open(account);
    row.set(INTRODUCED, row.get(INTRODUCED) | bitOf(steward, account));
  }

  @Override
  public boolean isIntroduced(int steward, Key account) {
    return isIntroduced(account, table.findOrBlank(account), steward);
  }

  @Override
  public @Nullable Key introducedAs(int steward, int alias) {
    return table.withPrefix(alias, (account, row) -> isIntroduced(account, row, steward));
  }

  private boolean isIntroduced(Key account, Row row, int steward) {
    return (row.get(INTRODUCED) & bitOf(steward, account)) != 0;
  }

  /** The first steward has the lowest, so that the column is narrow. */
  private long bitOf(int steward, Key account) {
    return steward == site.topology.firstStewardOf(account) ? 1 : 2L << steward;
  }

  /** A new steward has lent nothing, and must hear of the holding before any other news of it. */
  private Row movedIfDue(Key account, Row row) {
    if (site.topology.configuration().hasFoundingStewards()) {
      return row;
    }
    int steward = site.topology.stewardOf(account);
    int last = stewardOf(account, row);
    if (last != steward) {
      fromStewards.addLoan(account, last, row.get(BORROWED));
      row.set(BORROWED, fromStewards.takeLoans(account, steward));
      row.set(STEWARD, steward + 1L);
      row.set(REQUESTS, 0); // The new steward could not tell which of the spending was theirs.
      raise(row, UNREPORTED);
      report(account, row);
      noteGiftsReported(account);
      lower(row, DEFERRED);
    }
    return row;
  }

  private int stewardOf(Key account, Row row) {
    return stewardOf(account, row.get(STEWARD));
  }

  /** The steward that a holding answers to, by that column of its row. */
  int stewardOf(Key account, long column) {
    return column == 0 ? site.topology.firstStewardOf(account) : (int) column - 1;
  }

  /** Charges the request if its units are all here. */
  boolean spend(Request.Redeem request) {
    Key account = request.account();
    Row row = find(account);
    if (row == null || row.get(HELD) < request.units()) {
      return false;
    }

    charge(row, request);
    row.add(SPENT_LATELY, request.units());
    row.add(REQUESTS, 1);
    if (noteSpending(account, row.get(HELD), row.get(SPENT_LATELY), row.get(REQUESTS))) {
      report(account, row);
    }
    queueUnlessReported(request, row);
    return true;
  }

  /** Follows a charge that has left the row so, and tells whether to report it at once. */
  boolean noteSpending(Key account, long held, long spentLately, long requests) {
    site.leaveTrace();
    sweep.schedule();
    return placement.worthReporting(held, spentLately, requests)
        && site.view.up(site.topology.stewardOf(account));
  }

  /** A steward's report goes no further than its own book while its heir is out of reach. */
  private void queueUnlessReported(Request.Redeem charge, Row row) {
    if (!charge.isHold()
        && (hasNews(row) || !reports.canLeave(site.topology.slotOf(charge.account())))) {
      reportSoon(charge, row);
    }
  }

  private void reportSoon(Request.Redeem charge, Row row) {
    if (reports.areNeededFor(charge.id().minted())) {
      queue(charge.account(), row);
    }
  }

  private void queueIfItHasNews(Key account) {
    if (hasNews(table.findOrBlank(account))) {
      queue(account, open(account));
    }
  }

  void queue(Key account, Row row) {
    if (!has(row, QUEUED)) {
      raise(row, QUEUED);
      reports.add(account);
    }
  }

  private void reportQueued(Key account) {
    Row row = open(account);
    lower(row, QUEUED);
    // A report that tells the steward's own book of no more spending does not go on to its heir.
    if (site.topology.stewardOf(account) == site.self
        && books.read(account).totals(site.self).spent() == row.get(SPENT)) {
      books.copyOwnTotalsToHeir(account);
    }
    report(account, row);
  }

  private void charge(Row row, Request.Redeem request) {
    if (!request.isHold()) {
      ids.held.tellHold(request.account(), request.id(), request.units());
    }
    pay(row, request);
    if (!request.isHold()) {
      EventType type = request.withdrawal() ? EventType.WITHDRAWAL : EventType.REDEMPTION;
      site.feed.add(type, request.id().label(), request.units());
    }
  }

  /** The same without an event, which a capture gets only when its close may be shown. */
  private void pay(Row row, Request.Redeem request) {
    row.add(HELD, -request.units());
    long position = ids.charge(request);
    if (position != Position.START) {
      addUnsettled(request.account(), row, request.units(), position);
      row.set(POSITION, position);
    }
    if (request.isHold()) {
      row.add(RESERVED, request.units());
      row.add(OPEN_HOLDS, 1);
    } else {
      if (row.get(SPENT) == 0) {
        site.feed.learnName(request.account(), request.id().label());
      }
      row.add(SPENT, request.units());
    }
    if (request.withdrawal() && !request.isHold()) {
      row.add(WITHDRAWN, request.units());
    }
  }

  /** Whether closing a hold of so many units would leave less reserved than the steward counts. */
  public boolean isDeclared(Key account, long units) {
    Row row = table.findOrBlank(account);
    return row.get(RESERVED) - units < row.get(DECLARED);
  }

  /**
   * Whether units that are freed here must be {@linkplain #announce announced}. A steward at this
   * site hears of them in the same entry. One that is cut off refuses nothing until it has caught
   * up.
   */
  public boolean mustAnnounce(Key account) {
    int steward = site.topology.stewardOf(account);
    return steward != site.self && !deferrals.applyTo(steward);
  }

  /**
   * Reports freed rights, asks for a {@code Heard} with that key, and sends the rights after the
   * report. If they were spent here first, that would show a caller that they had been freed.
   */
  private void announce(Key account, Key announcement, long freed) {
    int steward = site.topology.stewardOf(account);
    site.noteGivenBack(account, freed);
    site.send(steward, takeReport(account, open(account), announcement));
    if (freed > 0) {
      site.transfer(steward, new Offer(account, debitForPool(account, freed), 0), freed);
    }
  }

  /** Frees a hold's rights, and spends some of them on its capture if there is one. */
  public void closeHold(Key account, long units, Request.@Nullable Redeem capture) {
    Row row = open(account);
    boolean wasDeclared = isDeclared(account, units);
    long freed = unreserve(account, row, units, capture);
    if (wasDeclared && !defer(account)) {
      site.noteGivenBack(account, freed);
      report(account, row);
    } else if (row.get(SPENT_LATELY) < 0 && !defer(account)) {
      site.noteGivenBack(account, Math.min(freed, -row.get(SPENT_LATELY)));
      understated.add(account);
    }
  }

  /** The same, but the freed rights are announced under the hold's key. */
  public void announceClose(Key account, Key hold, long units, Request.@Nullable Redeem capture) {
    announce(account, hold, unreserve(account, open(account), units, capture));
  }

  /** Returns the rights that are left over. */
  private long unreserve(Key account, Row row, long units, Request.@Nullable Redeem capture) {
    check(row.get(RESERVED) >= units, "a hold frees only what was reserved");
    if (has(row, COUNTED_WITH_HOLDS)) {
      lower(row, COUNTED_WITH_HOLDS);
      site.noteGivenBack(account, row.get(RESERVED)); // This covers the other open holds too.
    }
    row.add(RESERVED, -units);
    row.add(OPEN_HOLDS, -1);
    gain(account, row, units);
    row.set(DECLARED, Math.min(row.get(DECLARED), row.get(RESERVED)));
    if (capture != null) {
      pay(row, capture);
      reportSoon(capture, row);
    }
    long freed = units - (capture == null ? 0 : capture.units());
    row.add(SPENT_LATELY, -freed);
    raise(row, UNREPORTED);
    site.leaveTrace();
    sweep.schedule();
    return freed;
  }

  /**
   * Takes back what has been declared, so that closes need not wait for the steward.
   *
   * @param mayBeOutdated whether a later grant may have been taken, which the steward counts
   */
  public void onHoldsUncounted(int from, Key account, boolean mayBeOutdated) {
    Row row = open(account);
    site.send(from, new UncountedSeen(account));
    if (from == site.topology.stewardOf(account) && !mayBeOutdated) {
      row.set(DECLARED, 0);
    } else {
      raise(row, UNREPORTED);
      report(account, row);
    }
  }

  /** Lets the steward count what is reserved here, from the next report on. */
  private static void declare(Row row) {
    if (row.get(DECLARED) < row.get(RESERVED)) {
      row.set(DECLARED, row.get(RESERVED));
      raise(row, UNREPORTED);
    }
  }

  /**
   * A steward recalls only what it knows a site to hold, so more than that is reported at once. If
   * a request waits for the account, those rights go along, which saves their recall.
   */
  public void reportFreed(Predicate<Key> isWanted) {
    for (Key account : understated) {
      long uncounted = -table.findOrBlank(account).get(SPENT_LATELY);
      if (uncounted > 0) {
        report(account);
        if (isWanted.test(account) && site.topology.stewardOf(account) != site.self) {
          offerBought(account, uncounted);
        }
      }
    }
    understated.clear();
  }

  /** Only the account's first charge in a generation has to move the earlier figures. */
  void addUnsettled(Key account, Row row, long units, long position) {
    if (row.get(UNSETTLED) == 0) {
      row.set(UNSETTLED, 1);
      row.set(UNSETTLED + UnsettledColumns.LATEST, units);
    } else if (Position.generation(row.get(POSITION)) == Position.generation(position)) {
      row.add(UNSETTLED + UnsettledColumns.LATEST, units);
    } else {
      Totals after = totalsIn(account, row).plusCharges(units, position);
      unsettled.write(account, row, UNSETTLED, after.unsettled());
    }
  }

  /**
   * Charges a request to its grant. The confirmation and the new totals take effect together, so
   * that the grant never counts both as a claim and as spent.
   */
  void take(int granter, Request.Redeem request, Confirm confirm) {
    Key account = request.account();
    Row row = open(account);
    report(account, row); // Placement has counted this request, and must not mix it with others.
    addGrant(granter, account, request.units());
    charge(row, request);
    if (request.isHold()) {
      declare(row); // The steward may be counting its grant.
    }
    if (granter == site.topology.stewardOf(account)) {
      site.streams.sendTogether(granter, List.of(takeReport(account, row), confirm));
    } else {
      report(account, row);
    }
    queueUnlessReported(request, row);
  }

  /** Keeps the rights of a grant whose request no longer needs them. */
  void receive(int granter, Key account, long units) {
    addGrant(granter, account, units);
    site.noteGivenBack(account, units);
    report(account);
  }

  private void addGrant(int granter, Key account, long units) {
    credit(account, units);
    if (granter != site.self) {
      fromStewards.addGrant(account, granter, units);
    }
  }

  /** Whether this site has given the account's slot away, and may still have a pool for it. */
  private boolean isFormerStewardOf(Key account) {
    return formerSlots != 0 && (formerSlots >> site.topology.slotOf(account) & 1) != 0;
  }

  /**
   * A former steward grants its pool to its own holder, from which the new steward can recall it.
   * The result says whether there were any such rights.
   */
  public boolean takeFormerPool(Key account) {
    long units = isFormerStewardOf(account) ? books.read(account).emptyPool() : 0;
    if (units > 0) {
      receive(site.self, account, units);
    }
    return units > 0;
  }

  /** Takes back whatever part of a duplicate has not come back before, and returns that. */
  public long onVoid(int steward, VoidCharge order) {
    ChargeRecord charge = order.charge();
    VoidEffect effect = ids.applyVoid(order);
    long units = effect.freed();
    if (effect.units() > 0) {
      credit(charge.account(), units);
      Row row = open(charge.account());
      Totals after =
          totalsIn(charge.account(), row).plusReturned(effect.units(), charge.generation());
      row.set(RETURNED, after.returned());
      row.add(REFUNDED, -effect.refunded());
      row.add(WITHDRAWN, -effect.withdrawn());
      unsettled.write(charge.account(), row, UNSETTLED, after.unsettled());
      site.observer.returned(charge, units);
      site.feed.add(
          EventType.DUPLICATE, charge.account(), charge.id(), effect.units(), effect.refunded());
      site.noteGivenBack(charge.account(), units);
    }
    report(charge.account());
    boolean reclassifies = effect.refunded() + effect.withdrawn() > 0;
    site.send(
        steward,
        new Voided(charge.account(), charge.position(), order.upTo(), units, reclassifies));
    return units;
  }

  /** Refunds count as purchases, so the sites share what the account may still buy. */
  public long roomForRefunds(Key account, long pendingSales) {
    long share = books.read(account).shareForRefunds(pendingSales);
    if (site.upgrade.active() >= ProtocolVersion.THIRD) {
      share = Math.min(share, Units.SITE_SHARE / 2);
    }
    return Math.max(0, share - table.findOrBlank(account).get(REFUNDED));
  }

  /** Takes the rights of a refund, and returns whether they have been announced under that key. */
  public boolean onRefund(Key account, RequestId id, Key announcement, long units) {
    credit(account, units);
    open(account).add(REFUNDED, units);
    open(account).add(MINTED_REFUNDS, id.minted() ? units : 0);
    site.feed.add(EventType.REFUND, account, id.key(), units, 0);
    site.leaveTrace();
    if (mustAnnounce(account)) {
      announce(account, announcement, units);
      return true;
    }
    site.noteGivenBack(account, units);
    if (!defer(account)) {
      report(account);
    }
    return false;
  }

  public void setPromised(Key account, long units) {
    Row row = open(account);
    if (row.get(PROMISED) != units) {
      row.set(PROMISED, units);
      raise(row, UNREPORTED);
      if (!defer(account)) {
        report(account, row);
      }
    }
  }

  long promised(Key account) {
    return table.findOrBlank(account).get(PROMISED);
  }

  public Totals totals(Key account) {
    return totalsIn(account, table.findOrBlank(account));
  }

  private Totals totalsIn(Key account, Row row) {
    return new Totals(
            row.get(SOLD),
            row.get(SPENT),
            row.get(RETURNED),
            row.get(REFUNDED),
            row.get(MINTED_REFUNDS),
            row.get(WITHDRAWN),
            row.get(POSITION),
            unsettled.read(account, row, UNSETTLED))
        .settledThrough(site.generations.settled(site.topology.slotOf(account)));
  }

  /**
   * What this holder has had from those other sites, less what it has sent them. That includes the
   * transfers of a former pool.
   */
  public long netFrom(Key account, int sites) {
    long net = 0;
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      int other = Integer.numberOfTrailingZeros(rest);
      Row row = table.findOrBlank(account);
      net += other == stewardOf(account, row) ? row.get(BORROWED) : 0;
      net += fromStewards.netFrom(account, other) + gifts.netFrom(account, other);
    }
    return sites != 0 && isFormerStewardOf(account)
        ? net + books.read(account).poolsNetFrom(sites)
        : net;
  }

  /**
   * A fence writes off the spending that only lost sites knew of. So all spending is reported
   * sooner or later, however little it is.
   */
  public void sweep() {
    reports.advance(this::queueIfItHasNews, this::reportQueued);
    sweep.advance(this::reportIfInReach);
  }

  private void reportIfInReach(Key account) {
    if (!hasNews(table.findOrBlank(account))) {
      return;
    }
    if (site.stewardReach(account) == Reach.UP) {
      report(account);
    } else {
      sweep.schedule(); // In a long cut, each sweep would add to the urgent lane's backlog.
    }
  }

  public long maxIdleMillis() {
    return Math.min(sweep.maxIdleMillis(), reports.maxIdleMillis());
  }

  /** Brings the steward's book up to date with everything that this site has done. */
  public void report(Key account) {
    Row row = find(account);
    if (row != null) {
      report(account, row);
    }
  }

  /** The same for a request that may have to be refused, for which the holds here must count. */
  public void reportAwaited(Key account) {
    Row row = find(account);
    if (row != null) {
      declare(row);
      reportPolled(account);
    }
  }

  /** The same for a caller who waits, and so needs the account's charges compared soon too. */
  public void reportPolled(Key account) {
    Row row = find(account);
    if (row != null) {
      report(account, row);
      site.chargeStreams.markAwaited(site.topology.slotOf(account), row.get(POSITION));
    }
  }

  @Override
  public List<Restatement> restatements() {
    Restatement holdings = Restatement.of(table, this::restate);
    return List.of(
        holdings,
        formerSlots == 0 ? Restatement.NONE : Restatement.of(books.table, this::restatePool));
  }

  private void restatePool(Key account) {
    if (!takeFormerPool(account)
        && isFormerStewardOf(account)
        && netFrom(account, site.topology.roster().fenced()) != 0) {
      raise(open(account), UNREPORTED);
      report(account);
    }
  }

  /** Reports whatever a fence has changed: the account's steward, or its transfers that count. */
  private void restate(Key account) {
    Row row = table.findOrBlank(account);
    int fenced = site.topology.roster().fenced();
    for (int rest = fenced; rest != 0; rest &= rest - 1) {
      if (netFrom(account, Integer.lowestOneBit(rest)) != 0) {
        raise(row, UNREPORTED);
      }
    }
    report(account);
  }

  void report(Key account, Row row) {
    if (hasNews(row)) {
      site.send(site.topology.stewardOf(account), takeReport(account, row));
    }
  }

  private Report takeReport(Key account, Row row) {
    return takeReport(account, row, null);
  }

  private Report takeReport(Key account, Row row, @Nullable Key announcement) {
    Totals totals = totalsIn(account, row);
    var report =
        new Report(
            account,
            totals,
            row.get(HELD) - row.get(BORROWED) - totals.unspent(),
            netFrom(account, site.topology.roster().fenced()),
            row.get(REQUESTS),
            has(row, BOUGHT),
            row.get(RESERVED),
            row.get(DECLARED),
            row.get(PROMISED),
            announcement);
    row.set(SPENT_LATELY, 0);
    row.set(REQUESTS, 0);
    lower(row, UNREPORTED | BOUGHT);
    return report;
  }

  /** Leaves the account's news until after the cut, if its steward is cut off. */
  private boolean defer(Key account) {
    if (!deferrals.applyTo(site.topology.stewardOf(account))) {
      return false;
    }
    Row row = open(account);
    if (!has(row, DEFERRED)) {
      raise(row, DEFERRED);
      deferrals.addHolding(account);
    }
    return true;
  }

  public void reportDeferred(Key account) {
    lower(open(account), DEFERRED);
    report(account);
    noteGiftsReported(account);
  }

  private void noteGiftsReported(Key account) {
    if (gifts.received(account, site.topology.size()) != 0) {
      int steward = site.topology.stewardOf(account);
      gifts.reportedBy(account, steward == site.self ? 0 : site.streams.urgentEnd(steward));
    }
  }

  /** Counts a sale, and returns all that this site has sold to the account. */
  public long addSold(Key account, long units) {
    Row row = open(account);
    row.add(SOLD, units);
    return row.get(SOLD);
  }

  /** Takes the rights of a sale that this site has counted as the account's steward. */
  public void addToPool(Key account, long units, int madeAt) {
    books.addToPool(account, units, open(account).get(SOLD), madeAt);
    report(account);
  }

  /**
   * Takes the rights of a minted purchase, and returns whether the steward has been told. This
   * site's first sale to an account is never deferred, since it brings the account's name.
   */
  public boolean onBought(Bought bought, @Nullable Expiring expiring) {
    Key account = bought.account();
    credit(account, bought.units());
    open(account).add(MINTED_TOTAL, bought.units());
    raise(open(account), BOUGHT);
    if (bought.sold() > bought.units() && defer(account)) {
      return false;
    }
    if (expiring != null && site.topology.stewardOf(account) != site.self) {
      site.send(site.topology.stewardOf(account), expiring);
    }
    site.streams.sendTogether(
        site.topology.stewardOf(account), List.of(takeReport(account, open(account)), bought));
    return true;
  }

  /** Adds rights that the steward does not know to be here. */
  private void credit(Key account, long units) {
    Row row = open(account);
    gain(account, row, units);
    raise(row, UNREPORTED);
  }

  private void gain(Key account, Row row, long units) {
    row.add(HELD, units);
    if (site.topology.isRetiring(site.self)) {
      gained.add(account);
    }
  }

  /** Sends the steward all of the account's news and free rights. */
  public void handBack(Key account) {
    long units = debitForPool(account, Long.MAX_VALUE);
    report(account);
    if (units > 0) {
      site.transfer(site.topology.stewardOf(account), new Offer(account, units, 0), units);
    }
  }

  /** Hands back what a retiring site has gained since the last call, and tells if there was any. */
  public boolean handBackGains() {
    boolean any = !gained.isEmpty();
    gained.forEach(this::handBack);
    gained.clear();
    return any;
  }

  /** No more loans will come from a fenced steward, and no release. */
  @Override
  public void onReconfigured(Topology before) {
    pledges.dropThoseTo(site.topology.roster().fenced());
    reportedTimes.onReconfigured(before);
    formerSlots = (formerSlots | before.slotsOf(site.self)) & ~site.topology.slotsOf(site.self);
  }

  /** A loan that a move has overtaken is news to the account's new steward. */
  public void onLend(int lender, Lend loan) {
    Key account = loan.account();
    long units = pledges.payFrom(lender, account, loan.units());
    Row row = open(account);
    gain(account, row, units);
    if (lender == site.topology.stewardOf(account)) {
      row.set(BORROWED, row.get(BORROWED) + units);
    } else {
      fromStewards.addLoan(account, lender, units);
      raise(row, UNREPORTED);
      report(account, row);
    }
  }

  /** A recall that a move has overtaken is answered with no rights. */
  public void onRecall(int steward, Recall recall) {
    boolean isCurrent = steward == site.topology.stewardOf(recall.account());
    long units = isCurrent ? debitForPool(recall.account(), recall.units()) : 0;
    if (units < recall.units()) {
      reportAwaited(recall.account());
    } else {
      report(recall.account());
    }
    site.transfer(steward, new Return(recall.account(), units, recall.units()), units);
  }

  /**
   * A loan may be on its way here, and waiting for it to arrive and go back would add a fourth hop
   * to the asker's wait. So what cannot be given now is pledged.
   */
  public void onHelp(int asker, Help help) {
    Key account = help.account();
    int steward = site.topology.stewardOf(account);
    if (!site.view.up(steward)) {
      return; // Rights sent now could be stranded in an outbox for the whole of a cut.
    }
    long units = debitForPool(account, help.units());
    long lacking = help.units() - units;
    if (lacking > 0) {
      pledges.add(steward, account, lacking);
    }
    report(account);
    site.transfer(steward, new Offer(account, units, lacking), units);
    site.rushIfFar(steward, site.topology.helpMillis(asker, steward, site.self));
  }

  /** Sends units that have just come here after their news, to save the steward a recall. */
  public void offerBought(Key account, long wanted) {
    int steward = site.topology.stewardOf(account);
    long units = site.view.up(steward) ? debitForPool(account, wanted) : 0;
    if (units > 0) {
      report(account);
      site.transfer(steward, new Offer(account, units, 0), units);
    }
  }

  public void onRelease(int steward, Release release) {
    pledges.releaseOldest(steward, release.account());
  }

  /**
   * @param unheard what was bought here that the steward may not know of. If an ID were paid from
   *     that, its retry could be told that the balance is too small
   * @param kept what this site's own requests have the better claim to
   */
  public void onBorrow(int borrower, Borrow borrow, long unheard, long kept) {
    Key account = borrow.account();
    long spare = Math.max(0, held(account) - unheard);
    long wanted = borrow.first() ? placement.gift(spare, borrow.units()) : borrow.units();
    long units = debit(account, Math.clamp(spare - kept, 0, wanted));
    if (units > 0) {
      raise(open(account), UNREPORTED);
      gifts.gave(account, borrower, units);
    }
    Stock left = stock(account, spare - units);
    site.transfer(borrower, new Gift(account, borrow.round(), units, left), units);
  }

  Stock stock(Key account, long units) {
    Row row = table.findOrBlank(account);
    if (row.get(RESERVED) > 0) {
      raise(row, COUNTED_WITH_HOLDS);
    }
    boolean deferred = has(row, DEFERRED);
    return new Stock(
        units,
        site.uncutSites(),
        gifts.of(account, site.topology.size()),
        deferred ? Long.MAX_VALUE : gifts.reportsEnd(account));
  }

  void onGift(int giver, Gift gift) {
    if (gift.units() > 0) {
      credit(gift.account(), gift.units());
      gifts.got(gift.account(), giver, gift.units());
      // The steward recalls only from sites that it knows to hold something.
      if (!defer(gift.account())) {
        report(gift.account());
        noteGiftsReported(gift.account());
      }
    }
  }

  private long debitForPool(Key account, long wanted) {
    long units = debit(account, wanted);
    Row row = table.findOrBlank(account);
    row.set(BORROWED, row.get(BORROWED) - units);
    return units;
  }

  /** Gives up as much of what is wanted as is here. */
  private long debit(Key account, long wanted) {
    check(wanted >= 0, "a debit never makes rights");
    Row row = find(account);
    if (row == null) {
      return 0;
    }
    long units = Math.min(wanted, row.get(HELD));
    row.add(HELD, -units);
    return units;
  }

  @Override
  public List<Table> tables() {
    return List.of(table, gifts.table, fromStewards.table, unsettled.older);
  }

  @Override
  public HoldingsState save() {
    var state = HoldingsState.newBuilder().setSweep(sweep.save()).setFormerSlots(formerSlots);
    pledges.save(state);
    reports.save(state);
    reportedTimes.save(state);
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = HoldingsState.parseFrom(saved);
    sweep.load(state.getSweep());
    pledges.load(state);
    reports.load(state);
    reportedTimes.load(state);
    formerSlots = state.getFormerSlots();
  }
}
