package dev.escrow.node.pace;

import dev.escrow.node.config.Millis;
import java.util.ArrayDeque;

/**
 * How much a leader's next entry may hold. It is steered by the <i>delay</i>, which is the time
 * from an entry's proposal until it has been applied. It only counts, and reads no clock.
 *
 * <p>Other sites' urgent frames are outside the budget. Fresh calls may fill an entry. The
 * <i>backlog</i>, which is retries and other sites' bulk records, only brings the entry up to the
 * size that is applied within a little more than the recent least delay. So a backlog goes as fast
 * as the whole site has time to spare, wherever its bottleneck is, and never slower than a floor.
 */
public final class EntryBudget {
  /**
   * So much work of each kind.
   *
   * @param records other sites' frames, as one for each ID that they could hold
   */
  public record Work(int fresh, int retries, int records) {
    int total() {
      return fresh + retries + records;
    }
  }

  /** What may keep work waiting at a leader, or turn it away. */
  public enum Limit {
    /** Fresh calls fill the entries. */
    LOG,
    /** The backlog is held to what does not delay the entries. */
    DELAY,
    /** A steward is asked for more verdicts than it gives in time. */
    STEWARD
  }

  private record Flight(Work work, Work left, long proposedNanos) {}

  /** Larger entries would cost a little less, but leave each stage idle while it waits for one. */
  public static final int LARGEST = 4096;

  /** Cold code on a busy core may take 300 µs for a request, and must not silence a leader. */
  private static final int SMALLEST = 256;

  /** While a node applies an entry it sends no heartbeat, and passes nothing on. */
  private static final long LONGEST_APPLYING_NANOS = Millis.toNanos(25);

  /** A call that needs its steward waits for about eight entries, and has 200 ms to spare. */
  private static final long BACKLOG_SLACK_NANOS = Millis.toNanos(12);

  private static final long FRESH_SLACK_NANOS = Millis.toNanos(50);

  private static final int FEWEST_IN_FLIGHT = 2;
  private static final int MOST_IN_FLIGHT = 6;

  /** The backlog's floor is so many for each entry, or a share of the leader's time if more. */
  private static final int FEWEST = 64;

  private static final double LEAST_SHARE = 0.01;

  /** The weight of the newest entry in each average. */
  private static final double GAIN = 0.25;

  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private final RecentLeast least = new RecentLeast();

  private Work left = new Work(0, 0, 0);
  private boolean stewardsAreLimited;
  private long syncNanos;
  private long applyingNanos;

  // Of the latest entries, on average.
  private double delayNanos = BACKLOG_SLACK_NANOS;
  private double size = SMALLEST;
  private double backlog;

  /** How many requests the leader applies in its longest time. */
  private double appliable = LARGEST / 2.0;

  private double inFlight = FEWEST_IN_FLIGHT + 1;

  public int freshCalls() {
    return (int) Math.min(appliable, LARGEST);
  }

  /** How many retries and records may join so many fresh calls. */
  public int backlogBeside(int fresh) {
    // The size at which the delay would meet its target, and a few more so that it can grow.
    double room = FEWEST + size * Math.min(3, targetNanos(BACKLOG_SLACK_NANOS) / delayNanos);
    return (int) Math.min(Math.max(floor(), Math.min(room, freshCalls()) - fresh), freshCalls());
  }

  private double floor() {
    return Math.max(FEWEST, LEAST_SHARE * appliable * delayNanos / LONGEST_APPLYING_NANOS);
  }

  /** Of entries that fresh calls fill. */
  public int mostInFlight() {
    return (int) inFlight;
  }

  /** Whether entries take longer than a backlog may make them. */
  public boolean isDelayed() {
    return delayNanos > targetNanos(BACKLOG_SLACK_NANOS);
  }

  /** How much longer than their recent least the entries take. */
  public long excessNanos() {
    return (long) delayNanos - least.nanos();
  }

  /** What the site's syncs take, without the time for which a busy leader does not see them. */
  public long syncNanos() {
    return syncNanos;
  }

  /** Disks slow down at any time, and an entry then waits for part of the sync before its own. */
  private long targetNanos(long slackNanos) {
    return Math.max(least.nanos(), 3 * syncNanos / 2) + slackNanos;
  }

  public boolean isLimitedBy(Limit limit) {
    return switch (limit) {
      case LOG -> left.fresh > 0;
      case DELAY -> left.retries + left.records > 0;
      case STEWARD -> stewardsAreLimited;
    };
  }

  /**
   * @param latestSyncNanos a busy leader sees its syncs late, so a rise counts only if it lasts,
   *     and while no backlog can be its cause
   * @param stewardsAreLimited whether calls for some steward are being counted against a limit
   */
  public void tick(long latestSyncNanos, boolean stewardsAreLimited) {
    if (latestSyncNanos < syncNanos) {
      syncNanos = latestSyncNanos;
    } else if (backlog <= 2 * floor()) {
      syncNanos += Math.max(0, latestSyncNanos - applyingNanos - syncNanos) / 16;
    }
    this.stewardsAreLimited = stewardsAreLimited;
  }

  /** Forgets the delays from before the last call of this, since the site may have slowed. */
  public void relearn() {
    var _ = least.nextPeriod();
  }

  /**
   * An entry has been proposed.
   *
   * @param left what was waiting when it was drafted, and got no room in it
   */
  public void proposed(Work work, Work left, long nowNanos) {
    this.left = left;
    flights.add(new Flight(work, left, nowNanos));
  }

  /** The oldest entry in flight has been applied, which kept the leader from that time to now. */
  public void applied(long beganNanos, long nowNanos) {
    Flight flight = flights.remove();
    int total = flight.work.total();
    long tookNanos = Math.max(1, nowNanos - flight.proposedNanos);
    applyingNanos = Math.max(1, nowNanos - beganNanos);
    least.note(tookNanos);
    delayNanos += GAIN * (tookNanos - delayNanos);
    size += GAIN * (total - size);
    backlog += GAIN * (total - flight.work.fresh - backlog);
    if (total >= SMALLEST || 2 * total >= freshCalls()) {
      double quick = (double) total * LONGEST_APPLYING_NANOS / applyingNanos;
      appliable += 2 * GAIN * (Math.min(quick, 3 * appliable) - appliable);
      appliable = Math.clamp(appliable, SMALLEST, 16 * LARGEST);
    }
    if (flight.left.fresh > 0) {
      double carried = inFlight * targetNanos(FRESH_SLACK_NANOS) / tookNanos;
      inFlight =
          Math.clamp(
              inFlight + GAIN * (Math.min(carried, 2 * inFlight) - inFlight),
              FEWEST_IN_FLIGHT,
              MOST_IN_FLIGHT);
    }
  }
}
