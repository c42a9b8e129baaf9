package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that stay on time while connections stall, links break, and leaders are busy. */
class TroubledLinksTest {
  @Test
  void aLinkIsBackToItsUsualPacketsSoonAfterACutHeals() {
    var story = new Story(3, "iad", "fra");
    Wires.Fault cut = story.isolate("fra");
    story.pass(2_000);
    cut.heal();
    story.pass(900);
    var packets = List.of(countPacketsFrom(0, story), countPacketsFrom(1, story));

    story.pass(1_000);

    assertThat(packets).allMatch(count -> count.get() <= 70);
    story.pass(600); // By then its heartbeats have slowed down again.
    packets.forEach(count -> count.set(0));
    story.pass(1_000);
    assertThat(packets).allMatch(count -> count.get() <= 37);
  }

  @Test
  void copiesOfIdsCallsAndAnswersShareTheirDatagrams() {
    var story = new Story(3, "iad", "fra");
    story.buy("iad", story.ownId(), 1_000_000).gets("yes", 500);
    story.world.wires().filter((_, _, channel, _) -> channel == Channel.SITES);
    story.pass(500);
    var datagrams = countCopiesFrom(1, story);

    List<String> ways = List.of("iad", "fra");
    var asked =
        story.everyMilli(
            1_000,
            i ->
                story.redeem(
                    ways.get(i / 5 % 2),
                    i % 5 == 0 ? story.mintedId(ways.get(1 - i / 5 % 2)) : story.ownId(),
                    1));

    assertThat(datagrams).hasValueLessThan(120);
    asked.forEach(call -> call.gets("yes", 500));
  }

  @Test
  void datagramsCarryWhatAStalledConnectionHoldsBack() {
    var story = new Story(3, "iad", "syd");
    stallEveryConnection(story);
    story.pass(1000);
    story.redeem("syd", story.ownId(), 1).gets("insufficient", 250);
    story.buy("syd", story.mintedId("iad"), 1).gets("yes", 250);
  }

  @Test
  void aHealedLinkIsUsedBeforeItsConnectionIsBack() {
    var story = new Story(3, "iad", "syd");
    Wires.Fault cut = story.isolate("syd");
    story.pass(2000);
    stallEveryConnection(story);
    cut.heal();
    story.pass(250);
    story.buy("syd", story.mintedId("iad"), 1).gets("yes", 250);
  }

  @Test
  void aForwardedCallThatABriefCutHoldsUpIsAnsweredIn500Millis() {
    var story = new Story(3, "gru", "sin");
    story.losePackets("sin", 80);
    story.buy("sin", story.mintedId("gru"), 1).gets("unavailable", 500);
  }

  @Test
  void oneThatIsMadeOnceTheLinkIsBackKeepsItsTimeForForwarding() {
    var story = new Story(3, "gru", "sin");
    story.losePackets("sin", 80);
    story.pass(700);
    story.redeem("gru", story.mintedId("sin"), 1).gets("insufficient", 500 + 338);
  }

  @Test
  void aCutTooBriefToLeaveAGapIsNoticedByWhatItLost() {
    var story = new Story(3, "gru", "jnb");
    story.losePackets("jnb", 15);
    story.redeem("jnb", story.ownId(), 1).gets("unavailable", 500);
  }

  @Test
  void aCallThatAHealHoldsUpIsAnsweredIn500MillisThoughBothLeadersAreNew() {
    var story = new Story(3, "gru", "sin");
    Wires.Fault cut = story.isolate("sin");
    story.pass(2000);
    story.handOver("gru");
    story.handOver("sin");
    story.pass(1500);
    cut.heal();
    story.pass(300);
    story.redeem("gru", story.mintedId("sin"), 1).gets("unavailable", 500);
  }

  @Test
  void aSlowLinkDoesNotHideACutOnceItHasBeenGoneRound() {
    var story = new Story(1, "iad", "nrt", "pnq");
    story.delayOneWay("nrt", "pnq", 580);
    story.delayOneWay("pnq", "nrt", 580);
    story.pass(2000);
    story.isolate("nrt");
    story.pass(86);
    assertThat(story.everyMilli(800, _ -> story.redeem("iad", story.ownId(), 1)))
        .map(Story.Asked::tookMillis)
        .allMatch(took -> took <= 200);
  }

  @Test
  void aOneWayCutThatClosesInItsFirstSecondGetsNoSecondMore() {
    var story = new Story(1, "fra", "nrt");
    story.cutOneWay("nrt", "fra");
    story.pass(400);
    story.cutOneWay("fra", "nrt");
    story.pass(700);
    story.redeem("nrt", story.ownId(), 1).gets("cut_off", 200);
  }

  /**
   * It reads its sockets in any order: here first its successor's news, and then the connection.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 100, 200, 300, 400})
  void aCutStandsWhenAFormerLeaderWakesWithPacketsFromBeforeIt(long phaseMillis) {
    var story = new Story(3, "iad", "sin");
    story.pass(phaseMillis);
    NodeRef old = story.leader("sin");
    story.passTheLead(old);
    var sleeper = new NodeId(old.site(), old.node());
    story.world.wires().filter((_, to, channel, _) -> channel.isDatagram() && to.equals(sleeper));
    story.pass(130);
    story.cluster.setPaused(old, true);
    story.pass(300);
    story.isolate("sin");
    story.pass(2_000);
    story.cluster.setPaused(old, false);

    story
        .everyMilli(1_000, _ -> story.redeem("sin", story.ownId(), 1))
        .forEach(call -> call.gets("cut_off", 200));
  }

  @Test
  void aCutStandsWhenANodeThatHasJustRestartedIsHandedTheLead() {
    var story = new Story(2, "ord", "dxb");
    story.isolate("dxb");
    story.pass(2000);
    NodeRef next = story.follower("ord", 1);
    story.cutPower(next);
    story.cluster.restart(next, Fault.Disk.INTACT, 0);
    story.pass(200);
    story.handOver("ord");
    story.pass(100);
    story.ask(next, Call.redeem(Story.ACCOUNT, story.ownId(), 1)).gets("cut_off", 200);
  }

  @Test
  void aCallForASilentSiteIsNotKeptToTheLastMomentByAHandOver() {
    for (int afterMillis = 100; afterMillis < 150; afterMillis += 3) {
      var story = new Story(3, "sin", "dub");
      story.isolate("sin");
      story.pass(300 + afterMillis % 10);
      Story.Asked asked = story.redeem("dub", story.mintedId("sin"), 1);
      story.pass(afterMillis);
      story.handOver("dub");
      asked.gets("unavailable", 180);
    }
  }

  @Test
  void aBusyLeaderAtEitherEndIsNotTakenForABriefCut() {
    for (String busy : List.of("gru", "sin")) {
      var story = new Story(3, "gru", "sin");
      story.overwork(story.leader(busy), 70);
      story.pass(200);
      story.redeem("gru", story.mintedId("sin"), 1).gets("insufficient", 500 + 338);
    }
  }

  @Test
  void aShortGapBetweenABusyLeadersPausesDoesNotTurnAFarCallAway() {
    var story = new Story(3, "gru", "sin");
    story.overwork(story.leader("sin"), 40);
    story.pass(200);
    story.stall(40);
    story.pass(200);
    story.redeem("gru", story.mintedId("sin"), 1).gets("insufficient", 500 + 338);
  }

  @Test
  void aBusyLeaderDrawsOnlyAFewMorePackets() {
    var story = new Story(1, "gru", "sin");
    var packets = List.of(countPacketsFrom(0, story), countPacketsFrom(1, story));
    story.pass(10_000);
    List<Integer> calm = packets.stream().map(count -> count.getAndSet(0)).toList();
    for (int second = 0; second < 10; second++) {
      story.overwork(story.leader("sin"), 100);
      story.pass(1000);
    }
    // What the busy leader fails to send does not make up for more from the other.
    assertThat(IntStream.of(0, 1).map(i -> Math.max(0, packets.get(i).get() - calm.get(i))).sum())
        .isLessThanOrEqualTo(50);
  }

  @Test
  void aBriefCutDoesNotTakeAwayTheTimeThatAddedDelayGives() {
    var story = new Story(3, "jnb", "gru");
    story.delayOneWay("gru", "jnb", 100);
    story.delayOneWay("jnb", "gru", 100);
    story.pass(2000);
    story.losePackets("gru", 80);
    story.pass(500);
    story.redeem("gru", story.ownId(), 1).gets("insufficient", 700);
  }

  @Test
  void aBriefCutDoesNotTakeAwayTheTimeThatDelayOnAnotherSitesLinkGives() {
    var story = new Story(1, "jnb", "gru", "syd");
    story.buy("syd", story.mintedId("syd"), 1000).answer();
    story.delayOneWay("jnb", "syd", 150);
    story.delayOneWay("syd", "jnb", 150);
    story.pass(5000);
    story.losePackets("gru", 80);
    story.pass(300);
    story.redeem("gru", story.ownId(), 1000).gets("yes", 500 + 300);
  }

  @Test
  void packetsThatBriefCutsHaveHeldDoNotPassForAddedDelay() {
    var story = new Story(1, "jnb", "gru");
    List<Story.Asked> asked = new ArrayList<>();
    for (int millis = 0; millis < 3000; millis += 10) {
      if (millis % 150 == 0) {
        story.world.schedule(70_000_000, story.isolate("gru")::heal);
      }
      asked.add(story.redeem("gru", story.ownId(), 1));
      story.pass(10);
    }
    assertThat(asked).map(Story.Asked::tookMillis).allMatch(took -> took <= 500);
  }

  @Test
  void aRequestThatWaitsWhileAFarCutIsDeclaredIsRefusedInTime() {
    var story = new Story(3, "gru", "sin");
    story.cutOneWay("sin", "gru");
    story.pass(1000);
    story.redeem("sin", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void aDetourThatSlowsOnBothLegsJustAsItIsNeededIsNoCut() {
    for (int afterMillis = 0; afterMillis <= 300; afterMillis += 20) {
      for (int phaseMillis = 0; phaseMillis < 50; phaseMillis += 10) {
        var story = new Story(1, "dxb", "dub", "nrt");
        story.pass(phaseMillis);
        story.cutOneWay("dxb", "dub");
        story.cutOneWay("dub", "dxb");
        story.pass(afterMillis);
        story.world.wires().degrade((a, b) -> (a.site() == 2) != (b.site() == 2), 590_000_000, 0);
        story.stallConnections("nrt", "dxb");
        for (int millis = 0; millis < 4000; millis += 5) {
          story.pass(5);
          assertThat(story.ledger("dxb").view().cut())
              .as("slowed after %d ms, and %d ms on", afterMillis, millis)
              .isZero();
        }
      }
    }
  }

  @Test
  void aSiteThatRestartsBehindASlowLinkIsNotCutAtEitherEnd() {
    for (int downMillis = 300; downMillis <= 600; downMillis += 50) {
      var story = new Story(1, "iad", "dxb");
      story.delayOneWay("iad", "dxb", 550);
      story.delayOneWay("dxb", "iad", 550);
      story.pass(5000);
      NodeRef only = story.leader("dxb");
      story.cutPower(only);
      story.pass(downMillis);
      story.cluster.restart(only, Fault.Disk.INTACT, 0);
      story.cluster.node(only).confirmNodes();
      story.world.runUntil(() -> story.cluster.leader(1).isPresent(), Duration.ofSeconds(1));
      for (int millis = 0; millis < 3000; millis += 5) {
        story.pass(5);
        assertThat(story.ledger("dxb").view().cut()).as("at dxb, %d ms on", millis).isZero();
        // A site that was down for about as long as makes a cut really was cut off.
        if (downMillis <= 500) {
          assertThat(story.ledger("iad").view().cut()).as("at iad, %d ms on", millis).isZero();
        }
      }
    }
  }

  @Test
  void aBriefSilenceAndAStepBothWaysDoNotAddUpToACutOfTheWayOut() {
    var story = new Story(1, "sjc", "fra");
    story.losePackets("fra", 350);
    story.pass(300);
    story.delayOneWay("sjc", "fra", 470);
    story.delayOneWay("fra", "sjc", 470);
    for (int millis = 0; millis < 3000; millis += 5) {
      story.pass(5);
      assertThat(story.ledger("fra").view().cut()).as("%d ms on", millis).isZero();
    }
  }

  @Test
  void aStepAndALeadersDeathDoNotAddUpToACut() {
    for (int afterMillis = 0; afterMillis <= 300; afterMillis += 15) {
      var story = new Story(3, "dub", "gru");
      NodeRef survivor = story.follower("gru", 1);
      story.pass(afterMillis % 100);
      story.cutPower(story.leader("gru"));
      story.pass(afterMillis);
      story.delayOneWay("dub", "gru", 590);
      story.delayOneWay("gru", "dub", 590);
      Call call = Call.redeem(Story.ACCOUNT, "job", 1);
      List<Story.Asked> asked = new ArrayList<>();
      for (int millis = 0; millis < 2500; millis += 20) {
        asked.add(story.ask(survivor, call));
        asked.add(story.redeem("dub", story.ownId(), 1));
        story.pass(20);
      }
      assertThat(asked)
          .as("after %d ms", afterMillis)
          .map(Story.Asked::answer)
          .doesNotContain("cut_off");
    }
  }

  @Test
  void aCutIsNotTakenToLastWhileAStepHoldsUpAThirdSitesNewsOfItsEnd() {
    var story = new Story(1, "jnb", "nrt", "iad");
    Wires.Fault cut = story.isolate("iad");
    story.cutOneWay("iad", "nrt");
    story.cutOneWay("nrt", "iad");
    story.pass(2000);
    cut.heal();
    story.pass(90);
    story.delayOneWay("jnb", "nrt", 590);
    story.pass(220 + 248 + 200 - 90);
    assertThat(story.ledger("nrt").view().cut()).isZero();
  }

  @Test
  void aCutIsNotTakenToLastWhileAStepHoldsUpWhatALeaderHeardJustBeforeItDied() {
    for (int phaseMillis = 0; phaseMillis < 200; phaseMillis += 10) {
      var story = new Story(3, "fra", "dub");
      Wires.Fault cut = story.isolate("dub");
      story.pass(2000 + phaseMillis);
      NodeRef survivor = story.follower("dub", 1);
      cut.heal();
      story.pass(21); // So a beacon has left each site.
      story.cutPower(story.leader("dub"));
      story.pass(30);
      story.delayOneWay("fra", "dub", 590);
      story.delayOneWay("dub", "fra", 590);
      story.pass(27 + 200 - 51);
      Call call = Call.redeem(Story.ACCOUNT, "job", 1);
      assertThat(
              story.everyMilli(
                  1000, i -> story.ask(i % 2 == 0 ? survivor : story.leader("fra"), call)))
          .as("in phase %d", phaseMillis)
          .map(Story.Asked::answer)
          .doesNotContain("cut_off");
    }
  }

  @Test
  void aClusterWhoseDatagramsHaveNeverPassedIsNotReadyUntilTheyDo() {
    var firewall = new ArrayList<Wires.Fault>();
    var story = new Story(world -> firewall.add(world.wires().blockUdp()), 3, "iad", "syd");
    story.pass(20_000);
    List<NodeRef> nodes = List.of(story.leader("iad"), story.follower("syd", 1));
    assertThat(nodes).noneMatch(story::isReady);
    assertThat(story.alarms("iad")).singleElement().asString().startsWith("UDP does not get");
    firewall.getFirst().heal();
    story.pass(500);
    assertThat(nodes).allMatch(story::isReady);
  }

  @Test
  void oneSitesFirewallKeepsOnlyThatSiteUnready() {
    var story =
        new Story(
            world ->
                world
                    .wires()
                    .filter(
                        (from, to, channel, _) ->
                            channel.isDatagram() && (from.site() == 2 || to.site() == 2)),
            3,
            "iad",
            "fra",
            "syd");
    story.pass(20_000);
    List<String> ready =
        Stream.of("iad", "fra", "syd").filter(site -> story.isReady(story.leader(site))).toList();
    assertThat(ready).hasSize(2);
  }

  @Test
  void oneThatLosesThemLaterStaysReadyThroughARestart() {
    var story = new Story(1, "iad", "syd");
    NodeRef only = story.leader("syd");
    story.blockUdp();
    story.pass(5000);
    story.cutPower(only);
    story.cluster.restart(only, Fault.Disk.INTACT, 0);
    story.pass(1000);
    assertThat(story.isReady(only)).isTrue();
  }

  @Test
  void aRetryGetsAllOfItsTimeIfItsLastRefusalCameJustTooLate() {
    var story = new Story(3, "iad", "fra", "sin");
    story.isolate("iad");
    story.pass(2000);
    Call call = Call.redeem(Story.ACCOUNT, story.mintedId("sin"), 1);
    story.ask(story.follower("fra", 1), call).gets("unavailable", 200);
    story.pass(500);
    story.ask(story.follower("fra", 1), call).gets("cut_off", 200);
  }

  @Test
  void aOneWayCutThatClosesIsNotDoubtedWhileAnotherSiteIsSurelyCutOff() {
    var story = new Story(1, "iad", "syd", "fra");
    story.isolate("fra");
    story.cutOneWay("syd", "iad");
    story.pass(2000);
    story.cutOneWay("iad", "syd");
    story.pass(400);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void otherwiseItIsDoubtedForNoLongerThanAStepInDelay() {
    var story = new Story(1, "iad", "ord");
    story.cutOneWay("ord", "iad");
    story.pass(500);
    story.cutOneWay("iad", "ord");
    story.pass(600);
    story.redeem("ord", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void readsStayCompleteWhenAQuietFarLinkGetsABurstOfIds() {
    var story = new Story(1, "gru", "sin");
    story.buy("sin", story.mintedId("sin"), 1_000_000).answer();
    story.pass(10_000);
    List<Story.Asked> reads = new ArrayList<>();
    for (int tenth = 0; tenth < 20; tenth++) {
      for (int millis = 0; millis < 100; millis++) {
        IntStream.range(0, 30).forEach(_ -> story.redeem("sin", story.ownId(), 1));
        story.pass(1);
      }
      reads.add(story.ask(story.leader("gru"), Call.balance(Story.ACCOUNT)));
    }
    assertThat(reads).allMatch(Story.Asked::complete);
  }

  private static void stallEveryConnection(Story story) {
    story
        .world
        .wires()
        .filter((from, to, channel, _) -> from.site() != to.site() && channel == Channel.SITES);
  }

  private static AtomicInteger countPacketsFrom(int site, Story story) {
    var packets = new AtomicInteger();
    story
        .world
        .wires()
        .filter(
            (from, to, _, _) ->
                from.site() == site && to.site() != site && packets.incrementAndGet() < 0);
    return packets;
  }

  private static AtomicInteger countCopiesFrom(int site, Story story) {
    var copies = new AtomicInteger();
    story
        .world
        .wires()
        .filter(
            (from, _, channel, _) ->
                from.site() == site && channel == Channel.EXPRESS && copies.incrementAndGet() < 0);
    return copies;
  }
}
