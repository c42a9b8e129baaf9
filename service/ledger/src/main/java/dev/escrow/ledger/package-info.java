/**
 * One site's ledger, which wires the packages below it together and applies entries.
 *
 * <p>Invariant: its state is a pure function of the log. It has no I/O, threads, clocks or chance,
 * so all replicas agree.
 */
package dev.escrow.ledger;
