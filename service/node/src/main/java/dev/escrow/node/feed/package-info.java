/**
 * Serves the feed of events and the list of accounts from this node's replica.
 *
 * <p>Invariant: the loop only chooses what to read. One read at a time is fetched, decoded and
 * answered off the loop, so no number of readers holds up a redemption.
 */
package dev.escrow.node.feed;
