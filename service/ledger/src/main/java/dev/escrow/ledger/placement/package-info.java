/**
 * Decides where rights should wait for their demand.
 *
 * <p>Invariant: a policy only proposes transfers. A bad one costs time, and cannot make or lose a
 * right.
 */
package dev.escrow.ledger.placement;
