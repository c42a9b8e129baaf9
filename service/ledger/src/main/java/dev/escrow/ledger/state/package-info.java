/**
 * Tables, storage and snapshots, in which the ledger's parts keep their state.
 *
 * <p>Invariant: a ledger that is restored from a snapshot behaves exactly as the one that made it.
 */
package dev.escrow.ledger.state;
