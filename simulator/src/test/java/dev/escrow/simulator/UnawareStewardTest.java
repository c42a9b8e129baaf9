package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A site that is cut off from the steward acknowledges minted purchases without it. By then the
 * steward must have stopped saying "insufficient", however late it notices the cut.
 */
class UnawareStewardTest {
  private final Story story = new Story(3, "iad", "fra", "sin");

  @ParameterizedTest
  @ValueSource(longs = {60, 150})
  void aStewardWhoseLeaderPausesAgainAndAgainRefusesNoUnitsThatWereBought(long pauseMillis) {
    story.buy("iad", story.ownId(), 10).answer();
    story.pass(2_000);
    story.isolate("iad");
    NodeRef leader = story.leader("iad");
    for (long millis = 0; millis < 2_500; millis += pauseMillis + 3) {
      story.world.schedule(millis * 1_000_000, () -> story.cluster.setPaused(leader, true));
      story.world.schedule(
          (millis + pauseMillis) * 1_000_000, () -> story.cluster.setPaused(leader, false));
    }

    assertNoRefusalOfABoughtUnit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatStillReadsPacketsFromBeforeTheCut(boolean sellersLeaderDies) {
    slowTheWayToTheSteward();
    story.cutOneWay("iad", "fra");
    story.cutOneWay("iad", "sin");
    if (sellersLeaderDies) {
      story.cutPower(story.leader("sin"));
      story.pass(600);
    }

    assertNoRefusalOfABoughtUnit();
  }

  @Test
  void norIfTheSellerPausesAsTheCutBegins() {
    slowTheWayToTheSteward();
    story.cutOneWay("iad", "fra");
    story.cutOneWay("iad", "sin");
    NodeRef leader = story.leader("sin");
    List<NodeRef> sellers = List.of(leader, story.follower("sin", 1), story.follower("sin", 2));
    sellers.forEach(node -> story.cluster.setPaused(node, true));
    story.pass(650);
    sellers.forEach(node -> story.cluster.setPaused(node, false));

    assertNoRefusalOfABoughtUnit();
  }

  @Test
  void norIfItPausesOnASlowDetour() {
    cutTheStewardOffOnASlowDetour();
    List<NodeRef> sellers =
        List.of(story.leader("sin"), story.follower("sin", 1), story.follower("sin", 2));
    sellers.forEach(node -> story.cluster.setPaused(node, true));
    story.pass(650);
    sellers.forEach(node -> story.cluster.setPaused(node, false));

    assertNoRefusalOfABoughtUnit();
  }

  @Test
  void norIfItsLeaderDiesOnASlowDetour() {
    cutTheStewardOffOnASlowDetour();
    story.cutPower(story.leader("sin"));
    story.pass(600);

    assertNoRefusalOfABoughtUnit();
  }

  private void cutTheStewardOffOnASlowDetour() {
    story.cutOneWay("iad", "sin");
    story.cutOneWay("sin", "iad");
    story.pass(3_000);
    slowTheWayToTheSteward();
    story.cutOneWay("iad", "fra");
  }

  @Test
  void norIfTheDelayIsStillGrowing() {
    story.buy("iad", story.ownId(), 10).answer();
    story.pass(2_000);
    for (int step = 0; step < 200; step++) {
      story.delayOneWay("fra", "iad", 12);
      story.delayOneWay("sin", "iad", 12);
      story.pass(10);
    }
    story.cutOneWay("iad", "fra");
    story.cutOneWay("iad", "sin");

    assertNoRefusalOfABoughtUnit();
  }

  @Test
  void aSlowRouteWithNoCutLeavesRefusalsPrompt() {
    slowTheWayToTheSteward();

    story.redeem("iad", story.mintedId("iad"), 500).gets("insufficient", 50);
  }

  private void slowTheWayToTheSteward() {
    story.buy("iad", story.ownId(), 10).answer();
    for (int step = 0; step < 40; step++) {
      story.delayOneWay("fra", "iad", 50);
      story.delayOneWay("sin", "iad", 50);
      story.pass(300);
    }
    story.pass(10_000);
  }

  private void assertNoRefusalOfABoughtUnit() {
    List<Asked> purchases = new ArrayList<>();
    List<Asked> later = new ArrayList<>();
    String id = story.mintedId("sin");
    for (int millis = 0; millis < 6_000; millis += 20) {
      purchases.add(story.buy("sin", id, 1_000));
      story.pass(20);
      if (purchases.stream().anyMatch(call -> call.isAnswered() && call.answer().equals("yes"))) {
        later.add(story.redeem("iad", story.mintedId("iad"), 500));
      }
    }

    if (later.stream().map(Asked::answer).noneMatch("cut_off"::equals)) {
      throw new IllegalStateException("the purchase or the refusal never came");
    }
    assertThat(later.stream().map(Asked::answer)).doesNotContain("insufficient");
  }
}
