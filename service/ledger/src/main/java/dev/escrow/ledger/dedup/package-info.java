/**
 * Finds callers' own IDs that several sites have charged, outside the sites' logs.
 *
 * <p>Invariant: a match follows from two immutable records. Lost state can therefore repeat a match
 * or delay it, but cannot make it wrong.
 */
package dev.escrow.ledger.dedup;
