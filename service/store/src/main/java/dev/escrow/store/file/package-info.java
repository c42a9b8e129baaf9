/**
 * Checksummed files, their folders, and the scrubbing of them.
 *
 * <p>Invariant: no byte is used before its checksum has been checked.
 */
package dev.escrow.store.file;
