package dev.escrow.node.leader;

import dev.escrow.host.Loop;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.holder.Staleness;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.node.config.Millis;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/**
 * The attempts that this leader's ledger has judged stale: see {@link Staleness}.
 *
 * <p>The leader asks whether such a caller still waits, by the way that the attempt came. A yes
 * dates the attempt by that question. One that is parked is then renewed in its place, and one that
 * was turned back enters the log again.
 *
 * <p>Only the caller itself can say yes, which takes a stream. For any other caller the question
 * ends the attempt as "unavailable", so it is put off until the attempt would be charged.
 */
final class StaleAttempts {
  /** A question or its reply may be lost. Each wait is twice the last. */
  private static final long FIRST_WAIT_NANOS = Millis.toNanos(100);

  private static final class Doubt {
    long ticket = Attempt.NO_TICKET;
    int questions;
    long askAgainNanos;
  }

  private final Loop loop;
  private final Ledger ledger;
  private final Attempts attempts;
  private final ToLongBiFunction<Attempt, Long> ageMillis;
  private final Consumer<Attempt> enterAgain;
  private final Runnable proposeSoon;
  private final Map<Attempt, Doubt> doubts = new LinkedHashMap<>();

  /** The parked attempts that the ledger has yet to hear about, by ticket. */
  private final Map<Long, Attempt> news = new LinkedHashMap<>();

  StaleAttempts(
      Loop loop,
      Ledger ledger,
      Attempts attempts,
      ToLongBiFunction<Attempt, Long> ageMillis,
      Consumer<Attempt> enterAgain,
      Runnable proposeSoon) {
    this.loop = loop;
    this.ledger = ledger;
    this.attempts = attempts;
    this.ageMillis = ageMillis;
    this.enterAgain = enterAgain;
    this.proposeSoon = proposeSoon;
  }

  void parked(Attempt attempt, long ticket) {
    var doubt = new Doubt();
    doubt.ticket = ticket;
    doubts.put(attempt, doubt);
    askIfDue(attempt, doubt, loop.nanos());
  }

  private void askIfDue(Attempt attempt, Doubt doubt, long nowNanos) {
    if (doubt.questions > 0
        ? nowNanos - doubt.askAgainNanos >= 0
        : attempt.revivable || ledger.holdsGrantFor(doubt.ticket)) {
      ask(attempt, doubt);
    }
  }

  void turnedBack(Attempt attempt) {
    attempt.ticket = Attempt.NO_TICKET;
    Doubt doubt = doubts.computeIfAbsent(attempt, _ -> new Doubt());
    doubt.ticket = Attempt.NO_TICKET;
    ask(attempt, doubt);
  }

  private void ask(Attempt attempt, Doubt doubt) {
    long askedNanos = loop.nanos();
    doubt.askAgainNanos = askedNanos + (FIRST_WAIT_NANOS << doubt.questions++);
    attempts.confirmWaiting(
        attempt,
        waiting -> {
          if (waiting && doubt.equals(doubts.get(attempt))) {
            attempt.confirmedAt(askedNanos);
            renew(attempt, doubt);
          }
        });
  }

  private void renew(Attempt attempt, Doubt doubt) {
    if (doubt.ticket == Attempt.NO_TICKET) {
      doubts.remove(attempt);
      enterAgain.accept(attempt);
    } else if (ledger.isParkedAsStale(doubt.ticket)) {
      news.put(doubt.ticket, attempt);
      proposeSoon.run();
    }
  }

  void tick(long nowNanos) {
    for (Attempt attempt : List.copyOf(doubts.keySet())) {
      Doubt doubt = doubts.get(attempt);
      if (doubt == null) {
        continue;
      }
      boolean parked = ledger.isParkedAsStale(doubt.ticket);
      if (attempt.done || (!parked && doubt.ticket != Attempt.NO_TICKET)) {
        doubts.remove(attempt);
        if (parked) {
          news.put(doubt.ticket, attempt);
        }
      } else {
        askIfDue(attempt, doubt, nowNanos);
      }
    }
  }

  boolean needAnEntry() {
    return !news.isEmpty();
  }

  List<Confirmation> takeConfirmations(long nowNanos) {
    List<Confirmation> confirmations = new ArrayList<>();
    news.forEach(
        (ticket, attempt) ->
            confirmations.add(
                new Confirmation(ticket, !attempt.done, ageMillis.applyAsLong(attempt, nowNanos))));
    news.clear();
    return confirmations;
  }

  /** The next leader gets the attempts from their senders. */
  void abandon() {
    doubts.clear();
  }
}
