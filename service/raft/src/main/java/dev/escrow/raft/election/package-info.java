/**
 * Decides when a node stands for election, and counts its votes.
 *
 * <p>Invariant: a term has at most one leader, even if a voter loses its disk after voting.
 */
package dev.escrow.raft.election;
