package dev.escrow.workload.report;

import org.jspecify.annotations.Nullable;

/**
 * What only a runner can know. Each figure covers the run from the start of load until the audit
 * begins, and is null if the runner cannot tell. {@code group} is a position in the workload's
 * groups, or {@link #OVERALL}.
 */
public interface Figures {
  int OVERALL = -1;

  Figures UNKNOWN = new Figures() {};

  /** Whether the runner calls {@code Attempt.markWaitedOnWan}. */
  default boolean marksWanWaits() {
    return false;
  }

  /** Bytes sent between sites, framing included. */
  default @Nullable Long wanBytes(int group) {
    return null;
  }

  default @Nullable Long transfers(int group) {
    return null;
  }

  default @Nullable Long unitsMoved(int group) {
    return null;
  }

  /** Units left unspent at cut-off sites when a cut heals, over the balance when it began. */
  default @Nullable Double strandedShare(int group) {
    return null;
  }

  /** How many {@code cut_off} answers the sites still in reach could have covered together. */
  default @Nullable Long needlessCutOffs(int group) {
    return null;
  }

  /** What all nodes wrote to their disks. */
  default @Nullable Long diskBytes() {
    return null;
  }

  /** Summed over all nodes. */
  default @Nullable Double cpuSeconds() {
    return null;
  }
}
