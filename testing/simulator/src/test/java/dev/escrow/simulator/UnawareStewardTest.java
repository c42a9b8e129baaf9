package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A site that is cut off from the steward acknowledges minted purchases without it. The steward
 * must not say "insufficient" for want of them, however late it notices the cut.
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
  void aStewardThatStillReadsPacketsFromBeforeTheCutRefusesNoBoughtUnits(
      boolean sellersLeaderDies) {
    slowTheWayToTheSteward();
    story.cutOneWay("iad", "fra");
    story.cutOneWay("iad", "sin");
    if (sellersLeaderDies) {
      story.cutPower(story.leader("sin"));
      story.pass(600);
    }

    assertNoRefusalOfABoughtUnit();
  }

  /** Only a seller's first sale to an account is sent at once in a cut. */
  @Test
  void noBoughtUnitsAreRefusedThoughTheSellerHasSoldToThatAccountBefore() {
    story.buy("sin", story.mintedId("sin"), 10).gets("yes", 1000);
    slowTheWayToTheSteward();
    story.cutOneWay("iad", "fra");
    story.cutOneWay("iad", "sin");

    assertNoRefusalOfABoughtUnit(
        () -> Call.purchase(Story.ACCOUNT, story.mintedId("sin"), 1_000).awaitingDecision());
  }

  @ParameterizedTest
  @CsvSource({"3500, false", "3500, true", "90, true"})
  void aStewardThatWakesFromASuspensionRefusesNoBoughtUnits(long eachMillis, boolean inACut) {
    assertThat(answersAfterSuspensions(eachMillis, inACut, /* wallClockStops= */ false))
        .doesNotContain("insufficient");
  }

  @Test
  void aStewardThatWakesWithStoppedWallClocksRefusesNoBoughtUnits() {
    assertThat(answersAfterSuspensions(3500, /* inACut= */ true, /* wallClockStops= */ true))
        .doesNotContain("insufficient");
  }

  /** The steward's machines sleep, with their monotonic clocks, until another site has sold. */
  private List<String> answersAfterSuspensions(
      long eachMillis, boolean inACut, boolean wallClockStops) {
    story.buy("iad", story.ownId(), 10).answer();
    story.pass(2_000);
    NodeRef leader = story.leader("iad");
    Wires.Fault cut = story.isolate("iad");
    Call purchase = Call.purchase(Story.ACCOUNT, story.mintedId("sin"), 1_000).awaitingDecision();
    Asked sale = story.ask(story.leader("sin"), purchase, Duration.ofSeconds(10));
    var machines = story.cluster.site(0).stream().map(SimulatedNode::machine).toList();
    while (!sale.isAnswered()) {
      story.pass(3);
      machines.forEach(Machine::pause);
      story.pass(eachMillis);
      for (Machine machine : machines) {
        machine.stepClock(wallClockStops ? -eachMillis : 0);
        machine.resumeUnaware(eachMillis * 1_000_000);
      }
    }
    if (!sale.answer().equals("yes")) {
      throw new IllegalStateException("the purchase was told " + sale.answer());
    }
    if (!inACut) {
      cut.heal();
    }

    List<Asked> later = new ArrayList<>();
    for (int millis = 0; millis < 2_500; millis += 20) {
      later.add(story.ask(leader, Call.redeem(Story.ACCOUNT, story.mintedId("iad"), 500)));
      story.pass(20);
    }
    return later.stream().map(Asked::answer).limit(inACut ? later.size() : 2).toList();
  }

  @Test
  void noBoughtUnitsAreRefusedThoughTheSellerPausesAsTheCutBegins() {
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
  void noBoughtUnitsAreRefusedThoughTheSellerPausesOnASlowDetour() {
    cutTheStewardOffOnASlowDetour();
    List<NodeRef> sellers =
        List.of(story.leader("sin"), story.follower("sin", 1), story.follower("sin", 2));
    sellers.forEach(node -> story.cluster.setPaused(node, true));
    story.pass(650);
    sellers.forEach(node -> story.cluster.setPaused(node, false));

    assertNoRefusalOfABoughtUnit();
  }

  @Test
  void noBoughtUnitsAreRefusedThoughTheSellersLeaderDiesOnASlowDetour() {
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
  void noBoughtUnitsAreRefusedThoughTheDelayIsStillGrowing() {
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
  void aSlowRouteWithNoCutDelaysARefusalOnlyByItsOwnDelay() {
    slowTheWayToTheSteward();

    Call call = Call.redeem(Story.ACCOUNT, story.mintedId("iad"), 500).awaitingDecision();
    story.ask(story.leader("iad"), call, Duration.ofSeconds(4)).gets("insufficient", 2_000 + 500);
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
    String id = story.mintedId("sin");
    assertNoRefusalOfABoughtUnit(() -> Call.purchase(Story.ACCOUNT, id, 1_000));
  }

  private void assertNoRefusalOfABoughtUnit(Supplier<Call> nextPurchase) {
    List<Asked> purchases = new ArrayList<>();
    List<Asked> later = new ArrayList<>();
    for (int millis = 0; millis < 6_000; millis += 20) {
      purchases.add(story.ask(story.leader("sin"), nextPurchase.get()));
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
