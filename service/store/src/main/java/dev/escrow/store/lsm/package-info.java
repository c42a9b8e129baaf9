/**
 * Sorted files with their filters, and the searching and merging of them.
 *
 * <p>Invariant: a file never changes once it is written, and a filter never denies a key that its
 * file holds.
 */
package dev.escrow.store.lsm;
