/**
 * Carries callers' attempts from a follower to its leader, and their answers back.
 *
 * <p>Invariant: a follower decides no request. It only passes on what the ledger has decided.
 */
package dev.escrow.node.front;
