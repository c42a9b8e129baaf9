package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Request;

/** One try at a request, waiting at this node for its answer. */
final class Attempt {
  /** Where an answer goes: a caller, another node of this site, or another site. */
  interface Origin {
    void answer(long tag, Answer answer);

    /** Follows each run of answers. */
    void flush();
  }

  /** How the attempt came here. */
  enum Source {
    CALLER,
    FOLLOWER,
    OTHER_SITE
  }

  final Request request;
  final long arrivedNanos;
  final long deadlineNanos;
  final Source source;
  final Origin origin;
  final long tag;

  /** Whether a copy may already be in some log. */
  boolean passedOn;

  /** Whether that copy was for an earlier leader. */
  boolean resent;

  boolean done;

  Attempt(
      Request request,
      long arrivedNanos,
      long deadlineNanos,
      Source source,
      Origin origin,
      long tag) {
    this.request = request;
    this.arrivedNanos = arrivedNanos;
    this.deadlineNanos = deadlineNanos;
    this.source = source;
    this.origin = origin;
    this.tag = tag;
  }

  boolean isRead() {
    return !(request instanceof Request.Redeem || request instanceof Request.Purchase);
  }
}
