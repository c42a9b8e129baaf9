package dev.escrow.workload.load;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Checker;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.faults.Timeline;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The driver's one way out: it sends attempts past the checker, and keeps the time and timers. */
final class Dispatcher {
  /** An attempt that knows who wants to hear of its end. */
  static final class Sent extends Attempt {
    private final Consumer<Attempt> onEnd;

    Sent(Request request, Call call, int site, int node, Consumer<Attempt> onEnd) {
      super(request, call, site, node);
      this.onEnd = onEnd;
    }
  }

  private record Timer(long dueNanos, long order, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final Service service;
  private final Checker checker;
  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private long timersSet;
  private long nowNanos = Timeline.LONG_AGO;
  private boolean loadStartIsSet;
  private long loadStartNanos;

  Dispatcher(Service service, Checker checker) {
    this.service = service;
    this.checker = checker;
  }

  void setTime(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  void setLoadStart(long nanos) {
    loadStartIsSet = true;
    loadStartNanos = nanos;
  }

  /** The time on the runner's clock. */
  long now() {
    return nowNanos;
  }

  /** The time from the start of load, which is long ago while accounts are being opened. */
  long loadTime() {
    return loadStartIsSet ? nowNanos - loadStartNanos : Timeline.LONG_AGO;
  }

  long onRunnersClock(long loadTimeNanos) {
    return loadTimeNanos == Long.MAX_VALUE ? Long.MAX_VALUE : loadStartNanos + loadTimeNanos;
  }

  void send(Sent attempt) {
    checker.sent(attempt, loadTime());
    service.send(attempt);
  }

  void end(Attempt attempt, @Nullable Reply reply) {
    checker.ended(attempt, reply, loadTime());
    ((Sent) attempt).onEnd.accept(attempt);
  }

  void after(long delayNanos, Runnable task) {
    timers.add(new Timer(nowNanos + delayNanos, timersSet++, task));
  }

  long nextTimerNanos() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueNanos;
  }

  void runNextTimer() {
    timers.remove().task.run();
  }
}
