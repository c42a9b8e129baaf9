/**
 * The charges of request IDs, in a memtable and in sorted tables on disk.
 *
 * <p>Invariant: a lookup finds the latest charge of its key until that has expired.
 */
package dev.escrow.store.ids;
