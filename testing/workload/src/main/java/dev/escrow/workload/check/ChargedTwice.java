package dev.escrow.workload.check;

import dev.escrow.api.Reply;
import java.util.function.Predicate;

/**
 * Counts IDs paid for or credited more than once, and charges by attempts that were refused or that
 * a later refusal {@linkplain Attempt#isRuledOut ruled out}. Two sites may both say yes to a
 * caller's own ID, so for those only the settled balance tells.
 */
final class ChargedTwice {
  private static final String AFTER_REFUSAL = "an attempt was charged after a later call's refusal";

  private final Books books;
  private final Verdicts verdicts;

  ChargedTwice(Books books, Verdicts verdicts) {
    this.books = books;
    this.verdicts = verdicts;
  }

  void accepted(Attempt attempt, Reply.Yes yes) {
    if (yes.units() > attempt.call().units()) {
      verdicts.violation(Check.CHARGED_TWICE, attempt, "a yes for more units than were asked for");
    } else if (attempt.hasSiblings()
        && attempt.request.earliest(y -> doubles(attempt, y)) != null) {
      verdicts.violation(Check.CHARGED_TWICE, attempt, "one site accepted an ID twice");
    } else if (attempt.hasSiblings() && attempt.isCancelled()) {
      verdicts.violation(Check.CHARGED_TWICE, attempt, "a cancelled ID had a yes");
    } else if (yes.replayed() && isChargeRuledOut(attempt, yes.units())) {
      verdicts.violation(Check.CHARGED_TWICE, attempt, AFTER_REFUSAL);
    }
  }

  /** A lookup found a charge of this many units. */
  void found(Attempt lookup, long units) {
    if (lookup.request.earliest(a -> mayHaveCharged(a, units)) == null) {
      verdicts.violation(Check.CHARGED_TWICE, lookup, "a charge that no attempt can have made");
    } else if (isChargeRuledOut(lookup, units)) {
      verdicts.violation(Check.CHARGED_TWICE, lookup, AFTER_REFUSAL);
    }
  }

  void settled(Attempt read, Reply.Balance balance, Doubt doubt) {
    long bought = books.bought(read.request.account) + doubt.bought();
    long redeemed = books.redeemed(read.request.account) + doubt.redeemed();
    if (balance.purchased() - balance.refunded() > bought || balance.redeemed() > redeemed) {
      String why =
          "counting each ID once, at most %d were bought and %d redeemed"
              .formatted(bought, redeemed);
      verdicts.violation(Check.CHARGED_TWICE, read, why);
    }
  }

  /**
   * Whether a charge that a replay or a lookup has revealed can only be that of an attempt that was
   * ruled out. A retry may itself be charged, but then its yes is not a replay.
   */
  private static boolean isChargeRuledOut(Attempt witness, long units) {
    Request request = witness.request;
    Predicate<Attempt> suspect = a -> !a.equals(witness) && mayHaveCharged(a, units);
    return request.countedUnits < units
        && request.earliest(suspect) != null
        && request.earliest(suspect.and(a -> !a.isRuledOut())) == null;
  }

  private static boolean mayHaveCharged(Attempt attempt, long units) {
    return attempt.mayCount() && attempt.call().units() == units;
  }

  private static boolean doubles(Attempt yes, Attempt other) {
    if (other.equals(yes) || !other.isYes() || !other.isWrite() || !yes.sharesDecider(other)) {
      return false;
    }
    if (yes.isFreshYes() && other.isFreshYes()) {
      // One after the other, the first was forgotten, which `lost` counts.
      return !other.endedBefore(yes);
    }
    boolean nobodyElseDecided =
        yes.request.earliest(a -> a.isWrite() && !yes.sharesDecider(a)) == null;
    return yes.call().units() != other.call().units() && nobodyElseDecided;
  }
}
