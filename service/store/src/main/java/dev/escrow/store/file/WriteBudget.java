package dev.escrow.store.file;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import java.util.function.LongSupplier;

/**
 * The share of a node's disk that all of its background writes have between them: snapshots,
 * spools, new runs and merges. Callers wait for the log's syncs, so the share shrinks as those slow
 * down.
 *
 * <p>The budget only asks for pauses. Each writer cuts them short at a limit of its own, so that no
 * slowness of the log can make it fall behind for good. See journal/background-writes.md.
 */
public final class WriteBudget {
  /** A step of writing is allowed in this many syncs' time: 128 MB a second if they take 0.5 ms. */
  private static final int SYNCS_PER_STEP = 4;

  /** Writers that cut their pauses short leave no more debt than this. */
  private static final long MAX_DEBT_NANOS = MILLISECONDS.toNanos(100);

  /** Neighbouring nodes take this many turns, so that a majority of three is never merging. */
  private static final int TURNS = 3;

  /** Its multiples spread any number of sites evenly over one turn. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private final Loop loop;
  private final LongSupplier logSyncNanos;
  private final double turn;
  private long paidNanos;

  /**
   * @param logSyncNanos how long a sync of the log takes now
   */
  public WriteBudget(Host host, LongSupplier logSyncNanos) {
    loop = host.loop();
    this.logSyncNanos = logSyncNanos;
    turn = host.self().number() % TURNS + host.self().site() * GOLDEN_RATIO % 1;
    paidNanos = loop.nanos();
  }

  /** Counts bytes that have been written, and returns how long their writer should now pause. */
  long spend(long bytes) {
    long now = loop.nanos();
    long costNanos = SYNCS_PER_STEP * logSyncNanos.getAsLong() * bytes / FrameFile.STEP_BYTES;
    long debtNanos = Math.min(Math.max(0, paidNanos - now) + costNanos, MAX_DEBT_NANOS);
    paidNanos = now + debtNanos;
    return debtNanos;
  }

  /**
   * How long this node puts off a merge that takes so long. The same merge falls due on every
   * replica at once, and at every site.
   */
  public long delayOfMerge(long durationNanos) {
    return (long) (turn * durationNanos);
  }
}
