/**
 * Carries entries from the leader to its followers, directly or through relays.
 *
 * <p>Invariant: a follower acknowledges only what it has synced.
 */
package dev.escrow.raft.replication;
