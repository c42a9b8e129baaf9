/**
 * A site's replicated log. {@code RaftLog} routes each event to the packages below it.
 *
 * <p>Invariant: an entry is applied only once a majority has synced it, and in the same order on
 * every node.
 */
package dev.escrow.raft;
