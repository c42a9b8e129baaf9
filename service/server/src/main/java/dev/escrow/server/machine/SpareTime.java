package dev.escrow.server.machine;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/**
 * Paces optional work so that it uses only time that the machine has to spare. A low priority would
 * not be enough, since the work also keeps the JVM's compilers busy, and a virtual machine that is
 * never idle loses time to its host.
 */
public final class SpareTime {
  private static final double LEAST_IDLE_SHARE = 0.3;

  /** A turn is short, so that the node's threads never wait long for the core. */
  private static final Duration TURN = Duration.ofMillis(2);

  private static final Duration REST = Duration.ofMillis(1);
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);

  private final DoubleSupplier idleShare;
  private long turnEndNanos = System.nanoTime();
  private long checkDueNanos = turnEndNanos;

  /**
   * @param idleShare the share of the machine's time that has lately been idle, from 0 to 1
   */
  public SpareTime(DoubleSupplier idleShare) {
    this.idleShare = idleShare;
  }

  /** The work calls this between its steps. It returns once the next step may be taken. */
  public void await() {
    if (System.nanoTime() - turnEndNanos < 0) {
      return;
    }
    LockSupport.parkNanos(REST.toNanos());
    if (System.nanoTime() - checkDueNanos >= 0) {
      while (idleShare.getAsDouble() < LEAST_IDLE_SHARE) {
        LockSupport.parkNanos(BETWEEN_CHECKS.toNanos());
      }
      checkDueNanos = System.nanoTime() + BETWEEN_CHECKS.toNanos();
    }
    turnEndNanos = System.nanoTime() + TURN.toNanos();
  }
}
