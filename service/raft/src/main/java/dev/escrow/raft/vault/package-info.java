/**
 * Keeps each part's checkpoint as Reed-Solomon fragments on all of a site's nodes, so that only the
 * part's team needs it whole. The rules are numbered as in journal/the-vault.md.
 *
 * <p>Invariant: whichever half of the members is lost, rounded down, the rest can rebuild every
 * file of a sealed checkpoint. Nodes that have lost data, and have not been whole since, count
 * among that half.
 */
package dev.escrow.raft.vault;
