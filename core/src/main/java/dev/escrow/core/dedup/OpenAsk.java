package dev.escrow.core.dedup;

import dev.escrow.core.Key;

/**
 * An own ID that a steward has been asked to pay for, and has not refused or seen charged.
 *
 * @param position its {@link Position} among the slot's asks
 */
public record OpenAsk(long position, Key id) {}
