package dev.escrow.bench.run;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import dev.escrow.client.core.AttemptListener;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.load.Driver;
import dev.escrow.workload.load.Shard;
import dev.escrow.workload.model.Workload;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The thread that owns one shard's {@link Driver}, and joins it to the client library. It polls, so
 * that no answer costs a wake-up; a wait therefore looks up to two naps longer than it was.
 */
final class DriverThread implements AutoCloseable {
  private static final long NAP_NANOS = 200_000;

  private static final Reply TOO_MANY = new Reply.Problem(Code.OVERLOADED, "the client is full");

  private final Workload workload;
  private final Shard shard;
  private final ToIntFunction<String> stewardOf;
  private final List<EscrowClient> clients;
  private final List<Silences> silences;
  private final Driver driver;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private long timedFromNanos;
  private long timedUntilNanos;
  private long longestRoundNanos;
  private boolean stopped;
  private volatile boolean closed;

  /**
   * @param stewardOf the site that stewards an account, by the account's name
   * @param clients one for each site
   * @param silences likewise
   * @param openRetries how many places the retries to each site begin with
   */
  DriverThread(
      Workload workload,
      Shard shard,
      ToIntFunction<String> stewardOf,
      Timeline timeline,
      List<EscrowClient> clients,
      List<Silences> silences,
      int openRetries) {
    this.workload = workload;
    this.shard = shard;
    this.stewardOf = stewardOf;
    this.clients = clients;
    this.silences = silences;
    driver = new Driver(workload, shard, timeline, this::send, openRetries);
    Thread.ofPlatform().name("driver-" + shard.index()).daemon().start(this::run);
  }

  Shard shard() {
    return shard;
  }

  /** Runs the question on this thread, and waits for it. It throws if the thread has failed. */
  <T> T ask(Function<Driver, T> question) {
    var answer = CompletableFuture.supplyAsync(() -> question.apply(driver), inbox::add);
    CompletableFuture.anyOf(answer, ended).join();
    return answer.join();
  }

  void startLoadAt(long startNanos, long epochMillis) {
    inbox.add(
        () -> {
          driver.startLoadAt(startNanos, epochMillis);
          timedFromNanos = startNanos + Workload.nanos(workload.warmupS());
          timedUntilNanos = startNanos + Workload.nanos(workload.durationS());
        });
  }

  /** Runs it on this thread, before any later question. */
  void tell(Consumer<Driver> news) {
    inbox.add(() -> news.accept(driver));
  }

  /** Stops the run where it is. Its driver can still be asked. */
  void stop() {
    inbox.add(
        () -> {
          stopped = true;
          driver.stop();
        });
  }

  /** The longest that it went without looking at the clock, while waits were being timed. */
  long longestRoundNanos() {
    return ask(_ -> longestRoundNanos);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void run() {
    try {
      for (long lastNanos = System.nanoTime(); !closed; ) {
        for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
          task.run();
        }
        long nowNanos = System.nanoTime();
        if (lastNanos >= timedFromNanos && lastNanos < timedUntilNanos) {
          longestRoundNanos = Math.max(longestRoundNanos, nowNanos - lastNanos);
        }
        lastNanos = nowNanos;
        if (!stopped && nowNanos >= driver.nextDueNanos()) {
          driver.advance(nowNanos);
        }
        if (stopped || nowNanos < driver.nextDueNanos()) {
          LockSupport.parkNanos(NAP_NANOS);
        }
      }
    } catch (RuntimeException | Error e) {
      ended.completeExceptionally(e);
    }
  }

  private void send(Attempt attempt) {
    if (attempt.request().isPurchase()) {
      attempt.stewardedBy(stewardOf.applyAsInt(attempt.call().account()));
    }
    var ending = new Ending(attempt);
    int node = attempt.node() == Attempt.ANY_NODE ? EscrowClient.ANY_NODE : attempt.node();
    long timeoutNanos = workload.client().timeoutNanos(attempt.call());
    if (!clients.get(attempt.site()).attempt(attempt.call(), node, timeoutNanos, ending)) {
      ending.answered(attempt.node(), TOO_MANY);
    }
  }

  /** Carries an attempt's end from the client's thread to the driver's. */
  private final class Ending implements AttemptListener, Runnable {
    private final Attempt attempt;
    private int node;
    private @Nullable Reply reply;
    private boolean waitedOnWan;

    Ending(Attempt attempt) {
      this.attempt = attempt;
    }

    @Override
    public void waitedOnWan() {
      waitedOnWan = true;
    }

    @Override
    public void answered(int node, Reply reply) {
      if (reply instanceof Reply.Yes || reply instanceof Reply.Hold) {
        silences.get(attempt.site()).heardYes(attempt.call().account(), System.nanoTime());
      }
      end(node, reply);
    }

    @Override
    public void unanswered(int node, Silence why) {
      end(node, null);
    }

    private void end(int node, @Nullable Reply reply) {
      this.node = node;
      this.reply = reply;
      inbox.add(this);
    }

    @Override
    public void run() {
      if (stopped) {
        return;
      }
      attempt.sentTo(node);
      if (waitedOnWan) {
        attempt.markWaitedOnWan();
      }
      if (reply == null) {
        driver.timedOut(attempt, System.nanoTime());
      } else {
        driver.answered(attempt, reply, System.nanoTime());
      }
    }
  }
}
