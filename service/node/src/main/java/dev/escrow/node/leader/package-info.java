/**
 * What a node does as its site's leader: it batches entries and hands out their answers.
 *
 * <p>Invariant: a yes leaves only after its entry has been committed and applied.
 */
package dev.escrow.node.leader;
