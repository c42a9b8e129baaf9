/**
 * Remembers the request IDs that this site has said yes to.
 *
 * <p>Invariant: an ID is never forgotten before its retention period has passed.
 */
package dev.escrow.ledger.ids;
