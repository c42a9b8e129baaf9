package dev.escrow.core;

import java.util.List;

/** The kinds of request ID. Each is stored apart, since each has its own retention period. */
public enum IdKind {
  REDEMPTION,
  PURCHASE;

  public static final List<IdKind> ALL = List.of(values());

  /** Payment systems retry a purchase for days. */
  private static final long LEAST_PURCHASE_RETENTION_SECONDS = 30 * 24 * 60 * 60;

  /** A caller's clock and a node's may each be an hour off. */
  private static final long OPPOSITE_ERRORS_SECONDS = 2 * 60 * 60;

  /** The kind of the ID that a request is made under or asks about. */
  static IdKind of(Request request) {
    return request instanceof Request.Purchase || request instanceof Request.Reconcile
        ? PURCHASE
        : REDEMPTION;
  }

  /** How long IDs of this kind are remembered at least, given the cluster's retention setting. */
  public long retentionSeconds(long settingSeconds) {
    return this == PURCHASE
        ? Math.max(LEAST_PURCHASE_RETENTION_SECONDS, settingSeconds)
        : settingSeconds;
  }

  /** How long they are kept: the retention period, and a margin for wrong clocks. */
  public long keptSeconds(long settingSeconds) {
    return retentionSeconds(settingSeconds) + toleranceSeconds(settingSeconds);
  }

  /** How far ahead a minted ID's time may be: three hours, by default. */
  static long toleranceSeconds(long settingSeconds) {
    return Math.clamp(OPPOSITE_ERRORS_SECONDS, settingSeconds / 8, settingSeconds) + 1;
  }
}
