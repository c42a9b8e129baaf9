/**
 * The values that the ledger takes, gives and sends.
 *
 * <p>Invariant: they hold no state of a ledger, and mean the same at every site that has the same
 * {@code ProtocolVersion}.
 */
package dev.escrow.ledger.model;
