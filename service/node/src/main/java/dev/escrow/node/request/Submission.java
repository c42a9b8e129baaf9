package dev.escrow.node.request;

import dev.escrow.ledger.model.Request;

/** A call that has been checked and fingerprinted, off the node's loop. */
public sealed interface Submission {
  record Valid(Request request, boolean awaitsDecision, boolean retry) implements Submission {
    public Valid(Request request) {
      this(request, false, false);
    }
  }

  record Invalid(String problem) implements Submission {}

  /** Its ID was minted for a site that this node has not heard of, though its site may have. */
  record ForUnknownSite(String site) implements Submission {}
}
