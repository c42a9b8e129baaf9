package dev.escrow.node;

/**
 * How many requests fill an entry, and how many full entries may be in flight. While a node applies
 * one it sends no heartbeat and passes nothing on, and a request may take ten times as long on a
 * slow machine, in cold code, or if it opens an account. So both follow the time that the last
 * entries took.
 */
final class EntrySize {
  /** The most requests that are counted on to be applied in one spell. */
  static final int MOST_PER_SPELL = 8192;

  private static final long SPELL_NANOS = Millis.toNanos(25);
  private static final int SPELLS_IN_FLIGHT = 3;
  private static final int SMALLEST = 1024;

  /** Larger entries would cost a little less, but leave each stage idle while it waits for one. */
  private static final int LARGEST = 4096;

  private int perSpell = 2 * SMALLEST;

  int requests() {
    return Math.min(perSpell, LARGEST);
  }

  int mostInFlight() {
    return SPELLS_IN_FLIGHT * perSpell / requests();
  }

  void applied(int applied, long tookNanos) {
    if (2 * applied >= requests()) {
      long fitting = applied * SPELL_NANOS / Math.max(1, tookNanos);
      long next = (perSpell + Math.min(fitting, 3L * perSpell)) / 2;
      perSpell = Math.clamp(next, SMALLEST, MOST_PER_SPELL);
    }
  }
}
