/**
 * Keeps the books of the accounts that this site stewards, and pays or refuses other sites' claims.
 *
 * <p>Invariant: a claim is refused as insufficient only on an {@code InsufficiencyProof}, which
 * needs word from every site.
 */
package dev.escrow.ledger.steward;
