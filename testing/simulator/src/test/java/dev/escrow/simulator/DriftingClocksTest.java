package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static java.util.Objects.requireNonNull;

import dev.escrow.api.Call;
import dev.escrow.host.Loop;
import dev.escrow.node.request.Intake;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.lang.reflect.Field;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In the simulator all monotonic clocks run at one rate. Those of real machines do not. */
@Tag("long")
class DriftingClocksTest {
  /** The steward's clocks lose 2 s on the others' in 66 minutes, or keep time with them. */
  @ParameterizedTest
  @ValueSource(longs = {0, 500})
  void aCutIsDeclaredInTimeByANewLeaderAfterClocksHaveDrifted(long partsPerMillion)
      throws Exception {
    var story = new Story(3, "iad", "fra", "sjc");
    drift(story, partsPerMillion);

    assertNewLeaderDeclaresCut(story);
  }

  @Test
  void aCutIsDeclaredInTimeAfterClocksHaveDriftedWhileALinkWasSlow() throws Exception {
    var story = new Story(3, "iad", "fra", "sjc");
    Wires.Fault slow = story.delayOneWay("iad", "fra", 100);
    drift(story, 500);
    slow.heal();
    story.pass(5_000);

    assertNewLeaderDeclaresCut(story);
  }

  /** A time service runs the follower's clock fast by a twelfth, as chrony does. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aForwardFromAFollowerWithASlewedClockIsNotChargedAfterARefusal(int idleSeconds)
      throws Exception {
    var story = new Story(3, "iad");
    NodeRef follower = story.follower("iad", 1);
    Loop loop = requireNonNull(story.cluster.site(0).get(follower.node()).running()).loop();
    story.ask(follower, Call.localBalance(ACCOUNT)).answer();
    for (int step = 0; step < idleSeconds * 1000 / 12; step++) {
      story.pass(12);
      gain(loop, 1_000_000);
    }
    story.ask(follower, Call.localBalance(ACCOUNT)).answer();
    String id = story.ownId();
    Wires.Fault slow = story.delayFrom(follower, 600);
    Story.Asked first = story.ask(follower, Call.redeem(ACCOUNT, id, 10));
    story.pass(20);
    first.hangUp();
    story.redeem("iad", id, 10).gets("insufficient", 50);
    story.buy("iad", story.ownId(), 10).gets("yes", 50);
    slow.heal();
    story.pass(3000);

    story.ask(story.leader("iad"), Call.lookup(ACCOUNT, id)).gets("not_found", 50);
  }

  @Test
  void aForwardFromAPausedSiteToASlewedOneIsNotChargedAfterARefusal() throws Exception {
    var story = new Story(1, "iad", "ord");
    story.buy("ord", story.mintedId("ord"), 1000).answer();
    NodeRef sender = story.leader("iad");
    for (int pauseMillis = 396; pauseMillis < 580; pauseMillis += 24) {
      story.pass(2000);
      String id = story.mintedId("ord");
      story.cluster.setPaused(sender, true);
      var running = requireNonNull(story.cluster.node(sender).running());
      Story.Asked caller = story.new Asked();
      Intake unread = running.node().intake(caller);
      long cameNanos = running.loop().nanos();
      unread.add(Call.redeem(ACCOUNT, id, 1), cameNanos, cameNanos + 2_000_000_000, 0);
      caller.hangUp();
      Story.Asked lookup = story.ask(story.leader("ord"), Call.lookup(ACCOUNT, id));
      slew(story, "ord", pauseMillis);
      story.cluster.setPaused(sender, false);
      running.loop().schedule(1_000_000, unread::submit); // The other site's packets come first.
      story.pass(1000);

      lookup.gets("not_found", 50);
      story.ask(story.leader("ord"), Call.lookup(ACCOUNT, id)).gets("not_found", 50);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void aFarCallAtASuspendedFollowerWithASlewedClockIsNotChargedAfterARefusal(int millis)
      throws Exception {
    var story = new Story(3, "iad", "ord");
    story.buy("ord", story.mintedId("ord"), 1000).answer();
    NodeRef sleeper = story.follower("iad", 1);
    Loop loop = requireNonNull(story.cluster.node(sleeper).running()).loop();
    for (int step = 0; step < 1000; step++) {
      story.pass(12);
      gain(loop, 1_000_000);
    }
    String id = story.mintedId("ord");
    long suspendedNanos = story.world.nanos();
    story.cluster.node(sleeper).machine().pause();
    story.ask(sleeper, Call.redeem(ACCOUNT, id, 10)).hangUp();
    story.ask(story.leader("ord"), Call.lookup(ACCOUNT, id)).gets("not_found", 50);
    story.pass(millis);
    story.cluster.node(sleeper).machine().resumeUnaware(story.world.nanos() - suspendedNanos);
    story.pass(3000);

    story.ask(story.leader("ord"), Call.lookup(ACCOUNT, id)).gets("not_found", 50);
  }

  @Test
  void aCallThatAwaitsADecisionGetsItSoonAfterAHealThoughAClockIsSlewed() throws Exception {
    var story = new Story(1, "iad", "fra");
    story.buy("fra", story.mintedId("fra"), 1000).answer();
    slew(story, "fra", 6000);
    Wires.Fault cut = story.isolate("fra");
    slew(story, "fra", 1500);
    Call call = Call.redeem(ACCOUNT, story.mintedId("fra"), 1).awaitingDecision();
    Story.Asked waiting = story.ask(story.leader("iad"), call, Duration.ofSeconds(60));
    story.ask(story.leader("fra"), Call.lookup(ACCOUNT, story.mintedId("fra")));
    slew(story, "fra", 6000);
    cut.heal();
    slew(story, "fra", 6000);

    waiting.gets("yes", 6000 + 900);
  }

  /** For so long the site's clocks run fast by a twelfth. */
  private static void slew(Story story, String site, int millis) throws Exception {
    for (int step = 0; step < millis / 12; step++) {
      story.pass(12);
      for (SimulatedNode node : story.cluster.site(story.leader(site).site())) {
        gain(requireNonNull(node.running()).loop(), 1_000_000);
      }
    }
  }

  private static void drift(Story story, long partsPerMillion) throws Exception {
    for (int second = 0; second < 66 * 60; second++) {
      story.pass(1000);
      for (int site = 1; site < 3; site++) {
        for (SimulatedNode node : story.cluster.site(site)) {
          gain(requireNonNull(node.running()).loop(), 1000 * partsPerMillion);
        }
      }
    }
  }

  private static void assertNewLeaderDeclaresCut(Story story) {
    NodeRef asker = story.follower("fra", 1);

    story.cutPower(story.leader("fra"));
    story.isolate("fra");
    story.pass(1500);

    story.ask(asker, Call.redeem(ACCOUNT, story.ownId(), 1)).gets("cut_off", 200);
  }

  private static void gain(Loop loop, long nanos) throws ReflectiveOperationException {
    Field origin = loop.getClass().getDeclaredField("originNanos");
    origin.setAccessible(true);
    origin.setLong(loop, origin.getLong(loop) + nanos);
  }
}
