package dev.escrow.archive;

import java.util.OptionalLong;

/**
 * How an account's debits in the archive have differed from the cluster's, since the first fence.
 * The two directions are kept apart, so that a gap hides no spending at a later fence. See
 * journal/bug-credit-after-an-older-gap.md.
 *
 * @param units spending that only the archive has, and that the cluster has written off instead
 * @param missed debits and write-offs that only the cluster has. Adjustments stand for them
 * @param writtenOff the archive's write-offs at the last comparison
 */
record Unheard(long units, long missed, long writtenOff) {
  /**
   * What is new since the last one.
   *
   * @param excess the archive's debits and write-offs less the cluster's
   * @param unsold the purchases and refunds that only the archive has
   * @param correction what has just been booked to reach the write-off that the steward has stated,
   *     if it has stated any. Otherwise any event of a write-off may have come after its adjustment
   */
  record Comparison(long excess, long unsold, OptionalLong correction) {}

  /** Unheard spending moves only as the write-off does, or with the purchase that it has used. */
  Unheard after(Comparison comparison, long nowWrittenOff) {
    long rise = nowWrittenOff - writtenOff;
    long correction = comparison.correction.orElse(rise);
    long caughtUp = Math.clamp(correction, 0, missed);
    long excess = comparison.excess - caughtUp;
    long mostFall = Math.clamp(Math.max(-rise, -correction), 0, units);
    long moved = Math.clamp(excess, -mostFall, Math.max(0, rise) + comparison.unsold);
    return new Unheard(
        units + moved, Math.max(0, missed - caughtUp - (excess - moved)), nowWrittenOff);
  }

  /**
   * How much of the cluster's write-off was spent. Where an event of it is missing or repeated, the
   * adjustment for that has been netted with the spending.
   */
  long spentOf(long clustersWriteOff, long archivedWriteOff) {
    long unlisted = clustersWriteOff - archivedWriteOff;
    return units + unlisted - Math.clamp(unlisted, 0, missed);
  }
}
