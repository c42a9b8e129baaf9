package dev.escrow.workload.check;

/**
 * Why an attempt was late. It excuses nothing. {@code journal/late-answers.md} argues that all but
 * the last are limits.
 */
public enum Cause {
  /** While partitioned, its minted ID had to go to a far site and back. */
  FAR_DECIDER,
  /** A link's delay had just grown, and at first that looks like a cut. */
  DELAY_STEP,
  /** A majority of some site's disks was slow. */
  SLOW_DISKS,
  /** A packet lost in a fault that had ended could still be holding up its connection. */
  STALL,
  /** A cut had just healed one way, and news of the other way could not have come yet. */
  HALF_A_HEAL,
  /** News of the cut took so long that a step in delay could not yet be ruled out. */
  FAR_CUT,
  UNEXPLAINED
}
