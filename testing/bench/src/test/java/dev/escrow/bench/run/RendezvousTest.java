package dev.escrow.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.workload.load.Shard;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class RendezvousTest {
  private final Map<String, Long> purchases = new ConcurrentHashMap<>();
  private final CountDownLatch missed = new CountDownLatch(1);

  @Test
  void anEarlyShardWaitsForALateOneAndBothTakeTheLaterTime() throws Exception {
    Instant later = Instant.ofEpochSecond(1_060);
    var early =
        new FutureTask<>(
            () -> Rendezvous.lastReady(this::answer, 7, new Shard(1, 2), later.minusSeconds(60)));
    Thread.startVirtualThread(early);
    missed.await();

    assertThat(Rendezvous.lastReady(this::answer, 7, new Shard(0, 2), later)).isEqualTo(later);
    assertThat(early.get()).isEqualTo(later);
  }

  private Reply answer(Call call) {
    String key = call.account() + " " + call.id();
    if (call.kind() == Call.Kind.PURCHASE) {
      purchases.put(key, call.units());
    }
    Long units = purchases.get(key);
    if (units == null) {
      missed.countDown();
      return new Reply.Problem(Code.UNAVAILABLE, "not yet");
    }
    return new Reply.Yes(units, "iad", /* replayed= */ false);
  }
}
