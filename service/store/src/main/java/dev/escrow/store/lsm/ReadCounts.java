package dev.escrow.store.lsm;

/** How many pages lookups have read since the node started. Only the loop uses it. */
public final class ReadCounts {
  public long offLoop;
  public long onLoop;
  public WorkListener listener = WorkListener.NONE;
}
