package dev.escrow.bench.run;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.server.config.SetupException;
import dev.escrow.workload.load.Shard;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;

/**
 * Lets the shards of a run agree on when the last of them was ready, with the cluster as their only
 * link. Each buys as many units as its clock shows seconds, and looks the others' purchases up.
 */
final class Rendezvous {
  private static final Duration POLL = Duration.ofMillis(300);
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Rendezvous() {}

  /**
   * @param seed the workload's, so that runs on the same cluster use different accounts
   */
  static Instant lastReady(Function<Call, Reply> cluster, long seed, Shard own, Instant ready)
      throws InterruptedException {
    String account = "bench-start-" + seed;
    Instant deadline = Instant.now().plus(PATIENCE);
    Call report = Call.purchase(account, "shard-" + own.index(), ready.getEpochSecond());
    long lastSecond = unitsOf(report, cluster, deadline);
    for (int shard = 0; shard < own.count(); shard++) {
      Call lookup = Call.lookupPurchase(account, "shard-" + shard);
      lastSecond = Math.max(lastSecond, unitsOf(lookup, cluster, deadline));
    }
    return Instant.ofEpochSecond(lastSecond);
  }

  private static long unitsOf(Call call, Function<Call, Reply> cluster, Instant deadline)
      throws InterruptedException {
    while (Instant.now().isBefore(deadline)) {
      if (cluster.apply(call) instanceof Reply.Yes yes) {
        return yes.units();
      }
      Thread.sleep(POLL);
    }
    throw new SetupException(call.id() + " has not reported that it is ready; check its machine");
  }
}
