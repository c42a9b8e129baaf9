/**
 * Credits purchases, and copies them to the other sites.
 *
 * <p>Invariant: each purchase's ID has one deciding site, so it is credited once.
 */
package dev.escrow.ledger.purchase;
