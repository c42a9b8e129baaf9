package dev.escrow.raft.shared;

/**
 * What any node knows of how far a part has got.
 *
 * @param records how many have been committed
 * @param primaryNanos a reading of the clock of that epoch's primary. The epoch is 0 without one
 */
public record PartProgress(long records, long epoch, long primaryNanos) {}
