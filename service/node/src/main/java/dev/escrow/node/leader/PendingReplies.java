package dev.escrow.node.leader;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Loop;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Millis;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;

/**
 * Hands the ledger's answers to the attempts that wait for them at the leader. The ledger knows a
 * request only by its ticket, and may park it to answer in a later entry, or a later term.
 */
final class PendingReplies {
  /** A tick and the hops within sites. A far call's deadline allows for its way back already. */
  static final long LAST_WORD_NANOS = Millis.toNanos(80);

  private final Loop loop;
  private final int self;
  private final Ledger ledger;
  private final Attempts attempts;
  private final RecentCharges recent;
  private final StaleAttempts stale;
  private final TopUpDelays delays;
  private final Admission admission;
  private final Consumer<Attempt> retry;
  private final ObjIntConsumer<Attempt> forward;
  private final LongSupplier doubtNanos;
  private final long firstOwnTicket;

  /** Each tick walks it, which in a plain hash map would take as long as when it was largest. */
  private final Map<Long, Attempt> parked = new LinkedHashMap<>();

  /** Answers to what earlier leaders parked, until the attempts are sent here. */
  private final Map<Long, Answer> unclaimed = new HashMap<>();

  /** Those that the ledger has refused as cut off, while the cut was in doubt. */
  private final List<Attempt> refusedEarly = new ArrayList<>();

  /** Those that have been given an earlier refusal, and wait for any news of a top-up. */
  private final ArrayDeque<Attempt> refusedAgain = new ArrayDeque<>();

  // Of the entry that is being applied.
  private EnteredAttempts applying;
  private final BitSet turnedBack = new BitSet();
  private final BitSet answered = new BitSet();

  /** Replays of resent attempts. The same entry may yet give their first copies the first yes. */
  private final Map<Attempt, Answer> replays = new LinkedHashMap<>();

  private long firstTicket;
  private boolean declaringCut;
  private Topology topologyBefore;

  PendingReplies(
      Loop loop,
      int self,
      Ledger ledger,
      Attempts attempts,
      RecentCharges recent,
      StaleAttempts stale,
      TopUpDelays delays,
      Admission admission,
      Consumer<Attempt> retry,
      ObjIntConsumer<Attempt> forward,
      LongSupplier doubtNanos) {
    this.doubtNanos = doubtNanos;
    this.ledger = ledger;
    this.attempts = attempts;
    this.recent = recent;
    this.stale = stale;
    this.retry = retry;
    this.forward = forward;
    this.loop = loop;
    this.self = self;
    this.delays = delays;
    this.admission = admission;
    applying = new EnteredAttempts(List.of(), attempts);
    firstOwnTicket = ledger.nextTicket();
    topologyBefore = ledger.topology();
  }

  /** Applies an entry whose requests are those of the batch. */
  void apply(Entry entry, List<Attempt> batch, long proposedNanos, long nowNanos) {
    applying = new EnteredAttempts(batch, attempts);
    firstTicket = ledger.nextTicket();
    recent.applying(RecentCharges.Run.allOf(batch), firstTicket, nowNanos);
    declaringCut = (entry.view().cut() & ~ledger.view().cut()) != 0;
    topologyBefore = ledger.topology();
    ledger.apply(entry);
    replays.forEach(this::deliver);
    replays.clear();
    Attempt attempt;
    for (int i = 0; i < applying.calls(); i += attempt.calls()) {
      attempt = applying.at(i, answered.get(i) ? applying.calls() : 1);
      if (turnedBack.get(i) || answered.get(i)) {
        admission.notParked(attempt);
      } else {
        admission.parked(attempt, firstTicket + i, proposedNanos);
      }
      if (turnedBack.get(i)) {
        stale.turnedBack(attempt);
      } else if (!attempt.done && !answered.get(i)) {
        attempts.parked(attempt, siteMark(attempt) | (firstTicket + i));
        park(firstTicket + i, attempt);
      }
    }
    applying = new EnteredAttempts(List.of(), attempts);
    turnedBack.clear();
    answered.clear();
  }

  /**
   * Every site counts its tickets alike, and an attempt takes its ticket along when its account
   * gets a new steward. So outside this class a ticket names its site, in bits that no count
   * reaches. An own ID's redemption never leaves its site, which spares a flood those bytes.
   */
  private long siteMark(Attempt attempt) {
    boolean staysHere = attempt.request instanceof Request.Redeem redeem && !redeem.id().minted();
    return staysHere ? 0 : (self + 1L) << 56;
  }

  private void park(long ticket, Attempt attempt) {
    parked.put(ticket, attempt);
    if (ledger.isParkedAsStale(ticket)) {
      stale.parked(attempt, ticket);
    }
  }

  /** The redemptions from one position of the entry up to another have each had a first yes. */
  void charged(int from, int to) {
    answered.set(from, to);
    Attempt attempt;
    for (int i = from; i < to; i += attempt.calls()) {
      attempt = applying.at(i, to - i);
      attempts.answer(attempt, ((Request.Redeem) attempt.request).yes(self, /* replayed= */ false));
    }
  }

  void answered(long ticket, Answer answer) {
    if (ticket < firstTicket) {
      admission.answered(ticket, answer);
    }
    Attempt attempt =
        ticket >= firstTicket
            ? applying.at((int) (ticket - firstTicket), 1)
            : parked.remove(ticket);
    if (attempt != null && ticket < firstTicket && wasWithdrawn(attempt, answer)) {
      attempt.ticket = Attempt.NO_TICKET;
      retry.accept(attempt);
    } else if (ticket >= firstTicket && answer == Answer.No.STALE) {
      turnedBack.set((int) (ticket - firstTicket));
    } else if (attempt != null) {
      if (ticket >= firstTicket) {
        answered.set((int) (ticket - firstTicket));
      }
      if (attempt.isResent() && answer instanceof Answer.Yes yes && yes.replayed()) {
        replays.put(attempt, answer);
      } else {
        deliver(attempt, answer);
      }
    } else if (ticket < firstOwnTicket) {
      unclaimed.put(ticket, answer);
    }
  }

  private void deliver(Attempt attempt, Answer answer) {
    if (answer == Answer.No.STALE) {
      stale.turnedBack(attempt);
    } else if (answer == Answer.No.CUT_OFF && doubtNanos.getAsLong() > 0) {
      refusedEarly.add(attempt);
      attempts.hold(attempt, doubtNanos.getAsLong());
    } else if (answer == Answer.No.UNDECIDED && isForAnotherSite(attempt)) {
      forward.accept(attempt, attempt.request.decidedBy(ledger.topology(), self));
    } else if (answer == Answer.No.FOR_THE_STEWARD
        && !attempt.done
        && attempt.source != Attempt.Source.OTHER_SITE) {
      forward.accept(attempt, ledger.topology().stewardOf(attempt.request.account()));
    } else if (answer == Answer.No.CUT_OFF
        && attempt.request instanceof Request.Redeem redeem
        && ledger.wasRefusedAgain(redeem)) {
      refusedAgain.add(attempt);
    } else if (answer instanceof Answer.Yes
        && attempt.request instanceof Request.Purchase purchase) {
      Answer yes = recent.correct(attempt, answer);
      long dueNanos = delays.yesDueNanos(purchase.id().key(), purchase.madeAt(), loop.nanos());
      at(dueNanos, () -> attempts.answer(attempt, yes));
    } else if (answer instanceof Answer.Yes && attempt.request instanceof Request.Credit credit) {
      at(
          delays.yesDueNanos(credit.key(), self, loop.nanos()),
          () -> attempts.answer(attempt, answer));
    } else if (showsFreedUnits(attempt.request, answer)) {
      Answer yes = recent.correct(attempt, answer);
      at(
          delays.yesDueNanos(attempt.request.account(), self, loop.nanos()),
          () -> attempts.answer(attempt, yes));
    } else {
      attempts.answer(attempt, recent.correct(attempt, answer));
    }
  }

  private static boolean showsFreedUnits(Request request, Answer answer) {
    return request instanceof Request.Refund
        ? !(answer instanceof Answer.No)
        : answer instanceof Answer.Yes yes && yes.hold() != null && !yes.hold().isOpen();
  }

  private boolean isForAnotherSite(Attempt attempt) {
    return !attempt.done
        && attempt.request instanceof Request.Redeem redeem
        && redeem.decidedBy(ledger.topology(), self) != self;
  }

  private void at(long dueNanos, Runnable task) {
    long waitNanos = dueNanos - loop.nanos();
    if (waitNanos > 0) {
      loop.schedule(waitNanos, task);
    } else {
      task.run();
    }
  }

  /** Gives each refusal that is known to be still true, and has the untrue decided afresh. */
  void settleRepeatedRefusals() {
    while (!refusedAgain.isEmpty()) {
      Attempt attempt = refusedAgain.getFirst();
      boolean holds =
          ledger.view().cut() != 0 && ledger.refusalStillHolds((Request.Redeem) attempt.request);
      if (!attempt.done && holds && !delays.isInformedFor(attempt)) {
        return;
      }
      refusedAgain.removeFirst();
      if (holds) {
        attempts.answer(attempt, Answer.No.CUT_OFF);
      } else if (!attempt.done) {
        attempt.ticket = Attempt.NO_TICKET;
        retry.accept(attempt);
      }
    }
  }

  /**
   * A redemption gives up on a steward that is cut off or replaced. Its retry would be decided
   * without that one, and there may be time to spare the caller that.
   */
  private boolean wasWithdrawn(Attempt attempt, Answer answer) {
    return !attempt.done
        && answer == Answer.No.UNDECIDED
        && attempt.request instanceof Request.Redeem redeem
        && (declaringCut || hasNewSteward(redeem.account()));
  }

  private boolean hasNewSteward(Key account) {
    return ledger.topology().stewardOf(account) != topologyBefore.stewardOf(account);
  }

  /** Takes over an attempt whose first copy an earlier leader parked. A second would replay it. */
  boolean adopt(Attempt attempt) {
    long ticket = attempt.ticket ^ siteMark(attempt);
    Answer answer = unclaimed.remove(ticket);
    if (answer == null && !ledger.isParked(ticket, attempt.request)) {
      return false;
    }
    if (answer != null) {
      deliver(attempt, answer);
    } else {
      attempt.passedOn = true;
      park(ticket, attempt);
    }
    return true;
  }

  /** Lets early refusals go once the doubt is over, or takes them back if there is no cut. */
  void settleEarlyRefusals(boolean cut) {
    if (!refusedEarly.isEmpty() && !(cut && doubtNanos.getAsLong() > 0)) {
      Answer answer = cut ? Answer.No.CUT_OFF : Answer.No.UNDECIDED;
      List<Attempt> due = List.copyOf(refusedEarly);
      refusedEarly.clear();
      due.forEach(attempt -> deliver(attempt, answer));
      attempts.flush();
    }
  }

  /** Gives each balance whose time is nearly up its totals, if only duplicates are outstanding. */
  void settleDueBalances(long nowNanos) {
    Set<Long> due = new HashSet<>();
    parked.forEach(
        (ticket, attempt) -> {
          if (attempt.deadlineNanos - nowNanos <= LAST_WORD_NANOS
              && attempt.request instanceof Request.Balance) {
            due.add(ticket);
          }
        });
    if (!due.isEmpty()) {
      ledger
          .uncheckedBalances(due)
          .forEach((ticket, totals) -> deliver(requireNonNull(parked.remove(ticket)), totals));
    }
  }

  /** Those that have run out of time have been told to retry. */
  void forgetExpired() {
    if (!parked.isEmpty()) {
      parked.values().removeIf(attempt -> attempt.done);
    }
  }
}
