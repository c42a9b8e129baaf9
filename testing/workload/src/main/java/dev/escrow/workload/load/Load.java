package dev.escrow.workload.load;

import static dev.escrow.workload.check.Attempt.ANY_NODE;
import static dev.escrow.workload.model.Draws.hash;
import static dev.escrow.workload.model.Draws.uniform;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Checker;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.load.Dispatcher.Sent;
import dev.escrow.workload.model.Accounts;
import dev.escrow.workload.model.Client;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Target;
import dev.escrow.workload.model.Weights;
import dev.escrow.workload.model.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plays a shard's streams open loop, with their repeats and retries. Times are from load start. */
final class Load {
  /** Probes are not part of the workload, so they stay too rare to be felt. */
  private static final long PROBE_GAP_NANOS = 100_000_000;

  /** The first argument of the draws about a job's hold, in {@code FORMAT.md}. */
  private static final int HOLD_DRAWS = 13;

  private static final int REFUND_DRAWS = 14;
  private static final int CANCEL_DRAWS = 15;

  private final Workload workload;
  private final Accounts accounts;
  private final Dispatcher dispatcher;
  private final Checker checker;
  private final Meter meter;
  private final Keepsakes keepsakes;
  private final RequestIds ids;
  private final long durationNanos;
  private final Arrivals[] streams;
  private final RetryLine[] retriesBySite;
  private final OpenJobs openJobs = new OpenJobs();
  private final Consumer<Attempt> onAttemptEnd = this::attemptEnded;
  private final Consumer<Attempt> onRepeatEnd = this::repeatEnded;

  /** The accounts from when a freeze is sent until its end is complete. */
  private final BitSet freezing = new BitSet();

  private @Nullable Arrivals soonest;
  private long stoppedNanos;
  private int lateSite = -1;
  private long lateStartNanos;
  private long nextProbeNanos;

  Load(Run run, Keepsakes keepsakes, long loadStartMillis, int openRetries) {
    workload = run.workload();
    accounts = run.accounts();
    dispatcher = run.dispatcher();
    checker = run.checker();
    meter = run.meter();
    this.keepsakes = keepsakes;
    ids = new RequestIds(workload.wan().sites(), loadStartMillis);
    durationNanos = Workload.nanos(workload.durationS());
    stoppedNanos = durationNanos;
    retriesBySite = new RetryLine[workload.sites()];
    Arrays.setAll(retriesBySite, _ -> new RetryLine(dispatcher, openRetries));
    streams = new Arrivals[workload.streams().size()];
    Arrays.setAll(streams, position -> new Arrivals(workload, accounts, position, run.shard()));
    findSoonest();
  }

  long nextArrivalNanos() {
    return soonest == null ? Long.MAX_VALUE : soonest.dueNanos();
  }

  long openJobs() {
    return openJobs.all().size();
  }

  /** Tells the checker of every request whose charge the audit would have looked up. */
  void abandon() {
    openJobs.all().forEach(checker::leftInDoubt);
    keepsakes.doubts().forEach(checker::leftInDoubt);
  }

  /** When the last request must have its final answer. */
  long auditDueNanos() {
    return dueNanos(/* afterLateSite= */ true);
  }

  /** Ten seconds after the load stopped, which is later than planned if the driver fell behind. */
  private long dueNanos(boolean afterLateSite) {
    long quietFromNanos = Math.max(stoppedNanos, afterLateSite ? lateStartNanos : 0);
    return soonest == null && quietFromNanos != Long.MAX_VALUE
        ? quietFromNanos + Driver.QUIET_NANOS
        : Long.MAX_VALUE;
  }

  /** See {@link Driver#awaitSite}. */
  void awaitSite(int site) {
    lateSite = site;
    lateStartNanos = Long.MAX_VALUE;
  }

  void siteStarted() {
    lateStartNanos = dispatcher.loadTime();
  }

  void sendNextArrival() {
    Arrivals arrival = Objects.requireNonNull(soonest);
    Stream stream = arrival.stream;

    String account = accounts.name(arrival.account());
    int site = arrival.site();
    for (long j = 0, batch = arrival.batch(); j < batch; j++) {
      var place = new Job.Place(arrival.position, arrival.number(), j);
      long requestHash = place.hash(workload.seed(), 6);
      long units = stream.units().draw(uniform(requestHash, 0));
      Call call = callOf(stream.op(), account, ids.of(arrival, j, site, requestHash), units);
      if (call.kind() == Call.Kind.FREEZE && !beginFreeze(arrival.account())) {
        continue;
      }
      Job job =
          new Job(
              stream,
              place,
              arrival.account(),
              site,
              arrival.dueNanos(),
              holdOr(call, arrival, place));
      if (!job.isAboutHold() && !job.isCorrection()) {
        planRepeats(job);
        planCancel(job);
      }
      start(job);
    }
    stoppedNanos = Math.max(stoppedNanos, dispatcher.loadTime());
    arrival.next();
    findSoonest();
  }

  private static Call callOf(Stream.Op op, String account, String id, long units) {
    return switch (op) {
      case REDEEM -> Call.redeem(account, id, units);
      case BUY -> Call.purchase(account, id, units);
      case WITHDRAW -> Call.withdraw(account, id, units);
      case FREEZE -> Call.freeze(account);
    };
  }

  /** An account has one freeze at a time, so that it ends up unfrozen. */
  private boolean beginFreeze(int account) {
    boolean isFirst = !freezing.get(account);
    freezing.set(account);
    return isFirst;
  }

  /** The hold with which the job begins, or its redemption if it has none. */
  private Call holdOr(Call call, Arrivals arrival, Job.Place place) {
    Stream.Holds holds = arrival.stream.holds();
    if (holds == null) {
      return call;
    }
    long draws = place.hash(workload.seed(), HOLD_DRAWS);
    long units = call.units() + holds.spareUnits().draw(uniform(draws, 1));
    // Otherwise all the holds that are open would close together as the load ends.
    boolean endsInTime = arrival.dueNanos() + jobNanos(holds, draws) < durationNanos;
    return endsInTime && uniform(draws, 0) < holds.p()
        ? Call.hold(call.account(), call.id(), units, holds.timeoutS())
        : call;
  }

  private static long jobNanos(Stream.Holds holds, long draws) {
    return holds.jobMs().draw(uniform(draws, 2)) * 1_000_000;
  }

  /** Captures or releases the hold when its job ends, which is with the load at the latest. */
  private void planClose(Job hold) {
    Stream.Holds holds = Objects.requireNonNull(hold.stream.holds());
    long draws = hold.place.hash(workload.seed(), HOLD_DRAWS);
    String account = hold.call().account();
    String site = workload.wan().sites().get(hold.site);
    long cost = hold.call().units() - holds.spareUnits().draw(uniform(draws, 1));
    Call call =
        uniform(draws, 3) < holds.releaseP()
            ? Call.release(account, site, hold.call().id())
            : Call.capture(account, site, hold.call().id(), cost);
    follow(hold, call, hold.site, jobNanos(holds, draws)).closes(hold);
  }

  private void planRefund(Job charged, Stream.Refunds refunds, long units) {
    long draws = charged.place.hash(workload.seed(), REFUND_DRAWS);
    long afterNanos = refunds.afterMs().draw(uniform(draws, 1)) * 1_000_000;
    if (uniform(draws, 0) >= refunds.p() || dispatcher.loadTime() + afterNanos >= durationNanos) {
      return;
    }
    long total =
        uniform(draws, 2) < refunds.partP() ? 1 + (long) (uniform(draws, 3) * units) : units;
    int site =
        uniform(draws, 4) < refunds.elsewhereP()
            ? other(charged.site, workload.sites(), uniform(draws, 5))
            : charged.site;
    follow(
        charged,
        Call.refund(charged.call().account(), charged.call().id(), total),
        site,
        afterNanos);
  }

  private void planUnfreeze(Job freeze) {
    long millis = freeze.stream.units().draw(uniform(freeze.place.hash(workload.seed(), 6), 0));
    follow(freeze, Call.unfreeze(freeze.call().account()), freeze.site, millis * 1_000_000);
  }

  /**
   * Starts a further request of the same job after so long, or as the load ends if that is sooner.
   */
  private Job follow(Job earlier, Call call, int site, long afterNanos) {
    long nowNanos = dispatcher.loadTime();
    long delayNanos = Math.max(0, Math.min(afterNanos, durationNanos - nowNanos));
    Job next = earlier.followedBy(call, site, nowNanos + delayNanos);
    earlier.unfinished++;
    dispatcher.after(
        delayNanos,
        () -> {
          start(next);
          finish(earlier);
        });
    return next;
  }

  private void findSoonest() {
    soonest = null;
    for (Arrivals stream : streams) {
      if (stream.dueNanos() < nextArrivalNanos()) {
        soonest = stream;
      }
    }
  }

  private void start(Job job) {
    openJobs.add(job);
    meter.started(job, dispatcher.loadTime());
    Sent first = new Sent(job, job.call(), job.site, ANY_NODE, onAttemptEnd);
    job.first = first;
    dispatcher.send(first);
  }

  private void planRepeats(Job job) {
    List<Stream.Repeat> repeats = job.stream.repeats();
    long repeatsHash = job.place.hash(workload.seed(), 7);
    for (int q = 0; q < repeats.size(); q++) {
      Stream.Repeat repeat = repeats.get(q);
      long draws = hash(repeatsHash, q);
      if (uniform(draws, 0) >= repeat.p()) {
        continue;
      }
      long dueNanos = job.dueNanos + repeat.afterMs().draw(uniform(draws, 1)) * 1_000_000;
      if (dueNanos < durationNanos) {
        Call call = withUnits(job.call(), job.call().units() + repeat.addUnits());
        job.unfinished++;
        dispatcher.after(
            dueNanos - dispatcher.loadTime(),
            () -> resend(job, call, repeat.to(), uniform(draws, 2), onRepeatEnd));
      }
    }
  }

  /** Sends a cancel between 0.1 ms and a second after the job, to any site. It is not retried. */
  private void planCancel(Job job) {
    double share = workload.client().cancelShare();
    if (share == 0 || job.call().kind() != Call.Kind.REDEEM) {
      return;
    }
    long draws = job.place.hash(workload.seed(), CANCEL_DRAWS);
    long afterNanos = (long) (1e5 * StrictMath.pow(1e4, uniform(draws, 1)));
    if (uniform(draws, 0) < share && job.dueNanos + afterNanos < durationNanos) {
      Call cancel = Call.cancel(job.call().account(), job.call().id());
      Target target = uniform(draws, 2) < 0.75 ? Target.ANY_NODE : Target.OTHER_SITE;
      job.unfinished++;
      dispatcher.after(
          afterNanos, () -> resend(job, cancel, target, uniform(draws, 3), ended -> finish(job)));
    }
  }

  private void attemptEnded(Attempt attempt) {
    Job job = (Job) attempt.request();
    heard(job, attempt);
    job.waitedOnWan |= attempt.waitedOnWan();
    if (attempt.isFinal()) {
      conclude(job, attempt);
    } else {
      retry(job, attempt);
    }
  }

  private void lookupEnded(Attempt lookup) {
    Job job = (Job) lookup.request();
    if (lookup.isYes() || lookup.got(Code.NOT_FOUND)) {
      conclude(job, lookup);
    } else {
      retry(job, lookup);
    }
  }

  private void conclude(Job job, Attempt answer) {
    long nowNanos = dispatcher.loadTime();
    meter.answered(job, answer.isYes(), nowNanos);
    if (isOverdue(job, answer, nowNanos)) {
      checker.unanswered(answer);
    }
    finish(job);
  }

  private void retry(Job job, Attempt last) {
    Client client = workload.client();
    int retry = job.retries++;
    long draws = hash(job.place.hash(workload.seed(), job.followsPurchase() ? 9 : 8), retry);
    long backoffNanos = client.backoffNanos(retry, uniform(draws, 0));
    if (isOverdue(job, last, dispatcher.loadTime() + backoffNanos)) {
      checker.unanswered(last);
      finish(job);
      return;
    }
    boolean looksUp =
        last.call().kind() == Call.Kind.REDEEM
            && last.got(Code.UNAVAILABLE)
            && uniform(draws, 2) < client.lookupShare();
    Call call = looksUp ? Call.lookup(job.call().account(), job.call().id()) : job.call();
    Consumer<Attempt> onEnd = looksUp ? this::lookupEnded : onAttemptEnd;
    Target target = client.target(retry);
    double u = uniform(draws, 1);
    long dueNanos = dispatcher.now() + backoffNanos;
    RetryLine.Retry due =
        ended -> {
          meter.retried(job, dispatcher.now() - dueNanos);
          resend(job, call, target, u, onEnd.andThen(it -> ended.accept(it.isFinal())));
        };
    dispatcher.after(backoffNanos, () -> retriesBySite[siteOf(job, call, target, u)].add(due));
  }

  /** A late site's requests are its own, and those whose time ran out on an attempt there. */
  private boolean isOverdue(Job job, Attempt last, long nanos) {
    job.awaitsLateSite |=
        (job.site == lateSite || last.site() == lateSite)
            && isPast(nanos, dueNanos(/* afterLateSite= */ false));
    return isPast(nanos, dueNanos(job.awaitsLateSite));
  }

  private boolean isPast(long nanos, long dueNanos) {
    return nanos > dueNanos && nanos - checker.backlogNanos(nanos) > dueNanos;
  }

  private void repeatEnded(Attempt attempt) {
    Job job = (Job) attempt.request();
    heard(job, attempt);
    finish(job);
  }

  private void heard(Job job, Attempt attempt) {
    checker.time(attempt);
    meter.ended(attempt);
    if (attempt.isYes() && !job.hadYes) {
      job.hadYes = true;
      keepsakes.yes(attempt);
      if (job.call().kind() == Call.Kind.HOLD) {
        planClose(job);
      } else if (job.call().kind() == Call.Kind.FREEZE) {
        planUnfreeze(job);
      } else if (job.call().kind() == Call.Kind.UNFREEZE) {
        freezing.clear(job.account());
      } else if (job.stream.refunds() != null && job.charges()) {
        planRefund(job, job.stream.refunds(), attempt.call().units());
      }
      Weights thenRedeemAt = job.stream.thenRedeemAt();
      if (thenRedeemAt != null && job.isPurchase() && dispatcher.loadTime() < durationNanos) {
        redeemPurchase(job, thenRedeemAt, attempt.call().units());
      }
    } else if (attempt.got(Code.CLOSED) && job.charges() && dispatcher.loadTime() < durationNanos) {
      Call call = job.call();
      start(
          job.followedBy(
              Call.redeem(call.account(), call.id(), call.units()),
              job.site,
              dispatcher.loadTime()));
    } else if (attempt.got(Code.CUT_OFF)) {
      maybeProbe(attempt);
    }
  }

  private void redeemPurchase(Job purchase, Weights at, long units) {
    long requestHash = purchase.place.hash(workload.seed(), 6);
    int site = at.choose(uniform(requestHash, 3));
    long nowNanos = dispatcher.loadTime();
    String id =
        purchase.stream.id() == Stream.IdForm.MINTED
            ? ids.mint(site, nowNanos, hash(requestHash, 4))
            : purchase.call().id() + "-r";
    Call call = Call.redeem(purchase.call().account(), id, units);
    start(new Job(purchase.stream, purchase.place, purchase.account(), site, nowNanos, call));
  }

  private void maybeProbe(Attempt refusal) {
    if (dispatcher.loadTime() >= nextProbeNanos && checker.isWorthProbing(refusal)) {
      nextProbeNanos = dispatcher.loadTime() + PROBE_GAP_NANOS;
      Request refused = refusal.request();
      Call call = Call.localBalance(refusal.call().account());
      Request read = new Request(refused.account(), refused.group(), Request.OWN_ID, call);
      // A moment later, so that the read comes strictly after the refusal on any clock.
      dispatcher.after(
          1, () -> dispatcher.send(new Sent(read, call, refusal.site(), ANY_NODE, attempt -> {})));
    }
  }

  private int siteOf(Job job, Call call, Target target, double u) {
    // Under an own ID, another site would make a second hold.
    boolean stays = call.kind() == Call.Kind.HOLD && job.stream.id() != Stream.IdForm.MINTED;
    return target == Target.OTHER_SITE && !stays ? other(job.site, workload.sites(), u) : job.site;
  }

  private void resend(Job job, Call call, Target target, double u, Consumer<Attempt> onEnd) {
    int site = siteOf(job, call, target, u);
    int first = job.firstNode();
    int node =
        switch (target) {
          case SAME_NODE -> first;
          case OTHER_NODE ->
              first == ANY_NODE ? first : other(first, workload.nodes().get(site), u);
          case ANY_NODE, OTHER_SITE -> ANY_NODE;
        };
    dispatcher.send(new Sent(job, call, site, node, onEnd));
  }

  /** One of {@code count} positions other than this one, if there is another. */
  private static int other(int position, int count, double u) {
    int chosen = (int) (u * (count - 1));
    return count == 1 || chosen < position ? chosen : chosen + 1;
  }

  private void finish(Job job) {
    if (--job.unfinished == 0) {
      openJobs.remove(job);
      keepsakes.finished(job);
    }
  }

  static Call withUnits(Call call, long units) {
    return new Call(call.kind(), call.account(), call.id(), units);
  }
}
