package dev.escrow.workload.load;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Cause;
import dev.escrow.workload.check.Checker;
import dev.escrow.workload.check.Findings;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.model.Accounts;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Count;
import dev.escrow.workload.report.Progress;
import dev.escrow.workload.report.Results;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one shard's accounts through a run: the opening purchases, the load and the audit, with
 * every answer checked. One thread makes all the calls; the package's comment shows their order.
 */
public final class Driver {
  /** The pause between the opening and the load, and between the load and the audit. */
  public static final long QUIET_NANOS = 10_000_000_000L;

  private static final long OPENING_PATIENCE_NANOS = 120_000_000_000L;

  /** A driver that has fallen behind still returns often enough for answers to get in. */
  private static final int STEPS_PER_ADVANCE = 512;

  private final Run run;
  private final Dispatcher dispatcher;
  private final Keepsakes keepsakes;
  private final int openRetries;
  private Errands errands;
  private @Nullable Load load;
  private @Nullable Audit audit;
  private @Nullable Results results;

  /** In virtual time a driver costs the nodes nothing, so it sends each retry when that is due. */
  public Driver(Workload workload, Shard shard, Timeline timeline, Service service) {
    this(workload, shard, timeline, service, Integer.MAX_VALUE);
  }

  /**
   * @param openRetries how many places the retries to each site begin with: see {@link RetryLine}
   */
  public Driver(
      Workload workload, Shard shard, Timeline timeline, Service service, int openRetries) {
    this.openRetries = openRetries;
    var accounts = new Accounts(workload);
    var checker = new Checker(workload, shard.count(), timeline);
    var meter = new Meter(workload, accounts.count(), shard, timeline);
    dispatcher = new Dispatcher(service, checker);
    run = new Run(workload, accounts, shard, dispatcher, checker, meter);
    keepsakes = new Keepsakes(workload.sites(), timeline);
    errands = new Errands(run, OPENING_PATIENCE_NANOS);
    errands.queue(new Opening(run));
  }

  /**
   * When {@link #advance} next has work: a time already past if it has some now, and {@link
   * Long#MAX_VALUE} if only an answer can bring more.
   */
  public long nextDueNanos() {
    if (errands.canStartNext()) {
      return dispatcher.now();
    }
    return Math.min(dispatcher.nextTimerNanos(), stageDueNanos());
  }

  /** Sends what is due, or the first few hundred if it is far behind. */
  public void advance(long nowNanos) {
    dispatcher.setTime(nowNanos);
    for (int step = 0; step < STEPS_PER_ADVANCE; step++) {
      long timerNanos = dispatcher.nextTimerNanos();
      long stageNanos = stageDueNanos();
      if (timerNanos <= Math.min(nowNanos, stageNanos)) {
        dispatcher.runNextTimer();
      } else if (stageNanos <= nowNanos) {
        stepStage();
      } else if (errands.canStartNext()) {
        errands.startNext();
      } else {
        return;
      }
    }
  }

  /**
   * Ends an attempt with its reply.
   *
   * @throws IllegalStateException if an opening purchase has failed for good
   */
  public void answered(Attempt attempt, Reply reply, long nowNanos) {
    dispatcher.setTime(nowNanos);
    dispatcher.end(attempt, reply);
  }

  /** Ends an attempt that got no reply: its time ran out, or its connection broke. */
  public void timedOut(Attempt attempt, long nowNanos) {
    dispatcher.setTime(nowNanos);
    dispatcher.end(attempt, null);
  }

  /** Whether all of this shard's opening purchases are acknowledged. */
  public boolean isOpened() {
    return load != null || errands.isIdle();
  }

  /**
   * Sets the start of load, at least {@link #QUIET_NANOS} after every shard has opened.
   *
   * @param epochMillis the wall clock at that moment, for minted IDs
   */
  public void startLoadAt(long startNanos, long epochMillis) {
    if (load != null || !isOpened()) {
      throw new IllegalStateException("the load starts once, after the opening");
    }
    dispatcher.setLoadStart(startNanos);
    load = new Load(run, keepsakes, epochMillis, openRetries);
  }

  /**
   * That site has yet to be switched on, and no service could settle the requests that go to it.
   * Their quiet seconds begin no sooner than {@link #siteStarted}, and the audit waits for them.
   */
  public void awaitSite(int site) {
    requireNonNull(load).awaitSite(site);
  }

  public void siteStarted(long nowNanos) {
    dispatcher.setTime(nowNanos);
    requireNonNull(load).siteStarted();
  }

  public boolean isDone() {
    return audit != null && audit.isDone();
  }

  /** How far the run has got. Its slowest wait is the slowest since the last call. */
  public Progress progress() {
    Meter meter = run.meter();
    Progress.Stage stage =
        load == null
            ? Progress.Stage.OPENING
            : audit == null ? Progress.Stage.LOAD : Progress.Stage.AUDIT;
    return new Progress(
        stage,
        load == null ? 0 : dispatcher.loadTime() / 1e9,
        meter.opened(),
        meter.total(Count.REQUESTS),
        meter.total(Count.YESES),
        meter.total(Count.REFUSALS),
        meter.waitedOnWan(),
        meter.takeSlowestNanos() / 1e6,
        meter.takeSlowestLocalNanos() / 1e6,
        run.checker().violationsByKind());
  }

  public List<String> examplesOfViolations() {
    return run.checker().examples();
  }

  /** The late attempts so far, for a run that ends without the audit. */
  public Map<Cause, Findings.Cases> lateByCause() {
    return run.checker().lateByCause();
  }

  /** What this shard measured and found. Only once it {@link #isDone}. */
  public Results results() {
    if (audit == null || !audit.isDone()) {
      throw new IllegalStateException("the run is not over");
    }
    return finish(audit.lastSettledNanos() / 1e9 - run.workload().durationS());
  }

  /** Whether every request of the load has been sent and answered. */
  public boolean isLoadOver() {
    return load != null && load.nextArrivalNanos() == Long.MAX_VALUE && load.openJobs() == 0;
  }

  /**
   * Ends the run before its audit, and leaves its open requests in doubt. The runner then neither
   * advances the driver nor tells it of answers.
   */
  public void stop() {
    if (load != null && !isLoadOver()) {
      load.abandon();
    }
  }

  /** See {@link Checker#doubtsBehindRefusals}. For a run that is done or stopped. */
  public List<Request> doubtsBehindRefusals() {
    return run.checker().doubtsBehindRefusals();
  }

  /** See {@link Checker#listedInFeeds}. It must come before the results. */
  public void listedInFeeds(Request request, long units, boolean isCertain) {
    run.checker().listedInFeeds(request, units, isCertain);
  }

  /** What the load alone showed, for a run that ends before its audit. */
  public Results resultsWithoutAudit() {
    stop();
    return finish(0);
  }

  private Results finish(double auditedAfterS) {
    if (results == null) {
      List<Findings> findings = run.checker().finish();
      results =
          new Results(
              IntStream.range(0, findings.size())
                  .mapToObj(group -> run.meter().tally(group, findings.get(group)))
                  .toList(),
              auditedAfterS);
    }
    return results;
  }

  private long stageDueNanos() {
    if (audit != null) {
      return audit.nextDueNanos();
    }
    if (load == null) {
      return Long.MAX_VALUE;
    }
    long auditNanos = load.openJobs() == 0 ? load.auditDueNanos() : Long.MAX_VALUE;
    return dispatcher.onRunnersClock(Math.min(load.nextArrivalNanos(), auditNanos));
  }

  private void stepStage() {
    if (audit != null) {
      audit.step();
    } else if (load != null && load.nextArrivalNanos() != Long.MAX_VALUE) {
      load.sendNextArrival();
    } else {
      errands = new Errands(run, QUIET_NANOS + run.checker().backlogNanos(dispatcher.loadTime()));
      audit = new Audit(run, errands, keepsakes);
    }
  }
}
