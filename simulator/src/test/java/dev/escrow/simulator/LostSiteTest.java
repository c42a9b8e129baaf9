package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LostSiteTest {
  /** More with {@code -Dseeds=N}. */
  private static final long SEEDS = Long.getLong("seeds", 24);

  @Test
  void theOtherSitesSettleWithoutItAndItStopsWhenItReturns() {
    var failures =
        LongStream.rangeClosed(1, SEEDS)
            .parallel()
            .boxed()
            .<String>mapMulti(
                (seed, failure) -> {
                  try {
                    new Disaster(seed).play();
                  } catch (RuntimeException | AssertionError e) {
                    failure.accept(
                        "seed "
                            + seed
                            + ": "
                            + e
                            + " at "
                            + e.getStackTrace()[0]
                            + ", "
                            + e.getCause());
                  }
                });
    assertThat(failures.toList()).isEmpty();
  }
}
