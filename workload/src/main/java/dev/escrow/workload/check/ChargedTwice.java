package dev.escrow.workload.check;

import dev.escrow.api.Reply;

/**
 * Counts IDs paid for or credited more than once, and charges for IDs that were refused. Two sites
 * may both say yes to a caller's own ID, so for those only the settled balance tells.
 */
final class ChargedTwice {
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
    }
  }

  void lookedUp(Attempt lookup, long units) {
    if (units > 0
        && lookup.request.earliest(a -> a.mayCount() && a.call().units() >= units) == null) {
      verdicts.violation(Check.CHARGED_TWICE, lookup, "a charge that no attempt can have made");
    }
  }

  void settled(Attempt read, Reply.Balance balance) {
    long bought = books.bought(read.request.account);
    long redeemed = books.redeemed(read.request.account);
    if (balance.purchased() > bought || balance.redeemed() > redeemed) {
      String why =
          "counting each ID once, %d were bought and %d redeemed".formatted(bought, redeemed);
      verdicts.violation(Check.CHARGED_TWICE, read, why);
    }
  }

  private static boolean doubles(Attempt yes, Attempt other) {
    if (other.equals(yes) || !other.isYes() || !other.isWrite() || !yes.sharesDecider(other)) {
      return false;
    }
    if (yes.isFreshYes() && other.isFreshYes()) {
      // One after the other, the first was forgotten, which `lost` counts.
      return !other.endedBefore(yes);
    }
    boolean nobodyElseDecided = yes.request.earliest(a -> !yes.sharesDecider(a)) == null;
    return yes.call().units() != other.call().units() && nobodyElseDecided;
  }
}
