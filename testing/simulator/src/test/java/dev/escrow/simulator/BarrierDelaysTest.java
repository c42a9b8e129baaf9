package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.simulator.Story.Asked;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What callers see while their verdicts wait for other sites. See journal/read-barriers.md. */
class BarrierDelaysTest {
  @Test
  void aBusyEmptyAccountIsNeverCalledOverloadedAsAThirdSiteIsCutOff() {
    var story = new Story(1, "fra", "iad", "sin");
    story.isolate("sin");

    List<Asked> calls = story.everyMilli(2_000, _ -> story.redeem("iad", story.ownId(), 1));

    assertThat(calls.stream().map(Asked::answer)).containsOnly("unavailable", "cut_off");
  }

  @Test
  void aFarSitesRefusalIsInTime() {
    var story = new Story(1, "ord", "sin", "gru", "jnb");

    story.redeem("sin", "job", 1).gets("insufficient", 500);
  }

  @Test
  void anIdThatIsSentToTwoFarSitesAtOnceIsAnsweredInTimeAtBoth() {
    var story = new Story(1, "sin", "gru", "jnb");
    story.buy("sin", story.mintedId("sin"), 1_000).answer();
    story.pass(3_000);

    Asked first = story.redeem("gru", "job", 1_000);
    story.pass(100);
    List<Asked> calls = List.of(first, story.redeem("jnb", "job", 1_000));

    if (!calls.stream().allMatch(call -> call.answer().equals("yes"))) {
      throw new IllegalStateException("one of them has no yes");
    }
    assertThat(calls.stream().map(Asked::tookMillis)).allMatch(millis -> millis <= 500);
  }
}
