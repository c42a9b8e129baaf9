/**
 * Adapts MicroRaft, which grants votes, matches logs and advances the commit index.
 *
 * <p>Invariant: MicroRaft has no thread or timer of its own. Each call runs it to completion.
 */
package dev.escrow.raft.consensus;
