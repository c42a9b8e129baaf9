/**
 * A node's tick, its counters and its account of itself.
 *
 * <p>Invariant: nothing here is in the log, so no right depends on it.
 */
package dev.escrow.node.status;
