package dev.escrow.node;

import dev.escrow.api.Priority;
import dev.escrow.api.Window;
import dev.escrow.core.Answer;
import dev.escrow.core.Request;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One try at a request, waiting at this node for its answer. */
final class Attempt {
  static final long NO_TICKET = 0;

  /** Where an answer goes: a caller, another node of this site, or another site. */
  interface Origin {
    void answer(Attempt attempt, Answer answer);

    /** See {@link Caller#isWaiting}. */
    default boolean isWaiting() {
      return true;
    }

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

  /** Decided by the node that the caller asked, and kept on every hop. */
  Priority priority = Priority.FRESH;

  /** The window in which this node's latest copy takes a place. */
  private @Nullable Window window;

  /** Since when its caller has waited, as far as this node knows. */
  long askedNanos;

  /** Its caller is not told to retry before this, while a copy may be on its way to a log. */
  private long awaitedNanos;

  /** The most that a slow link has added to a round trip while it waited. */
  long delayedNanos;

  /** Whether a copy may already be in some log. */
  boolean passedOn;

  /** Whether this node has sent a copy to another site. */
  boolean leftSite;

  /** From when on, if such a copy was for an earlier leader. */
  OptionalLong firstSentNanos = OptionalLong.empty();

  /** Under which the deciding site's ledger has parked its latest copy. */
  long ticket = NO_TICKET;

  /** Whether another site must decide it. */
  boolean goesElsewhere;

  /** Whether, in a partition, it waits until the last moment before it is told to retry. */
  boolean patient;

  /** Whether its caller asked to be kept waiting for a decision, up to the deadline. */
  boolean awaitsDecision;

  /** Whether an attempt that this one took the place of may have been charged. */
  private boolean followsUndecided;

  /** Whether it stands for a resent one, whose first copy may be charged under another number. */
  boolean followsResent;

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
    awaitedNanos = arrivedNanos + Attempts.PARTITIONED_PATIENCE_NANOS;
    this.deadlineNanos = deadlineNanos;
    this.source = source;
    this.origin = origin;
    this.tag = tag;
  }

  static Attempt of(Forwarded copy, Request request, long nowNanos, Source source, Origin origin) {
    long number = copy.number();
    var attempt =
        new Attempt(number, request, nowNanos, copy.deadlineNanos(), source, origin, number);
    attempt.awaitedNanos = copy.awaitedNanos();
    attempt.ticket = copy.ticket();
    attempt.priority = copy.priority();
    attempt.awaitsDecision = copy.awaitsDecision();
    attempt.firstSentNanos = copy.firstSentNanos();
    attempt.askedNanos = copy.firstSentNanos().orElse(nowNanos);
    return attempt;
  }

  /**
   * The attempt that takes this one's place when the node tries again for the same caller. After an
   * undecided one it is like the caller's own retry, which may be answered with a replay.
   */
  Attempt successor(long nextNumber, long nowNanos, boolean undecided) {
    var next = new Attempt(nextNumber, request, nowNanos, deadlineNanos, source, origin, tag);
    next.priority = priority;
    next.askedNanos = askedNanos;
    next.awaitedNanos = awaitedNanos;
    next.awaitsDecision = awaitsDecision;
    next.followsUndecided = followsUndecided || undecided;
    next.followsResent = !undecided && isResent();
    next.firstSentNanos = undecided ? OptionalLong.empty() : firstSentNanos;
    return next;
  }

  /**
   * The request as it enters the log now. Only the node that the caller asked can see that the
   * caller still waits. The age is rounded up, since the ledger's clock has whole milliseconds.
   */
  Request entering(long nowNanos) {
    long ageNanos = nowNanos - awaitedNanos;
    return source == Source.CALLER || ageNanos < 0
        ? request
        : request.withAge(ageNanos / Millis.toNanos(1) + 1, number);
  }

  /**
   * Promises the deciding site that the caller waits for as long as a cut would allow. That site
   * knows this node's clock only to within one trip, so on a long link a shorter promise would make
   * more attempts seem stale.
   */
  void promiseToWaitUntilTheLastMoment() {
    long untilNanos = askedNanos + Attempts.LAST_MOMENT_NANOS;
    if (untilNanos - awaitedNanos > 0) {
      awaitedNanos = untilNanos;
    }
  }

  /**
   * How much longer its caller must not be told to retry. A copy that may still be on its way has
   * promised the deciding site that the caller waits until then.
   */
  long promisedNanos(long nowNanos) {
    boolean onItsWay = request instanceof Request.Redeem && (leftSite || isResent());
    return onItsWay ? awaitedNanos - nowNanos : 0;
  }

  Forwarded copy(long deadlineNanos, long theirClockAheadNanos, long nowNanos) {
    if (source == Source.CALLER && !done && nowNanos - awaitedNanos > 0) {
      awaitedNanos = nowNanos;
    }
    return new Forwarded(
        number,
        deadlineNanos + theirClockAheadNanos,
        awaitedNanos + theirClockAheadNanos,
        isResent()
            ? OptionalLong.of(firstSentNanos.getAsLong() + theirClockAheadNanos)
            : firstSentNanos,
        ticket,
        awaitsDecision,
        priority,
        request);
  }

  /** Gives up its place in any window, and takes one in this if there is one. */
  void occupy(@Nullable Window next) {
    if (window != null) {
      window.callEnded();
    }
    window = next;
    if (next != null) {
      next.callSent();
    }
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

  /** Whether the same call may have been charged through an earlier copy or attempt. */
  boolean mayHaveCounted() {
    return isResent() || followsUndecided;
  }

  boolean isResent() {
    return firstSentNanos.isPresent();
  }

  /** An operator's order counts as one too: it is in no hurry, and can be repeated freely. */
  boolean isRead() {
    return !(request instanceof Request.Redeem || request instanceof Request.Purchase);
  }
}
