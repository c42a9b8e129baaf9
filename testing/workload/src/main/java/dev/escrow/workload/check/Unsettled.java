package dev.escrow.workload.check;

import dev.escrow.api.Reply;
import java.util.BitSet;

/**
 * Counts the accounts that fail the closing audit. Each counts once for its calls without an answer
 * and once for what the audit's answers show, so that the first cannot hide the second.
 */
final class Unsettled {
  private final Verdicts verdicts;
  private final BitSet unanswered = new BitSet();
  private final BitSet failed = new BitSet();

  Unsettled(Verdicts verdicts) {
    this.verdicts = verdicts;
  }

  void unanswered(Attempt last) {
    countOnce(unanswered, last, "no final answer in time");
  }

  void incomplete(Attempt read, Reply.PartialBalance balance) {
    fail(
        read,
        balance.totals().isPresent()
            ? "some units are still unchecked"
            : "a site is still out of reach");
  }

  void settled(Attempt read, Reply.Balance balance, Doubt doubt) {
    long held = balance.held().values().stream().mapToLong(units -> units).sum();
    if (held + balance.redeemed() != balance.purchased()) {
      fail(read, "held plus redeemed differs from purchased");
    } else if (balance.held().values().stream().anyMatch(units -> units < 0)) {
      fail(read, "a site holds less than nothing");
    } else if (balance.reserved() < 0 || balance.reserved() > doubt.reserved()) {
      fail(read, "units are reserved though every hold was closed or refused");
    }
  }

  void drained(Attempt attempt) {
    if (!attempt.isYes()) {
      fail(attempt, "all that remains could not be redeemed");
    }
  }

  void overdrawn(Attempt attempt) {
    if (!attempt.isRefusal()) {
      fail(attempt, "a unit more than was bought was not refused");
    }
  }

  private void fail(Attempt attempt, String why) {
    countOnce(failed, attempt, why);
  }

  private void countOnce(BitSet counted, Attempt attempt, String why) {
    if (!counted.get(attempt.request.account)) {
      counted.set(attempt.request.account);
      verdicts.violation(Check.UNSETTLED, attempt, why);
    }
  }
}
