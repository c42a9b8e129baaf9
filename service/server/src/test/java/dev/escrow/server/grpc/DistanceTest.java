package dev.escrow.server.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DistanceTest {
  private static final long NEAR = MILLISECONDS.toNanos(1);
  private static final long FAR = MILLISECONDS.toNanos(200);

  private final Distance distance = new Distance(0);
  private long nowNanos;

  @Test
  void aLongerRouteIsTakenForAQueueOnlyForFiveSeconds() {
    var _ = queuedAfter(1_000, NEAR, /* heldUpHere= */ false);
    assertThat(queuedAfter(1_000, FAR, /* heldUpHere= */ false)).isEqualTo(FAR - NEAR);
    assertThat(queuedAfter(4_000, FAR, /* heldUpHere= */ false)).isZero();
  }

  @Test
  void aQueueInThisNodeIsNeverTakenForDistance() {
    var _ = queuedAfter(1_000, NEAR, /* heldUpHere= */ false);
    assertThat(queuedAfter(600_000, FAR, /* heldUpHere= */ true)).isEqualTo(FAR - NEAR);
  }

  private long queuedAfter(int millis, long ageNanos, boolean heldUpHere) {
    long queuedNanos = 0;
    for (int batch = 0; batch < millis; batch++) {
      nowNanos += MILLISECONDS.toNanos(1);
      queuedNanos = distance.queuedNanos(ageNanos, heldUpHere, nowNanos);
    }
    return queuedNanos;
  }
}
