/**
 * Answers balances and lookups at an account's steward.
 *
 * <p>Invariant: a balance is called complete only if it covers all that every site had acknowledged
 * when it was asked.
 */
package dev.escrow.ledger.read;
