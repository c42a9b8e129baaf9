/**
 * Fences and joins sites, and writes off what a lost site held.
 *
 * <p>Invariant: the rights of a fenced site are never handed out again. Only an operator's credit
 * replaces them.
 */
package dev.escrow.ledger.membership;
