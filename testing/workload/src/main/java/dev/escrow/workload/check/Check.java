package dev.escrow.workload.check;

/** The contract's checks, each a counter under {@code violations} in the report. */
public enum Check {
  OVERSPENT,
  LOST,
  CHARGED_TWICE,
  WRONG_REFUSAL,
  LATE,
  UNSETTLED,

  /** A refusal that is wrong unless requests whose outcome nobody has learnt were charged. */
  DOUBTFUL_REFUSAL
}
