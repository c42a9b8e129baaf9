package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Entry;
import dev.escrow.core.Ledger;
import dev.escrow.core.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Hands the ledger's answers to the attempts that wait for them at the leader. The ledger knows a
 * request only by its ticket, and may park it to answer in a later entry, or a later term.
 */
final class Ticketing {
  private final Ledger ledger;
  private final Attempts attempts;
  private final RecentCharges recent;
  private final Consumer<Attempt> retry;
  private final long firstOwnTicket;
  private final Map<Long, Attempt> parked = new HashMap<>();

  /** Answers to what earlier leaders parked, until the attempts are sent here. */
  private final Map<Long, Answer> unclaimed = new HashMap<>();

  // Of the entry that is being applied.
  private List<Attempt> applying = List.of();
  private long firstTicket;
  private boolean declaringCut;

  Ticketing(Ledger ledger, Attempts attempts, RecentCharges recent, Consumer<Attempt> retry) {
    this.ledger = ledger;
    this.attempts = attempts;
    this.recent = recent;
    this.retry = retry;
    firstOwnTicket = ledger.nextTicket();
  }

  /** Applies an entry whose requests are those of the batch. */
  void apply(Entry entry, List<Attempt> batch, long nowNanos) {
    applying = batch;
    firstTicket = ledger.nextTicket();
    recent.applying(RecentCharges.Run.allOf(batch), firstTicket, nowNanos);
    declaringCut = (entry.view().cut() & ~ledger.view().cut()) != 0;
    ledger.apply(entry);
    for (int i = 0; i < batch.size(); i++) {
      if (!batch.get(i).done) {
        parked.put(firstTicket + i, batch.get(i));
        attempts.parked(batch.get(i), firstTicket + i);
      }
    }
    applying = List.of();
  }

  void answered(long ticket, Answer answer) {
    Attempt attempt =
        ticket >= firstTicket ? applying.get((int) (ticket - firstTicket)) : parked.remove(ticket);
    if (attempt != null && ticket < firstTicket && wasWithdrawn(attempt, answer)) {
      attempt.ticket = Attempt.NO_TICKET;
      retry.accept(attempt);
    } else if (attempt != null) {
      attempts.answer(attempt, recent.correct(attempt, answer));
    } else if (ticket < firstOwnTicket) {
      unclaimed.put(ticket, answer);
    }
  }

  /**
   * A redemption gives up on a steward that is cut off. Its retry would be decided without one, and
   * there may be time to spare the caller that.
   */
  private boolean wasWithdrawn(Attempt attempt, Answer answer) {
    return declaringCut
        && !attempt.done
        && answer == Answer.No.UNDECIDED
        && attempt.request instanceof Request.Redeem;
  }

  /** Takes over an attempt whose first copy an earlier leader parked. A second would replay it. */
  boolean adopt(Attempt attempt) {
    Answer answer = unclaimed.remove(attempt.ticket);
    if (answer == null && !ledger.isParked(attempt.ticket, attempt.request)) {
      return false;
    }
    if (answer != null) {
      attempts.answer(attempt, recent.correct(attempt, answer));
    } else {
      attempt.passedOn = true;
      parked.put(attempt.ticket, attempt);
    }
    return true;
  }

  /** Those that have run out of time have been told to retry. */
  void forgetExpired() {
    if (!parked.isEmpty()) {
      parked.values().removeIf(attempt -> attempt.done);
    }
  }
}
