package dev.escrow.server.grpc;

/**
 * Tells how much of a batch's age was spent in a queue, so that a far caller is not taken for one.
 * The least age that a stream has shown lately is put down to its distance.
 *
 * <p>A route may grow longer, so only the ages of the last two spells count. A spell begins only
 * with a batch that nothing in this node has held up. Otherwise a queue that stood for long enough
 * would pass for distance, and be allowed to grow.
 */
final class Distance {
  private static final long SPELL_NANOS = 2_500_000_000L;

  private long leastAgeNanos = Long.MAX_VALUE;
  private long earlierLeastAgeNanos = Long.MAX_VALUE;
  private long spellBeganNanos;

  Distance(long nowNanos) {
    spellBeganNanos = nowNanos;
  }

  /** Takes the age of a batch that is known to have waited in no queue that matters. */
  void measure(long ageNanos, long nowNanos) {
    leastAgeNanos = ageNanos;
    earlierLeastAgeNanos = ageNanos;
    spellBeganNanos = nowNanos;
  }

  long queuedNanos(long ageNanos, boolean heldUpHere, long nowNanos) {
    if (!heldUpHere && nowNanos - spellBeganNanos >= SPELL_NANOS) {
      earlierLeastAgeNanos = leastAgeNanos;
      leastAgeNanos = ageNanos;
      spellBeganNanos = nowNanos;
    }
    leastAgeNanos = Math.min(leastAgeNanos, ageNanos);
    return ageNanos - Math.min(leastAgeNanos, earlierLeastAgeNanos);
  }
}
