package dev.escrow.api;

/**
 * What a node says of itself with every batch of replies.
 *
 * @param number its position in its site's list
 * @param leader the number of the node believed to lead, or -1
 * @param fronts the nodes that clients should call, one bit for each number, or 0 if none is named
 * @param batchGapNanos the gap that it asks each client to leave between its batches, or 0
 * @param ready false while it catches up or is about to stop
 * @param nanos its monotonic clock, on which the client states its deadlines
 * @param behind how long this stream's calls now wait in its queues; see {@link Window}
 * @param addedDelayNanos what a slow link between sites now adds to a round trip
 */
public record NodeHint(
    String site,
    int number,
    int leader,
    long fronts,
    long batchGapNanos,
    boolean ready,
    long nanos,
    Behind behind,
    long addedDelayNanos) {}
