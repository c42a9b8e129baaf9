package dev.escrow.workload.check;

import static dev.escrow.workload.check.Limits.ADJUST_NANOS;
import static dev.escrow.workload.check.Limits.CONNECTED_NANOS;
import static dev.escrow.workload.check.Limits.FETCH_NANOS;
import static dev.escrow.workload.check.Limits.PARTITIONED_NANOS;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts attempts with no yes or refusal in 500 ms while connected, or no answer in 200 ms while
 * partitioned. A fault excuses an attempt only if it came before the attempt was already late.
 */
final class Late {
  private final Past past;
  private final Verdicts verdicts;
  private final Causes causes;

  /** Accounts with an own ID tried at two sites: only these can be waiting for a duplicate. */
  private final BitSet mayHaveDuplicates = new BitSet();

  Late(Past past, Verdicts verdicts) {
    this.past = past;
    this.verdicts = verdicts;
    causes = new Causes(past);
  }

  void judge(Attempt attempt) {
    Attempt before = attempt.previous;
    if (before != null) {
      if (!attempt.sharesDecider(before)) {
        mayHaveDuplicates.set(attempt.request.account);
      } else if (before.fetching && attempt.isRefusal()) {
        verdicts.excuse(Excuse.FETCHED_IN_VAIN, before);
      }
    }
    if (attempt.isFinal() && attempt.endedNanos - attempt.sentNanos <= PARTITIONED_NANOS) {
      return;
    }
    long allowedNanos = allowedWhileConnected(attempt);
    long deadlineNanos = deadline(attempt, allowedNanos);
    boolean inTime = attempt.endedNanos <= deadlineNanos;
    if (inTime && (attempt.isFinal() || namesAFencedSite(attempt))) {
      return;
    }
    Excuse excuse =
        inTime && attempt.got(Code.UNAVAILABLE) ? whyAnAnswer(attempt, allowedNanos) : null;
    if (excuse == null) {
      excuse = whyExcused(attempt, Math.min(attempt.endedNanos, deadlineNanos), allowedNanos);
    }
    if (excuse == null) {
      long limitMs = (deadlineNanos - attempt.sentNanos) / 1_000_000;
      verdicts.late(
          causes.of(attempt, inTime, allowedNanos), attempt, "no answer within " + limitMs + " ms");
    } else {
      // A node that is still starting says `unavailable` too, and has begun no fetch.
      attempt.fetching =
          excuse == Excuse.FETCHING_RIGHTS && !metFaultyNode(attempt, attempt.endedNanos);
      verdicts.excuse(excuse, attempt);
    }
  }

  /** The contract's answer to such an ID is {@code expired}. */
  private boolean namesAFencedSite(Attempt attempt) {
    return attempt.got(Code.EXPIRED)
        && Stretch.has(past.at(attempt.endedNanos).era.absent(), attempt.decidingSite());
  }

  /** 500 ms, and the travel that forwarding, detours and delays add. */
  private long allowedWhileConnected(Attempt attempt) {
    int site = attempt.site();
    int decider = attempt.decidingSite();
    long allowed = CONNECTED_NANOS;
    for (Stretch s = past.at(attempt.sentNanos);
        s != null;
        s = s.nextBy(attempt.sentNanos + allowed)) {
      long forwarding =
          Stretch.has(s.era.outOfReach(site), decider)
              ? 0
              : s.era.travelNanos(site, decider) + s.era.travelNanos(decider, site);
      allowed = Math.max(allowed, CONNECTED_NANOS + forwarding + s.era.addedTravelNanos(decider));
    }
    return allowed;
  }

  /** Each cut or heal moves the deadline, if it comes while the attempt is still in time. */
  private long deadline(Attempt attempt, long allowedNanos) {
    int site = attempt.site();
    long deadline = attempt.sentNanos;
    for (Stretch s = past.at(attempt.sentNanos); s != null; s = s.nextBy(deadline)) {
      deadline =
          s.era.isPartitioned(site)
              ? Math.max(attempt.sentNanos, s.cutNoticeableNanos[site]) + PARTITIONED_NANOS
              : Math.max(deadline, attempt.sentNanos + allowedNanos);
      if (s.nextBy(attempt.endedNanos) == null) {
        break;
      }
    }
    return deadline;
  }

  /** The cases in which a partitioned site may answer {@code unavailable}. */
  private @Nullable Excuse whyAnAnswer(Attempt attempt, long allowedNanos) {
    int site = attempt.site();
    Stretch end = past.at(attempt.endedNanos);
    if (!end.era.isPartitioned(site)) {
      return null;
    }
    if (attempt.sentNanos < end.cutBeganNanos[site] + ADJUST_NANOS) {
      return Excuse.FIRST_SECOND_OF_CUT;
    }
    if (Stretch.has(end.era.outOfReach(site), attempt.answeringSite())) {
      return Excuse.DECIDER_OUT_OF_REACH;
    }
    if (needsWitnesses(attempt) && end.era.lacksWitnesses(attempt.answeringSite())) {
      return Excuse.TOO_FEW_WITNESSES;
    }
    boolean fetching =
        attempt.endedNanos - attempt.sentNanos >= FETCH_NANOS
            && end.era.reachesAnother(site)
            && (attempt.mayNeedOthers() || attempt.decidingSite() != site)
            && !fetchIsOverdue(attempt, end, allowedNanos);
    return fetching ? Excuse.FETCHING_RIGHTS : null;
  }

  private static boolean needsWitnesses(Attempt attempt) {
    return attempt.call().kind() == Call.Kind.PURCHASE
        && attempt.request.earliest(other -> other.isYes() && other.endedBefore(attempt)) == null;
  }

  /** Whether an earlier attempt at this site began a fetch that has had its time, undisturbed. */
  private boolean fetchIsOverdue(Attempt attempt, Stretch now, long allowedNanos) {
    for (Attempt a = attempt.previous; a != null && !a.isFinal(); a = a.previous) {
      if (a.fetching
          && a.site() == attempt.site()
          && attempt.sentNanos - a.sentNanos > allowedNanos) {
        long needed = mayNeed(attempt, a.sentNanos, attempt.endedNanos);
        return a.sentNanos > now.cutBeganNanos[attempt.site()] + ADJUST_NANOS
            && (now.failedOverSince(a.sentNanos - ADJUST_NANOS) & needed) == 0
            && !past.wasRerouted(needed, a.sentNanos - ADJUST_NANOS, attempt.endedNanos);
      }
    }
    return false;
  }

  /** The sites that an attempt is not known to have done without. Any of them may be a relay. */
  private long mayNeed(Attempt attempt, long fromNanos, long toNanos) {
    int site = attempt.site();
    int decider = attempt.answeringSite();
    long sites = (1L << site) | (1L << decider);
    for (Stretch s = past.at(fromNanos); s != null; s = s.nextBy(toNanos)) {
      if (attempt.mayNeedOthers() || (site != decider && s.era.hasCut())) {
        sites |= s.era.audible(site);
      }
    }
    return sites;
  }

  private boolean metFaultyNode(Attempt attempt, long untilNanos) {
    int node = attempt.node();
    return node != Attempt.ANY_NODE
        && past.ever(attempt.sentNanos, untilNanos, era -> era.isFaulty(attempt.site(), node));
  }

  private @Nullable Excuse whyExcused(Attempt attempt, long untilNanos, long allowedNanos) {
    int site = attempt.site();
    long sent = attempt.sentNanos;
    if (metFaultyNode(attempt, untilNanos)) {
      return Excuse.FAULTY_NODE;
    }
    if (past.ever(sent, untilNanos, era -> era.lacksMajority(site))) {
      return Excuse.NO_MAJORITY;
    }
    Stretch end = past.at(untilNanos);
    long needed = mayNeed(attempt, sent, untilNanos);
    long lossy = 0;
    for (Stretch s = past.at(sent); s != null; s = s.nextBy(untilNanos)) {
      lossy |= s.era.lossyAmong(needed);
    }
    long failingOver = end.failedOverSince(sent - ADJUST_NANOS);
    long own = (1L << site) | (1L << attempt.answeringSite());
    boolean answered = attempt.isFinal() || attempt.got(Code.UNAVAILABLE);
    if ((failingOver & own) != 0) {
      return Excuse.FAILOVER;
    } else if ((lossy & own) != 0) {
      return Excuse.PACKET_LOSS;
    } else if (answered
        && attempt.endedNanos - sent <= allowedNanos
        && past.wasRerouted(needed, sent - ADJUST_NANOS, untilNanos)) {
      return Excuse.LINK_HEALING;
    } else if ((failingOver & needed) != 0) {
      return Excuse.FAILOVER_ELSEWHERE;
    } else if (lossy != 0) {
      return Excuse.PACKET_LOSS_ELSEWHERE;
    }
    boolean awaitsDuplicate =
        attempt.got(Code.UNAVAILABLE)
            && !attempt.request.isPurchase()
            && mayHaveDuplicates.get(attempt.request.account);
    return awaitsDuplicate && end.backlogNanos > 0 ? Excuse.BACKLOG : null;
  }
}
