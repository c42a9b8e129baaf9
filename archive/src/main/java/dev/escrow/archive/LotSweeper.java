package dev.escrow.archive;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Takes new events off their accounts' lots, once every site has been read past them, so that no
 * expiry or export has to go far back. It works on snapshots while the feeds are copied.
 */
final class LotSweeper implements Task {
  private static final int LEAST_ACCOUNTS_PER_CHANGE = 1_000;
  private static final int MOST_ACCOUNTS_PER_CHANGE = 20_000;
  private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

  /** Some accounts are far busier than others, so each thread takes several ranges. */
  private static final int RANGES = 4 * THREADS;

  private static final long LEAST_PAUSE_MILLIS = 2_000;
  private static final long MOST_PAUSE_MILLIS = 60_000;

  private final Archive archive;

  LotSweeper(Archive archive) {
    this.archive = archive;
  }

  /**
   * An account costs the same for one event as for many, so a costly sweep earns a long pause. One
   * that has only waited for a processor earns none, or the next would find that its events are no
   * longer {@link RecentEvents}.
   */
  @Override
  public Duration step() throws InterruptedException {
    long untilMillis = archive.call(LotSweeper::begin);
    archive.commit();
    List<String> accounts;
    try (Tables snapshot = archive.snapshot()) {
      accounts = snapshot.lots().accountsToSweep(untilMillis);
    }
    int size =
        Math.clamp(accounts.size() / RANGES, LEAST_ACCOUNTS_PER_CHANGE, MOST_ACCOUNTS_PER_CHANGE);
    List<Callable<Long>> ranges = new ArrayList<>();
    for (int first = 0; first < accounts.size(); first += size) {
      List<String> range = accounts.subList(first, Math.min(accounts.size(), first + size));
      ranges.add(() -> sweep(range, untilMillis));
    }
    long tookNanos = 0;
    try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      for (Future<Long> range : threads.invokeAll(ranges)) {
        tookNanos += range.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException known ? known : new IllegalStateException(e);
    }
    archive.change(tables -> tables.lots().checkpoints().endSweep(untilMillis));
    long tookMillis = Duration.ofNanos(tookNanos).toMillis();
    return Duration.ofMillis(Math.clamp(tookMillis, LEAST_PAUSE_MILLIS, MOST_PAUSE_MILLIS));
  }

  /** Returns the processor time that it took. Any snapshot since the sweep began will do. */
  private long sweep(List<String> accounts, long untilMillis) {
    long begunNanos = cpuNanos();
    Map<String, LotCheckpoints.Saved> advanced;
    try (Tables snapshot = archive.snapshot()) {
      advanced = snapshot.lots().advance(accounts, untilMillis);
    }
    archive.change(tables -> advanced.forEach(tables.lots().checkpoints()::save));
    return cpuNanos() - begunNanos;
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /**
   * While clocks disagree, a new lot begins before its purchase, so the sweep stays that far back.
   */
  static long begin(Tables tables) {
    long throughMillis = tables.coverage().throughMillis();
    long untilMillis =
        throughMillis
            - tables
                .database()
                .number(
                    "SELECT max(most_ms) FROM clock_errors WHERE until_ms >= ?",
                    throughMillis - MOST_PAUSE_MILLIS);
    tables.lots().checkpoints().beginSweep(untilMillis);
    tables.totals().load().forgetBefore(tables.lots().checkpoints().sweptMillis());
    return untilMillis;
  }
}
