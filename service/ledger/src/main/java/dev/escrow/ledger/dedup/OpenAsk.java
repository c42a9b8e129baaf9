package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;

/**
 * An own ID that a steward has been asked to pay for, and has not refused or seen charged.
 *
 * @param position its {@link Position} among the slot's asks
 */
public record OpenAsk(long position, Key id) {}
