package dev.escrow.ledger.ids;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import org.jspecify.annotations.Nullable;

/** The holds that this site has made, as far as their IDs depend on them. */
public interface HoldIds {
  /** The answer to a repeat of a hold that this site remembers, or null if the hold is new. */
  @Nullable Answer replay(Request.Redeem hold);

  /** Records a new hold, whose units have been reserved, and starts its timeout. */
  void open(Request.Redeem hold, IdUse use);

  /** Tells the hold under this redemption's ID, if one is open. */
  void noteUse(Key account, RequestId id, IdUse use);

  /** Whether the site has ever made a hold. */
  boolean hasRecords();

  /** Whether any open hold carries the use of its ID. */
  boolean hasTracked();

  /** Whether any open hold does not. */
  boolean hasUntracked();
}
