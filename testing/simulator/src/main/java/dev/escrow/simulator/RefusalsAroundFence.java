package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.request.Submission;
import dev.escrow.node.request.Translator;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.faults.Era;
import dev.escrow.workload.faults.Timeline;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Judges the refusals of a run that loses a site, where the workload's own checks do not apply.
 *
 * <p>No site says {@code cut_off} while the sites are connected, and the lost one no longer counts
 * once the census has ended. And a refusal or a 404 is final, so each charge in a site's log has an
 * attempt that no later call has ruled out.
 */
final class RefusalsAroundFence implements Histories.Reader {
  // The contract's figures: a heal is noticed in the longest round trip and this margin, and a
  // majority that returns in a second.
  private static final long MARGIN_NANOS = 200_000_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  private static final Set<Call.Kind> JUDGED =
      EnumSet.of(Call.Kind.REDEEM, Call.Kind.HOLD, Call.Kind.WITHDRAW, Call.Kind.LOOKUP);

  /** An attempt at a request for rights or a lookup, which has ended. */
  private record Ended(Attempt attempt, int decider, long sentNanos, long endedNanos) {}

  private record Charge(int site, Request.Redeem request) {}

  private final Timeline timeline;
  private final Translator translator;
  private final LongSupplier loadNanos;
  private final int sites;
  private final int lost;
  private final Map<Key, List<Ended>> attempts = new HashMap<>();
  private final List<Charge> charges = new ArrayList<>();

  /** The sites that have ended a census without the lost one, and when the latest did. */
  private int counted;

  private long countedNanos;
  private int fenced;

  /**
   * @param loadNanos the time since the start of load, as the timeline has it
   */
  RefusalsAroundFence(
      Timeline timeline, Translator translator, LongSupplier loadNanos, int sites, int lost) {
    this.timeline = timeline;
    this.translator = translator;
    this.loadNanos = loadNanos;
    this.sites = sites;
    this.lost = lost;
  }

  @Override
  public void read(Chapter chapter) {
    int site = chapter.site();
    fenced |= chapter.ledger().topology().roster().fenced();
    if ((counted >> site & 1) == 0
        && chapter.ledger().topology().roster().isFenced(lost)
        && !chapter.ledger().isCounting()) {
      counted |= 1 << site;
      countedNanos = loadNanos.getAsLong();
    }
    for (Chapter.Verdict verdict : chapter.verdicts()) {
      if (verdict.request() instanceof Request.Redeem redeem
          && verdict.answer() instanceof Answer.Yes yes
          && !yes.replayed()
          && !OldJobs.includes(redeem)) {
        charges.add(new Charge(site, redeem));
      }
    }
  }

  /** Whether every survivor has ended a census without the lost site. */
  boolean hasCensusEnded() {
    return (counted | fenced) == (1 << sites) - 1;
  }

  /** Follows the driver, which has given the attempt its reply. */
  void ended(Attempt attempt, long waitedNanos) {
    Call call = attempt.call();
    if (!JUDGED.contains(call.kind())) return;
    Request request = ((Submission.Valid) translator.prepare(call)).request();
    var id = requireNonNull(request.id());
    long nowNanos = loadNanos.getAsLong();
    int decider = id.minted() ? id.mintedFor() : attempt.site();
    attempts
        .computeIfAbsent(id.key(), _ -> new ArrayList<>())
        .add(new Ended(attempt, decider, nowNanos - waitedNanos, nowNanos));
    if (attempt.got(Code.CUT_OFF) && attempt.site() != lost) {
      requireACut(attempt, nowNanos - waitedNanos);
    }
  }

  private void requireACut(Attempt refusal, long sentNanos) {
    int all = (1 << sites) - 1;
    int survivors = all & ~(1 << lost);
    long untilNanos = Long.MAX_VALUE;
    long graceNanos = SECOND_NANOS;
    for (Era era : timeline.eras().reversed()) {
      graceNanos = Math.max(graceNanos, slowestRoundTrip(era) + MARGIN_NANOS);
      if (untilNanos < sentNanos - graceNanos) break;
      boolean givenUp = hasCensusEnded() && countedNanos < sentNanos - graceNanos;
      if (isCut(era, givenUp ? survivors : all)) return;
      untilNanos = era.fromNanos();
    }
    throw new BrokenInvariantException(
        "%s at site %d got cut_off while connected".formatted(refusal.call(), refusal.site()));
  }

  private long slowestRoundTrip(Era era) {
    long slowest = 0;
    for (int a = 0; a < sites; a++) {
      for (int b = 0; b < a; b++) {
        if (era.carries(a, b) && era.carries(b, a)) {
          slowest = Math.max(slowest, era.travelNanos(a, b) + era.travelNanos(b, a));
        }
      }
    }
    return slowest;
  }

  private boolean isCut(Era era, int members) {
    for (int a = 0; a < sites; a++) {
      for (int b = 0; b < sites; b++) {
        if ((members >> a & members >> b & 1) != 0 && !era.carries(a, b)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Every attempt must have ended, and the audit must not have begun. */
  void checkFinality() {
    for (Charge charge : charges) {
      List<Ended> all = attempts.getOrDefault(charge.request.id().key(), List.of());
      List<Ended> suspects = all.stream().filter(ended -> mayHaveMade(charge, ended)).toList();
      List<Ended> others = suspects.stream().filter(ended -> !isReplay(ended.attempt)).toList();
      // An attempt that is resent inside the cluster may replay its own charge.
      if (suspects.isEmpty()
          || (!others.isEmpty() && others.stream().allMatch(ended -> isRuledOut(ended, all)))) {
        Object request = all.isEmpty() ? charge.request : all.getFirst().attempt.call();
        throw new BrokenInvariantException(
            "site %d charged %s after a refusal".formatted(charge.site, request));
      }
    }
  }

  /** The lost site's callers turn to another site, so their attempts may be decided anywhere. */
  private boolean mayHaveMade(Charge charge, Ended ended) {
    Attempt attempt = ended.attempt;
    return attempt.call().units() == charge.request.units()
        && (ended.decider == charge.site || ended.decider == lost)
        && !attempt.isRefusal()
        && !attempt.got(Code.OVERLOADED);
  }

  private static boolean isReplay(Attempt attempt) {
    return attempt.reply() instanceof Reply.Yes yes && yes.replayed();
  }

  private boolean isRuledOut(Ended ended, List<Ended> all) {
    return (ended.attempt.reply() == null || ended.attempt.got(Code.UNAVAILABLE))
        && all.stream().anyMatch(later -> rulesOut(later, ended));
  }

  private boolean rulesOut(Ended later, Ended earlier) {
    Attempt attempt = later.attempt;
    boolean refused = attempt.got(Code.INSUFFICIENT) || attempt.got(Code.CUT_OFF);
    return earlier.endedNanos < later.sentNanos
        && (attempt.got(Code.NOT_FOUND)
            || (refused
                && later.decider == earlier.decider
                && later.decider != lost
                && attempt.call().units() == earlier.attempt.call().units()));
  }
}
