package dev.escrow.workload.check;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the history of a request small, however often it is retried in vain. In a long overload
 * millions of requests wait at once, and the driver would otherwise spend its cores on their heap.
 *
 * <p>Every attempt is judged as it ends. Later checks ask only whether some attempt of a kind was
 * made, when the first was, and whether the last can still be charged. So of a run of fruitless
 * attempts that are alike, only the two ends are kept.
 */
final class RepeatedRetries {
  private static final int MAX_PROBLEMS = 1024;

  private final Map<Reply.Problem, Reply.Problem> problems = new HashMap<>();

  /** An equal problem that other attempts already hold, or else this one. */
  Reply.Problem shared(Reply.Problem problem) {
    if (problems.size() == MAX_PROBLEMS) {
      problems.clear();
    }
    return problems.computeIfAbsent(problem, first -> first);
  }

  /** Drops the attempts just before this one, which has ended, as far as no check needs them. */
  static void shorten(Attempt last) {
    Attempt middle = last.previous;
    while (middle != null && middle.previous != null && isNeedless(middle.previous, middle, last)) {
      middle = middle.previous;
      last.previous = middle;
    }
  }

  private static boolean isNeedless(Attempt first, Attempt middle, Attempt last) {
    if (!areAlike(first, middle) || !areAlike(middle, last) || middle.fetching) {
      return false;
    }
    if (middle.got(Code.OVERLOADED)) {
      return true;
    }
    boolean mayYetBeRaced = last.endedNanos - middle.sentNanos <= Races.RACE_NANOS;
    return isUndecided(first)
        && isUndecided(last)
        && (first.raced || !(middle.raced || mayYetBeRaced));
  }

  /** Whether both made the same write at one site, one after the other, and had no final answer. */
  private static boolean areAlike(Attempt earlier, Attempt later) {
    return isFruitless(earlier)
        && isFruitless(later)
        && earlier.endedBefore(later)
        && earlier.site() == later.site()
        && earlier.call().units() == later.call().units();
  }

  private static boolean isFruitless(Attempt attempt) {
    return attempt.isWrite() && (isUndecided(attempt) || attempt.got(Code.OVERLOADED));
  }

  private static boolean isUndecided(Attempt attempt) {
    return attempt.reply == null || attempt.got(Code.UNAVAILABLE);
  }
}
