package dev.escrow.store;

/** How many pages lookups have read since the node started. Only the loop uses it. */
final class ReadCounts {
  long offLoop;
  long onLoop;
}
