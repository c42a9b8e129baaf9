/**
 * A ledger's storage on a node's disk, and its checkpoints.
 *
 * <p>Invariant: it answers as plain collections would. A damaged file is reported, and is never
 * taken for an absent ID.
 */
package dev.escrow.store;
