package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.simulator.Story.Asked;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** See journal/checking-floods-rot-and-upgrades.md. */
class FreshDuplicatesTest {
  private static final List<String> SITES = List.of("fra", "iad", "sin");

  private final Story story = new Story(3, SITES.toArray(String[]::new));

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aRequestThatNeedsTheirUnitsIsAnsweredInTime() {
    long slowestMillis = 0;
    for (int round = 0; round < 12; round++) {
      String account = "fresh-" + round;
      story.ask(story.leader("fra"), Call.purchase(account, "order", 900)).answer();
      story.pass(1_500 + 7 * round);
      List<Asked> charges =
          SITES.stream()
              .map(site -> story.ask(story.leader(site), Call.redeem(account, "job", 50)))
              .toList();
      assertThat(charges).allMatch(charge -> charge.answer().equals("yes"));

      Asked rest = story.ask(story.leader(SITES.get(round % 3)), Call.redeem(account, "rest", 850));
      assertThat(rest.answer()).isEqualTo("yes");
      slowestMillis = Math.max(slowestMillis, rest.tookMillis());
    }
    KnownBug.showsIf(slowestMillis > 500, "a yes took " + slowestMillis + " ms");
  }
}
