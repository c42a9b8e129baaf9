package dev.escrow.workload.check;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;

/** Counts yeses that later do not replay as a yes, or whose units come back. */
final class Lost {
  private final Books books;
  private final Verdicts verdicts;

  Lost(Books books, Verdicts verdicts) {
    this.books = books;
    this.verdicts = verdicts;
  }

  /** A yes or a refusal to a purchase or a redemption. */
  void decided(Attempt attempt) {
    if (attempt.reply instanceof Reply.Yes yes && yes.units() < attempt.call().units()) {
      verdicts.violation(Check.LOST, attempt, "a yes for fewer units than were asked for");
    } else if (attempt.hasSiblings()
        && attempt.request.earliest(y -> forgets(attempt, y)) != null) {
      String how = attempt.isYes() ? "counted afresh" : "refused";
      verdicts.violation(Check.LOST, attempt, "an ID that had a yes was " + how);
    }
  }

  /** A lookup that says 404 claims to be certain, even during a cut. */
  void notFound(Attempt lookup) {
    if (lookup.request.earliest(yes -> yes.isYes() && yes.endedBefore(lookup)) != null) {
      verdicts.violation(Check.LOST, lookup, "a lookup does not find an ID that had a yes");
    }
  }

  void cancelled(Attempt cancel) {
    if (cancel.request.earliest(yes -> yes.isYes() && yes.isWrite() && yes.sharesDecider(cancel))
        != null) {
      verdicts.violation(Check.LOST, cancel, "an ID that had a yes was cancelled");
    }
  }

  /** Until it has settled, an own ID that two sites accepted may show the smaller charge. */
  void settled(Attempt lookup, Reply.Yes found) {
    if (found.units() < lookup.request.countedUnits) {
      verdicts.violation(Check.LOST, lookup, "a lookup finds less than had a yes");
    }
  }

  void settled(Attempt read, Reply.Balance balance) {
    long bought = books.bought(read.request.account);
    long redeemed = books.redeemed(read.request.account);
    if (balance.purchased() - balance.refunded() < bought || balance.redeemed() < redeemed) {
      String why = "clients had yeses for %d bought and %d redeemed".formatted(bought, redeemed);
      verdicts.violation(Check.LOST, read, why);
    }
  }

  private static boolean forgets(Attempt later, Attempt yes) {
    if (!yes.isYes() || !yes.isWrite() || !yes.endedBefore(later) || !later.sharesDecider(yes)) {
      return false;
    }
    boolean sameUnits = later.call().units() == yes.call().units();
    // With an own ID, a site may have passed on another's yes, and hold no charge of its own.
    boolean chargedHere = yes.isFreshYes() || later.request.hasOneDecider();
    if (later.got(Code.ID_REUSED)) {
      return sameUnits && chargedHere;
    }
    return later.isYes() ? later.isFreshYes() && chargedHere : sameUnits || chargedHere;
  }
}
