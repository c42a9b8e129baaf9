/**
 * What the parts of one ledger share: its entry, its time, its view of the other sites and its
 * streams.
 *
 * <p>Invariant: all of it comes from the log, so every replica sees the same.
 */
package dev.escrow.ledger.context;
