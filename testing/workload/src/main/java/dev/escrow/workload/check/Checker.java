package dev.escrow.workload.check;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.model.Accounts;
import dev.escrow.workload.model.Workload;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the contract's checks to a history as it unfolds. It reads only what clients sent and got
 * back, and the fault timeline. Times are nanoseconds from the start of load. Global balances are
 * judged as settled figures, so read them only in the closing audit.
 *
 * <p>{@code journal/reading-the-checks.md} says how each open point of the contract is read.
 */
public final class Checker {
  private final RepeatedRetries retries = new RepeatedRetries();
  private final Doubts doubts = new Doubts();
  private final Books books;
  private final Races races;
  private final Past past;
  private final Verdicts verdicts;
  private final Overspent overspent;
  private final Lost lost;
  private final ChargedTwice chargedTwice;
  private final EnoughBalance enoughBalance;
  private final EnoughRights enoughRights;
  private final WrongRefusal wrongRefusal;
  private final Late late;
  private final HoldAnswers holdAnswers;
  private final Corrections corrections;
  private final Unsettled unsettled;

  /** A checker for one of every {@code shards} consecutive accounts. */
  public Checker(Workload workload, int shards, Timeline timeline) {
    int accounts = new Accounts(workload).count();
    books = new Books(accounts, shards);
    races = new Races(accounts, shards);
    past = new Past(workload, timeline);
    verdicts = new Verdicts(workload);
    overspent = new Overspent(books, verdicts);
    lost = new Lost(books, verdicts);
    chargedTwice = new ChargedTwice(books, verdicts);
    enoughBalance = new EnoughBalance(workload.sites(), books, doubts, past, verdicts);
    enoughRights = new EnoughRights(workload, past, verdicts);
    wrongRefusal = new WrongRefusal(past, verdicts, enoughBalance, enoughRights);
    holdAnswers = new HoldAnswers(books, verdicts, overspent, enoughBalance, wrongRefusal);
    corrections =
        new Corrections(
            workload.wan().sites(), books, verdicts, timeline, enoughBalance, enoughRights);
    late = new Late(past, verdicts);
    unsettled = new Unsettled(verdicts);
  }

  public void sent(Attempt attempt, long nowNanos) {
    Request request = attempt.request;
    attempt.sentNanos = nowNanos;
    attempt.boughtWhenSent = books.bought(request.account) + books.freed(request.account);
    attempt.previous = request.latest;
    request.latest = attempt;
    if (request.isCorrection()) {
      corrections.sent(attempt);
      return;
    }
    if (request.isAboutHold()) {
      enoughRights.sentAboutHold(attempt);
    } else {
      books.ask(request, attempt.call().units());
    }
    if (request.isPurchase()) {
      enoughRights.gaining(attempt, nowNanos);
    } else if (attempt.isWrite() && request.hold == null) {
      races.sent(attempt);
    }
  }

  /** Judges what an attempt got back: null if it timed out. */
  public void ended(Attempt attempt, @Nullable Reply reply, long nowNanos) {
    if (attempt.endedNanos != Attempt.PENDING) {
      throw new IllegalStateException("an attempt ended twice: " + attempt.call());
    }
    attempt.reply = reply instanceof Reply.Problem problem ? retries.shared(problem) : reply;
    attempt.endedNanos = nowNanos;
    corrections.judgeByFreeze(attempt);
    if (attempt.request.isCorrection()) {
      corrections.ended(attempt);
    } else if (attempt.request.isAboutHold()) {
      holdAnswers.ended(attempt);
      enoughRights.endedAboutHold(attempt);
      if (attempt.request.hold == null && !attempt.isYes() && attempt.mayCount()) {
        races.undecided(attempt);
      }
    } else if (attempt.isWrite()) {
      written(attempt);
      RepeatedRetries.shorten(attempt);
    } else if (attempt.isLookup()) {
      lookedUp(attempt);
    } else if (reply instanceof Reply.Cancellation outcome && outcome.cancelled()) {
      lost.cancelled(attempt);
    } else if (reply instanceof Reply.Cancellation outcome) {
      found(attempt, outcome.units());
    } else if (reply instanceof Reply.LocalBalance balance) {
      enoughRights.read(attempt, balance);
    }
  }

  /** Judges how long an attempt that has ended took. Only the workload's own are held to this. */
  public void time(Attempt attempt) {
    if (attempt.request.isCorrection()) {
      corrections.time(attempt);
    } else {
      late.judge(attempt);
    }
  }

  /** Whether a read of the local balance could show this {@code cut_off} to be wrong. */
  public boolean isWorthProbing(Attempt refusal) {
    return enoughRights.isWatching(refusal);
  }

  /** The units that the account can spend, whatever became of its requests in doubt. */
  public long leastAvailable(int account) {
    Doubt doubt = doubts.sumOf(account);
    return doubt.frozen() ? 0 : remaining(account) - doubt.taken();
  }

  /** The units that the account could spend, if all its doubts went in its favour. */
  public long mostAvailable(int account) {
    Doubt doubt = doubts.sumOf(account);
    return remaining(account) + doubt.bought() + doubt.refunded();
  }

  private long remaining(int account) {
    return books.bought(account) + books.refunded(account) - books.redeemed(account);
  }

  /** How long the audit may wait for a backlog: 0 unless a cut was very long and very busy. */
  public long backlogNanos(long nowNanos) {
    return past.at(nowNanos).backlogNanos;
  }

  /**
   * A request that had no final answer when the audit was due, or a call that the audit gave up.
   */
  public void unanswered(Attempt last) {
    doubts.add(last.request);
    unsettled.unanswered(last);
  }

  /**
   * The audit's read of the global balance, once the account's IDs in doubt have been looked up.
   * Each total must lie between what clients know and that plus the doubts that remain.
   */
  public void settled(Attempt read) {
    if (read.reply instanceof Reply.Balance balance) {
      Doubt doubt = doubts.sumOf(read.request.account);
      lost.settled(read, balance);
      chargedTwice.settled(read, balance, doubt);
      corrections.settled(read, balance, doubt);
      unsettled.settled(read, balance, doubt);
    } else if (read.reply instanceof Reply.PartialBalance partial) {
      unsettled.incomplete(read, partial);
    } else if (!read.got(Code.NOT_FOUND)) {
      unsettled.unanswered(read);
    } else if (books.bought(read.request.account) > 0) {
      verdicts.violation(Check.LOST, read, "the account is gone");
    }
  }

  /** The audit's lookup of an ID, which must find the largest amount that had a yes. */
  public void settledLookup(Attempt lookup) {
    lookup.request.isSettled |= lookup.isYes() || lookup.foundNoCharge();
    if (lookup.reply instanceof Reply.Yes found) {
      lost.settled(lookup, found);
    } else if (!lookup.foundNoCharge()) {
      unanswered(lookup);
    }
  }

  /** The audit's redemption of all that remains. */
  public void drained(Attempt attempt) {
    unsettled.drained(attempt);
  }

  /** The audit's redemption of one unit more. */
  public void overdrawn(Attempt attempt) {
    unsettled.overdrawn(attempt);
  }

  /** The violations so far. Some wrong refusals show only at {@link #finish}. */
  public long violations() {
    return verdicts.byGroup().stream().mapToLong(Findings::total).sum();
  }

  public Map<Check, Long> violationsByKind() {
    Map<Check, Long> counts = new EnumMap<>(Check.class);
    for (Findings group : verdicts.byGroup()) {
      group.violations().forEach((check, count) -> counts.merge(check, count, Long::sum));
    }
    return counts;
  }

  /** The late attempts so far. */
  public Map<Cause, Findings.Cases> lateByCause() {
    return verdicts.byGroup().stream().reduce(Findings.none(), Findings::plus).late();
  }

  /** The first few stories of each kind of violation so far. */
  public List<String> examples() {
    return verdicts.byGroup().stream()
        .flatMap(findings -> findings.examples().values().stream())
        .flatMap(List::stream)
        .toList();
  }

  /** The run was stopped, so no answer will tell whether the request's open attempts counted. */
  public void leftInDoubt(Request request) {
    doubts.add(request);
  }

  /** The redemptions and withdrawals in doubt whose charges would decide a doubtful refusal. */
  public List<Request> doubtsBehindRefusals() {
    return enoughBalance.doubtsBehindRefusals().stream()
        .filter(request -> !request.isAboutHold())
        .toList();
  }

  /**
   * The feeds list a charge of so many units for one of those, or 0 for none. It explains no more
   * than the request's attempts can have taken.
   *
   * @param isCertain whether every feed was read to its end, so that no larger charge exists
   */
  public void listedInFeeds(Request request, long units, boolean isCertain) {
    long most = request.countedUnits + request.unitsInDoubt();
    enoughBalance.explainBy(request, books.count(request, Math.min(units, most)));
    request.isSettled |= isCertain;
  }

  /** Call once, after the audit. Returns the findings for each group. */
  public List<Findings> finish() {
    enoughBalance.judge();
    return verdicts.byGroup();
  }

  private void written(Attempt attempt) {
    boolean purchase = attempt.request.isPurchase();
    if (purchase) {
      enoughRights.gaining(attempt, attempt.endedNanos);
    }
    if (attempt.reply instanceof Reply.Yes yes) {
      lost.decided(attempt);
      chargedTwice.accepted(attempt, yes);
      count(attempt, attempt.call().units());
      return;
    }
    if (attempt.isRefusal()) {
      lost.decided(attempt);
      wrongRefusal.refused(attempt);
    } else if (!purchase && attempt.mayCount()) {
      races.undecided(attempt);
    }
  }

  private void lookedUp(Attempt lookup) {
    if (lookup.reply instanceof Reply.Yes yes) {
      found(lookup, yes.units());
    } else if (lookup.foundNoCharge()) {
      lost.notFound(lookup);
    }
  }

  private void found(Attempt witness, long units) {
    chargedTwice.found(witness, units);
    count(witness, units);
  }

  private void count(Attempt attempt, long units) {
    long added = books.count(attempt.request, units);
    if (added == 0) {
      return;
    }
    if (attempt.request.isPurchase()) {
      enoughBalance.bought(attempt);
    } else {
      overspent.charged(attempt);
      enoughBalance.charged(attempt, added);
      enoughRights.charged(attempt, added);
    }
  }
}
