package dev.escrow.ledger;

import static dev.escrow.ledger.Oracle.check;
import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.HoldStatus.State;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request.HoldCall;
import dev.escrow.ledger.model.Request.HoldCall.Action;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What has really become of one account's holds. It judges every answer about them. */
final class TrueHolds {
  private static final long PERIOD_MILLIS = 1000 * Topology.DEFAULT_RETENTION_SECONDS;

  private static final class Fact {
    final int site;
    final Redeem request;
    HoldStatus status = HoldStatus.OPEN;

    // These are on its site's clock.
    long deadlineMillis;
    long closedMillis;

    /** How many closes callers could see before they could see this one. */
    long closing = Long.MAX_VALUE;

    boolean closeWasAcknowledged;

    /** Whether its site has been waiting for the steward in order to show its close. */
    boolean wasAnnounced;

    Fact(int site, Redeem request, long nowMillis) {
      this.site = site;
      this.request = request;
      deadlineMillis = nowMillis + 1000L * request.holdSeconds();
    }

    boolean isHidden() {
      return !status.isOpen() && closing == Long.MAX_VALUE;
    }

    Answer yes(boolean replayed) {
      return new Yes(request.units(), site, replayed, status);
    }
  }

  private record Name(int site, Key hold) {}

  private final List<Fact> facts = new ArrayList<>();
  private final Map<Name, Fact> latest = new HashMap<>();
  private final Consumer<String> count;
  private long closings;

  TrueHolds(Consumer<String> count) {
    this.count = count;
  }

  boolean isEmpty() {
    return facts.isEmpty();
  }

  /** It marks a moment, for {@link #setAsideSince}. */
  long closings() {
    return closings;
  }

  /** What is in open holds at these sites. */
  long reservedAt(int sites) {
    return facts.stream()
        .filter(fact -> fact.status.isOpen() && (sites >> fact.site & 1) != 0)
        .mapToLong(fact -> fact.request.units())
        .sum();
  }

  /**
   * What the holds at these sites that callers have not known to be closed since that moment may
   * count for, beyond the charges of their captures. Under an own ID, the charge may turn out to be
   * a duplicate.
   */
  long setAsideSince(long moment, int sites) {
    return facts.stream()
        .filter(fact -> fact.closing >= moment && (sites >> fact.site & 1) != 0)
        .mapToLong(
            fact ->
                fact.request.units() - (fact.request.id().minted() ? fact.status.captured() : 0))
        .sum();
  }

  /** What the holds at these sites have freed since that moment. */
  long freedSince(long moment, int sites) {
    return setAsideSince(moment, sites) - reservedAt(sites);
  }

  /** Whether the site has a hold under this request's ID that it must remember. */
  boolean remembers(int site, Key hold, long nowMillis) {
    Fact fact = latest.get(new Name(site, hold));
    return fact != null && (fact.status.isOpen() || nowMillis - fact.closedMillis < PERIOD_MILLIS);
  }

  void judge(int site, Redeem request, Answer answer, long nowMillis) {
    Name name = new Name(site, request.id().key());
    Fact earlier = latest.get(name);
    if (answer instanceof Yes yes && !yes.replayed()) {
      check(!remembers(site, name.hold, nowMillis), "held twice: an ID has made a second hold");
      var fact = new Fact(site, request, nowMillis);
      facts.add(fact);
      latest.put(name, fact);
      check(answer.equals(fact.yes(false)), "wrong answer: a new hold is not as asked");
      count.accept("holds");
    } else if (answer instanceof Yes) {
      check(
          earlier != null
              && earlier.request.units() == request.units()
              && answer.equals(earlier.yes(true)),
          "wrong answer: a hold is replayed wrongly");

    } else if (answer == No.ID_REUSED) {
      check(
          earlier != null && earlier.request.units() != request.units(),
          "wrong answer: a hold's ID was not reused");
    } else if (answer == No.INSUFFICIENT || answer == No.CUT_OFF || answer == No.EXPIRED) {
      check(!remembers(site, name.hold, nowMillis), "wrong refusal: the hold was made");
    }
  }

  /**
   * @param mayBeRedeemed whether a redemption of its ID may stand in the way of a capture
   */
  void judge(int site, HoldCall call, Answer answer, boolean mayBeRedeemed, long nowMillis) {
    Fact fact = latest.get(new Name(site, call.hold()));
    if (fact == null || answer == No.NO_SUCH_HOLD || answer == No.UNDECIDED) {
      check(answer == No.NO_SUCH_HOLD || answer == No.UNDECIDED, "wrong answer: there is no hold");
      check(
          !remembers(site, call.hold(), nowMillis)
              || (answer == No.UNDECIDED && (mayBeRedeemed || requireNonNull(fact).isHidden())),
          "lost: a hold is not found");
    } else if (!fact.status.isOpen()) {
      boolean isFirstYes = call.action() != Action.READ && answer.equals(fact.yes(false));
      check(!isFirstYes || !fact.closeWasAcknowledged, "wrong answer: a hold was closed twice");
      check(
          answerWhenClosed(fact, call).equals(isFirstYes ? fact.yes(true) : answer),
          "wrong answer: the hold was closed");
      fact.closeWasAcknowledged |= isFirstYes;
    } else if (call.action() == Action.CAPTURE && call.amount() > fact.request.units()) {
      check(answer == No.EXCEEDS_HOLD, "overspent: more was captured than was held");
    } else if (answer == No.CANCELLED) {
      // TrueCancels judges whether the ID was cancelled.
      check(call.action() == Action.CAPTURE, "wrong answer: only a capture meets a cancel");
    } else if (answer != No.ID_REUSED || !mayBeRedeemed) {
      boolean leavesItOpen = call.action() == Action.EXTEND || call.action() == Action.READ;
      check(leavesItOpen && answer.equals(fact.yes(false)), "wrong answer: the hold was open");
      fact.deadlineMillis = Math.max(fact.deadlineMillis, nowMillis + 1000 * call.amount());
    }
  }

  private static Answer answerWhenClosed(Fact fact, HoldCall call) {
    boolean isCaptured = fact.status.state() == State.CAPTURED;
    if (call.action() == Action.READ) {
      return fact.yes(false);
    }
    if (call.action() == Action.CAPTURE && isCaptured) {
      return call.amount() == fact.status.captured() ? fact.yes(true) : No.ID_REUSED;
    }
    if (call.action() == Action.RELEASE && !isCaptured) {
      return fact.yes(true);
    }
    return No.valueOf("HOLD_" + fact.status.state());
  }

  /** Returns the units that the close has spent under a minted ID. */
  long onClosed(int site, Key hold, HoldStatus status, long nowMillis) {
    Fact fact = requireNonNull(latest.get(new Name(site, hold)));
    check(fact.status.isOpen(), "overspent: a hold has closed twice");
    check(status.captured() <= fact.request.units(), "overspent: more was captured than was held");
    check(
        status.state() != State.TIMED_OUT || nowMillis >= fact.deadlineMillis,
        "lost: a hold has timed out early");
    fact.status = status;
    fact.closedMillis = nowMillis;
    count.accept("holds " + status.state());
    return fact.request.id().minted() ? status.captured() : 0;
  }

  /** It follows each of the site's entries. */
  void checkSite(int site, long reserved, Predicate<Key> isAnnounced, long nowMillis) {
    check(reserved == reservedAt(1 << site), "books: what is reserved is not what is in holds");
    for (Fact fact : facts) {
      if (fact.site == site && fact.isHidden()) {
        if (!isAnnounced.test(fact.request.id().key())) {
          fact.closing = closings++;
        } else if (!fact.wasAnnounced) {
          fact.wasAnnounced = true;
          count.accept("closes announced");
        }
      }
      check(
          fact.site != site || !fact.status.isOpen() || nowMillis < fact.deadlineMillis + 1_000,
          "stall: a hold has not timed out");
    }
  }
}
