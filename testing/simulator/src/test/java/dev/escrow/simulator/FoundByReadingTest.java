package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.ledger.model.Lane;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Flaws that a reader found, and that no seed had met. */
class FoundByReadingTest {
  @Test
  void aClockThatIsHoursOffRaisesAnAlarmEvenWithNoOtherSite() {
    var story = new Story(3, "iad");
    NodeRef wrong = story.follower("iad", 1);
    var machine = story.cluster.site(wrong.site()).get(wrong.node()).machine();
    machine.stepClock(Duration.ofHours(1).toMillis());
    story.buy("iad", story.ownId(), 1).answer();
    story.pass(100);
    assertThat(story.alarms(wrong)).isEmpty();

    machine.stepClock(Duration.ofHours(1).toMillis());
    story.buy("iad", story.ownId(), 1).answer();
    story.pass(100);
    assertThat(story.alarms(wrong)).singleElement().asString().contains("over an hour");
  }

  @Test
  void aStewardThatWasNotBackedCatchesUpBeforeItRefuses() {
    var story = new Story(3, "iad", "syd", "sin");
    NodeRef starting = story.follower("iad", 1);
    NodeRef other = story.follower("iad", 2);
    story.cluster.stop(starting, false);
    story.cluster.setSyncDelay(starting, 2_000_000_000L);
    story.cluster.restart(starting, Fault.Disk.EMPTY, 0);
    story.pass(4300);
    story.cluster.stop(other, false);
    story.cluster.setSyncDelay(starting, 0);
    story.pass(1100);
    story.buy("syd", story.mintedId("syd"), 5).gets("yes", 200);

    story.world.runUntil(() -> story.cluster.isReady(starting), Duration.ofSeconds(20));
    story.redeem("iad", story.ownId(), 5).gets("yes", 1000);
  }

  @Test
  void aHandOverWhileABacklogOfIdsWaitsForTheLogLosesNone() {
    var story = new Story(3, "iad", "ord");
    story.buy("ord", story.mintedId("ord"), 1_000_000).answer();
    var cut = story.isolate("ord");
    story.pass(1500);
    for (int i = 0; i < 100; i++) {
      for (int j = 0; j < 1000; j++) {
        story.redeem("ord", story.ownId(), 1);
      }
      story.pass(20);
    }
    long most = story.ledger("ord").streams().outbox(0, Lane.BULK).end() * 3 / 5;
    delaySyncsOfFirstSite(story, 50_000_000);
    cut.heal();
    story.world.runUntil(
        () -> story.ledger("iad").streams().cursor(1, Lane.BULK) >= most, Duration.ofSeconds(20));
    delaySyncsOfFirstSite(story, 0);
    story.handOver("iad");

    story.pass(5_000);
    assertThat(story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT)).complete()).isTrue();
  }

  private static void delaySyncsOfFirstSite(Story story, long nanos) {
    for (int node = 0; node < 3; node++) {
      story.cluster.setSyncDelay(new NodeRef(0, node), nanos);
    }
  }
}
