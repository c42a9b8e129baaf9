package dev.escrow.node.request;

/** Times what is sent once for each entry, so that it is ready just before that entry begins. */
public final class Slots {
  private Slots() {}

  /**
   * The next slot that is not right after the last sending, but a whole gap after it at most.
   *
   * @param slotNanos any one of the slots, which are a gap apart
   */
  public static long next(long lastSentNanos, long slotNanos, long gapNanos) {
    long leastNanos = gapNanos / 3;
    long moreNanos = Math.floorMod(slotNanos - lastSentNanos - leastNanos, Math.max(1, gapNanos));
    return lastSentNanos + Math.min(leastNanos + moreNanos, gapNanos);
  }
}
