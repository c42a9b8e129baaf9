package dev.escrow.workload.check;

/** The contract's checks, each a counter under {@code violations} in the report. */
public enum Check {
  OVERSPENT,
  LOST,
  CHARGED_TWICE,
  WRONG_REFUSAL,
  LATE,
  UNSETTLED
}
