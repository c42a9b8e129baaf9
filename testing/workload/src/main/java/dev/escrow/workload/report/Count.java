package dev.escrow.workload.report;

/** What a driver counts of the load. The calls of the opening and the audit are no part of it. */
public enum Count {
  /** Purchases and redemptions, not counting their repeats and retries. */
  REQUESTS,
  YESES,
  REFUSALS,

  /** Distinct redemption IDs that had a yes, even if only to a repeat, and their units. */
  REDEEMED_IDS,
  UNITS_SPENT,

  /** Refunds that had a yes. They are not among the requests. */
  REFUNDS,

  /** First attempts, retries and repeats, and how those that got no yes ended. */
  ATTEMPTS,
  INSUFFICIENT,
  CUT_OFF,
  ID_REUSED,
  UNAVAILABLE,
  OVERLOADED,
  TIMEOUTS,

  /** Requests due after the warm-up, and those of them whose answer waited on another site. */
  TIMED_REQUESTS,
  WAN_YESES,
  WAN_REFUSALS,

  /** Final answers that arrived between the end of the warm-up and the end of the load. */
  ANSWERED_UNDER_LOAD,

  /** Requests that the driver itself sent well after they were due. */
  SENT_BEHIND,

  /** Retries that waited as long for a place, which they do only while most retries fail. */
  RETRIES_HELD_BACK,

  /** Audited accounts whose books went unchecked, since no site gave their complete balance. */
  UNCHECKED_ACCOUNTS,

  /** Of redemptions due while a link was cut: those served, and those that one counter serves. */
  YESES_IN_CUTS,
  IDEAL_YESES_IN_CUTS
}
