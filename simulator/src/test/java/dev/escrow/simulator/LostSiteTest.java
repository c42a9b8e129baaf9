package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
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

  @Test
  void sitesThatHaveFencedEachOtherRaiseAnAlarmWhenTheyMeet() {
    var story = new Story(1, "iad", "fra");
    var cut = story.isolate("fra");
    story.pass(3000);
    var iad = requireNonNull(story.cluster.site(0).getFirst().running());
    var fra = requireNonNull(story.cluster.site(1).getFirst().running());
    iad.loop().execute(() -> iad.node().orders().fence("fra", false, _ -> {}));
    fra.loop().execute(() -> fra.node().orders().fence("iad", true, _ -> {}));
    story.pass(60_000);
    cut.heal();
    story.pass(30_000);

    assertThat(iad.node().status().alarms()).singleElement().asString().contains("each other");
    assertThat(fra.node().status().alarms()).singleElement().asString().contains("each other");
  }
}
