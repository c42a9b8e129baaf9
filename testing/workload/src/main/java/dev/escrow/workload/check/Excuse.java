package dev.escrow.workload.check;

/** Why an attempt that would otherwise break a promise does not. Each is counted apart. */
public enum Excuse {
  // While partitioned, `unavailable` in time is an answer in these cases.
  FIRST_SECOND_OF_CUT,
  DECIDER_OUT_OF_REACH,
  /** A purchase that has had no yes, and whose deciding site reaches too few others. */
  TOO_FEW_WITNESSES,
  FETCHING_RIGHTS,
  /** Those of {@link #FETCHING_RIGHTS} whose retry was refused after all. */
  FETCHED_IN_VAIN,

  // These are excused from `late`. An attempt that waits for rights may need any site in reach, so
  // those that only may have needed the faulty one are kept apart as "elsewhere".
  FAULTY_NODE,
  NO_MAJORITY,
  FAILOVER,
  FAILOVER_ELSEWHERE,
  PACKET_LOSS,
  PACKET_LOSS_ELSEWHERE,
  LINK_HEALING,
  BACKLOG,

  // These are refusals that the site could not have known to be wrong.
  HEAL_UNHEARD,
  PURCHASE_UNHEARD
}
