package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.simulator.RetryingCallers.Tally;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Hardware;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A busy account runs short while a site is away, and its callers retry through the library. */
@Tag("long")
class RunningShortTest {
  private static final List<String> SITES = List.of("iad", "fra", "sjc");
  private static final int PER_MILLI = 8;

  private final Story story =
      new Story(
          Hardware.PLAIN_ONE_CORE.withoutStalls().slowedBy(8), 1, SITES.toArray(String[]::new));
  private final RetryingCallers callers = new RetryingCallers(story, SITES);

  RunningShortTest() {
    story.buy("iad", story.ownId(), 2_000L * PER_MILLI).answer();
    var _ = play(1_000);
  }

  @Test
  void callsAreInTimeASecondAfterACut() {
    var cut = story.isolate("iad");
    var _ = play(3_000);
    cut.heal();

    assertThat(shareInTimeAfterASecond()).isEqualTo(1);
  }

  /** The saved-up calls start the site's limit for the steward, which takes some rounds to grow. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void callsAreInTimeASecondAfterAPause() {
    NodeRef node = story.leader("fra");
    story.cluster.setPaused(node, true);
    var _ = play(3_000);
    story.cluster.setPaused(node, false);
    double share = shareInTimeAfterASecond();

    assertThat(share).isGreaterThan(0.9);
    KnownBug.showsIf(share < 1, "some calls are late");
  }

  private double shareInTimeAfterASecond() {
    var _ = play(1_000);
    Tally after = play(1_500);
    story.pass(500);
    return after.shareInTime();
  }

  private Tally play(int millis) {
    var tally = new Tally();
    for (int milli = 0; milli < millis; milli++) {
      for (int i = 0; i < PER_MILLI; i++) {
        Call call = Call.redeem(Story.ACCOUNT, story.ownId(), 1);
        callers.call((milli + i) % SITES.size(), call, tally);
      }
      story.pass(1);
    }
    return tally;
  }
}
