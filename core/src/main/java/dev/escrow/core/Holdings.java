package dev.escrow.core;

import static dev.escrow.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Borrow;
import dev.escrow.core.Message.Bought;
import dev.escrow.core.Message.Charged;
import dev.escrow.core.Message.Confirm;
import dev.escrow.core.Message.Gift;
import dev.escrow.core.Message.Help;
import dev.escrow.core.Message.Holding;
import dev.escrow.core.Message.Lend;
import dev.escrow.core.Message.Offer;
import dev.escrow.core.Message.Recall;
import dev.escrow.core.Message.Release;
import dev.escrow.core.Message.Report;
import dev.escrow.core.Message.Return;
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

  /** For the next Tally. An heir learns it only in a census, so until then it costs no message. */
  private static final int SPENT = 4;

  /** The units bought here under minted IDs. */
  private static final int MINTED_TOTAL = 5;

  /** A bit for each steward that has introduced a nickname. A lost one's are needed in a census. */
  private static final int INTRODUCED = 6;

  /** How much of the minted total has been in a Tally. */
  private static final int MINTED_TALLIED = 7;

  /** One more than the heir that the holding has moved to, if its first steward is fenced. */
  private static final int HEIR = 8;

  /** A steward tells its heir of its own spending only in lots of this many requests. */
  private static final long TALLY_REQUESTS = 16;

  /** Whether the account may be near the most that it can buy: see {@link Headroom}. */
  private static final int LARGE = 10;

  final Table table = new Table();

  private final Site site;
  private final Placement placement;
  private final Claims claims;

  /** What is still owed on each pledge that the steward has not released, oldest first. */
  private final Map<Key, List<Long>> pledges = new LinkedHashMap<>();

  Holdings(Site site, Placement placement, Claims claims) {
    this.claims = claims;
    this.site = site;
    this.placement = placement;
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

  boolean isLarge(Key account) {
    return table.findOrBlank(account).get(LARGE) != 0;
  }

  void markLarge(Key account) {
    open(account).set(LARGE, 1);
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
      Tally tally = tally(account, row);
      if (row.get(HELD) > 0 || !tally.isEmpty()) {
        site.send(
            site.topology.stewardOf(account),
            new Holding(account, row.get(HELD), tally.bought(), tally.spent()));
      }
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
    row.add(SPENT, units);
    site.leaveTrace();
    int steward = site.topology.stewardOf(account);
    if (!needsNaming(request.id(), steward)) {
      row.add(SPENT_UNNAMED, units);
      if (site.strict) {
        handIn(account);
      }
    } else if (site.strict) {
      handIn(account, new Charged(account, request.id().key(), units));
    } else {
      site.send(steward, new Charged(account, request.id().key(), units));
    }
    if (site.view.up(steward)
        && placement.worthReporting(row.get(HELD), -row.get(CHANGE), row.get(REQUESTS))) {
      report(account);
    }
    return true;
  }

  /**
   * Only a caller's own ID can be charged twice. A steward shares its records with the holder at
   * its own site, so that one need speak up only if it has been asked for the same ID.
   */
  private boolean needsNaming(RequestId id, int steward) {
    return !id.minted() && (steward != site.self || claims.isOpen(id.key()));
  }

  /** Brings the steward's books up to date with everything that this site has done. */
  void report(Key account) {
    Row row = find(account);
    Report report = row == null ? null : takeReport(account, row);
    if (report != null) {
      int steward = site.topology.stewardOf(account);
      site.send(steward, report);
      if (steward == site.self && report.requests() >= TALLY_REQUESTS) {
        handIn(account);
      }
    }
  }

  private static @Nullable Report takeReport(Key account, Row row) {
    if (row.get(CHANGE) == 0 && row.get(REQUESTS) == 0) {
      return null;
    }
    var report = new Report(account, row.get(CHANGE), row.get(SPENT_UNNAMED), row.get(REQUESTS));
    row.set(CHANGE, 0);
    row.set(SPENT_UNNAMED, 0);
    row.set(REQUESTS, 0);
    return report;
  }

  private static Tally tally(Key account, Row row) {
    return new Tally(account, row.get(MINTED_TOTAL) - row.get(MINTED_TALLIED), row.get(SPENT));
  }

  /** What a census would add to the account's loss for this holding, which is mostly negative. */
  long partOfLoss(Key account) {
    Row row = table.findOrBlank(account);
    Tally tally = tally(account, row);
    return tally.bought() - tally.spent() - row.get(HELD);
  }

  private static Tally takeTally(Key account, Row row) {
    Tally tally = tally(account, row);
    if (tally.bought() > 0) {
      row.add(MINTED_TALLIED, tally.bought());
    }
    row.set(SPENT, 0);
    return tally;
  }

  /**
   * Sends the steward the news, the account's report and its tally, all in one piece. A lost
   * steward would take the tally with it, so this is only for the steward's own site and for a site
   * that is strict, which has heard from every member.
   */
  void handIn(Key account, Message... news) {
    Row row = find(account);
    if (row == null) {
      return;
    }
    List<Message> messages = new ArrayList<>(List.of(news));
    Report report = takeReport(account, row);
    if (report != null) {
      messages.add(report);
    }
    Tally tally = takeTally(account, row);
    if (!tally.isEmpty()) {
      messages.add(tally);
    }
    site.streams.sendTogether(site.topology.stewardOf(account), messages);
  }

  /** Counts a request that the steward has paid for as spent here. */
  void take(Request.Redeem request, Confirm confirm) {
    Key account = request.account();
    open(account).add(SPENT, request.units());
    if (request.id().minted()) {
      tell(account, confirm);
    } else {
      tell(account, new Taken(account, request.id().key(), request.units()), confirm);
    }
  }

  private void tell(Key account, Message... news) {
    if (site.strict) {
      handIn(account, news);
    } else {
      site.streams.sendTogether(site.topology.stewardOf(account), List.of(news));
    }
  }

  /** Takes the rights of a minted purchase, and tells the steward. */
  void onBought(Bought bought) {
    Key account = bought.account();
    credit(account, bought.units());
    open(account).add(MINTED_TOTAL, bought.units());
    int steward = site.topology.stewardOf(account);
    if (site.strict || steward == site.self) {
      handIn(account, bought);
    } else {
      site.send(steward, bought);
    }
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
    long units = debit(account, help.units());
    long lacking = help.units() - units;
    if (lacking > 0) {
      pledges.computeIfAbsent(account, _ -> new ArrayList<>()).add(lacking);
    }
    report(account);
    int steward = site.topology.stewardOf(account);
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
   */
  void onBorrow(int borrower, Borrow borrow, long unheard) {
    Key account = borrow.account();
    long spare = site.strict ? 0 : Math.max(0, held(account) - unheard);
    long wanted = borrow.first() ? placement.gift(spare, borrow.units()) : borrow.units();
    long units = debit(account, Math.min(spare, wanted));
    if (units > 0) {
      table.findOrAdd(account).add(CHANGE, -units);
    }
    site.transfer(borrower, new Gift(account, borrow.round(), units), units);
  }

  void onGift(Gift gift) {
    if (gift.units() > 0) {
      credit(gift.account(), gift.units());
      table.findOrAdd(gift.account()).add(CHANGE, gift.units());
      // The steward recalls only from sites that it knows to hold something.
      report(gift.account());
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
    out.all(pledges.entrySet(), e -> e.getKey().encode(out.all(e.getValue(), out::count)));
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          List<Long> owed = in.all(in::count);
          pledges.put(Key.decode(in), owed);
        });
  }
}
