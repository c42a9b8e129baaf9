/**
 * Queues whose older records lie on disk.
 *
 * <p>Invariant: a record is read back exactly as it was added, wherever it lies.
 */
package dev.escrow.store.spool;
