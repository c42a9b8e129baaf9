/**
 * The feed: a numbered event for each change that this site has made to a balance.
 *
 * <p>Invariant: an event is part of the ledger's state, and is added by the entry that makes its
 * change. So every replica has the same events under the same numbers. No decision reads the feed.
 */
package dev.escrow.ledger.feed;
