package dev.escrow.workload.model;

/** Where a retry or a repeat goes, relative to the first attempt. */
public enum Target {
  SAME_NODE,
  ANY_NODE,
  OTHER_NODE,
  OTHER_SITE
}
