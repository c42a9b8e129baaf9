package dev.escrow.node;

import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.config.Timing;
import dev.escrow.node.front.Forwarding;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.OtherClock;
import dev.escrow.node.status.Counters;
import dev.escrow.node.status.Ticker;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.List;

/**
 * Gets each attempt to the site's leader, whichever node that is or becomes, and gives up on those
 * that can no longer be decided in time.
 */
final class CallRouter {
  private final Node node;
  private final Loop loop;
  private final int site;
  private final ReplicatedLog log;
  private final Attempts attempts;
  private final Forwarding forwarding;
  private final OtherClock ledgerClock;
  private final Interregnum interregnum;
  private final Ticker ticker;
  private final Counters counters;
  private boolean hasServed;

  CallRouter(
      Node node,
      Host host,
      ReplicatedLog log,
      Attempts attempts,
      Forwarding forwarding,
      OtherClock ledgerClock,
      Interregnum interregnum,
      Ticker ticker,
      Counters counters) {
    this.node = node;
    this.log = log;
    this.attempts = attempts;
    this.forwarding = forwarding;
    this.ledgerClock = ledgerClock;
    this.interregnum = interregnum;
    this.ticker = ticker;
    this.counters = counters;
    loop = host.loop();
    site = host.self().site();
  }

  void noteServing() {
    hasServed |= node.serving();
  }

  /** The node passes no more calls on until it serves again. */
  void stopForwarding() {
    hasServed = false;
  }

  /** Answers the attempts whose time is up. */
  void expire(long nowNanos) {
    attempts.noteQueue(node.behind());
    attempts.expire(nowNanos, mayBePartitioned(), attempt -> isHeldUp(attempt, nowNanos));
  }

  void admit(Attempt attempt) {
    log.applyPutOff(); // The call is dated by the entries that have been applied.
    attempt.goesElsewhere = attempt.request.decidedBy(node.ledger().topology(), site) != site;
    // Only the leader knows how long another site will take, and it times the attempt too.
    attempt.patient = !node.leads() && attempt.goesElsewhere;
    ticker.wake();
    if (attempts.admit(attempt)) {
      route(attempt);
    }
  }

  private void route(Attempt attempt) {
    Leader leader = node.leader();
    if (leader != null && (node.ledger().stopped() || !node.stopped() || mayForward(attempt))) {
      leader.accept(attempt);
    } else if (!mayForward(attempt)) {
      attempts.answer(attempt, Answer.No.UNDECIDED);
    } else if (node.ledger().activeVersion() >= ProtocolVersion.THIRD) {
      forwarding.forward(attempt);
    } else {
      attempts.singleOut(attempt, forwarding::forward);
    }
  }

  /**
   * A node that has only fallen behind need not catch up to pass on the leader's answers. A stopped
   * site still takes an order to fence, which may overrule the objection that stopped it.
   */
  private boolean mayForward(Attempt attempt) {
    if (node.stopped()) {
      return attempt.request instanceof Request.Fence;
    }
    return node.serving() || hasServed;
  }

  /**
   * Sends the callers' attempts to the new leader, so that an election costs them no retry. A
   * refusal that the caller is told makes any other copy stale.
   */
  void reroute(List<Attempt> unanswered) {
    Leader leader = node.leader();
    forwarding.forgetAll();
    for (Attempt attempt : unanswered) {
      if (attempt.source != Attempt.Source.CALLER) {
        attempts.drop(attempt);
        continue;
      }
      attempt.noteResent();
      attempt.patient = false;
      if (leader != null) {
        var latest = new OtherClock.Reading(loop.nanos(), node.ledger().nowMillis());
        ledgerClock.backdate(attempt, latest, leader.electedMillis());
      }
      if (attempt.passedOn) {
        // Two leaders may now answer for it, and neither could divide it behind the other's back.
        attempts.singleOut(attempt, this::resend);
      } else {
        route(attempt);
      }
    }
  }

  private void resend(Attempt attempt) {
    forwarding.awaitLastAnswer(attempt);
    route(attempt);
  }

  /** A new leader does not know how long a call had waited before it was first sent on. */
  private boolean isHeldUp(Attempt attempt, long nowNanos) {
    Leader leader = node.leader();
    if (leader != null) {
      boolean heldUp = leader.isHeldUp(attempt, nowNanos);
      counters.linkRetries += heldUp ? attempt.calls() : 0;
      return heldUp;
    }
    // A node that has just been plugged in again cannot tell that from its site being down.
    return log.leaderSilenceNanos() >= Timing.SITE_DOWN_NANOS
        ? nowNanos - attempt.askedNanos >= Timing.CONNECTED_PATIENCE_NANOS
        : node.view().notUp() != 0 && interregnum.isFromEarlierTerm(attempt);
  }

  /** While a site is only silent, the leader knows best, and times its followers' attempts too. */
  private boolean mayBePartitioned() {
    Leader leader = node.leader();
    if (leader != null) {
      return leader.mayBePartitioned();
    }
    return node.view().cut() != 0
        || (node.view().notUp() != 0 && log.leaderSilenceNanos() >= Timing.LEADER_DOUBTED_NANOS);
  }
}
