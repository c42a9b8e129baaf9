/**
 * Takes the checkpoints that bound the log, and copies them to nodes that lag.
 *
 * <p>Invariant: entries are dropped only when a complete checkpoint on this disk covers them.
 */
package dev.escrow.raft.snapshot;
