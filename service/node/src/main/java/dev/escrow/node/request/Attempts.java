package dev.escrow.node.request;

import dev.escrow.api.Behind;
import dev.escrow.host.Loop;
import dev.escrow.ledger.context.Quota;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The attempts that wait at this node. Each is answered once, and in time. */
public final class Attempts {
  /** A call that is owed a cut's first refusal waits 170 ms for it at most, and then a tick. */
  private static final long LONGEST_HOLD_NANOS = Millis.toNanos(172);

  /** Senders' windows keep a queue short, so it comes and goes for as long as a flood lasts. */
  private static final long BACKLOG_NANOS = Millis.toNanos(1_000);

  private static final int MAX_WAITING = 200_000;

  /** More are treated as ordinary attempts, or in a long cut they could fill the node. */
  private static final int MAX_AWAITING_DECISION = 10_000;

  /** The pause before the node tries again for a caller who awaits a decision. */
  private static final long RETRY_NANOS = Millis.toNanos(200);

  private final Loop loop;
  private final Consumer<Attempt> start;
  private final ArrayDeque<Attempt> oldestFirst = new ArrayDeque<>();
  private final Set<Attempt.Origin> unflushed = new LinkedHashSet<>();

  /** One account's reads must not fill the windows to the leader and to the steward. */
  private final Quota reads = Quota.forReads();

  private final Quota refunds = Quota.forRefunds();

  private final Quota awaitedDecisions = Quota.forAwaitedDecisions();

  private Attempt.@Nullable Origin lastAnswered;
  private int waiting;
  private int awaitingDecision;
  private long nextNumber;
  private boolean refusedElsewhere;
  private Behind behind = Behind.NONE;
  private long backlogEndNanos;

  /** No attempt can have waited too long before this. */
  private long soonestDueNanos;

  /**
   * @param start admits and routes an attempt that takes the place of another
   */
  public Attempts(Loop loop, Consumer<Attempt> start) {
    this.start = start;
    this.loop = loop;
    backlogEndNanos = loop.nanos();
    soonestDueNanos = backlogEndNanos;
    nextNumber = loop.random().nextLong(Attempt.REPEATABLE / 2);
  }

  /** Numbers start at random, so that no other node or process is likely to use the same. */
  public long nextNumber() {
    return nextNumbers(1);
  }

  /** Returns the first of so many numbers in a row. */
  public long nextNumbers(int count) {
    nextNumber += count;
    return nextNumber - count;
  }

  /** Takes charge of the attempt, and tells whether there was room for it. */
  public boolean admit(Attempt attempt) {
    oldestFirst.add(attempt);
    noteDue(attempt);
    if (attempt.awaitsDecision) {
      attempt.awaitsDecision =
          awaitingDecision < MAX_AWAITING_DECISION
              && awaitedDecisions.hasRoomFor(attempt.request.account());
      beginAwaiting(attempt);
    }
    boolean overQuota = attempt.isRead() && !quotaOf(attempt).hasRoomFor(attempt.request.account());
    if (attempt.isRead()) {
      quotaOf(attempt).take(attempt.request.account());
    }
    waiting += attempt.calls();
    if (waiting > MAX_WAITING || overQuota) {
      answer(attempt, Answer.No.OVERLOADED);
    }
    return !attempt.done;
  }

  /**
   * Leaves the attempt with so many of its calls, and returns another for the rest. Only the one
   * that holds the attempt on its way may do this, and then holds both.
   */
  public Attempt divide(Attempt attempt, int keptCalls) {
    Attempt rest = attempt.keepOnly(keptCalls);
    if (!rest.done) {
      oldestFirst.add(rest);
    }
    return rest;
  }

  /**
   * {@linkplain #divide Divides} it into pieces, and passes those on in their order.
   *
   * @param leadingCalls how many of an attempt's first calls belong together
   */
  public void divide(
      Attempt attempt, ToIntFunction<Attempt> leadingCalls, Consumer<Attempt> taker) {
    Attempt next = attempt;
    while (next.calls() > 1) {
      int kept = leadingCalls.applyAsInt(next);
      if (kept >= next.calls()) {
        break;
      }
      Attempt rest = divide(next, kept);
      taker.accept(next);
      next = rest;
    }
    taker.accept(next);
  }

  /** The same, into attempts of one call each. */
  public void singleOut(Attempt attempt, Consumer<Attempt> taker) {
    divide(attempt, _ -> 1, taker);
  }

  private Quota quotaOf(Attempt read) {
    return read.request instanceof Request.Refund ? refunds : reads;
  }

  public void answer(Attempt attempt, Answer answer) {
    if (attempt.done) {
      return;
    }
    end(attempt, answer);
    refusedElsewhere |=
        attempt.goesElsewhere
            && (answer == Answer.No.NOT_CHARGED
                || answer == Answer.No.NO_SUCH_HOLD
                || answer == Answer.No.INSUFFICIENT
                || answer == Answer.No.CUT_OFF);
    // An earlier copy may have been charged, so it is not known to be turned away.
    boolean turnedAway =
        answer == Answer.No.OVERLOADED
            || answer == Answer.No.STEWARD_BUSY
            || answer == Answer.No.DISKS_FULL
            || answer == Answer.No.TOO_MANY_HOLDS;
    Answer outcome = turnedAway && attempt.isResent() ? Answer.No.UNDECIDED : answer;
    if (outcome == Answer.No.UNDECIDED && mayRetry(attempt, RETRY_NANOS)) {
      beginAwaiting(attempt);
      loop.schedule(RETRY_NANOS, () -> retry(attempt));
    } else {
      tell(attempt, outcome);
    }
  }

  /** Whether another site's refusal or 404 has been passed on since the last call. */
  public boolean takeFarRefusals() {
    boolean any = refusedElsewhere;
    refusedElsewhere = false;
    return any;
  }

  private void beginAwaiting(Attempt attempt) {
    if (attempt.awaitsDecision) {
      awaitingDecision++;
      awaitedDecisions.take(attempt.request.account());
    }
  }

  private void endAwaiting(Attempt attempt) {
    if (attempt.awaitsDecision) {
      awaitingDecision--;
      awaitedDecisions.release(attempt.request.account());
    }
  }

  /**
   * A try may be stale only because one of its own copies was refused, which the next try replaces.
   * If that is stale too, another call has overtaken this one.
   */
  private boolean mayRetry(Attempt attempt, long afterNanos) {
    return attempt.awaitsDecision
        && attempt.source == Attempt.Source.CALLER
        && !(attempt.unconfirmed && attempt.followsUnconfirmed)
        && attempt.deadlineNanos - loop.nanos() > afterNanos
        && attempt.origin.isWaiting();
  }

  private void retry(Attempt undecided) {
    endAwaiting(undecided);
    if (mayRetry(undecided, 0)) {
      start.accept(undecided.successor(loop.nanos()));
    } else {
      tell(undecided, Answer.No.UNDECIDED);
    }
  }

  /**
   * Finds out whether the attempt's caller still waits for it, and gives the attempt up if not.
   *
   * @param attempt null for one that this node no longer has
   */
  public void confirmWaiting(@Nullable Attempt attempt, Consumer<Boolean> reply) {
    if (attempt == null || attempt.done) {
      reply.accept(false);
      return;
    }
    long askedNanos = loop.nanos();
    attempt.origin.confirmWaiting(
        attempt,
        waiting -> {
          if (!waiting && !attempt.done) {
            attempt.unconfirmed = true;
            answer(attempt, Answer.No.UNDECIDED);
          } else if (waiting && attempt.awaitsDecision) {
            attempt.confirmedAt(askedNanos);
          }
          attempt.outlivesRefusals |= waiting;
          reply.accept(!attempt.done);
        });
    flushSoon(attempt.origin);
  }

  private void tell(Attempt attempt, Answer answer) {
    attempt.origin.answer(attempt, answer);
    flushSoon(attempt.origin);
  }

  public void parked(Attempt attempt, long ticket) {
    if (!attempt.isRead()) {
      attempt.ticket = ticket;
      attempt.origin.parked(attempt.tag, ticket);
      flushSoon(attempt.origin);
    }
  }

  /** Its answer is ready, and will be given in so long. It waits for that if it can. */
  public void hold(Attempt attempt, long forNanos) {
    if (!attempt.done && loop.nanos() + forNanos - attempt.askedNanos <= LONGEST_HOLD_NANOS) {
      attempt.patient = true;
      attempt.origin.held(attempt.tag);
      flushSoon(attempt.origin);
    }
  }

  private void flushSoon(Attempt.Origin origin) {
    if (!Objects.equals(origin, lastAnswered)) {
      if (unflushed.isEmpty()) {
        loop.execute(this::flush);
      }
      unflushed.add(origin);
      lastAnswered = origin;
    }
  }

  /** Forgets an attempt whose sender will find out for itself. */
  public void drop(Attempt attempt) {
    end(attempt, Answer.No.UNDECIDED);
  }

  private void end(Attempt attempt, Answer answer) {
    attempt.done = true;
    if (attempt.onEnd != null) {
      attempt.onEnd.accept(answer);
    }
    attempt.occupy(null);
    waiting -= attempt.calls();
    endAwaiting(attempt);
    if (attempt.isRead()) {
      quotaOf(attempt).release(attempt.request.account());
    }
  }

  public void flush() {
    unflushed.forEach(Attempt.Origin::flush);
    unflushed.clear();
    lastAnswered = null;
    // Answers come mostly in order, and those just given are still in the cache.
    while (!oldestFirst.isEmpty() && oldestFirst.getFirst().done) {
      oldestFirst.removeFirst();
    }
  }

  public boolean isEmpty() {
    return oldestFirst.isEmpty();
  }

  public List<Attempt> unanswered() {
    return oldestFirst.stream().filter(attempt -> !attempt.done).toList();
  }

  public Behind behind() {
    return behind;
  }

  /** Takes word, from this node or its leader, of how long calls are waiting for their turn. */
  public void noteQueue(Behind behind) {
    this.behind = behind;
    if (behind.longestNanos() > 0) {
      backlogEndNanos = loop.nanos() + BACKLOG_NANOS;
    }
  }

  /**
   * Tells those that have waited too long to retry. They may still be decided. One that is slow
   * only for this site's backlog waits on even in a partition: it is served anyway, and if all such
   * were sent again the backlog would never clear.
   */
  public void expire(long nowNanos, boolean partitioned, Predicate<Attempt> heldUp) {
    if (nowNanos - soonestDueNanos < 0 && oldestFirst.size() <= 2 * waiting) {
      return;
    }
    soonestDueNanos = nowNanos + Timing.PARTITIONED_PATIENCE_NANOS;
    boolean backlog = backlogEndNanos - nowNanos > 0;
    for (Attempt attempt : oldestFirst) {
      long waitedNanos = nowNanos - attempt.askedNanos;
      boolean young = waitedNanos < Timing.PARTITIONED_PATIENCE_NANOS;
      if (attempt.done || (young && nowNanos - attempt.deadlineNanos < 0)) {
        continue;
      }
      boolean queued = backlog && !attempt.needsAnotherSite();
      boolean timed = !attempt.isRead() && attempt.source != Attempt.Source.OTHER_SITE && !queued;
      boolean spared =
          attempt.passedOn && !attempt.isRead() && waitedNanos < Timing.ENTERED_PATIENCE_NANOS;
      long patienceNanos =
          attempt.patient ? Timing.LAST_MOMENT_NANOS : Timing.PARTITIONED_PATIENCE_NANOS;
      if ((nowNanos - attempt.deadlineNanos >= 0 && !spared)
          || (attempt.awaitsDecision
              ? !attempt.origin.isWaiting()
              : timed && waitedNanos >= patienceNanos && (partitioned || heldUp.test(attempt)))) {
        answer(attempt, Answer.No.UNDECIDED);
      }
    }
    oldestFirst.removeIf(attempt -> attempt.done);
    oldestFirst.forEach(this::noteDue);
  }

  private void noteDue(Attempt attempt) {
    long impatientNanos = attempt.askedNanos + Timing.PARTITIONED_PATIENCE_NANOS;
    long dueNanos =
        attempt.deadlineNanos - impatientNanos < 0 ? attempt.deadlineNanos : impatientNanos;
    if (dueNanos - soonestDueNanos < 0) {
      soonestDueNanos = dueNanos;
    }
  }
}
