package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.FRA;
import static dev.escrow.simulator.DividedStory.accountOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Plain HTTP callers at a node that passes their calls on. See journal/bug-passed-calls.md. */
@Tag("long")
class CallersOutsideATeamTest {
  private static final NodeRef CLERK = new NodeRef(FRA, 19);

  private final DividedStory divided = new DividedStory(3, 21);
  private final Story story = divided.story;

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aRedemptionThatFollowsItsOwn404IsCharged() {
    String id = story.mintedId("fra");
    assertThat(story.ask(CLERK, Call.lookup(accountOf(0), id)).answer()).isEqualTo("not_found");
    story.pass(30); // A door holds a 404 for so long.

    String answer = divided.redeem(CLERK, 0, id, 1).answer();

    assertThat(KnownBug.showsAs("unavailable", answer)).isEqualTo("yes");
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aCallThatAwaitsItsDecisionOutlastsAPauseOfTheBackups() {
    var cut = story.isolate("iad");
    story.pass(2_000);
    Call purchase = Call.purchase(accountOf(0), "top-up", 5).awaitingDecision();
    Asked asked = story.ask(CLERK, purchase, Duration.ofSeconds(25));
    story.pass(500);

    NodeRef primary = divided.primary(FRA, 0);
    List<NodeRef> backups =
        divided.team(FRA, 0).stream().filter(node -> !node.equals(primary)).toList();
    for (NodeRef backup : backups) {
      story.cluster.setPaused(backup, true);
      story.pass(300);
      story.cluster.setPaused(backup, false);
      story.pass(100);
    }
    cut.heal();

    assertThat(KnownBug.showsAs("unavailable", asked.answer())).isEqualTo("yes");
  }
}
