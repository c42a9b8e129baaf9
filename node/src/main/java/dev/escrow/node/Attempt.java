package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Request;
import java.util.OptionalLong;

/** One try at a request, waiting at this node for its answer. */
final class Attempt {
  static final long NO_TICKET = 0;

  /** Where an answer goes: a caller, another node of this site, or another site. */
  interface Origin {
    void answer(long tag, Answer answer);

    /** Only a sender that may send the attempt again has a use for its ticket. */
    default void parked(long tag, long ticket) {}

    /** Follows each run of answers. */
    void flush();
  }

  /** How the attempt came here. */
  enum Source {
    CALLER,
    FOLLOWER,
    OTHER_SITE
  }

  /** Given by the node that the caller asked, and kept on every hop. */
  final long number;

  final Request request;
  final long arrivedNanos;
  final long deadlineNanos;
  final Source source;
  final Origin origin;
  final long tag;

  /** Since when its caller has waited, as far as this node knows. */
  long askedNanos;

  /** The most that a slow link has added to a round trip while it waited. */
  long delayedNanos;

  /** Whether a copy may already be in some log. */
  boolean passedOn;

  /** From when on, if such a copy was for an earlier leader. */
  OptionalLong firstSentNanos = OptionalLong.empty();

  /** When the deciding leader took a resent copy, by which time it had applied any earlier one. */
  long queuedNanos;

  /** Under which the deciding site's ledger has parked its first copy. */
  long ticket = NO_TICKET;

  /** Whether another site must decide it. */
  boolean goesElsewhere;

  /** Whether, in a partition, it waits until the last moment before it is told to retry. */
  boolean patient;

  /** Whether some site was cut off when it came, and none was in doubt. */
  boolean cameInKnownCut;

  boolean done;

  Attempt(
      long number,
      Request request,
      long arrivedNanos,
      long deadlineNanos,
      Source source,
      Origin origin,
      long tag) {
    this.number = number;
    this.request = request;
    this.arrivedNanos = arrivedNanos;
    askedNanos = arrivedNanos;
    this.deadlineNanos = deadlineNanos;
    this.source = source;
    this.origin = origin;
    this.tag = tag;
  }

  static Attempt of(Forwarded copy, Request request, long nowNanos, Source source, Origin origin) {
    long number = copy.number();
    var attempt =
        new Attempt(number, request, nowNanos, copy.deadlineNanos(), source, origin, number);
    attempt.ticket = copy.ticket();
    attempt.firstSentNanos = copy.firstSentNanos();
    attempt.askedNanos = copy.firstSentNanos().orElse(nowNanos);
    return attempt;
  }

  Forwarded copy(long deadlineNanos, long theirClockAheadNanos) {
    return new Forwarded(
        number,
        deadlineNanos + theirClockAheadNanos,
        isResent()
            ? OptionalLong.of(firstSentNanos.getAsLong() + theirClockAheadNanos)
            : firstSentNanos,
        ticket,
        request);
  }

  /** The leader that it was passed on to has gone. */
  void noteResent() {
    if (passedOn && !isResent()) {
      firstSentNanos = OptionalLong.of(arrivedNanos);
    }
  }

  /** As far as is known yet. */
  boolean needsAnotherSite() {
    return goesElsewhere || ticket != NO_TICKET;
  }

  boolean isResent() {
    return firstSentNanos.isPresent();
  }

  /** An operator's order counts as one too: it is in no hurry, and can be repeated freely. */
  boolean isRead() {
    return !(request instanceof Request.Redeem || request instanceof Request.Purchase);
  }
}
