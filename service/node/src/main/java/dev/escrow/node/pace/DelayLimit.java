package dev.escrow.node.pace;

import dev.escrow.node.config.Millis;

/**
 * How many calls may be open, so that each takes little longer than the least that calls have
 * lately taken. It only counts, and reads no clock.
 *
 * <p>By Little's law, as many may be open as have been served within the time that one may take.
 * While calls are quicker than that the limit grows by the ratio, and while they are slower it
 * shrinks. It does not shrink for want of calls. A few more are always allowed, which is what makes
 * senders that share a bottleneck converge on equal shares of it (as in FAST TCP).
 *
 * <p>Calls are counted by the <i>slot</i> of time in which they began. One that outlives every slot
 * is stuck, and counts no longer.
 */
public final class DelayLimit {
  private static final long SLOT_NANOS = Millis.toNanos(25);
  private static final int SLOTS = 256;

  /** A limit that is neither full nor slow has room for so many times the fewest besides. */
  private static final int RESTING_FACTOR = 3;

  private final long harmlessNanos;
  private final long slackNanos;
  private final int fewest;

  /** By slot: the calls that began in it and are still open, and those that were served in it. */
  private final int[] openOf = new int[SLOTS];

  private final double[] servedIn = new double[SLOTS];

  private long nanos;
  private long slot;
  private int open;

  /** In the last {@link #allowedSlots} slots and this one. */
  private double served;

  private long batchingNanos;
  private int allowedSlots;
  private long lastFullSlot = -SLOTS;

  /** The most that {@link #served} has been since a call was last open for too long. */
  private double proven;

  private long drainedSlot;

  // The times that have been noted in this slot.
  private long tookNanos;
  private int timed;

  /** Of the slots' mean times. */
  private final RecentLeast route = new RecentLeast();

  /**
   * @param harmlessNanos what calls may take in any case
   * @param slackNanos how much longer than the least they may take
   * @param fewest how many may be open though none is served
   */
  public DelayLimit(long harmlessNanos, long slackNanos, int fewest) {
    this.harmlessNanos = harmlessNanos;
    this.slackNanos = slackNanos;
    this.fewest = fewest;
    recount();
  }

  /** How many of so many more calls may begin. */
  public int roomFor(int calls) {
    int room = Math.clamp(limit() - (long) open, 0, calls);
    if (room < calls) {
      lastFullSlot = slot;
    }
    return room;
  }

  public int open() {
    return open;
  }

  int limit() {
    return fewest + (int) (slot < drainedSlot ? proven / 4 : Math.max(served, proven));
  }

  /** Counts calls, whether or not there was room, and returns the slot to end them in. */
  public long begin(int calls) {
    openOf[index(slot)] += calls;
    open += calls;
    return slot;
  }

  /**
   * @param wereServed false if they were given up, which shows no capacity
   */
  public void end(long begunSlot, int calls, boolean wereServed) {
    if (slot - begunSlot < SLOTS) {
      openOf[index(begunSlot)] -= calls;
      open -= calls;
    }
    if (wereServed) {
      // A late call counts for less. Or a bunch that ends together would always admit its like.
      double worth = calls * Math.min(1, (allowedSlots + 1.0) / (slot - begunSlot + 1));
      servedIn[index(slot)] += worth;
      served += worth;
    }
  }

  /** Notes what a call took that went the whole route. */
  public void time(long callNanos) {
    tookNanos += callNanos;
    timed++;
  }

  /** What the route takes without a queue, as far as is known. */
  public long routeNanos() {
    return route.nanos();
  }

  /** Whether a call has lately been {@linkplain #time timed}. */
  public boolean knowsRoute() {
    return !route.isOutdated();
  }

  public int openLongerThan(long ageNanos) {
    int younger = 0;
    for (long age = Math.min(ageNanos / SLOT_NANOS, SLOTS - 1); age >= 0; age--) {
      younger += openOf[index(slot - age)];
    }
    return open - younger;
  }

  /**
   * Time that is not passed on to it makes no call late, and narrows nothing.
   *
   * @param batchingNanos what any load adds to the least time, even with no queue
   */
  public void pass(long elapsedNanos, long batchingNanos) {
    this.batchingNanos = batchingNanos;
    nanos += Math.min(elapsedNanos, SLOTS * SLOT_NANOS);
    if (slot == nanos / SLOT_NANOS) {
      return;
    }
    if (timed > 0) {
      route.note(tookNanos / timed);
      tookNanos = 0;
      timed = 0;
    }
    while (slot < nanos / SLOT_NANOS) {
      int reused = index(++slot);
      open -= openOf[reused];
      openOf[reused] = 0;
      servedIn[reused] = 0;
    }
    recount();
  }

  /**
   * Forgets the older times, since a route may have slowed. A standing queue would then pass for
   * distance, so a full limit that would allow calls longer drains for two rounds. That empties the
   * queue only if all who share it do so together.
   */
  public void relearn() {
    long leastNanos = route.nextPeriod();
    boolean wouldRise = leastNanos > Math.max(route.nanos(), harmlessNanos - slackNanos);
    if (wouldRise && slot - lastFullSlot <= allowedSlots) {
      drainedSlot = slot + 2L * allowedSlots;
    }
  }

  private void recount() {
    long allowedNanos = Math.max(harmlessNanos, route.nanos() + batchingNanos + slackNanos);
    allowedSlots = (int) Math.min(allowedNanos / SLOT_NANOS, SLOTS - 1);
    served = 0;
    for (int age = 0; age <= allowedSlots; age++) {
      served += servedIn[index(slot - age)];
    }
    boolean isSlow = slot >= drainedSlot && openLongerThan(allowedNanos) > 0;
    proven = isSlow ? served : Math.max(proven, served);
    if (!isSlow && slot - lastFullSlot > 2L * allowedSlots) {
      proven = Math.max(proven, RESTING_FACTOR * fewest);
    }
  }

  private static int index(long slot) {
    return Math.floorMod(slot, SLOTS);
  }
}
