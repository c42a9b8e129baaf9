package dev.escrow.server.door;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LookupHorizonTest {
  private final LookupHorizon horizon = new LookupHorizon();

  @Test
  void aLongerPeriodCountsOnlyAsTimePassesAndAShorterOneAtOnce() {
    assertThat(horizon.advance(20, true, 0)).isEqualTo(20);
    assertThat(horizon.advance(1_000, true, SECONDS.toNanos(5))).isEqualTo(25);
    assertThat(horizon.advance(1_000, true, SECONDS.toNanos(5_000))).isEqualTo(1_000);
    assertThat(horizon.advance(10, true, SECONDS.toNanos(5_000))).isEqualTo(10);
  }

  @Test
  void aPeriodThatIsOnlyReplayedLeavesNoTrace() {
    var _ = horizon.advance(20, false, 0);
    assertThat(horizon.advance(1_000, true, 1)).isEqualTo(1_000);
  }
}
