/**
 * The log's values, its copy in memory, and its interfaces to the node.
 *
 * <p>Invariant: two logs that share a position share everything before it.
 */
package dev.escrow.raft.model;
