/**
 * The write-ahead log on disk.
 *
 * <p>Invariant: a frame is written only when all before it are synced, so a crash can tear only the
 * last.
 */
package dev.escrow.raft.wal;
