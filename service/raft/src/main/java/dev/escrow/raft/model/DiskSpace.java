package dev.escrow.raft.model;

/**
 * How much free space a disk has, from best to worst. A site gives up one kind of work at each
 * level, so that it stops growing while it can still elect a leader, commit small entries and save
 * checkpoints. It needs all three in order to forget request IDs and so get its space back.
 *
 * <p>The levels lie one <em>margin</em> apart, above the reserve at which a node takes no entries
 * at all. A margin is enough for a checkpoint and for the log that is written between two.
 */
public enum DiskSpace {
  /** At least three margins are free. */
  AMPLE,
  /** At least two margins are free. The site takes no new request IDs from its callers. */
  LOW,
  /** At least one margin is free. The site takes no request IDs from other sites either. */
  VERY_LOW,
  /**
   * At least half a margin is free. The site's entries only advance its clock, or bring other
   * sites' messages, which may free space.
   */
  CRITICAL,
  /** Less is free. The site's entries only advance its clock, or slowly bring what frees space. */
  EXHAUSTED;

  public static final DiskSpace[] ALL = values();

  /** The margins that a disk needs in order to be {@link #AMPLE}, and one to work in. */
  public static final int MARGINS = 4;

  /** The level of a disk that is not {@link #EXHAUSTED}. */
  public static DiskSpace of(long freeMargins) {
    return ALL[CRITICAL.ordinal() - Math.clamp(freeMargins, 0, CRITICAL.ordinal())];
  }

  public boolean isBetterThan(DiskSpace other) {
    return compareTo(other) < 0;
  }
}
