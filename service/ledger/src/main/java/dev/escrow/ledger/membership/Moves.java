package dev.escrow.ledger.membership;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.purchase.Suspensions;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives this steward's slots to another member. Only a slot's steward moves it, and only when the
 * last change has settled. The rest is the {@link dev.escrow.ledger.context.Reconfiguration} that
 * follows any change.
 */
public record Moves(
    LedgerContext site,
    Membership membership,
    Handover handover,
    Losses losses,
    WriteOffEvents writeOffEvents,
    Suspensions suspensions) {

  /** Decides an operator's order. It is a replay if this site has no slots. */
  public Answer moveAllTo(int to) {
    Answer answer = rehearse(to);
    if (answer instanceof Answer.Yes yes && !yes.replayed()) {
      moveAll(_ -> to);
    }
    return answer;
  }

  /** What that order would be told. */
  public Answer rehearse(int to) {
    if (to == site.self || !site.topology.roster().has(to) || site.topology.isRetiring(to)) {
      return No.CANNOT_STEWARD;
    }
    if (!site.topology.isSteward(site.self)) {
      return new Answer.Yes(0, site.self, true);
    }
    No objection = objection();
    return objection != null ? objection : new Answer.Yes(0, site.self, false);
  }

  /** Why this site cannot give its slots away now, or null if it can. */
  @Nullable No objection() {
    boolean isSettled =
        site.upSites() == site.topology.roster().members()
            && site.reconfiguration.isComplete()
            && handover.isDone()
            && losses.areFinal()
            && !writeOffEvents.wantsTicks();
    if (!isSettled) {
      return No.UNSETTLED;
    }
    int slots = site.topology.slotsOf(site.self);
    boolean areOpen = (slots & ~site.topology.slotsWhere(suspensions::isOpen)) == 0;
    return slots == 0 || (areOpen && !suspensions.hasBlocks()) ? null : No.GUARDS_PURCHASES;
  }

  void moveAll(IntUnaryOperator stewardOfSlot) {
    Configuration next = site.topology.configuration();
    for (int rest = site.topology.slotsOf(site.self); rest != 0; rest &= rest - 1) {
      int slot = Integer.numberOfTrailingZeros(rest);
      int to = stewardOfSlot.applyAsInt(slot);
      handover.vouchFor(slot, to);
      next = next.moving(slot, to);
    }
    membership.adopt(next);
  }
}
