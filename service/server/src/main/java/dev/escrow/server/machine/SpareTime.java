package dev.escrow.server.machine;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Paces optional work so that it uses only time that the machine has to spare, and ends it once the
 * node has real load. A low priority would not be enough, since the work also keeps the JVM's
 * compilers busy, and a virtual machine that is never idle loses time to its host.
 *
 * <p>Idle time cannot tell that load has begun: nodes that share a machine all see the same idle
 * cores, and a loop that is full may leave many others idle. See journal/the-stumble.md.
 */
public final class SpareTime {
  /** The node has real load, so the optional work should end for good. */
  public static final class LoadedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final double LEAST_IDLE_SHARE = 0.3;

  /** Far above any probes, and enough to have the JVM optimise a call's code in a few seconds. */
  private static final double LOADED_CALLS_PER_SECOND = 500;

  /** The count of calls is refreshed a few times in each spell. */
  private static final Duration SPELL = Duration.ofSeconds(1);

  /** One burst can touch two spells, and only pauses the work. */
  private static final int LOADED_SPELLS_TO_END = 3;

  /** A turn is short, so that the node's threads never wait long for the core. */
  private static final Duration TURN = Duration.ofMillis(2);

  private static final Duration REST = Duration.ofMillis(1);
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);

  private final DoubleSupplier idleShare;
  private final LongSupplier calls;
  private final BooleanSupplier isReady;
  private final LongSupplier clock;
  private final LongConsumer sleep;
  private long turnEndNanos;
  private long checkDueNanos;
  private long spellStartNanos;
  private long callsBeforeSpell;
  private boolean wasReadyBeforeSpell;
  private int loadedSpells;

  /**
   * @param idleShare the share of the machine's time that has lately been idle, from 0 to 1
   * @param calls how many calls the node has worked on so far
   * @param isReady whether the node has caught up. The calls that it replays until then are no load
   */
  public SpareTime(DoubleSupplier idleShare, LongSupplier calls, BooleanSupplier isReady) {
    this(idleShare, calls, isReady, System::nanoTime, LockSupport::parkNanos);
  }

  SpareTime(
      DoubleSupplier idleShare,
      LongSupplier calls,
      BooleanSupplier isReady,
      LongSupplier clock,
      LongConsumer sleep) {
    this.idleShare = idleShare;
    this.calls = calls;
    this.isReady = isReady;
    this.clock = clock;
    this.sleep = sleep;
    turnEndNanos = checkDueNanos = spellStartNanos = clock.getAsLong();
    wasReadyBeforeSpell = isReady.getAsBoolean();
    callsBeforeSpell = calls.getAsLong();
  }

  /**
   * The work calls this between its steps. It returns once the next step may be taken.
   *
   * @throws LoadedException if no step should ever be taken again
   */
  public void await() {
    if (!hasCome(turnEndNanos)) {
      return;
    }
    sleep.accept(REST.toNanos());
    if (hasCome(checkDueNanos)) {
      watchLoad();
      while (loadedSpells > 0 || idleShare.getAsDouble() < LEAST_IDLE_SHARE) {
        pause();
      }
      checkDueNanos = after(BETWEEN_CHECKS);
    }
    turnEndNanos = after(TURN);
  }

  /**
   * Puts the work off for so long.
   *
   * @throws LoadedException if load begins meanwhile
   */
  public void sitOut(Duration time) {
    long endNanos = after(time);
    while (!hasCome(endNanos)) {
      pause();
    }
  }

  private void pause() {
    sleep.accept(BETWEEN_CHECKS.toNanos());
    watchLoad();
  }

  private void watchLoad() {
    long nowNanos = clock.getAsLong();
    long spellNanos = nowNanos - spellStartNanos;
    if (spellNanos >= SPELL.toNanos()) {
      boolean isReadyNow = isReady.getAsBoolean();
      long callsNow = calls.getAsLong();
      double perSecond = (callsNow - callsBeforeSpell) * 1e9 / spellNanos;
      boolean isLoaded = wasReadyBeforeSpell && perSecond >= LOADED_CALLS_PER_SECOND;
      loadedSpells = isLoaded ? loadedSpells + 1 : 0;
      wasReadyBeforeSpell = isReadyNow;
      spellStartNanos = nowNanos;
      callsBeforeSpell = callsNow;
    }
    if (loadedSpells >= LOADED_SPELLS_TO_END) {
      throw new LoadedException();
    }
  }

  private long after(Duration time) {
    return clock.getAsLong() + time.toNanos();
  }

  private boolean hasCome(long nanos) {
    return clock.getAsLong() - nanos >= 0;
  }
}
