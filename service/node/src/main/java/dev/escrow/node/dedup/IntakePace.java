package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.host.Loop;
import dev.escrow.ledger.dedup.DuplicateIndex;
import java.util.function.BooleanSupplier;

/**
 * Keeps a node's index replicas from taking in backlogs with the processor time that its log needs.
 * A node that is rebuilding an index may be part of a bare majority, for which every caller waits.
 * So the less idle time the node has, the longer it rests after each batch. A node with a whole
 * processor idle does not rest at all. See journal/screening-backlogs.md.
 */
final class IntakePace {
  /** A stream with fewer records waiting is not paced, since a caller may need them at once. */
  static final long LEAST_BACKLOG = 1 << 14;

  /** Even a saturated node shortens each backlog by so many records a second. */
  private static final double LEAST_PROGRESS = 20_000;

  // The rest for each record that is only stored, or looked up too, with half a processor idle.
  private static final long STORED_NANOS = 2_000;
  private static final long COMPARED_NANOS = 8_000;

  private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(200);

  /** A replica looks again only at ticks and entries, so it may save up this much allowance. */
  private static final long SAVED_NANOS = MILLISECONDS.toNanos(25);

  /** Idle time is measured late, so the share that is relied on rises only so much in a second. */
  private static final double RISE = 0.2;

  private final Loop loop;
  private final AwaitedBacklogs awaited;
  private long dueNanos;
  private long tookNanos;
  private double reliedOn;

  IntakePace(Loop loop, AwaitedBacklogs awaited) {
    this.awaited = awaited;
    this.loop = loop;
    dueNanos = loop.nanos();
    tookNanos = dueNanos;
  }

  /** One stream of one replica. All of a node's streams share its rests. */
  final class Stream {
    private final BooleanSupplier isAtTheSteward;
    private long backlog;

    /** The backlog may be no longer than this, less the least progress since then. */
    private long goal = Long.MAX_VALUE;

    private long goalNanos = loop.nanos();

    Stream(BooleanSupplier isAtTheSteward) {
      this.isAtTheSteward = isAtTheSteward;
    }

    /** Whether the next batch must wait. */
    boolean holdsBack() {
      return backlog >= LEAST_BACKLOG
          && (dueNanos - loop.nanos() > 0 || yields())
          && backlog <= goalNow();
    }

    private boolean yields() {
      return awaited.areMoving() && !isAtTheSteward.getAsBoolean();
    }

    private long goalNow() {
      return goal - (long) (LEAST_PROGRESS * secondsSince(goalNanos));
    }

    /**
     * @param left how many records of the whole stream follow those
     */
    void took(long records, long left) {
      if (records == 0) {
        return;
      }
      boolean begins = backlog < LEAST_BACKLOG || secondsSince(goalNanos) > 1;
      // Progress beyond the goal, or short of it, is carried over only up to a limit.
      goal =
          Math.clamp(
              begins ? Long.MAX_VALUE : goalNow(), left - LEAST_BACKLOG, left + LEAST_BACKLOG);
      goalNanos = loop.nanos();
      backlog = left;
      if (isAtTheSteward.getAsBoolean()) {
        awaited.moved(left);
      }
      if (left >= LEAST_BACKLOG) {
        rest(records * (left < DuplicateIndex.LONG_BACKLOG ? COMPARED_NANOS : STORED_NANOS));
      }
    }
  }

  private void rest(long usualNanos) {
    double idle = Math.clamp(loop.idleProcessors(), 0.01, 1);
    double seconds = secondsSince(tookNanos);
    double cautious = idle * idle * idle * idle;
    reliedOn = Math.clamp(seconds > 1 ? 0 : reliedOn + RISE * seconds, cautious, idle);
    double busyPerIdle = 1 / reliedOn - 1;
    long restNanos = (long) (busyPerIdle * busyPerIdle * (double) usualNanos);
    tookNanos = loop.nanos();
    dueNanos =
        tookNanos
            - Math.clamp(tookNanos - dueNanos, 0, SAVED_NANOS)
            + Math.min(restNanos, LONGEST_REST_NANOS);
  }

  private double secondsSince(long nanos) {
    return (double) (loop.nanos() - nanos) / SECONDS.toNanos(1);
  }
}
