package dev.escrow.ledger.holder;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Borrow;
import dev.escrow.ledger.model.Message.Gift;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Units;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Runs each account's {@link Borrowing}, while its steward is cut off from this site. */
public final class Borrower {
  /** The bound on the units in reach until a round has counted them. */
  private static final long UNCOUNTED = Long.MAX_VALUE;

  private final LedgerContext site;
  private final Holdings holdings;
  private final ParkedAttempts parked;
  private final Outcomes outcomes;

  /** This lasts only until the end of an entry. */
  private final Set<Key> changed = new LinkedHashSet<>();

  Borrower(LedgerContext site, Holdings holdings, ParkedAttempts parked, Outcomes outcomes) {
    this.site = site;
    this.holdings = holdings;
    this.parked = parked;
    this.outcomes = outcomes;
  }

  void borrowFor(Attempt attempt) {
    change(attempt.account()).tickets.add(attempt.ticket());
  }

  /** Borrows for the retry of an ask that a cut has ended. */
  void borrowForRetryOf(Attempt withdrawn) {
    change(withdrawn.account()).withdrawn.put(withdrawn.ticket(), withdrawn);
  }

  private Borrowing change(Key account) {
    changed.add(account);
    return parked.borrowings.computeIfAbsent(account, _ -> new Borrowing());
  }

  /** Tells the account's borrowers to retry. */
  void abandonAll(Key account) {
    if (parked.borrowings.containsKey(account)) {
      for (long ticket : List.copyOf(change(account).tickets)) {
        outcomes.abandon(parked.get(ticket), No.UNDECIDED);
      }
    }
  }

  void onGift(int giver, Gift gift) {
    Borrowing borrowing = parked.borrowings.get(gift.account());
    if (borrowing != null) {
      borrowing.answered(giver, gift);
      changed.add(gift.account());
      if (gift.units() > 0 && borrowing.isInsisting()) {
        payTheOldest(borrowing);
      }
    }
  }

  /** Spends a gift before the rest of its entry can take those rights too. */
  private void payTheOldest(Borrowing borrowing) {
    while (!borrowing.tickets.isEmpty()) {
      if (!finishLocally(parked.get(borrowing.tickets.first()))) {
        return;
      }
    }
  }

  /** Answers a borrower if this site's rights and records allow, and says whether they did. */
  private boolean finishLocally(Attempt attempt) {
    Answer answer = outcomes.decideLocally(attempt, /* maySpend= */ true);
    if (answer != null) {
      outcomes.finish(attempt, answer);
    }
    return answer != null;
  }

  /** The rights that this site's short requests keep from that borrower. */
  public long keptFrom(int borrower, Borrow borrow) {
    Borrowing borrowing = parked.borrowings.get(borrow.account());
    boolean yields = borrow.insistent() && borrower < site.self;
    return borrowing == null || yields ? 0 : borrowing.shortUnits;
  }

  void viewChanged() {
    parked.borrowings.values().forEach(borrowing -> borrowing.awaitOnly(site.uncutOthers()));
    changed.addAll(parked.borrowings.keySet());
  }

  /** Borrows once for each account of the entry, instead of once for each request. */
  void flush() {
    changed.forEach(account -> advance(account, requireNonNull(parked.borrowings.get(account))));
    changed.clear();
  }

  /** Settles what it can, and borrows for the newcomers and for those that are short. */
  private void advance(Key account, Borrowing borrowing) {
    settle(account, borrowing);
    long wanted = 0;
    long last = borrowing.lastAskedFor();
    for (Attempt withdrawn :
        borrowing.withdrawn.tailMap(borrowing.lastAskedFor(), false).values()) {
      wanted = Units.addWants(wanted, withdrawn.units());
      last = Math.max(last, withdrawn.ticket());
    }
    for (long ticket : borrowing.tickets.tailSet(borrowing.lastAskedFor(), false)) {
      wanted = Units.addWants(wanted, parked.get(ticket).units());
      last = Math.max(last, ticket);
    }
    boolean insistent = borrowing.shortUnits > 0 && !borrowing.isInsisting();
    if (borrowing.tickets.isEmpty() && borrowing.withdrawn.isEmpty()) {
      parked.borrowings.remove(account);
    } else if (wanted > 0 || insistent) {
      boolean first = !insistent && !borrowing.hasOpenRound();
      long units =
          insistent
              ? Units.addWants(wanted, borrowing.shortUnits)
              : Math.max(0, wanted - (first ? holdings.held(account) : 0));
      long round = parked.nextRound();
      site.sendToAll(site.uncutOthers(), new Borrow(account, round, units, first, insistent));
      borrowing.open(round, last, insistent, site.uncutOthers());
    }
  }

  /** Spends what has come, and refuses those that the sites in reach cannot cover. */
  private void settle(Key account, Borrowing borrowing) {
    borrowing.finishRounds(site.self, () -> holdings.stock(account, holdings.held(account)));
    borrowing.shortUnits = 0;
    borrowing.examine(
        borrowing.withdrawn.navigableKeySet(),
        ticket -> {
          Attempt ask = requireNonNull(borrowing.withdrawn.get(ticket));
          if (needsNoMoreRounds(ask, inReach(account, borrowing, ticket))) {
            borrowing.withdrawn.remove(ticket);
          }
        });
    borrowing.examine(
        borrowing.tickets,
        ticket -> {
          Attempt attempt = parked.get(ticket);
          if (finishLocally(attempt)) {
            return;
          }
          long inReach = inReach(account, borrowing, ticket);
          if (attempt.units() > inReach) {
            outcomes.refuse(attempt, No.CUT_OFF, attempt.units() - inReach);
          } else if (inReach != UNCOUNTED) {
            borrowing.shortUnits = Units.addWants(borrowing.shortUnits, attempt.units());
          }
        });
  }

  /** At most how many units were in reach at some moment of the ticket's wait, if that is known. */
  private long inReach(Key account, Borrowing borrowing, long ticket) {
    if (site.uncutOthers() == 0) {
      return holdings.held(account);
    }
    return borrowing.isCountedFor(ticket)
        ? Math.max(borrowing.inReach(), holdings.held(account))
        : UNCOUNTED;
  }

  /**
   * Whether a withdrawn ask has its rights here, or has had its round, or is the steward's affair
   * again. If the round has shown too few units, the refusal is kept for its retry.
   */
  private boolean needsNoMoreRounds(Attempt ask, long inReach) {
    Key account = ask.account();
    if (site.stewardReach(account) != Reach.CUT || holdings.held(account) >= ask.units()) {
      return true;
    }
    if (ask.units() > inReach) {
      outcomes.keepCutOff(ask, inReach);
    }
    return inReach != UNCOUNTED;
  }
}
