/**
 * Carries numbered messages between the sites' logs.
 *
 * <p>Invariant: each message takes effect exactly once, in the order of its lane.
 */
package dev.escrow.ledger.channel;
