package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Rights are neither made nor lost. It reads the sites' histories, so it also sees the yeses that
 * no client heard, and it knows nothing of the messages between sites.
 *
 * <ul>
 *   <li>At every moment, what the sites hold and what the distinct IDs cost is at most what was
 *       bought or refunded. The rest is in flight.
 *   <li>Once an account has been still for as long as anything could be in flight, there is no
 *       rest. That time is counted in tides: a tide ends when every record that was in an outbox at
 *       its start has been applied, and every charge made by then has been compared. After a fence,
 *       {@link LossesBounded} judges the rest instead.
 *   <li>A site may hold a grant for a stale attempt without taking it. So that attempt's units may
 *       be missing while it is parked, but not for long.
 * </ul>
 */
final class RightsConserved implements Histories.Reader {
  /** A message may beget a reply, and that another, before any site's holding changes. */
  private static final int TIDES_IN_FLIGHT = 4;

  /** A tide takes a sweep at least, so these take several times as long as a grant is held. */
  private static final int TIDES_HELD = 250;

  /** Beyond this an account is left to the contract's checks, which keep nothing for each ID. */
  private static final int MAX_IDS = 200_000;

  private static final long ALL_SITES = -1;

  /** The sum of the highest total of each ID. */
  private static final class Refunds {
    final Map<Key, Long> totals = new HashMap<>();
    long units;

    void add(Request.Refund refund) {
      long before = totals.getOrDefault(refund.id().key(), 0L);
      units += totals.merge(refund.id().key(), refund.totalUnits(), Math::max) - before;
    }
  }

  private static final class Account {
    final String name;
    final Set<Key> purchases = new HashSet<>();
    final Map<Key, Long> costs = new HashMap<>();

    // A refund may count from its first entry on, and must count once it has a yes.
    final Refunds askedRefunds = new Refunds();
    final Refunds sureRefunds = new Refunds();

    long bought;
    long credited;
    long cost;
    long held;
    long lastStirredTide;

    /** Nothing changes between two chapters, so one look at each is enough. */
    long checkedAtChapter = -1;

    Account(String name) {
      this.name = name;
    }
  }

  /** Its units may be missing up to that tide. */
  private record StaleAttempt(int site, long ticket, Account account, long units, long lastTide) {}

  private final Histories histories;
  private final List<StaleAttempt> stale = new ArrayList<>();
  private final Map<Key, Account> watched = new LinkedHashMap<>();
  private final Map<Integer, Long> tideMarks = new HashMap<>();
  private long tide;
  private long chapters;

  RightsConserved(Histories histories) {
    this.histories = histories;
  }

  void watch(Key key, String name) {
    watched.put(key, new Account(name));
  }

  @Override
  public void read(Chapter chapter) {
    chapters++;
    long ticket = chapter.ledger().nextTicket() - chapter.requests().size();
    for (Request request : chapter.requests()) {
      if (request instanceof Request.Purchase purchase
          && watched.containsKey(purchase.account())
          && !chapter.refusesEveryCopyOf(purchase)) {
        count(purchase);
      }
      if (request instanceof Request.Refund refund) count(refund, /* isSure= */ false);
      if (request instanceof Request.Credit credit && !chapter.refusesEveryCopyOf(credit)) {
        count(credit);
      }
      if (request instanceof Request.Redeem redeem && chapter.ledger().isParkedAsStale(ticket)) {
        Account account = watched.get(redeem.account());
        if (account != null) {
          stale.add(
              new StaleAttempt(chapter.site(), ticket, account, redeem.units(), tide + TIDES_HELD));
        }
      }
      ticket++;
    }
    for (Chapter.Verdict verdict : chapter.verdicts()) {
      if (verdict.request() instanceof Request.Redeem redeem
          && verdict.answer() instanceof Answer.Yes) {
        count(redeem);
      }
      if (verdict.request() instanceof Request.Refund refund
          && verdict.answer() instanceof Answer.Refunded) {
        count(refund, /* isSure= */ true);
      }
      if (verdict.request() instanceof Request.HoldCall call
          && call.action().charges()
          && verdict.answer() instanceof Answer.Yes) {
        count(new Request.Redeem(call.account(), call.redemption(), call.amount()));
      }
    }
    chapter.verdicts().forEach(verdict -> checkBound(verdict.request().account()));
    for (Chapter.Transfer transfer : chapter.transfers()) {
      Account account = watched.get(transfer.account());
      if (account != null) account.lastStirredTide = tide;
      checkBound(transfer.account());
    }
  }

  /** Looks at every watched account, if the tide has turned. */
  void sweep() {
    if (!tideHasTurned()) return;
    tide++;
    forEachStream((index, sent, applied) -> tideMarks.put(index, sent));
    stale.replaceAll(this::follow);
    stale.removeIf(attempt -> attempt.lastTide < tide);
    watched.values().removeIf(account -> account.costs.size() > MAX_IDS);
    watched.forEach(
        (key, account) -> {
          checkBound(key);
          boolean still =
              tide - account.lastStirredTide > TIDES_IN_FLIGHT && histories.fencedSites() == 0;
          long missing = account.bought + account.sureRefunds.units - account.held - account.cost;
          if (still && missing > 0 && missing > mayBeHeld(account)) throw broken("lost", account);
        });
  }

  /** Once the attempt has ended, a grant for it may still be on its way. */
  private StaleAttempt follow(StaleAttempt attempt) {
    if (requireNonNull(histories.latest(attempt.site)).isParkedAsStale(attempt.ticket)) {
      return attempt;
    }
    long lastTide = Math.min(attempt.lastTide, tide + TIDES_IN_FLIGHT);
    return new StaleAttempt(attempt.site, attempt.ticket, attempt.account, attempt.units, lastTide);
  }

  private long mayBeHeld(Account account) {
    return stale.stream()
        .filter(attempt -> attempt.account.equals(account))
        .mapToLong(StaleAttempt::units)
        .sum();
  }

  /** A purchase counts in the entry that brings it, though its yes may be held back. */
  void count(Request.Purchase purchase) {
    Account account = watched.get(purchase.account());
    if (account == null || account.purchases.contains(purchase.id().key())) return;
    account.purchases.add(purchase.id().key());
    account.bought += purchase.units();
    account.lastStirredTide = tide;
  }

  /** A credit states a total, and counts as a purchase. */
  private void count(Request.Credit credit) {
    Account account = watched.get(credit.account());
    if (account == null || credit.totalUnits() <= account.credited) return;
    account.bought += credit.totalUnits() - account.credited;
    account.credited = credit.totalUnits();
  }

  private void count(Request.Refund refund, boolean isSure) {
    Account account = watched.get(refund.account());
    if (account == null) return;
    (isSure ? account.sureRefunds : account.askedRefunds).add(refund);
    account.lastStirredTide = tide;
  }

  private void count(Request.Redeem redeem) {
    Account account = watched.get(redeem.account());
    if (account == null) return;
    long more =
        (redeem.isHold() ? 0 : redeem.units()) - account.costs.getOrDefault(redeem.id().key(), 0L);
    if (more > 0) {
      account.costs.put(redeem.id().key(), redeem.units());
      account.cost += more;
    }
    account.lastStirredTide = tide;
  }

  private void checkBound(Key key) {
    Account account = watched.get(key);
    if (account == null || account.checkedAtChapter == chapters) return;
    account.checkedAtChapter = chapters;
    long held = histories.held(key, ALL_SITES);
    if (held != account.held) account.lastStirredTide = tide;
    account.held = held;
    if (held + account.cost > account.bought + account.askedRefunds.units) {
      throw broken("made", account);
    }
  }

  private boolean tideHasTurned() {
    boolean[] turned = {true};
    forEachStream(
        (index, sent, applied) -> turned[0] &= applied >= tideMarks.getOrDefault(index, 0L));
    return turned[0];
  }

  private interface StreamVisitor {
    void visit(int index, long sent, long applied);
  }

  private void forEachStream(StreamVisitor visitor) {
    int index = 0;
    for (int from = 0; from < histories.siteCount(); from++) {
      for (int to = 0; to < histories.siteCount(); to++) {
        Ledger sender = histories.latest(from);
        Ledger receiver = histories.latest(to);
        for (Lane lane : Lane.ALL) {
          visitor.visit(
              index++,
              sender == null ? 0 : sender.streams().outbox(to, lane).end(),
              receiver == null ? 0 : receiver.streams().cursor(from, lane));
        }
      }
    }
    for (int payer = 0; payer < histories.siteCount(); payer++) {
      Ledger ledger = histories.latest(payer);
      for (int slot = 0; ledger != null && slot < ledger.topology().slots(); slot++) {
        visitor.visit(
            index + slot * histories.siteCount() + payer,
            ledger.indexInput().ownStreams().end(slot),
            compared(ledger.topology().stewardOfSlot(slot), slot, payer));
      }
    }
  }

  private long compared(int steward, int slot, int payer) {
    Ledger ledger = histories.latest(steward);
    return ledger == null
        ? Position.START
        : IntStream.range(0, ChargeRecord.RANGES)
            .mapToLong(range -> ledger.indexInput().logged(slot, range).of(payer))
            .min()
            .orElseThrow();
  }

  private static BrokenInvariantException broken(String how, Account account) {
    return new BrokenInvariantException(
        "rights were %s: account %s bought %d, was refunded %d, spent %d, and the sites hold %d"
            .formatted(
                how,
                account.name,
                account.bought,
                account.sureRefunds.units,
                account.cost,
                account.held));
  }
}
