package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits the spending of the accounts that a site has lately turned away. A node refuses at once,
 * so no window holds those calls back, and yet reading them can take all of its time.
 *
 * <p>Each such call takes a credit, and only the node's answers give credits: a verdict gives a
 * little more than one, and {@code overloaded} none. So these calls go as fast as the site decides
 * them, and the rest wait here at no cost. The newest goes first, since it can still be in time.
 *
 * <p>An account needs no credit once it has had a yes. Its first attempts need one only if its
 * steward was the limit, and they ask for as much as a call that lacked rights.
 */
final class Credit {
  /** The excess finds new room, and is the share of the calls that a full site turns away. */
  private static final double PER_VERDICT = 1.25;

  /** These find out whether a site that has turned every call away is well again. */
  private static final double PER_SECOND = 100;

  private static final double MOST_SAVED = 256;

  /** An account may be topped up by someone else, so it is tried without credit after so long. */
  private static final long REMEMBERED_NANOS = SECONDS.toNanos(5);

  /** While credit is in use. A flood's accounts all come due together, and would flood again. */
  private static final int FORGOTTEN_PER_TICK = 8;

  private static final int MOST_ACCOUNTS = 1 << 17;

  private static final Set<Call.Kind> SPENDING =
      EnumSet.of(
          Call.Kind.REDEEM, Call.Kind.HOLD, Call.Kind.WITHDRAW, Call.Kind.HOLD_FOR_WITHDRAWAL);

  private static final class Account {
    /** It may begin with attempts that wait no longer. */
    final ArrayDeque<Attempt> waiting = new ArrayDeque<>(0);

    long turnedAwayNanos;

    /** The least that has needed a steward which was busy. */
    long lackedUnits = Long.MAX_VALUE;
  }

  private final Timers timers;
  private final Consumer<Attempt> send;

  /** The last was turned away last. */
  private final Map<String, Account> accounts = new LinkedHashMap<>();

  private final Line firstAttempts = new Line();
  private final Line retries = new Line();
  private double credits = MOST_SAVED;
  private long tickedNanos;

  /**
   * @param send takes each attempt that has waited, and may now go
   */
  Credit(Timers timers, Consumer<Attempt> send) {
    this.timers = timers;
    this.send = send;
    tickedNanos = timers.nanos();
  }

  /** Takes a new attempt, and returns true, if it must wait. */
  boolean withholds(Attempt attempt) {
    Call call = attempt.call;
    Account account = accountOf(call);
    if (account == null
        || !SPENDING.contains(call.kind())
        || (!attempt.isRetry && call.units() < account.lackedUnits)) {
      return false;
    }
    if (credits >= 1) {
      credits--;
      return false;
    }
    while (!account.waiting.isEmpty() && !holds(account.waiting.getFirst())) {
      account.waiting.removeFirst();
    }
    account.waiting.add(attempt);
    (attempt.isRetry ? retries : firstAttempts).add(attempt);
    return true;
  }

  private @Nullable Account accountOf(Call call) {
    return accounts.isEmpty() ? null : accounts.get(call.account());
  }

  boolean holds(Attempt attempt) {
    return attempt.line == firstAttempts || attempt.line == retries;
  }

  List<Attempt> withheld() {
    List<Attempt> all = firstAttempts.copy();
    all.addAll(retries.copy());
    return all;
  }

  /** Takes a node's answer. */
  void answered(Call call, Reply reply) {
    if (reply instanceof Reply.Problem problem) {
      if (SPENDING.contains(call.kind())) {
        refused(call, problem);
      }
    } else if (!accounts.isEmpty() && call.writes()) {
      Account covered = accounts.remove(call.account());
      if (covered != null) {
        covered.waiting.forEach(this::release);
        earn(PER_VERDICT);
      }
    }
  }

  private void refused(Call call, Reply.Problem problem) {
    if (problem.code() == Code.OVERLOADED) {
      turnedAway(call, problem.equals(Reply.Problem.STEWARD_BUSY));
    } else if (problem.code() == Code.CUT_OFF) {
      // A steward that is cut off has no limit, and its calls are owed a prompt answer.
      accounts.clear();
      withheld().forEach(this::release);
    } else if (problem.code() == Code.INSUFFICIENT || accountOf(call) != null) {
      // Silence is no lack of capacity, and no proof of any.
      earn(problem.code().unresolved() ? 1 : PER_VERDICT);
    }
  }

  private void turnedAway(Call call, boolean bySteward) {
    Account known = accounts.remove(call.account());
    Account account = known == null ? new Account() : known;
    account.turnedAwayNanos = timers.nanos();
    if (bySteward) {
      account.lackedUnits = Math.min(account.lackedUnits, call.units());
    }
    accounts.put(call.account(), account);
  }

  void tick() {
    long nowNanos = timers.nanos();
    earn(PER_SECOND * (nowNanos - tickedNanos) / SECONDS.toNanos(1));
    tickedNanos = nowNanos;
    int left = credits < MOST_SAVED ? FORGOTTEN_PER_TICK : Integer.MAX_VALUE;
    for (; !accounts.isEmpty(); left--) {
      Map.Entry<String, Account> oldest = accounts.entrySet().iterator().next();
      Account account = oldest.getValue();
      if (accounts.size() > MOST_ACCOUNTS) {
        accounts.remove(oldest.getKey());
        account.waiting.forEach(this::release);
      } else if (nowNanos - account.turnedAwayNanos >= REMEMBERED_NANOS && left > 0) {
        forgetOrTry(oldest.getKey(), account);
      } else {
        return;
      }
    }
  }

  /** An account is kept while any of its attempts wait, since a yes must find them. */
  private void forgetOrTry(String name, Account account) {
    accounts.remove(name);
    account.waiting.removeIf(attempt -> !holds(attempt));
    if (!account.waiting.isEmpty()) {
      account.turnedAwayNanos = timers.nanos();
      accounts.put(name, account);
      release(account.waiting.removeLast());
    }
  }

  private void earn(double more) {
    credits += more;
    while (credits >= 1) {
      Attempt newest = (firstAttempts.size() > 0 ? firstAttempts : retries).firstOfNewest(1);
      if (newest == null) {
        break;
      }
      credits--;
      release(newest);
    }
    credits = Math.min(credits, MOST_SAVED);
  }

  private void release(Attempt attempt) {
    if (holds(attempt)) {
      Line.leave(attempt);
      send.accept(attempt);
    }
  }
}
