package dev.escrow.workload.check;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.workload.faults.Era;
import dev.escrow.workload.faults.Timeline;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** Judges refunds and freezes, and what a balance says of refunds and withdrawals. */
final class Corrections {
  private static final long ALLOWED_NANOS = 2_000_000_000;

  /** An account's latest freeze. It has only one at a time. */
  private static final class Freeze {
    /** Those that its answer lists. A site that joins later needs the freeze repeated. */
    List<String> sites = List.of();

    long completeNanos = Attempt.PENDING;
    long endSentNanos = Attempt.PENDING;
    long endedNanos = Attempt.PENDING;
  }

  private final List<String> siteNames;
  private final Books books;
  private final Verdicts verdicts;
  private final Timeline timeline;
  private final EnoughBalance enoughBalance;
  private final EnoughRights enoughRights;
  private final Int2ObjectMap<Freeze> freezes = new Int2ObjectOpenHashMap<>();

  Corrections(
      List<String> siteNames,
      Books books,
      Verdicts verdicts,
      Timeline timeline,
      EnoughBalance enoughBalance,
      EnoughRights enoughRights) {
    this.siteNames = siteNames;
    this.books = books;
    this.verdicts = verdicts;
    this.timeline = timeline;
    this.enoughBalance = enoughBalance;
    this.enoughRights = enoughRights;
  }

  void sent(Attempt attempt) {
    int account = attempt.request.account;
    Call.Kind kind = attempt.call().kind();
    boolean isFirst = attempt.previous == null;
    if (kind == Call.Kind.REFUND) {
      books.offerRefund(account, isFirst ? attempt.call().units() : 0);
      enoughRights.gaining(attempt, attempt.sentNanos);
    } else if (isFirst && kind == Call.Kind.FREEZE) {
      freezes.put(account, new Freeze());
    } else if (isFirst) {
      freezes.get(account).endSentNanos = attempt.sentNanos;
    }
  }

  void ended(Attempt attempt) {
    if (attempt.call().kind() == Call.Kind.REFUND) {
      refundEnded(attempt);
    } else if (attempt.isYes()
        && attempt.call().kind() == Call.Kind.FREEZE
        && attempt.reply instanceof Reply.Freeze applied) {
      freezes.get(attempt.request.account).sites = applied.sites();
      freezes.get(attempt.request.account).completeNanos = attempt.endedNanos;
    } else if (attempt.isYes()) {
      freezes.get(attempt.request.account).endedNanos = attempt.endedNanos;
    }
  }

  /** The load refunds only what has had a yes, and each ID for one total. */
  private void refundEnded(Attempt attempt) {
    Request request = attempt.request;
    long total = attempt.call().units();
    enoughRights.gaining(attempt, attempt.endedNanos);
    if (attempt.reply instanceof Reply.Problem problem && !problem.code().unresolved()) {
      verdicts.violation(Check.WRONG_REFUSAL, attempt, "a charge that had a yes is not refunded");
    }
    if (!(attempt.reply instanceof Reply.Refund refund)) {
      return;
    }
    boolean wasComplete =
        request.earliest(
                other ->
                    !other.equals(attempt)
                        && other.reply instanceof Reply.Refund earlier
                        && earlier.complete())
            != null;
    if (refund.units() != total) {
      verdicts.violation(Check.LOST, attempt, "a refund states a total that nobody asked for");
    } else if (wasComplete && refund.complete() && !refund.replayed()) {
      verdicts.violation(Check.CHARGED_TWICE, attempt, "a complete refund counted afresh");
    }
    books.countRefund(request.account, total - request.countedUnits);
    request.countedUnits = total;
    if (refund.complete() && !wasComplete) {
      books.completeRefund(request.account, total);
      enoughBalance.bought(attempt);
    }
  }

  /** Holds the answer to a redemption, a withdrawal or a call about a hold against the freeze. */
  void judgeByFreeze(Attempt attempt) {
    Call.Kind kind = attempt.call().kind();
    boolean canBeFrozen =
        !freezes.isEmpty() && (kind == Call.Kind.REDEEM || kind == Call.Kind.HOLD);
    Freeze freeze = canBeFrozen ? freezes.get(attempt.request.account) : null;
    if (attempt.got(Code.FROZEN) && (freeze == null || freeze.endedNanos < attempt.sentNanos)) {
      verdicts.violation(Check.WRONG_REFUSAL, attempt, "frozen, though no freeze applies");
    } else if (freeze != null
        && (attempt.isFreshYes() || (attempt.reply instanceof Reply.Hold hold && !hold.replayed()))
        && binds(freeze, attempt.decidingSite())
        && freeze.completeNanos < attempt.request.chargeableSinceNanos()
        && attempt.endedNanos < freeze.endSentNanos) {
      verdicts.violation(Check.OVERSPENT, attempt, "a frozen account has spent");
    }
  }

  /** A complete freeze's answer may leave out only a site that has been added or given up. */
  private boolean binds(Freeze freeze, int site) {
    return freeze.sites.contains(siteNames.get(site))
        || timeline.eras().stream()
            .filter(era -> era.fromNanos() <= freeze.completeNanos)
            .noneMatch(era -> Stretch.has(era.absent(), site));
  }

  /**
   * Each of these goes to every site, so it is timed until the first fault. A minted ID's refund
   * needs only its site and that site's witnesses, so it is timed in a partition too.
   */
  void time(Attempt attempt) {
    boolean isLate =
        attempt.endedNanos - attempt.sentNanos > ALLOWED_NANOS
            || (attempt.reply != null && !attempt.isFinal());
    if (isLate && timeline.eras().size() == 1) {
      verdicts.late(Cause.NO_FAULT, attempt, "no answer within 2000 ms");
    } else if (isLate && isDueInAPartition(attempt)) {
      verdicts.late(Cause.UNEXPLAINED, attempt, "no answer, though its site has its witnesses");
    }
  }

  private boolean isDueInAPartition(Attempt attempt) {
    if (attempt.call().kind() != Call.Kind.REFUND || !attempt.request.isMinted()) {
      return false;
    }
    Era era = timeline.eras().getLast();
    int site = attempt.site();
    int decider = attempt.decidingSite();
    long settledNanos = era.fromNanos() + Limits.ADJUST_NANOS;
    return era.isPartitioned(site)
        && attempt.sentNanos >= settledNanos
        && (attempt.node() == Attempt.ANY_NODE || !era.isFaulty(site, attempt.node()))
        && !era.lacksMajority(site)
        && !era.lacksMajority(decider)
        && era.lossyAmong(era.audible(site)) == 0
        && !Stretch.has(era.outOfReach(site), decider)
        && !era.lacksWitnesses(decider)
        && !awaitsItsFirstReply(attempt, settledNanos);
  }

  /** A site that has not replied in 150 ms excuses the attempts of the next 500 ms. */
  private static boolean awaitsItsFirstReply(Attempt attempt, long settledNanos) {
    long overdueNanos = attempt.sentNanos - Limits.CONNECTED_NANOS;
    long waitedNanos = attempt.endedNanos - attempt.sentNanos;
    return attempt.got(Code.UNAVAILABLE)
        && waitedNanos >= Limits.FETCH_NANOS
        && waitedNanos <= ALLOWED_NANOS
        && attempt.request.earliest(
                a ->
                    a.site() == attempt.site()
                        && a.sentNanos >= settledNanos
                        && a.sentNanos < overdueNanos)
            == null;
  }

  void settled(Attempt read, Reply.Balance balance, Doubt doubt) {
    long refunded = books.refunded(read.request.account);
    long withdrawn = books.withdrawn(read.request.account);
    boolean isTooMuch =
        balance.refunded() > refunded + doubt.refunded()
            || balance.withdrawn() > withdrawn + doubt.withdrawn();
    if (isTooMuch || balance.refunded() < refunded || balance.withdrawn() < withdrawn) {
      verdicts.violation(
          isTooMuch ? Check.CHARGED_TWICE : Check.LOST,
          read,
          "clients had yeses for %d refunded and %d withdrawn".formatted(refunded, withdrawn));
    }
  }
}
