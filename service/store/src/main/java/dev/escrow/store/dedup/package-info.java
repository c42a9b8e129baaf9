/**
 * The duplicate index on disk.
 *
 * <p>Invariant: a crash may lose its latest records, but its cursors never claim a record that it
 * lacks.
 */
package dev.escrow.store.dedup;
