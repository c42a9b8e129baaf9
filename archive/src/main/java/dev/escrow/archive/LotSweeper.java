package dev.escrow.archive;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Takes new events off their accounts' lots, once every site has been read past them, so that no
 * expiry or export has to go far back. It works on a snapshot while the feeds are copied.
 */
final class LotSweeper implements Task {
  private static final int ACCOUNTS_PER_CHANGE = 20_000;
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
    long begunNanos = cpuNanos();
    long untilMillis = archive.call(LotSweeper::begin);
    archive.commit();
    try (Tables snapshot = archive.snapshot()) {
      List<String> accounts = snapshot.lots().accountsToSweep(untilMillis);
      for (int first = 0; first < accounts.size(); first += ACCOUNTS_PER_CHANGE) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        int end = Math.min(accounts.size(), first + ACCOUNTS_PER_CHANGE);
        Map<String, LotCheckpoints.Saved> advanced =
            snapshot.lots().advance(accounts.subList(first, end), untilMillis);
        archive.change(tables -> advanced.forEach(tables.lots().checkpoints()::save));
      }
    }
    archive.change(tables -> tables.lots().checkpoints().endSweep(untilMillis));
    long tookMillis = Duration.ofNanos(cpuNanos() - begunNanos).toMillis();
    return Duration.ofMillis(Math.clamp(tookMillis, LEAST_PAUSE_MILLIS, MOST_PAUSE_MILLIS));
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
