/**
 * Spends the rights that this site holds, and asks or borrows when they are too few.
 *
 * <p>Invariant: a site spends only rights that its own log holds, and gives them up before it sends
 * them.
 */
package dev.escrow.ledger.holder;
