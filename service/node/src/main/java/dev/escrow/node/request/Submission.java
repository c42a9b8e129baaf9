package dev.escrow.node.request;

import dev.escrow.ledger.model.Request;

/** A call that has been checked and fingerprinted, off the node's loop. */
public sealed interface Submission {
  record Valid(Request request, boolean awaitsDecision, boolean retry) implements Submission {
    public Valid(Request request) {
      this(request, false, false);
    }
  }

  /**
   * A write under an ID that only an earlier release could store. It replays what the lookup finds,
   * and is invalid otherwise.
   */
  record Replay(Valid lookup, long units) implements Submission {}

  record Invalid(String problem) implements Submission {}

  /** Its ID was minted for a site that this node has not heard of, though its site may have. */
  record ForUnknownSite(String site) implements Submission {}
}
