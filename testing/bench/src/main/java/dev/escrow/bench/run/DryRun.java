package dev.escrow.bench.run;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.load.Driver;
import dev.escrow.workload.load.Shard;
import dev.escrow.workload.model.Workload;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Plays the start of a workload against made-up answers, in virtual time, and forgets it. It sends
 * nothing. A driver whose code is still cold falls behind as the load begins, and then sends what
 * it owes all at once, which is not the workload.
 */
final class DryRun {
  /** It has the quiet before the load, and leaves the compiler most of that. */
  private static final long LONGEST_NANOS = Driver.QUIET_NANOS / 3;

  private static final int REDEMPTIONS = 500_000;
  private static final long STEP_NANOS = 1_000_000;

  private final Workload workload;
  private final Queue<Attempt> open = new ArrayDeque<>();
  private final long limitNanos = System.nanoTime() + LONGEST_NANOS;
  private final Driver driver;
  private long nowNanos;
  private int redemptions;

  private DryRun(Workload workload, Shard shard) {
    this.workload = workload;
    driver = new Driver(workload, shard, new Timeline(workload), open::add);
  }

  static void play(Workload workload, Shard shard, long epochMillis) {
    var run = new DryRun(workload, shard);
    run.stepUntil(run.driver::isOpened);
    if (run.driver.isOpened()) {
      run.driver.startLoadAt(run.nowNanos, epochMillis);
      long endNanos = run.nowNanos + Workload.nanos(workload.durationS());
      run.stepUntil(() -> run.redemptions >= REDEMPTIONS || run.nowNanos >= endNanos);
    }
  }

  private void stepUntil(BooleanSupplier done) {
    while (!done.getAsBoolean() && System.nanoTime() - limitNanos < 0) {
      step();
    }
  }

  private void step() {
    driver.advance(nowNanos);
    nowNanos += STEP_NANOS;
    for (Attempt attempt = open.poll(); attempt != null; attempt = open.poll()) {
      attempt.sentTo(Math.max(0, attempt.node()));
      driver.answered(attempt, replyTo(attempt), nowNanos);
    }
  }

  private Reply replyTo(Attempt attempt) {
    Call call = attempt.call();
    if (attempt.request().isAboutHold()) {
      return replyAboutHold(call);
    }
    if (attempt.request().isCorrection()) {
      return call.kind() == Call.Kind.REFUND
          ? new Reply.Refund(call.units(), true, false)
          : new Reply.Freeze(List.of(), true);
    }
    return switch (call.kind() == Call.Kind.REDEEM ? ++redemptions % 100 : 0) {
      case 1 -> new Reply.Problem(Code.UNAVAILABLE, "");
      case 2 -> new Reply.Problem(Code.INSUFFICIENT, "");
      default -> new Reply.Yes(call.units(), workload.wan().sites().get(attempt.site()), false);
    };
  }

  private static Reply replyAboutHold(Call call) {
    return switch (call.kind()) {
      case HOLD -> new Reply.Hold("", call.units(), HoldState.OPEN, 0, false);
      case CAPTURE -> new Reply.Hold("", call.units(), HoldState.CAPTURED, call.units(), false);
      default -> new Reply.Hold("", 1, HoldState.RELEASED, 0, false);
    };
  }
}
