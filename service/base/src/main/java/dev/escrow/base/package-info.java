/**
 * Encodings, invariants and limits that the ledger and the log share.
 *
 * <p>Invariant: a decoder reads only what an encoder could have written, and calls anything else
 * malformed.
 */
package dev.escrow.base;
