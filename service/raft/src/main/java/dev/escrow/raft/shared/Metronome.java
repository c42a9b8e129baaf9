package dev.escrow.raft.shared;

import static dev.escrow.raft.RaftLog.TICK_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.host.Loop;
import dev.escrow.raft.model.Cadence;
import java.util.Arrays;

/**
 * Keeps a site's primaries in step with its sequencer. However little it holds, an entry costs
 * every node a sync and some packets, so there is one for each <i>slot</i>. The primaries time
 * their records to arrive then, and a call waits for one slot and not for two in turn.
 *
 * <p>The gap between slots suits the busiest of their machines. It reads no clock. See
 * journal/parts-on-one-core-machines.md.
 */
final class Metronome {
  /** Stands for the idle time of a machine that has processors to spare. */
  static final int AMPLE_PERCENT = 1_000;

  private static final long BRISK_NANOS_PER_NODE = 80_000;
  private static final long SHORTEST_BRISK_NANOS = 900_000;

  /**
   * @param restNanos the gap is as long as the processors need to idle for this long in all
   */
  private record Range(long restNanos, long shortestNanos, long longestNanos) {
    static Range ofMillis(int rest, int shortest, int longest) {
      return new Range(
          MILLISECONDS.toNanos(rest),
          MILLISECONDS.toNanos(shortest),
          MILLISECONDS.toNanos(longest));
    }
  }

  private static final Range SMALL_SITE = Range.ofMillis(3, 2, 8);
  private static final Range LARGE_SITE = Range.ofMillis(8, 8, 16);

  /**
   * Most of a primary's work is done once for each slot. So a large site whose primary is nearly
   * full goes beyond its range, as far as a tick, to get this much rest.
   */
  private static final long LEAST_REST_NANOS = MILLISECONDS.toNanos(4);

  /** An entry waits for a late record for the gap divided by this. */
  private static final int GAP_PER_GRACE = 4;

  /** The primaries hear of a new gap one commit later, so it moves only so much at each tick. */
  private static final int GAP_PER_STEP = 16;

  /** A trip that was quick says most about two clocks, so slower ones count only so little. */
  private static final int SLOW_TRIPS = 32;

  private static final long NEVER = Long.MIN_VALUE;

  private final int[] idlePercents;

  /** By part: this clock as an offer arrives, less its primary's as it left. */
  private final long[] aheadNanos;

  private final long[] epochs;

  /** By part, the number of the slot for which it last offered a record. */
  private final long[] offeredSlots;

  private long gapNanos;
  private long slot;
  private long slotNanos;
  private long enteredSlot = NEVER;
  private long enteredNanos;

  Metronome(int parts, int nodes, int ownIdlePercent, long nowNanos) {
    idlePercents = new int[parts];
    aheadNanos = new long[parts];
    epochs = new long[parts];
    offeredSlots = new long[parts];
    Arrays.fill(idlePercents, AMPLE_PERCENT);
    Arrays.fill(offeredSlots, NEVER);
    gapNanos = wantedGapNanos(nodes, ownIdlePercent);
    slotNanos = nowNanos;
  }

  static int idlePercentOf(Loop loop) {
    return loop.hasSpareProcessors()
        ? AMPLE_PERCENT
        : Math.clamp(
            (long) (100 * (loop.idleProcessors() - loop.stolenProcessors())), 0, AMPLE_PERCENT - 1);
  }

  void hear(Note.Offer offer, long nowNanos) {
    int part = offer.part();
    long sampleNanos = nowNanos - offer.ping().nanos();
    long slowerNanos = sampleNanos - aheadNanos[part];
    boolean startsOver = offer.ping().epoch() != epochs[part] || slowerNanos < 0;
    aheadNanos[part] += startsOver ? slowerNanos : Math.min(slowerNanos, gapNanos) / SLOW_TRIPS;
    epochs[part] = offer.ping().epoch();
    idlePercents[part] = offer.idlePercent();
    if (!offer.items().isEmpty()) {
      offeredSlots[part] = slotNear(nowNanos);
    }
  }

  /** By the clock of that part's primary. */
  Cadence cadenceOf(int part) {
    return new Cadence(gapNanos, slotNanos - aheadNanos[part]);
  }

  void tick(int nodes, int ownIdlePercent, long nowNanos) {
    var _ = slotNear(nowNanos);
    int leastIdle = Math.min(ownIdlePercent, Arrays.stream(idlePercents).min().orElseThrow());
    long stepNanos = gapNanos / GAP_PER_STEP;
    gapNanos += Math.clamp(wantedGapNanos(nodes, leastIdle) - gapNanos, -stepNanos, stepNanos);
  }

  private static long wantedGapNanos(int nodes, int idlePercent) {
    if (idlePercent == AMPLE_PERCENT) {
      return Math.max(SHORTEST_BRISK_NANOS, BRISK_NANOS_PER_NODE * nodes);
    }
    Range range = nodes >= Casting.LARGE_NODES ? LARGE_SITE : SMALL_SITE;
    long restfulNanos = 100 * range.restNanos / Math.max(1, idlePercent);
    long gapNanos = Math.clamp(restfulNanos, range.shortestNanos, range.longestNanos);
    return nodes < Casting.LARGE_NODES
        ? gapNanos
        : Math.clamp(100 * LEAST_REST_NANOS / Math.max(1, idlePercent), gapNanos, TICK_NANOS);
  }

  /**
   * When the records that wait should enter the log. That is at once if the nearest slot has had no
   * entry, and every part that offered for the slot before has done so again.
   */
  long dueNanos(long nowNanos) {
    long nearest = slotNear(nowNanos);
    long graceNanos = gapNanos / GAP_PER_GRACE;
    if (enteredSlot == nearest) {
      long nextNanos = slotNanos + gapNanos;
      return (enteredNanos - slotNanos < 0 ? enteredNanos + gapNanos : nextNanos) + graceNanos;
    }
    for (long offered : offeredSlots) {
      if (offered == nearest - 1) {
        return slotNanos + graceNanos;
      }
    }
    return nowNanos;
  }

  void entered(long nowNanos) {
    enteredSlot = slotNear(nowNanos);
    enteredNanos = nowNanos;
  }

  private long slotNear(long nowNanos) {
    long passed = Math.max(0, Math.floorDiv(nowNanos + gapNanos / 2 - slotNanos, gapNanos));
    slotNanos += passed * gapNanos;
    slot += passed;
    return slot;
  }
}
