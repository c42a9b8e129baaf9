package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class LostSiteTest {
  /** More with {@code -Dseeds=N}. */
  private static final long SEEDS = Long.getLong("seeds", 24);

  @Test
  @Tag("long")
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
  void onASlowLinkAFenceAfterALongCutHoldsUpFewPurchases() {
    var story = new Story(1, "dub", "iad", "ord");
    story.buy("ord", story.mintedId("ord"), 10_000_000).gets("yes", 500);
    story.pass(3000);
    var _ = story.isolate("dub");
    for (int milli = 0; milli < 60_000; milli++) {
      story.redeem("ord", story.ownId(), 1);
      story.pass(1);
    }
    story.world.wires().throttle((from, to) -> from.site() > to.site(), 100_000);
    var heir = requireNonNull(story.cluster.site(1).getFirst().running());
    heir.loop().execute(() -> heir.node().orders().fence("dub", false, _ -> {}));
    story.pass(100);

    List<Story.Asked> purchases = new ArrayList<>();
    while (story.ledger("iad").isCounting() || purchases.size() <= 100) {
      purchases.add(story.buy("ord", story.mintedId("ord"), 1)); // Its yes waits for the heir.
      story.pass(100);
    }
    assertThat(purchases)
        .filteredOn(purchase -> !purchase.answer().equals("yes"))
        .hasSizeLessThan(10);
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
    assertThat(fra.node().status().alarms()) // It has taken over from iad, the only steward.
        .satisfiesExactlyInAnyOrder(
            alarm -> assertThat(alarm).contains("each other"),
            alarm -> assertThat(alarm).contains("iad stewarded", "./escrow reopen"));
  }
}
