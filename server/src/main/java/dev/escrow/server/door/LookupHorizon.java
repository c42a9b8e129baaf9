package dev.escrow.server.door;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;

/**
 * How far back a lookup's {@code not_found} holds. That is the retention period, except after the
 * period has been lengthened: forgotten IDs do not come back, so the horizon then grows only as
 * fast as time passes.
 */
public final class LookupHorizon {
  private boolean known;
  private long horizonNanos;
  private long notedNanos;

  /** The ledger's {@code not_found} as callers get it. */
  public static Reply.Problem notCharged(long withinSeconds) {
    return new Reply.Problem(
        Code.NOT_FOUND,
        "this ID was not charged in the last "
            + withinSeconds
            + " seconds; an own ID that was charged before that may have been forgotten");
  }

  /**
   * Takes note of the site's retention period, and returns the horizon in seconds.
   *
   * @param current whether the node has caught up. Before that, it may be replaying an old period
   */
  public long advance(long retentionSeconds, boolean current, long nowNanos) {
    long periodNanos = SECONDS.toNanos(retentionSeconds);
    horizonNanos =
        known ? Math.min(periodNanos, horizonNanos + (nowNanos - notedNanos)) : periodNanos;
    notedNanos = nowNanos;
    known |= current;
    return NANOSECONDS.toSeconds(horizonNanos);
  }
}
