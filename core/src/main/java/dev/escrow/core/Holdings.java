package dev.escrow.core;

import static dev.escrow.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Borrow;
import dev.escrow.core.Message.Bought;
import dev.escrow.core.Message.Charged;
import dev.escrow.core.Message.Confirm;
import dev.escrow.core.Message.Gift;
import dev.escrow.core.Message.Gifted;
import dev.escrow.core.Message.Help;
import dev.escrow.core.Message.Holding;
import dev.escrow.core.Message.Lend;
import dev.escrow.core.Message.Offer;
import dev.escrow.core.Message.Paid;
import dev.escrow.core.Message.Recall;
import dev.escrow.core.Message.Release;
import dev.escrow.core.Message.Report;
import dev.escrow.core.Message.Return;
import dev.escrow.core.Message.Sold;
import dev.escrow.core.Message.Taken;
import dev.escrow.core.Message.Tally;
import dev.escrow.core.Table.Row;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rights that this site holds, for every account. All safety rests here: a site spends only
 * what it holds, and gives rights up before it sends them.
 *
 * <p>Spending is reported lazily. A steward that has not heard thinks the balance larger than it
 * is, which costs a recall and never an answer.
 */
final class Holdings {
  private static final int HELD = 0;
  // The next Report.
  private static final int CHANGE = 1;
  private static final int SPENT_UNNAMED = 2;
  private static final int REQUESTS = 3;

  /**
   * All that has been spent here. It only grows, so an heir can be told of it any number of times.
   */
  private static final int SPENT = 4;

  /** The units bought here under minted IDs. */
  private static final int MINTED_TOTAL = 5;

  /** A bit for each steward that has introduced a nickname. A lost one's are needed in a census. */
  private static final int INTRODUCED = 6;

  /** All that has been sold here, under either kind of ID. It only grows too. */
  private static final int SOLD = 7;

  /** One more than the heir that the holding has moved to, if its first steward is fenced. */
  private static final int HEIR = 8;

  /** Whether anything has been spent since the last Tally. */
  private static final int UNTALLIED = 9;

  /** The cursor of the bulk lane to the steward once that has had the account's last Charged. */
  private static final int CHARGED_END = 10;

  /** Whether the account is among the {@link Deferrals} for its steward. */
  private static final int DEFERRED = 11;

  /** The next Sold. It goes ahead of any other news of the account in the urgent lane. */
  private static final int SOLD_UNTOLD = 12;

  /** The rest of the next Report. */
  private static final int SPENT_NAMED = 13;

  final Table table = new Table();
  final Gifts gifts = new Gifts();

  private final Site site;
  private final Placement placement;
  private final Claims claims;
  private final OwnPayments ownPayments;
  private final Keepers keepers;
  private final Deferrals deferrals;

  /** What is still owed on each pledge that the steward has not released, oldest first. */
  private final Map<Key, List<Long>> pledges = new LinkedHashMap<>();

  private final Sweep sweep;

  Holdings(
      Site site,
      Placement placement,
      Claims claims,
      OwnPayments ownPayments,
      Keepers keepers,
      Deferrals deferrals) {
    this.deferrals = deferrals;
    this.ownPayments = ownPayments;
    this.keepers = keepers;
    this.claims = claims;
    this.site = site;
    this.placement = placement;
    sweep = new Sweep(site, table);
  }

  long held(Key account) {
    Row row = table.find(account);
    return row == null ? 0 : row.get(HELD);
  }

  /** The account's row, if it has one, ready to be changed. */
  private @Nullable Row find(Key account) {
    Row row = table.find(account);
    return row == null ? null : movedIfDue(account, row);
  }

  Row open(Key account) {
    return movedIfDue(account, table.findOrAdd(account));
  }

  long mintedTotal(Key account) {
    return table.findOrBlank(account).get(MINTED_TOTAL);
  }

  void introduce(Key account) {
    Row row = open(account);
    row.set(INTRODUCED, row.get(INTRODUCED) | bitOf(site.topology.stewardOf(account), account));
  }

  boolean isIntroduced(Key account, Row row, int steward) {
    return (row.get(INTRODUCED) & bitOf(steward, account)) != 0;
  }

  /** The first steward has the lowest, so that the column is narrow. */
  private long bitOf(int steward, Key account) {
    return steward == site.topology.firstStewardOf(account) ? 1 : 2L << steward;
  }

  private boolean answersToFencedSteward(Key account, Row row) {
    return site.topology.isInherited(account)
        && row.get(HEIR) != site.topology.stewardOf(account) + 1;
  }

  /** An heir knows nothing of what the lost steward was told, so it gets whole figures first. */
  private Row movedIfDue(Key account, Row row) {
    if (answersToFencedSteward(account, row)) {
      row.set(HEIR, site.topology.stewardOf(account) + 1L);
      var _ = takeReport(account, row);
      if (row.get(DEFERRED) != 0) {
        row.set(DEFERRED, 0);
        row.set(SOLD_UNTOLD, 0);
      }
      row.set(UNTALLIED, 0);
      if (row.get(HELD) > 0 || row.get(SOLD) > 0 || row.get(SPENT) > 0) {
        site.send(
            site.topology.stewardOf(account),
            new Holding(account, row.get(HELD), row.get(SOLD), row.get(SPENT)));
      }
      noteGiftsReported(account);
    }
    return row;
  }

  /** Spends the units if they are all here. */
  boolean spend(Request.Redeem request) {
    Key account = request.account();
    long units = request.units();
    Row row = find(account);
    if (row == null || row.get(HELD) < units) {
      return false;
    }

    row.add(HELD, -units);
    row.add(CHANGE, -units);
    row.add(REQUESTS, 1);
    addSpent(row, request);
    site.leaveTrace();
    int steward = site.topology.stewardOf(account);
    boolean named = needsNaming(request, steward);
    row.add(named ? SPENT_NAMED : SPENT_UNNAMED, units);
    if (!named) {
      if (site.strict) {
        handIn(account);
      }
    } else if (site.strict) {
      handIn(account, new Charged(account, request.id().key(), units));
    } else {
      row.set(CHARGED_END, site.streams.outbox(steward, Lane.BULK).end() + 1);
      site.send(steward, new Charged(account, request.id().key(), units));
    }
    if (site.view.up(steward)
        && placement.worthReporting(row.get(HELD), -row.get(CHANGE), row.get(REQUESTS))) {
      report(account);
    }
    return true;
  }

  /** A holder's own IDs are known to the steward as well, and the steward's to its heir. */
  private void addSpent(Row row, Request.Redeem request) {
    row.add(SPENT, request.units());
    row.set(UNTALLIED, 1);
    sweep.schedule();
    if (request.id().minted()) {
      return;
    }
    int steward = site.topology.stewardOf(request.account());
    keepers.onPaidHere(request.id().key(), request.units(), steward);
    if (steward == site.self) {
      ownPayments.add(new Paid(request.id().key(), request.units(), site.nowSecond()));
    }
  }

  /**
   * A fence writes off the spending that only lost sites knew of. So all spending is handed in
   * sooner or later, however little it is, and goes on to the heir.
   */
  void sweep() {
    sweep.advance(this::handInIfUntallied);
  }

  private void handInIfUntallied(Key account) {
    if (table.findOrBlank(account).get(UNTALLIED) == 0) {
      return;
    }
    if (site.stewardReach(account) == Reach.UP) {
      handIn(account);
    } else {
      sweep.schedule(); // In a long cut, each sweep would add to the urgent lane's backlog.
    }
  }

  long maxIdleMillis() {
    return sweep.maxIdleMillis();
  }

  /**
   * Only a caller's own ID can be charged twice. A steward shares its records with the holder at
   * its own site, so that one need speak up only if it has been asked for the same ID, or if a lost
   * steward's records may be missing from them.
   */
  private boolean needsNaming(Request.Redeem request, int steward) {
    RequestId id = request.id();
    return !id.minted()
        && (steward != site.self
            || claims.isOpen(id.key())
            || site.inheritedLately(request.account()));
  }

  /**
   * How much of the bulk lane its steward needs for a read of the account. An heir's read also
   * waits for the replies to its {@link Inquiries}, which follow the whole lane.
   */
  long bulkEndFor(Key account, int steward) {
    return site.topology.firstStewardOf(account) == steward && steward != site.self
        ? table.findOrBlank(account).get(CHARGED_END)
        : site.streams.bulkEnd(steward);
  }

  void onAudit(int from, Message.Audit audit) {
    Key account = audit.account();
    site.send(from, new Message.Audited(account, audit.millis(), bulkEndFor(account, from)));
  }

  /** Brings the steward's books up to date with everything that this site has done. */
  void report(Key account) {
    int steward = site.topology.stewardOf(account);
    if (steward == site.self) {
      handIn(account); // No other site would know of this one's spending.
      return;
    }
    tellOfSales(account);
    Row row = find(account);
    Report report = row == null ? null : takeReport(account, row);
    if (report != null) {
      site.send(steward, report);
    }
  }

  /** Sends the sum of the purchases that a cut has held back, if there are any. */
  void tellOfSales(Key account) {
    site.streams.sendTogether(site.topology.stewardOf(account), behindSales(account));
  }

  /** That sum, followed by the news. Its total includes a purchase that is among the news. */
  private List<Message> behindSales(Key account, Message... news) {
    List<Message> messages = new ArrayList<>(List.of(news));
    Row row = find(account);
    if (row != null && row.get(SOLD_UNTOLD) > 0) {
      messages.addFirst(new Sold(account, row.get(SOLD_UNTOLD), row.get(SOLD)));
      row.set(SOLD_UNTOLD, 0);
    }
    return messages;
  }

  /** Leaves the account's news until after the cut, if its steward is cut off. */
  private boolean defer(Key account) {
    if (!deferrals.applyTo(site.topology.stewardOf(account))) {
      return false;
    }
    Row row = open(account);
    if (row.get(DEFERRED) == 0) {
      row.set(DEFERRED, 1);
      deferrals.addHolding(account);
    }
    return true;
  }

  void reportDeferred(Key account) {
    open(account).set(DEFERRED, 0);
    report(account);
    noteGiftsReported(account);
  }

  private void noteGiftsReported(Key account) {
    if (gifts.received(account, site.topology.size()) != 0) {
      int steward = site.topology.stewardOf(account);
      gifts.reportedBy(account, steward == site.self ? 0 : site.streams.urgentEnd(steward));
    }
  }

  private static @Nullable Report takeReport(Key account, Row row) {
    if (row.get(CHANGE) == 0 && row.get(REQUESTS) == 0) {
      return null;
    }
    var report =
        new Report(
            account,
            row.get(CHANGE),
            row.get(SPENT_UNNAMED),
            row.get(SPENT_NAMED),
            row.get(REQUESTS));
    row.set(CHANGE, 0);
    row.set(SPENT_UNNAMED, 0);
    row.set(SPENT_NAMED, 0);
    row.set(REQUESTS, 0);
    return report;
  }

  /** What a census would add to the account's loss for this holding, which is mostly negative. */
  long partOfLoss(Key account) {
    Row row = table.findOrBlank(account);
    return row.get(SOLD) - row.get(SPENT) - row.get(HELD);
  }

  /** Sends the steward the news, the account's report and its tally, all in one piece. */
  void handIn(Key account, Message... news) {
    Row row = find(account);
    if (row == null) {
      return;
    }
    List<Message> messages = behindSales(account, news);
    Report report = takeReport(account, row);
    if (report != null) {
      messages.add(report);
    }
    if (row.get(UNTALLIED) != 0) {
      row.set(UNTALLIED, 0);
      messages.add(new Tally(account, row.get(SPENT)));
    }
    site.streams.sendTogether(site.topology.stewardOf(account), messages);
  }

  /** Counts a request that the steward has paid for as spent here. */
  void take(Request.Redeem request, Confirm confirm) {
    Key account = request.account();
    addSpent(open(account), request);
    if (request.id().minted()) {
      tell(account, confirm);
    } else {
      tell(account, new Taken(account, request.id().key(), request.units()), confirm);
    }
  }

  /**
   * The same for a grant whose steward has been fenced since. The heir books it as plain spending,
   * since other sites may have shared the grant, and a duplicate must then not be returned. The
   * census compares its ID with the others' as if it had been paid before the fence.
   */
  void takeFromLostSteward(Request.Redeem request, int lost) {
    Key account = request.account();
    Row row = open(account);
    addSpent(row, request);
    row.add(SPENT_UNNAMED, request.units());
    row.add(REQUESTS, 1);
    handIn(account);
    if (!request.id().minted()) {
      site.streams.leaveUnsettled(lost, new Taken(account, request.id().key(), request.units()));
    }
  }

  private void tell(Key account, Message... news) {
    int steward = site.topology.stewardOf(account);
    if (site.strict || steward == site.self) {
      handIn(account, news);
    } else {
      site.streams.sendTogether(steward, behindSales(account, news));
    }
  }

  /** Counts a sale, and returns all that this site has sold to the account. */
  long addSold(Key account, long units) {
    Row row = open(account);
    row.add(SOLD, units);
    return row.get(SOLD);
  }

  /**
   * Takes the rights of a minted purchase, and returns whether the steward has been told. This
   * site's first sale to an account is never deferred, since it brings the account's name.
   */
  boolean onBought(Bought bought) {
    Key account = bought.account();
    credit(account, bought.units());
    open(account).add(MINTED_TOTAL, bought.units());
    if (bought.sold() > bought.units() && defer(account)) {
      open(account).add(SOLD_UNTOLD, bought.units());
      return false;
    }
    tell(account, bought);
    return true;
  }

  private void credit(Key account, long units) {
    open(account).add(HELD, units);
  }

  /** No more loans will come from these stewards, and no release. */
  void forgetPledgesTo(int stewards) {
    pledges.keySet().removeIf(account -> (stewards >> site.topology.stewardOf(account) & 1) != 0);
  }

  void onLend(Lend loan) {
    long units = loan.units();
    List<Long> owed = pledges.getOrDefault(loan.account(), List.of());
    for (int i = 0; i < owed.size() && units > 0; i++) {
      long takenBack = Math.min(units, owed.get(i));
      owed.set(i, owed.get(i) - takenBack);
      units -= takenBack;
    }
    credit(loan.account(), units);
  }

  void onRecall(int steward, Recall recall) {
    long units = debit(recall.account(), recall.units());
    report(recall.account());
    site.transfer(steward, new Return(recall.account(), units, recall.units()), units);
  }

  /**
   * A loan may be on its way here, and waiting for it to arrive and go back would add a fourth hop
   * to the asker's wait. So what cannot be given now is pledged. The steward takes it back from the
   * loans that it sent before it read the offer, and those are exactly the loans that arrive here
   * before its {@link Release}.
   */
  void onHelp(int asker, Help help) {
    Key account = help.account();
    int steward = site.topology.stewardOf(account);
    if (!site.view.up(steward)) {
      return; // Rights sent now could be stranded in an outbox for the whole of a cut.
    }
    long units = debit(account, help.units());
    long lacking = help.units() - units;
    if (lacking > 0) {
      pledges.computeIfAbsent(account, _ -> new ArrayList<>()).add(lacking);
    }
    report(account);
    site.transfer(steward, new Offer(account, units, lacking), units);
    site.rushIfFar(steward, site.topology.helpMillis(asker, steward, site.self));
  }

  /** Sends units that have just been bought after their news, to save the steward a recall. */
  void offerBought(Key account, long wanted) {
    int steward = site.topology.stewardOf(account);
    long units = site.view.up(steward) ? debit(account, wanted) : 0;
    if (units > 0) {
      report(account);
      site.transfer(steward, new Offer(account, units, 0), units);
    }
  }

  void onRelease(Release release) {
    List<Long> owed = requireNonNull(pledges.get(release.account()));
    owed.removeFirst();
    if (owed.isEmpty()) {
      pledges.remove(release.account());
    }
  }

  /**
   * @param unheard what was bought here that the steward may not know of. If an ID were paid from
   *     that, its retry could be told that the balance is too small
   * @param kept what this site's own requests have the better claim to
   */
  void onBorrow(int borrower, Borrow borrow, long unheard, long kept) {
    Key account = borrow.account();
    long count = site.strict ? site.strictCount() : 0;
    long spare = Math.max(0, held(account) - unheard);
    long wanted = borrow.first() ? placement.gift(spare, borrow.units()) : borrow.units();
    long units = debit(account, Math.clamp(spare - kept, 0, wanted));
    if (units > 0) {
      table.findOrAdd(account).add(CHANGE, -units);
      gifts.gave(account, borrower, units);
      if (count != 0) {
        handIn(account, new Gifted(account, count, -units));
      }
    }
    Stock left = stock(account, spare - units);
    site.transfer(borrower, new Gift(account, borrow.round(), units, count, left), units);
  }

  Stock stock(Key account, long units) {
    boolean deferred = table.findOrBlank(account).get(DEFERRED) != 0;
    return new Stock(
        units,
        site.uncutSites(),
        gifts.of(account, site.topology.size()),
        deferred ? Long.MAX_VALUE : gifts.reportsEnd(account));
  }

  void onGift(int giver, Gift gift) {
    if (gift.units() > 0) {
      credit(gift.account(), gift.units());
      table.findOrAdd(gift.account()).add(CHANGE, gift.units());
      gifts.got(gift.account(), giver, gift.units());
      // The steward recalls only from sites that it knows to hold something.
      if (gift.count() != 0) {
        handIn(gift.account(), new Gifted(gift.account(), gift.count(), gift.units()));
        noteGiftsReported(gift.account());
      } else if (!defer(gift.account())) {
        report(gift.account());
        noteGiftsReported(gift.account());
      }
    }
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

  void save(Encoder out) {
    sweep.save(out);
    out.all(pledges.entrySet(), e -> e.getKey().encode(out.all(e.getValue(), out::count)));
  }

  void load(Decoder in) {
    sweep.load(in);
    in.repeat(
        () -> {
          List<Long> owed = in.all(in::count);
          pledges.put(Key.decode(in), owed);
        });
  }
}
