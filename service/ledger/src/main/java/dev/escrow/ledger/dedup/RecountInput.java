package dev.escrow.ledger.dedup;

import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.model.Key;

/** What a steward's books still lack of fenced payers' charges. */
public interface RecountInput {
  /** How far a replica must have the members' streams before it recounts the slot. */
  Positions leastCursors(int slot);

  /** Whether the later charge has yet to be taken off its fenced payer's spending. */
  boolean lacks(Match duplicate);

  /** Whether the sum would add to what the log has. */
  boolean lacks(RecountPage.Sum sum);

  /** The account's book needs none of the fenced payer's charges up to this position. */
  long countedThrough(Key account, int payer);
}
