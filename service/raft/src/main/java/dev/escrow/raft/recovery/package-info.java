/**
 * Decides when a node that has started may take part again.
 *
 * <p>Invariant: a node whose disk may be empty or old neither votes nor counts towards a majority
 * until it has caught up.
 */
package dev.escrow.raft.recovery;
