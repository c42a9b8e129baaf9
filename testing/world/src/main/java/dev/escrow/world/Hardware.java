package dev.escrow.world;

import java.time.Duration;

/**
 * What a machine's processors spend on each thing that it does. The figures of the named kinds are
 * fitted to real runs: see journal/charging-for-work.md.
 *
 * @param hasSecondCore whether the network, the doors and the disk have a core apart from the loop
 * @param packetNanos for each packet sent or received, TCP's acknowledgements included
 * @param kilobyteNanos for each 1,000 bytes sent or received
 * @param wakeNanos for each time that the loop wakes from idleness
 * @param syncNanos for each sync, on top of the wait for the disk
 * @param workFactor multiplies all {@linkplain Processor#work work}
 * @param speedRatio how many times as long the slowest machine may take as the fastest
 * @param stallsPerSecond how often the whole machine stands still, mostly for 5 to 30 ms
 */
public record Hardware(
    boolean hasSecondCore,
    long packetNanos,
    long kilobyteNanos,
    long wakeNanos,
    long syncNanos,
    double workFactor,
    double speedRatio,
    double stallsPerSecond) {

  /** Machines on which only waiting takes time. */
  public static final Hardware INSTANT = new Hardware(false, 0, 0, 0, 0, 0, 1, 0);

  /** Small virtual machines, whose packets go through a tunnel that runs on their own cores. */
  public static final Hardware ONE_CORE =
      new Hardware(false, 100_000, 4_000, 100_000, 400_000, 1, 2, 0.3);

  /** The same on crowded hosts, which steal 8% of their time: see journal/one-core-machines.md. */
  public static final Hardware SHARED_ONE_CORE =
      new Hardware(false, 100_000, 4_000, 100_000, 400_000, 1, 2, 8);

  public static final Hardware TWO_CORE =
      new Hardware(true, 100_000, 4_000, 100_000, 400_000, 1, 2, 0.3);

  /** The same machines on a network whose packets cost what Linux's own stack takes. */
  public static final Hardware PLAIN_ONE_CORE =
      new Hardware(false, 10_000, 1_500, 10_000, 80_000, 1, 2, 0.3);

  public static final Hardware PLAIN_TWO_CORE =
      new Hardware(true, 10_000, 1_500, 10_000, 80_000, 1, 2, 0.3);

  /** So many bytes cost as much as a packet does. */
  private static final int BYTES_PER_PACKET_COST = 6_500;

  /** One core that spends its time on packets alone, and never stalls. */
  public static Hardware withPacketCost(Duration cost) {
    long nanos = cost.toNanos();
    return new Hardware(false, nanos, nanos * 1_000 / BYTES_PER_PACKET_COST, 0, 0, 0, 1, 0);
  }

  public Hardware withoutStalls() {
    return new Hardware(
        hasSecondCore, packetNanos, kilobyteNanos, wakeNanos, syncNanos, workFactor, speedRatio, 0);
  }

  /** As when a machine's host takes the rest of its time. */
  public Hardware slowedBy(int factor) {
    return new Hardware(
        hasSecondCore,
        factor * packetNanos,
        factor * kilobyteNanos,
        factor * wakeNanos,
        factor * syncNanos,
        factor * workFactor,
        speedRatio,
        stallsPerSecond);
  }

  public boolean isInstant() {
    return equals(INSTANT);
  }
}
