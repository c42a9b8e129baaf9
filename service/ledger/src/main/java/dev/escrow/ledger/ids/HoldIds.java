package dev.escrow.ledger.ids;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Request;
import org.jspecify.annotations.Nullable;

/** The holds that this site has made, as far as the decision of a new hold needs them. */
public interface HoldIds {
  /** The answer to a repeat of a hold that this site remembers, or null if the hold is new. */
  @Nullable Answer replay(Request.Redeem hold);

  /** Records a new hold, whose units have been reserved, and starts its timeout. */
  void open(Request.Redeem hold);
}
