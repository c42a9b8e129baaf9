package dev.escrow.node.leader;

import dev.escrow.host.Loop;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.node.config.Millis;
import dev.escrow.node.leader.StewardGate.Place;
import dev.escrow.node.pace.EntryBudget;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.CallBatch;
import dev.escrow.store.IdFindings;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns away, before the log, the calls that their stewards could not decide in time. These are
 * redemptions and new holds that lack rights here, and the reads that poll every site. Nothing that
 * a {@link StewardGate} has admitted is turned away by another.
 *
 * <p>A redemption is counted from when the ledger parks it, so while no gate is limiting, one that
 * local rights cover is not looked at. It is counted until its verdict, even if its caller has
 * gone, since the work goes on.
 *
 * <p>Silence is no lack of capacity, so the gates' time stands still while any site is silent. A
 * steward that is cut off has no gate: its redemptions borrow, and its reads are partial.
 */
final class Admission {
  /** Leaders relearn their routes by the wall clock, so that they all drain a queue together. */
  private static final long RELEARNING_MILLIS = 8_000;

  private final Loop loop;
  private final Ledger ledger;
  private final Attempts attempts;
  private final EntryBudget budget;
  private final Supplier<View> view;

  /** By steward. */
  private final Map<Integer, StewardGate> gates = new TreeMap<>();

  /** The redemptions that a limiting gate has admitted to the entries in flight. */
  private final IdentityHashMap<Attempt, Place> entering = new IdentityHashMap<>();

  /** By ticket. */
  private final Map<Long, Place> parked = new HashMap<>();

  private boolean isLimiting;
  private long tickedNanos;
  private long relearnings;

  Admission(Loop loop, Ledger ledger, Attempts attempts, EntryBudget budget, Supplier<View> view) {
    this.loop = loop;
    this.ledger = ledger;
    this.attempts = attempts;
    this.budget = budget;
    this.view = view;
    tickedNanos = loop.nanos();
  }

  /** Tells whether an attempt that has just come may go on. If not, it has been answered. */
  boolean admitsRead(Attempt attempt) {
    if (!attempt.isRead()
        || !pollsEverySite(attempt)
        || attempt.onEnd != null
        || attempt.source == Attempt.Source.OTHER_SITE) {
      return true;
    }
    StewardGate gate = gateOf(attempt);
    if (gate == null) {
      return true;
    }
    if (!gate.hasRoomFor(attempt, budget.isDelayed())) {
      return turnAway(attempt);
    }
    Place place = gate.count(attempt, loop.nanos());
    attempt.onEnd = answer -> end(place, answer, /* wentTheWholeRoute= */ true);
    return true;
  }

  private static boolean pollsEverySite(Attempt attempt) {
    return attempt.request instanceof Request.Balance
        || (attempt.request instanceof Request.Lookup lookup && !lookup.id().minted());
  }

  /**
   * Tells whether the attempt may join the entry that is being made. If not, it has been answered.
   *
   * @param findings those of the entry's IDs, which show the replays
   */
  boolean admitsToEntry(Attempt attempt, IdFindings findings) {
    if (!mayTurnAway(attempt) || findings.haveRecordOf((Request.Redeem) attempt.request)) {
      return true;
    }
    StewardGate gate = gateOf(attempt);
    if (gate == null) {
      return true;
    }
    if (!gate.hasRoomFor(attempt, budget.isDelayed())) {
      return turnAway(attempt);
    }
    entering.put(attempt, gate.count(attempt, loop.nanos()));
    return true;
  }

  /** Whether the attempt is a redemption that needs room at a gate, unless it is a replay. */
  boolean mayTurnAway(Attempt attempt) {
    return isLimiting
        && !attempt.passedOn
        && attempt.request instanceof Request.Redeem redeem
        && isLimiting(stewardOf(attempt))
        && ledger.wouldAskStewardFor(redeem);
  }

  /** How many of the attempt's first calls can be judged as one. One that needs a gate is alone. */
  int callsJudgedAlike(Attempt attempt) {
    CallBatch batch = attempt.batch();
    if (batch == null || !isLimiting || attempt.passedOn) {
      return attempt.calls();
    }
    int calls = 0;
    while (calls < batch.size()
        && !(isLimiting(ledger.topology().stewardOf(batch.account(calls)))
            && ledger.wouldAskStewardFor(batch.request(calls)))) {
      calls++;
    }
    return Math.max(1, calls);
  }

  private boolean isLimiting(int steward) {
    StewardGate gate = gates.get(steward);
    return gate != null && gate.isLimiting();
  }

  private @Nullable StewardGate gateOf(Attempt attempt) {
    int steward = stewardOf(attempt);
    return ledger.activeVersion() < ProtocolVersion.THIRD || view.get().of(steward) == Reach.CUT
        ? null
        : gates.computeIfAbsent(steward, this::newGate);
  }

  private StewardGate newGate(int steward) {
    Topology topology = ledger.topology();
    long farthestMillis = 0;
    for (int site = 0; site < topology.size(); site++) {
      farthestMillis = Math.max(farthestMillis, topology.rttMillis(steward, site));
    }
    return new StewardGate(
        Millis.toNanos(topology.rttMillis(ledger.site.self, steward) + farthestMillis));
  }

  private int stewardOf(Attempt attempt) {
    return ledger.topology().stewardOf(attempt.request.account());
  }

  /**
   * Verdicts wait for any site that is silent, and so keep the gate full. That is no overload, and
   * a library that took it for one would hold calls back just as a cut begins.
   */
  private boolean turnAway(Attempt attempt) {
    View now = view.get();
    boolean isSilent = now.notUp() != now.cut();
    attempts.answer(attempt, isSilent ? Answer.No.UNDECIDED : Answer.No.STEWARD_BUSY);
    return false;
  }

  /** The attempt's entry has been applied, and has left it without an answer. */
  void parked(Attempt attempt, long ticket, long proposedNanos) {
    Place place = entering.remove(attempt);
    if (place == null && attempt.request instanceof Request.Redeem) {
      StewardGate gate = gateOf(attempt);
      place = gate == null ? null : gate.count(attempt, proposedNanos);
    }
    if (place != null) {
      parked.put(ticket, place);
    }
  }

  /** The attempt's entry has been applied, and it has had no need of its steward. */
  void notParked(Attempt attempt) {
    Place place = entering.isEmpty() ? null : entering.remove(attempt);
    if (place != null) {
      place.end(/* wasServed= */ false);
    }
  }

  /** The ledger has answered a request of an earlier entry. */
  void answered(long ticket, Answer answer) {
    Place place = parked.remove(ticket);
    if (place != null) {
      end(place, answer, answer == Answer.No.INSUFFICIENT);
    }
  }

  private void end(Place place, Answer answer, boolean wentTheWholeRoute) {
    boolean wasServed = answer != Answer.No.UNDECIDED && answer != Answer.No.OVERLOADED;
    if (wasServed && wentTheWholeRoute) {
      place.wentTheWholeRoute(loop.nanos());
    }
    place.end(wasServed);
  }

  void tick(long nowNanos, long syncNanos) {
    View now = view.get();
    long elapsedNanos = now.notUp() == now.cut() ? nowNanos - tickedNanos : 0;
    tickedNanos = nowNanos;
    gates.keySet().removeIf(steward -> now.of(steward) == Reach.CUT);
    if (relearnings != loop.wallMillis() / RELEARNING_MILLIS) {
      relearnings = loop.wallMillis() / RELEARNING_MILLIS;
      gates.values().forEach(StewardGate::relearn);
      budget.relearn();
    }
    isLimiting = false;
    for (StewardGate gate : gates.values()) {
      gate.pass(
          elapsedNanos,
          Millis.toNanos(now.addedMillis()),
          budget.syncNanos(),
          budget.excessNanos());
      isLimiting |= gate.isLimiting();
    }
    budget.tick(syncNanos, isLimiting);
  }
}
