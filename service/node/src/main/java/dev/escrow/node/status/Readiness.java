package dev.escrow.node.status;

/** Whether callers should come to a node, and if not, the cause that must be removed first. */
public enum Readiness {
  READY("is ready"),
  FENCED("belongs to a site that has been fenced"),
  STOPPED("needs an operator, since its site has stopped serving to protect the books"),
  DISK_FULL("has too little disk space to take entries"),
  OBSTRUCTED("needs an operator before it can take part in its site"),
  NO_LEADER("knows of no leader in its site"),
  CATCHING_UP("is catching up"),
  AWAITING_UDP("is waiting for UDP to pass between its site and another"),
  COPYING_IDS("is copying other sites' request IDs into its duplicate index"),
  AWAITING_FRAGMENTS("is being sent its fragments of the parts' checkpoints");

  private final String predicate;

  Readiness(String predicate) {
    this.predicate = predicate;
  }

  /** The rest of a sentence that starts with the node's name. */
  public String predicate() {
    return predicate;
  }
}
