package dev.escrow.workload.load;

import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.faults.FaultSchedule;
import dev.escrow.workload.faults.RecordingInjector;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Figures;
import dev.escrow.workload.report.Report;
import dev.escrow.workload.report.Results;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The smallest runner: one driver and a {@link CentralService} 5 ms away, in virtual time. */
final class Rig {
  private static final long ANSWER_NANOS = 5_000_000;

  private record Answer(long atNanos, long order, Attempt attempt, @Nullable Reply reply) {}

  private final Workload workload;
  private final CentralService service;
  private final Timeline timeline;
  private final Driver driver;
  private final PriorityQueue<Answer> answers =
      new PriorityQueue<>(
          Comparator.comparingLong(Answer::atNanos).thenComparingLong(Answer::order));
  private @Nullable FaultSchedule faults;
  private long nowNanos = 1_000_000_007;
  private long sent;
  private long startNanos = Long.MAX_VALUE;
  private long stallNanos;
  private long stallEndNanos;

  Rig(Workload workload, Shard shard, CentralService service) {
    this(workload, shard, service, Integer.MAX_VALUE);
  }

  Rig(Workload workload, Shard shard, CentralService service, int openRetries) {
    this.workload = workload;
    this.service = service;
    timeline = new Timeline(workload);
    driver = new Driver(workload, shard, timeline, this::send, openRetries);
  }

  /** Negative until the load starts. */
  long loadNanos() {
    return nowNanos - startNanos;
  }

  /** Keeps the driver from running for so long, from that time of the load. */
  void stallAt(long atNanos, long forNanos) {
    stallNanos = atNanos;
    stallEndNanos = atNanos + forNanos;
  }

  Results run() {
    return audit().results();
  }

  /** Plays the whole run, and leaves its results to be taken. */
  Driver audit() {
    startLoad();
    runUntil(driver::isDone);
    return driver;
  }

  /** Tells the driver that the site is switched on only at about that time of the load. */
  Results runWithLateSite(int site, long nanos) {
    startLoad();
    driver.awaitSite(site);
    runUntil(() -> loadNanos() >= nanos);
    driver.siteStarted(nowNanos);
    runUntil(driver::isDone);
    return driver.results();
  }

  /** Stops the run at that time of the load, as the benchmark stops one that has collapsed. */
  Results stopAt(long nanos) {
    startLoad();
    runUntil(() -> loadNanos() >= nanos);
    return driver.resultsWithoutAudit();
  }

  private void startLoad() {
    runUntil(driver::isOpened);
    startNanos = nowNanos + Driver.QUIET_NANOS;
    driver.startLoadAt(startNanos, 1_800_000_000_000L);
    faults = new FaultSchedule(workload, new RecordingInjector(), timeline, startNanos);
  }

  Report report(Figures figures) {
    return new Report(workload, run(), timeline, figures);
  }

  private void send(Attempt attempt) {
    if (attempt.node() == Attempt.ANY_NODE) {
      attempt.sentTo(1);
    }
    service.cutOff = timeline.latest().outOfReach(0);
    Reply reply = service.answer(attempt);
    long waitNanos = reply == null ? workload.client().timeoutNanos() : ANSWER_NANOS;
    answers.add(new Answer(nowNanos + waitNanos, sent++, attempt, reply));
  }

  private void runUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      long answerNanos = answers.isEmpty() ? Long.MAX_VALUE : answers.element().atNanos;
      long faultNanos = faults == null ? Long.MAX_VALUE : faults.nextDueNanos();
      long nextNanos = Math.min(Math.min(answerNanos, faultNanos), driver.nextDueNanos());
      if (nextNanos == Long.MAX_VALUE) {
        throw new AssertionError("the driver is stuck");
      }
      nowNanos = Math.max(nowNanos, nextNanos);
      if (loadNanos() >= stallNanos && loadNanos() < stallEndNanos) {
        nowNanos = startNanos + stallEndNanos;
      }
      if (faults != null && nextNanos == faultNanos) {
        faults.advance(nowNanos);
      } else if (nextNanos == answerNanos) {
        deliver(answers.remove());
      } else {
        driver.advance(nowNanos);
      }
    }
  }

  private void deliver(Answer answer) {
    if (answer.reply == null) {
      driver.timedOut(answer.attempt, nowNanos);
    } else {
      driver.answered(answer.attempt, answer.reply, nowNanos);
    }
  }
}
