package dev.escrow.archive;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Raises an alert for each account that is below its threshold. A debit can be archived before the
 * purchase that paid for it, so an account must still be low once the other sites have been read.
 * Likewise a purchase can be archived before an earlier debit, so a recovery waits for them too.
 */
final class Alerter implements Task {
  /** If a site cannot be read in this time, the alert goes out as an estimate. */
  private static final Duration PATIENCE = Duration.ofMillis(3_500);

  private final Sources sources;
  private final Archive archive;
  private final Map<String, Long> lowSinceNanos = new HashMap<>();
  private final Deque<Rise> rises = new ArrayDeque<>();

  private record Rise(long position, long seenNanos) {}

  Alerter(Sources sources, Archive archive) {
    this.sources = sources;
    this.archive = archive;
  }

  @Override
  public Duration step() {
    archive.change(
        tables -> {
          judgeRises(tables.alerts());
          List<String> accounts = tables.alerts().newlyLow();
          lowSinceNanos.keySet().retainAll(Set.copyOf(accounts));
          accounts.forEach(account -> raiseIfSure(tables, account));
        });
    return Duration.ofMillis(100);
  }

  private void judgeRises(Alerts alerts) {
    long last = alerts.lastRise();
    if (last > (rises.isEmpty() ? 0 : rises.getLast().position)) {
      rises.add(new Rise(last, System.nanoTime()));
    }
    long ripe = 0;
    while (!rises.isEmpty() && isRipe(rises.getFirst())) {
      ripe = rises.removeFirst().position;
    }
    if (ripe > 0) {
      alerts.judgeRises(ripe);
    }
  }

  /** It waits for any backlog, but not for a site that is out of reach. */
  private boolean isRipe(Rise rise) {
    return sources.hasCaughtUpWith(rise.seenNanos)
        || (System.nanoTime() - rise.seenNanos >= PATIENCE.toNanos() && sources.missesASite());
  }

  private void raiseIfSure(Tables tables, String account) {
    long sinceNanos = lowSinceNanos.computeIfAbsent(account, _ -> System.nanoTime());
    boolean isCurrent = sources.hasCaughtUpWith(sinceNanos);
    if (isCurrent || System.nanoTime() - sinceNanos >= PATIENCE.toNanos()) {
      boolean complete =
          isCurrent && !sources.watch().seesCut() && tables.coverage().isReconciled(account);
      tables.alerts().raise(account, System.currentTimeMillis(), complete);
      lowSinceNanos.remove(account);
    }
  }
}
