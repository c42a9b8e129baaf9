/**
 * One node, which wires the log, the ledger and the store together.
 *
 * <p>Invariant: it runs on one thread and sees the world only through {@code Host}, so the
 * simulator runs the code that ships.
 */
package dev.escrow.node;
