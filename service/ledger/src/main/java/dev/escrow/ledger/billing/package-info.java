/**
 * A provider's corrections to an account: refunds and freezes. One site takes the call, and every
 * member applies it.
 *
 * <p>Invariant: only its payer refunds a charge, and never gives back more of it than it paid, by
 * refunds and voids together. A call states the result that it wants, so any site can repeat it.
 */
package dev.escrow.ledger.billing;
