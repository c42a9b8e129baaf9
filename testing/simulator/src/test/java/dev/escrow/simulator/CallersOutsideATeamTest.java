package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.FRA;
import static dev.escrow.simulator.DividedStory.accountOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plain HTTP callers at a node that passes their calls on. See journal/bug-passed-calls.md. */
@Tag("long")
class CallersOutsideATeamTest {
  private static final NodeRef CLERK = new NodeRef(FRA, 19);
  private static final NodeRef OTHER_CLERK = new NodeRef(FRA, 20);
  private static final String ACCOUNT = accountOf(0);

  /** A door holds a refusal for 30 ms, and dates a call up to 20 ms too early. */
  private static final int HOLD_LESS_SWEEP_MILLIS = 10;

  private final DividedStory divided = new DividedStory(3, 21);
  private final Story story = divided.story;

  @Test
  void aRedemptionThatFollowsItsOwn404IsCharged() {
    for (NodeRef next : List.of(CLERK, OTHER_CLERK)) {
      for (String id : List.of(story.mintedId("fra"), story.ownId())) {
        assertThat(story.ask(CLERK, Call.lookup(ACCOUNT, id)).answer()).isEqualTo("not_found");
        story.pass(HOLD_LESS_SWEEP_MILLIS);

        assertThat(divided.redeem(next, 0, id, 1).answer()).as(next + " " + id).isEqualTo("yes");
        story.pass(1_003);
      }
    }
    story.ask(CLERK, Call.freeze(ACCOUNT)).gets("yes", 500);
    story.pass(HOLD_LESS_SWEEP_MILLIS);
    story.ask(CLERK, Call.unfreeze(ACCOUNT)).gets("yes", 500);
  }

  /** The machine stands still with its clock, so the call seems new when it wakes. */
  @Test
  void aCallThatLayAtASuspendedMachineIsNotChargedAfterA404() {
    String id = story.mintedId("fra");
    Machine machine = story.cluster.node(CLERK).machine();
    long suspendedNanos = story.world.nanos();
    machine.pause();
    Asked asked = divided.redeem(CLERK, 0, id, 1);
    story.pass(500);
    story.ask(OTHER_CLERK, Call.lookup(ACCOUNT, id)).gets("not_found", 50);
    story.pass(500);

    machine.resumeUnaware(story.world.nanos() - suspendedNanos);

    assertThat(asked.answer()).isEqualTo("unavailable");
    story.pass(1_000);
    story.ask(OTHER_CLERK, Call.lookup(ACCOUNT, id)).gets("not_found", 50);
  }

  @Test
  void aCallThatAwaitsItsDecisionOutlastsAPauseOfTheBackups() {
    var cut = story.isolate("iad");
    story.pass(2_000);
    Call purchase = Call.purchase(ACCOUNT, "top-up", 5).awaitingDecision();
    Asked asked = story.ask(CLERK, purchase, Duration.ofSeconds(25));
    Call job = Call.redeem(ACCOUNT, "job", 1).awaitingDecision();
    story.pass(500);

    List<Asked> jobs = new ArrayList<>();
    NodeRef primary = divided.primary(FRA, 0);
    List<NodeRef> backups =
        divided.team(FRA, 0).stream().filter(node -> !node.equals(primary)).toList();
    for (NodeRef backup : backups) {
      story.cluster.setPaused(backup, true);
      jobs.add(story.ask(CLERK, job, Duration.ofSeconds(25)));
      story.pass(300);
      story.cluster.setPaused(backup, false);
      story.pass(100);
    }
    cut.heal();

    assertThat(asked.answer()).isEqualTo("yes");
    assertThat(jobs).extracting(Asked::answer).containsOnly("yes");
  }

  @Test
  void itIsTriedUntilItsOwnTimeIsNearlyUp() {
    var cut = story.isolate("iad");
    story.pass(2_000);
    Call purchase = Call.purchase(ACCOUNT, "top-up", 5).awaitingDecision();
    Asked patient = story.ask(CLERK, purchase, Duration.ofSeconds(15));
    Call another = Call.purchase(ACCOUNT, "another", 5).awaitingDecision();
    Asked hasty = story.ask(CLERK, another, Duration.ofSeconds(5));

    story.pass(4_500);
    assertThat(hasty.isAnswered()).isFalse();
    story.pass(600);
    assertThat(hasty.isAnswered()).isTrue();
    story.pass(7_500);
    cut.heal();

    assertThat(hasty.answer()).isEqualTo("unavailable");
    assertThat(patient.answer()).isEqualTo("yes");
  }
}
