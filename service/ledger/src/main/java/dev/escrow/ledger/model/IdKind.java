package dev.escrow.ledger.model;

import java.util.List;

/** The kinds of request ID. Each is stored apart, since each expires by its own rule. */
public enum IdKind {
  /** A redemption's ID that its caller chose. */
  OWN,
  /** A redemption's ID that names a site and a time. */
  MINTED,
  /** A purchase's ID, of either form. */
  PURCHASE,
  /** A hold's ID, of either form. It is remembered from the hold's close. */
  HOLD;

  public static final List<IdKind> ALL = List.of(values());

  /** Payment systems retry a purchase for days. */
  private static final long LEAST_PURCHASE_RETENTION_SECONDS = 30 * 24 * 60 * 60;

  /** A caller's clock and a node's may each be an hour off. */
  private static final long OPPOSITE_ERRORS_SECONDS = 2 * 60 * 60;

  /** The kind of the ID that a request is made under or asks about. */
  public static IdKind of(Request request, RequestId id) {
    if (request instanceof Request.Purchase
        || request instanceof Request.PurchaseLookup
        || request instanceof Request.Reconcile) {
      return PURCHASE;
    }
    if (request instanceof Request.Redeem redeem && redeem.isHold()) {
      return HOLD;
    }
    return id.minted() ? MINTED : OWN;
  }

  /** Whether a large site divides these IDs among its nodes. Purchases are too few to need it. */
  public boolean isSliced() {
    return this != PURCHASE;
  }

  /** How long IDs of this kind are remembered at least, given the cluster's retention setting. */
  public long retentionSeconds(long settingSeconds) {
    return this == PURCHASE
        ? Math.max(LEAST_PURCHASE_RETENTION_SECONDS, settingSeconds)
        : settingSeconds;
  }

  /**
   * How long they are kept while all sites are in reach: the retention period, and a margin for
   * wrong clocks. For {@link #OWN} the margin is two generations, and the result is only a
   * forecast.
   */
  public long keptSeconds(long settingSeconds) {
    return this == OWN
        ? ownIdSeconds(settingSeconds)
        : retentionSeconds(settingSeconds)
            + Math.min(settingSeconds + 1, toleranceSeconds(settingSeconds));
  }

  /** How long a site replays a caller's own ID. No clock of the caller's bears on that. */
  public long ownIdSeconds(long settingSeconds) {
    return retentionSeconds(settingSeconds) + settingSeconds / 8 + 1;
  }

  /** By then a minted ID has expired, even if it came early and the site's clock then went back. */
  public long longestKeptSeconds(long settingSeconds) {
    return retentionSeconds(settingSeconds)
        + toleranceSeconds(settingSeconds)
        + OPPOSITE_ERRORS_SECONDS;
  }

  /** How far ahead a minted ID's time may be: three hours by default, and never less than two. */
  public static long toleranceSeconds(long settingSeconds) {
    return Math.max(OPPOSITE_ERRORS_SECONDS, settingSeconds / 8) + 1;
  }
}
