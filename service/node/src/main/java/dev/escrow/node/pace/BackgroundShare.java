package dev.escrow.node.pace;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import java.util.function.BooleanSupplier;

/**
 * The share of a node's time that its background work may take. One serves all of a node's
 * backlogs: each asks {@link #isResting} before a piece of work, and reports what it took.
 *
 * <p>The share grows while the loop's timers run on time, and shrinks while they run late or the
 * leader's entries are delayed. It never falls below a floor, and it begins at that floor again
 * after a lull. Pieces should take a millisecond or two, since calls wait for the one in hand.
 */
public final class BackgroundShare {
  private static final double LEAST = 0.05;
  private static final double MOST = 0.9;

  private static final long PROBE_NANOS = Millis.toNanos(10);

  /** A timer may wait this long behind other tasks than the background's own. */
  public static final long TOLERATED_NANOS = Millis.toNanos(4);

  /** Together these settle where about one timer in five is late. */
  private static final double GROWTH = 1.04;

  private static final double SHRINKAGE = 0.85;

  /** Work that looks again only at ticks may save up this much of the time between them. */
  private static final long SAVED_NANOS = Millis.toNanos(10);

  private static final long LULL_NANOS = Millis.toNanos(1_000);

  private final Loop loop;
  private BooleanSupplier entriesAreDelayed = () -> false;
  private double share = LEAST;
  private long dueNanos;
  private long workedNanos;
  private boolean isProbing;

  public BackgroundShare(Loop loop) {
    this.loop = loop;
    dueNanos = loop.nanos();
  }

  /** A leader passes {@link EntryBudget#isDelayed} for its term. */
  public void heed(BooleanSupplier entriesAreDelayed) {
    this.entriesAreDelayed = entriesAreDelayed;
  }

  public boolean isResting() {
    return restNanos() > 0;
  }

  /** How long until the next piece of work may begin. */
  public long restNanos() {
    return Math.max(0, dueNanos - loop.nanos());
  }

  /** A piece of work has just ended, which took so long on the loop or on another thread. */
  public void worked(long tookNanos) {
    workedNanos = loop.nanos();
    long savedNanos = Math.clamp(workedNanos - tookNanos - dueNanos, -LULL_NANOS, SAVED_NANOS);
    dueNanos = workedNanos - savedNanos + (long) (tookNanos * (1 / share - 1));
    if (!isProbing) {
      isProbing = true;
      probe();
    }
  }

  private void probe() {
    long expectedNanos = loop.nanos() + PROBE_NANOS;
    loop.schedule(
        PROBE_NANOS,
        () -> {
          boolean isLate = loop.nanos() - expectedNanos > TOLERATED_NANOS;
          double factor = isLate || entriesAreDelayed.getAsBoolean() ? SHRINKAGE : GROWTH;
          isProbing = loop.nanos() - workedNanos < LULL_NANOS;
          share = isProbing ? Math.clamp(share * factor, LEAST, MOST) : LEAST;
          if (isProbing) {
            probe();
          }
        });
  }
}
