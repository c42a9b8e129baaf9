package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.simulator.Story.Asked;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A job that is larger than the balance is retried while the account's small jobs go on at sin. A
 * job at gru is so far away that it calls on sin for help. See journal/oversized-requests.md.
 */
class OversizedRequestTest {
  @ParameterizedTest
  @CsvSource({"iad, true, 0", "iad, false, 0", "gru, true, 100", "gru, false, 100"})
  void anOversizedJobMakesNoSmallJobWaitOnceItHasBeenRefused(
      String site, boolean minted, int first) {
    List<Asked> small = runJobs(new Story(1, "iad", "gru", "sin"), site, minted, 20_000);

    assertThat(small.stream().skip(first).filter(job -> job.tookMillis() > 100).count()).isZero();
  }

  @Tag("long")
  @ParameterizedTest
  @CsvSource({"iad, true", "iad, false", "gru, true", "gru, false"})
  void anOversizedJobLeavesASiteItsRightsForACut(String site, boolean minted) {
    int refusals = 0;
    for (int cut = 0; cut < 20; cut++) {
      var story = new Story(1, "iad", "gru", "sin");
      var _ = runJobs(story, site, minted, 3_000 + 70 * cut);
      story.isolate("sin");
      story.pass(10_000);
      refusals += story.redeem("sin", story.ownId(), 1).answer().equals("cut_off") ? 1 : 0;
    }

    assertThat(refusals).isZero();
  }

  private static List<Asked> runJobs(Story story, String site, boolean minted, int forMillis) {
    story.buy("iad", story.ownId(), 1_000_000).answer();
    story.pass(15_000);
    List<Asked> small = new ArrayList<>();
    for (int millis = 0; millis < forMillis; millis += 10) {
      small.add(story.redeem("sin", story.ownId(), 1));
      if (millis % 200 == 0) {
        story.redeem(site, minted ? story.mintedId(site) : "big-job", 2_000_000);
      }
      story.pass(10);
    }
    return small;
  }
}
