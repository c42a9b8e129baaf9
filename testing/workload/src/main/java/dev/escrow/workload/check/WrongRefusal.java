package dev.escrow.workload.check;

import dev.escrow.api.Call;
import dev.escrow.api.Code;

/**
 * Counts refusals whose stated reason was not true. What can be told from one ID's own history is
 * judged here; {@link EnoughBalance} and {@link EnoughRights} follow whole accounts, and {@link
 * Corrections} judges {@code frozen}.
 */
final class WrongRefusal {
  private final Past past;
  private final Verdicts verdicts;
  private final EnoughBalance balance;
  private final EnoughRights rights;

  WrongRefusal(Past past, Verdicts verdicts, EnoughBalance balance, EnoughRights rights) {
    this.past = past;
    this.verdicts = verdicts;
    this.balance = balance;
    this.rights = rights;
  }

  void refused(Attempt attempt) {
    if (attempt.got(Code.ID_REUSED)) {
      idReused(attempt);
    } else if (attempt.request.isPurchase()) {
      wrong(attempt, "a purchase needs no balance");
    } else if (attempt.got(Code.INSUFFICIENT)) {
      insufficient(attempt);
    } else if (attempt.got(Code.CANCELLED)) {
      cancelled(attempt);
    } else if (!attempt.got(Code.FROZEN)) {
      cutOff(attempt);
    }
  }

  private void cancelled(Attempt attempt) {
    if (attempt.request.earliest(
            a -> a.call().kind() == Call.Kind.CANCEL && a.sharesDecider(attempt))
        == null) {
      wrong(attempt, "nobody has cancelled the ID at that site");
    }
  }

  private void idReused(Attempt attempt) {
    long units = attempt.call().units();
    if (attempt.request.earliest(a -> a.mayCount() && a.call().units() != units) == null) {
      wrong(attempt, "the ID was not used with other units");
    }
  }

  private void insufficient(Attempt attempt) {
    Attempt yes = attempt.request.earliest(a -> a.isYes() && a.endedBefore(attempt));
    if (yes != null && past.couldHaveHeard(yes, attempt)) {
      wrong(attempt, "a retry of a charged ID was told insufficient");
    } else {
      balance.refused(attempt);
    }
  }

  private void cutOff(Attempt attempt) {
    int site = attempt.decidingSite();
    if (!past.maySayCutOff(site, attempt) && !past.maySayCutOff(attempt.site(), attempt)) {
      wrong(attempt, "cut_off while connected");
    } else if (past.ever(attempt.sentNanos, attempt.endedNanos, era -> era.isPartitioned(site))) {
      rights.refused(attempt);
    } else {
      verdicts.excuse(Excuse.HEAL_UNHEARD, attempt);
    }
  }

  private void wrong(Attempt attempt, String why) {
    verdicts.violation(Check.WRONG_REFUSAL, attempt, why);
  }
}
