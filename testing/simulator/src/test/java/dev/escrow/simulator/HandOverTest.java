package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Network.Channel;
import dev.escrow.node.Decoders;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A planned change of leader is no fault, so callers must not notice it. */
class HandOverTest {
  @Test
  void aHandOverDoesNotPutOffTheNewsOfACut() {
    for (long intoTheCutMillis : List.of(700L, 950L, 2000L)) {
      var story = new Story(3, "iad", "syd");
      NodeRef asker = story.follower("syd", 1);
      story.isolate("syd");
      story.world.schedule(intoTheCutMillis * 1_000_000, () -> story.handOver("syd"));
      story.pass(1000);
      for (int i = 0; i < 300; i++) {
        story.ask(asker, Call.redeem(ACCOUNT, story.ownId(), 1)).gets("cut_off", 200);
      }
    }
  }

  @Test
  void aHandOverAtEitherEndCostsAPurchaseFromAfarNoTrip() {
    for (String site : List.of("gru", "sin")) {
      var story = new Story(3, "gru", "sin");
      NodeRef asker = story.follower("sin", 1);
      story.world.schedule(400_000_000, () -> story.handOver(site));
      List<Story.Asked> asked =
          story.everyMilli(800, _ -> story.ask(asker, Call.purchase(ACCOUNT, story.ownId(), 1)));
      asked.forEach(call -> call.gets("yes", 400));
      assertThat(asked).noneMatch(Story.Asked::replayed);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a leader stops 400 ms after it has handed over, however slow its links are",
      withExceptions = KnownBug.class)
  void aHandOverTurnsNoCallAwayOverASlowLink() {
    var story = new Story(3, "iad", "fra", "sin");
    story.buy("sin", story.mintedId("sin"), 10_000).gets("yes", 500);
    for (String other : List.of("iad", "fra")) {
      story.delayOneWay(other, "sin", 400);
      story.delayOneWay("sin", other, 400);
    }
    story.pass(8000);
    NodeRef asker = story.follower("iad", 2);

    story.world.schedule(1_000_000_000, () -> story.handOver("sin"));
    List<Story.Asked> asked = new ArrayList<>();
    for (int call = 0; call < 100; call++) {
      asked.add(story.ask(asker, Call.redeem(ACCOUNT, story.mintedId("sin"), 1)));
      story.pass(40);
    }

    List<String> answers = asked.stream().map(Story.Asked::answer).toList();
    assertThat(answers).isSubsetOf("yes", "unavailable");
    KnownBug.showsUpTo(20, Collections.frequency(answers, "unavailable"), "are unavailable");
  }

  /** A far site still sends to the first leader when the third has taken over: seed 70002562. */
  @Test
  void twoHandOversWithinARoundTripCostAPurchaseFromAfarNoTrip() {
    var story = new Story(5, "gru", "sin");
    NodeRef asker = story.follower("sin", 1);
    NodeRef first = story.leader("gru");
    story.world.schedule(400_000_000, () -> story.handOver("gru"));
    // The first leader falls behind, so that the second chooses a third.
    story.world.schedule(420_000_000, () -> story.cluster.setSyncDelay(first, 100_000_000));
    story.world.schedule(500_000_000, () -> story.handOver("gru"));
    List<Story.Asked> asked =
        story.everyMilli(800, _ -> story.ask(asker, Call.purchase(ACCOUNT, story.ownId(), 1)));
    asked.forEach(call -> call.gets("yes", 400));
  }

  /** The second leader may not have had a tick yet: seed 7000001 with operations. */
  @Test
  void aLeadThatIsPassedOnAtOnceCostsAPurchaseFromAfarNoTrip() {
    for (long atMillis = 400; atMillis < 425; atMillis += 5) {
      var story = new Story(3, "gru", "sin");
      NodeRef first = story.leader("sin");
      story.world.schedule(atMillis * 1_000_000, () -> story.passTheLead(first));
      story.world.schedule(atMillis * 1_000_000, () -> passOnOnceAnotherLeads(story, first));
      List<Story.Asked> asked =
          story.everyMilli(600, _ -> story.ask(first, Call.purchase(ACCOUNT, story.ownId(), 1)));
      asked.forEach(call -> call.gets("yes", 450));
    }
  }

  private static void passOnOnceAnotherLeads(Story story, NodeRef old) {
    IntStream.range(0, 3)
        .mapToObj(node -> new NodeRef(old.site(), node))
        .filter(node -> !node.equals(old) && story.node(node).leads())
        .findFirst()
        .ifPresentOrElse(
            story::passTheLead,
            () -> story.world.schedule(100_000, () -> passOnOnceAnotherLeads(story, old)));
  }

  @Test
  void aLeaderThatStallsWhileItsSuccessorIsElectedCostsAPurchaseFromAfarNoTrip() {
    var story = new Story(3, "fra", "syd");
    NodeRef asker = story.follower("syd", 1);
    NodeRef old = story.leader("fra");
    story.world.schedule(400_000_000, () -> story.handOver("fra"));
    story.world.schedule(400_000_000, () -> stallOnceAnotherStands(story, old));

    List<Story.Asked> asked =
        story.everyMilli(800, _ -> story.ask(asker, Call.purchase(ACCOUNT, story.ownId(), 1)));

    asked.forEach(call -> call.gets("yes", 450));
  }

  private static void stallOnceAnotherStands(Story story, NodeRef old) {
    boolean stands =
        IntStream.range(0, 3)
            .anyMatch(n -> story.node(new NodeRef(old.site(), n)).leaderNumber() != old.node());
    if (stands) {
      story.overwork(old, 80);
    } else {
      story.world.schedule(100_000, () -> stallOnceAnotherStands(story, old));
    }
  }

  @Test
  void aBriefingThatCannotBeReadIsDoneWithout() {
    var story = new Story(3, "iad", "syd");
    story.buy("iad", story.ownId(), 5).answer();
    NodeRef asker = story.follower("iad", 1);
    List<byte[]> spoilt = new ArrayList<>();
    story
        .world
        .wires()
        .filter(
            (_, _, channel, bytes) -> {
              if (channel == Channel.SITES && Decoders.isBriefing(bytes, 2)) {
                bytes[bytes.length - 1] = 1; // One more call than it holds.
                spoilt.add(bytes);
              }
              return false;
            });
    story.handOver("iad");
    story.pass(100);
    assertThat(spoilt).hasSize(1);
    story.ask(asker, Call.redeem(ACCOUNT, story.ownId(), 1)).gets("yes", 500);
  }

  @Test
  void aHandOverDoesNotStartACallersWaitAgain() {
    for (int nth : List.of(0, 1, 2)) {
      var story = new Story(3, "iad", "ord");
      story.isolate("iad");
      story.pass(100);
      Story.Asked asked =
          story.ask(story.follower("ord", nth), Call.purchase(ACCOUNT, story.ownId(), 1));
      story.pass(100);
      story.handOver("ord");
      asked.gets("unavailable", 200);
    }
  }

  @Test
  void aCutThatBeginsAtAHandOverIsNoticedAsSoonAsAnyOther() {
    var story = new Story(3, "iad", "syd");
    NodeRef asker = story.follower("syd", 1);
    story.handOver("syd");
    story.isolate("syd");
    story.pass(100);
    story.ask(asker, Call.redeem(ACCOUNT, story.ownId(), 1)).gets("unavailable", 200);
  }

  @Test
  void aRetryThatWaitsBesideItsTwinThroughAHandOverIsReplayed() {
    var story = new Story(3, "iad", "syd");
    story.buy("iad", story.ownId(), 5).answer();
    NodeRef asker = story.follower("syd", 1);
    story.ask(asker, Call.redeem(ACCOUNT, "job", 5));
    story.pass(20);
    Story.Asked retry = story.ask(asker, Call.redeem(ACCOUNT, "job", 5));
    story.pass(20);
    story.handOver("syd");
    retry.gets("yes", 500);
  }

  @Test
  void twinsThatMeetAHandOverAreAllToldYesAndOnlyOneOfThemFirst() {
    var story = new Story(3, "iad", "syd");
    story.buy("iad", story.ownId(), 1000).answer();
    List<NodeRef> askers = List.of(story.follower("iad", 1), story.follower("iad", 2));
    story.world.schedule(50_000_000, () -> story.handOver("iad"));
    List<Story.Asked> asked =
        story.everyMilli(
            100, i -> story.ask(askers.get(i % 2), Call.redeem(ACCOUNT, "job-" + i / 4, 1)));
    asked.forEach(call -> call.gets("yes", 50));
    assertThat(asked).filteredOn(call -> !call.replayed()).hasSize(25);
  }

  @Test
  void aHandOverLosesNothingThatIsOnItsWayFromAnotherSite() {
    for (String site : List.of("gru", "sin")) {
      var story = new Story(3, "gru", "sin");
      NodeRef asker = story.follower("sin", 1);
      story.world.schedule(400_000_000, () -> story.handOver(site));
      List<Story.Asked> asked =
          story.everyMilli(
              800, i -> story.ask(asker, Call.redeem("account-" + i, story.ownId(), 1)));
      asked.forEach(call -> call.gets("insufficient", 500));
    }
  }
}
