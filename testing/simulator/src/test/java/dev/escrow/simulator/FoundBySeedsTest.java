package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.Network.Channel;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import dev.escrow.world.Wires;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bugs that random seeds found. A seed holds for one commit only, so each is retold here. */
class FoundBySeedsTest {
  @Test
  void aLinkWhoseOnlyWayRoundIsVeryLongIsNotTakenForACut() {
    // Beacons take longest when each just misses the next at every stop, so try several timings.
    for (long slowerMillis = 0; slowerMillis <= 40; slowerMillis += 5) {
      for (int phaseMillis = 0; phaseMillis < 50; phaseMillis += 10) {
        var story = new Story(1, "dxb", "jnb", "gru");
        story
            .world
            .wires()
            .degrade((a, b) -> a.site() + b.site() == 3, slowerMillis * 1_000_000, 0);
        story.pass(1000 + phaseMillis);
        story.cutOneWay("jnb", "dxb");
        story.cutOneWay("dxb", "jnb");
        for (int millis = 0; millis < 1500; millis += 2) {
          story.pass(2);
          assertThat(story.ledger("dxb").view().cut()).as("%d ms slower", slowerMillis).isZero();
        }
      }
    }
  }

  @Test
  void aFarSiteCanCallAnIdReusedWhilePartitioned() {
    var story = new Story(3, "iad", "syd", "ord");
    story.buy("iad", story.ownId(), 2).answer();
    story.isolate("ord");
    story.pass(2000);
    String id = story.ownId();
    story.redeem("iad", id, 1).gets("yes", 200);

    story.redeem("syd", id, 5).gets("unavailable", 200);
    story.pass(100);
    story.redeem("syd", id, 5).gets("id_reused", 200);
  }

  @Test
  void aLinkThatIsNeverIdleStillResendsWhatItLost() {
    var story = new Story(3, "iad", "fra");
    story.losePackets("fra", 15);
    Story.Asked lost = story.redeem("fra", story.ownId(), 1);
    for (int i = 0; i < 500; i++) {
      story.pass(2);
      story.redeem("fra", story.ownId(), 1);
    }
    lost.gets("insufficient", 500);
  }

  @Test
  void anIdPaidFromAPurchaseThatTheStewardHasNotHeardOfIsNotThenRefused() {
    var story = new Story(3, "iad", "syd");
    story.buy("syd", story.mintedId("syd"), 5);
    assertThat(story.redeem("syd", "job", 5).answer()).isEqualTo("yes");
    story.redeem("iad", "job", 5).gets("yes", 500);
  }

  @Test
  void aPurchaseMadeDuringARequestDoesNotKeepItWaiting() {
    for (int intoTheRequestMillis : List.of(120, 200)) {
      var story = new Story(3, "jnb", "syd");
      story.buy("syd", story.mintedId("syd"), 1000).answer();
      story.redeem("jnb", story.ownId(), 1000);
      Story.Asked loser = story.redeem("jnb", story.ownId(), 1000);
      story.pass(intoTheRequestMillis);
      story.buy("syd", story.mintedId("syd"), 1000);
      // The recall reaches the buyer after 136 ms, and takes along whatever has been bought by
      // then.
      loser.gets(intoTheRequestMillis < 136 ? "yes" : "insufficient", 300);
    }
  }

  @Test
  void aLeaderThatLosesItsMajorityLetsTheOtherSitesKnow() {
    var story = new Story(3, "iad", "syd");
    List.of(story.follower("iad", 1), story.follower("iad", 2)).forEach(story::cutPower);
    story.pass(100);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void aMinorityDoesNotPassItsSiteOffAsHoldingAnElection() {
    var story = new Story(3, "iad", "syd");
    List.of(story.leader("iad"), story.follower("iad", 1)).forEach(story::cutPower);
    story.pass(1000);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void aMinorityThatLosesItsLeaderSoonFallsSilent() {
    var story = new Story(2, "iad", "ord");
    story.cutPower(story.leader("iad"));
    story.pass(280);
    assertThat(story.ledger("ord").view().up(0)).isFalse();
  }

  @Test
  void aNodeThatWakesDoesNotSpeakForThoseWhoHaveDiedMeanwhile() {
    var story = new Story(3, "iad", "syd");
    NodeRef sleeper = story.follower("iad", 1);
    NodeRef last = story.follower("iad", 2);
    story.cluster.setPaused(sleeper, true);
    story.cutPower(story.leader("iad"));
    story.pass(1000);
    story.cutPower(last);
    story.pass(1000);
    story.cluster.setPaused(sleeper, false);
    story.pass(300);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void anAnswerThatWasLongOnItsWayDoesNotBringLaterDeadlinesForward() {
    var story = new Story(3, "iad", "syd");
    NodeRef sleeper = story.follower("syd", 1);
    story.ask(sleeper, Call.redeem(ACCOUNT, story.ownId(), 1));
    story.pass(100);
    story.cluster.setPaused(sleeper, true);
    story.pass(3000);
    story.cluster.setPaused(sleeper, false);
    story.pass(100);
    story.ask(sleeper, Call.purchase(ACCOUNT, story.mintedId("syd"), 1)).gets("yes", 500);
  }

  @Test
  void aNodeThatIsPluggedBackInServesAtOnce() {
    for (int outMillis = 3000; outMillis < 3200; outMillis += 20) {
      var story = new Story(3, "iad", "fra");
      NodeRef stray = story.follower("iad", 1);
      story.cluster.setUnplugged(List.of(List.of(stray)));
      story.pass(outMillis);
      story.cluster.setUnplugged(List.of());
      story.ask(stray, Call.purchase(ACCOUNT, story.ownId(), 1)).gets("yes", 500);
    }
  }

  @Test
  void aRequestHeldUpByABriefCutIsAnsweredInTime() {
    var story = new Story(3, "gru", "jnb");
    story.losePackets("jnb", 80);
    story.redeem("jnb", story.ownId(), 1).gets("unavailable", 500);
  }

  @Test
  void aForwardedRequestThatIsRefusedTooLateHasItsRetryRefusedInTime() {
    var story = new Story(3, "iad", "sin", "syd");
    story.isolate("iad");
    story.pass(2000);
    String id = story.mintedId("syd");
    story.redeem("sin", id, 1).gets("unavailable", 200);
    story.pass(100);
    story.redeem("sin", id, 1).gets("cut_off", 200);
  }

  @Test
  void aRefusalIsKeptWhileSeveralRetriesGoElsewhere() {
    var story = new Story(3, "iad", "sin", "syd");
    story.isolate("syd");
    story.pass(2000);
    String id = story.ownId();
    story.redeem("sin", id, 1).gets("unavailable", 200);
    story.pass(20_000);
    story.redeem("sin", id, 1).gets("cut_off", 200);
  }

  @Test
  void aRetryFromAfarDoesNotUseUpTheRefusalThatWasKept() {
    var story = new Story(3, "iad", "gru", "syd");
    story.isolate("iad");
    story.pass(2000);
    String id = story.mintedId("syd");
    story.redeem("syd", id, 1).gets("unavailable", 200);
    story.pass(400);
    story.redeem("gru", id, 1).gets("unavailable", 200);
    story.pass(400);
    story.redeem("syd", id, 1).gets("cut_off", 200);
  }

  @Test
  void oldPacketsPassedOnByANodeThatWakesDoNotHideACut() {
    var story = new Story(3, "iad", "syd");
    NodeRef sleeper = story.leader("syd");
    story.cluster.setPaused(sleeper, true);
    story.pass(1000);
    story.isolate("iad");
    story.pass(400);
    Story.Asked asked = story.redeem("syd", story.ownId(), 1);
    story.pass(100);
    story.cluster.setPaused(sleeper, false);
    asked.gets("unavailable", 200);
  }

  @Test
  void beaconsThatWaitedOutAPauseDoNotHideACutFromAThirdSite() {
    var story = new Story(3, "iad", "ord", "sin");
    NodeRef sleeper = story.leader("sin");
    story.cluster.setPaused(sleeper, true);
    story.pass(1000);
    story.isolate("iad");
    story.pass(500);
    story.cluster.setPaused(sleeper, false);
    story.pass(500);
    assertThat(story.ledger("ord").view().cut()).isEqualTo(1);
  }

  @Test
  void aNewLeaderDoesNotRepeatACutThatHealedDuringItsElection() {
    var story = new Story(3, "iad", "syd");
    Wires.Fault cut = story.isolate("syd");
    story.pass(2000);
    NodeRef follower = story.follower("syd", 1);
    story.cutPower(story.leader("syd"));
    cut.heal();
    Story.Asked asked = story.ask(follower, Call.redeem(ACCOUNT, story.ownId(), 1));
    for (int i = 0; i < 100; i++) {
      assertThat(asked.answer()).isNotEqualTo("cut_off");
      asked = story.ask(follower, Call.redeem(ACCOUNT, story.ownId(), 1));
    }
  }

  @Test
  void aLinkThatHasStalledOnceIsNotTakenForCutWhenItStallsAgain() {
    var story = new Story(1, "iad", "syd");
    story.stall(250);
    story.pass(1000);
    story.stall(1500);
    story.pass(1000);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void aStallSoonAfterAHealIsNotPutDownToTheCut() {
    var story = new Story(1, "iad", "syd");
    Wires.Fault cut = story.isolate("syd");
    story.pass(2000);
    cut.heal();
    story.pass(700);
    story.stall(250);
    story.pass(1000);
    story.stall(1500);
    story.pass(1000);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void anOfferThatOvertakesItsAskStaysInThePool() {
    var story = new Story(3, "gru", "pnq", "dxb", "syd");
    story.buy("dxb", story.ownId(), 1_000_000).answer();
    story.pass(10_000);
    story.world.wires().degrade((from, to) -> from.site() == 1 && to.site() == 0, 20_000_000, 0);
    story.redeem("pnq", story.ownId(), 1_000_000).gets("yes", 500);
  }

  @Test
  void aSiteStopsSayingCutOffAsSoonAsItHearsTheOtherAgain() {
    var story = new Story(1, "iad", "syd");
    Wires.Fault cut = story.isolate("syd");
    story.pass(2000);
    story.losePackets("syd", 400);
    cut.heal();
    story.pass(350);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void anIdIsNotCalledReusedForAGrantThatNeverArrived() {
    var story = new Story(1, "iad", "syd", "fra");
    story.isolate("fra");
    story.pass(2000);
    story.buy("iad", story.ownId(), 3).answer();
    story.pass(1000);
    Story.Asked granted = story.redeem("syd", "job", 3);
    story.pass(50);
    story.isolate("syd");
    story.pass(100);
    assertThat(story.redeem("iad", "job", 1).answer()).isNotEqualTo("id_reused");
    assertThat(granted.answer()).isEqualTo("unavailable");
  }

  @Test
  void aWayRoundThatFailsBeforeItIsProvenIsNotACutAtOnce() {
    var story = new Story(1, "fra", "nrt", "iad");
    Wires.Fault cut = story.isolate("iad");
    story.pass(2000);
    story.world.wires().cut((from, to) -> from.site() == 0 && to.site() == 1);
    story.pass(350);
    cut.heal();
    story.pass(150);
    story.losePackets("fra", 2000);
    story.pass(500);
    story.redeem("fra", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void aRefusalMeantForTheOldLeaderIsNotGivenForACopyThatIsThenCharged() {
    var story = new Story(3, "iad", "syd");
    NodeRef follower = story.follower("syd", 1);
    Story.Asked asked = story.ask(follower, Call.redeem(ACCOUNT, story.mintedId("iad"), 1));
    story.pass(130);
    Wires.Fault lostBriefing =
        story
            .world
            .wires()
            .filter((from, to, channel, _) -> from.site() == to.site() && channel == Channel.SITES);
    story.world.schedule(10_000_000, lostBriefing::heal);
    story.handOver("syd");
    story.buy("iad", story.ownId(), 1).gets("yes", 250); // Its witness is 201 ms away and back.
    asked.gets("yes", 500);
  }

  @Test
  void aRefusalThatABriefedLeaderGivesIsNotThenCharged() {
    var story = new Story(3, "iad", "syd");
    NodeRef follower = story.follower("syd", 1);
    Story.Asked asked = story.ask(follower, Call.redeem(ACCOUNT, story.mintedId("iad"), 1));
    story.pass(330); // The barrier has been to syd and back, and the refusal is on its way.
    story.handOver("syd");
    story.buy("iad", story.ownId(), 1).gets("yes", 250); // Its witness is 201 ms away and back.
    asked.gets("insufficient", 500);
    story.pass(2000);
    story.redeem("iad", story.ownId(), 1).gets("yes", 500);
  }

  @Test
  void aStallOnTheWayRoundACutLinkIsNoCut() {
    var story = new Story(1, "iad", "syd", "fra");
    story.world.wires().cut((from, to) -> from.site() + to.site() == 1);
    story.pass(4000);
    story.stallConnections("fra", "syd");
    story.pass(1500);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void aNewLeaderThatHasHeardOnlyBeaconsIsNotCutOff() {
    var story = new Story(3, "iad", "syd");
    story.stallConnections("iad", "syd");
    story.cutPower(story.leader("syd"));
    story.pass(1500);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void aConnectionThatNeverRecoversIsACutInTheEnd() {
    var story = new Story(1, "iad", "syd");
    story.stallConnections("iad", "syd");
    story.pass(9000);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
    story.pass(2000);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void aCutSoonAfterABriefOneIsDeclaredInItsFirstSecond() {
    var story = new Story(3, "iad", "syd");
    story.stall(300);
    story.pass(700);
    story.isolate("syd");
    story.pass(1000);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void aOneWayCutIsDeclaredInItsFirstSecondThoughEitherEndChangesLeader() {
    for (String electing : List.of("iad", "syd")) {
      var story = new Story(3, "iad", "syd");
      NodeRef asker = story.follower("syd", 1);
      story.cutOneWay("syd", "iad");
      story.cutPower(story.leader(electing));
      story.pass(1000);
      story.ask(asker, Call.redeem(ACCOUNT, story.ownId(), 1)).gets("cut_off", 200);
    }
  }

  @Test
  void aLongStepInDelayIsNoCut() {
    var story = new Story(3, "jnb", "gru");
    story.delayOneWay("gru", "jnb", 600);
    for (int i = 0; i < 300; i++) {
      story.pass(10);
      assertThat(story.ledger("gru").view().cut() | story.ledger("jnb").view().cut()).isZero();
    }
  }

  @Test
  void whereUdpIsBlockedACutIsAnsweredPromptlyAndDeclaredAfterTenSeconds() {
    var story = new Story(3, "iad", "syd");
    story.blockUdp();
    story.pass(5000);
    story.isolate("syd");
    story.pass(1000);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
    story.pass(9200);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void whereUdpIsBlockedALinksFirstLongStallIsNoCut() {
    var story = new Story(1, "iad", "syd");
    story.blockUdp();
    story.pass(5000);
    story.stall(4000);
    story.pass(3500);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
    assertThat(story.alarms("syd")).singleElement().asString().startsWith("UDP does not get");
  }

  @Test
  void aSiteThatRestartsInACutDoesNotTakeItForBlockedUdp() {
    var story = new Story(1, "iad", "syd");
    NodeRef only = story.leader("syd");
    story.cutPower(only);
    story.isolate("syd");
    story.cluster.restart(only, Fault.Disk.INTACT, 0);
    story.cluster.node(only).confirmNodes();
    story.pass(2000);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
    assertThat(story.alarms("syd")).isEmpty();
  }

  @Test
  void whereUdpIsBlockedAStallIsNoCutEvenForANewLeader() {
    var story = new Story(3, "iad", "syd");
    story.blockUdp();
    story.pass(5000);
    story.cutPower(story.leader("syd"));
    story.pass(1000);
    story.losePackets("iad", 600);
    story.pass(550);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 500);
    story.pass(500);
    story.losePackets("iad", 1500);
    story.pass(1200);
    story.redeem("syd", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void aBriefSilenceSoonAfterBeaconsHaveFailedIsNoCut() {
    var story = new Story(1, "iad", "ord");
    story.blockUdp();
    story.pass(1000);
    story.losePackets("iad", 400);
    story.pass(200);
    story.redeem("ord", story.ownId(), 1).gets("unavailable", 200);
  }

  @Test
  void aStalledConnectionDoesNotTurnAwayCallersWhoDoNotNeedIt() {
    var story = new Story(3, "iad", "syd", "sin");
    story.buy("iad", story.mintedId("iad"), 1000).answer();
    story.stallConnections("sin", "syd");
    story.pass(200);
    Call job = Call.redeem(ACCOUNT, story.mintedId("iad"), 1);
    story.ask(story.follower("syd", 1), job).gets("yes", 300);
    // A purchase does need it, for its second witness's reply, which then goes by way of iad.
    story.ask(story.follower("syd", 1), Call.purchase(ACCOUNT, story.ownId(), 1)).gets("yes", 500);
  }

  @Test
  void aForwardedCallSitsOutAStepInDelay() {
    var story = new Story(3, "iad", "ord");
    story.delayOneWay("iad", "ord", 200);
    story.pass(180);
    story.buy("ord", story.ownId(), 1).gets("yes", 500);
  }

  @Test
  void aFrameThatWasLostManyTimesIsSentAgainWithinARoundTrip() {
    var story = new Story(1, "iad", "fra");
    int heartbeatBytes = 60;
    Wires.Fault loss =
        story
            .world
            .wires()
            .filter((from, _, _, bytes) -> from.site() == 1 && bytes.length > heartbeatBytes);
    story.redeem("fra", story.ownId(), 1);
    story.pass(2000);
    loss.heal();
    story.redeem("fra", story.ownId(), 1).gets("insufficient", 250);
  }

  @Test
  void aRequestThatOnlyAddedDelayHoldsUpIsLeftToWait() {
    var story = new Story(3, "jnb", "gru");
    story.delayOneWay("gru", "jnb", 90);
    story.delayOneWay("jnb", "gru", 90);
    story.pass(200);
    story.redeem("gru", story.ownId(), 1).gets("insufficient", 680);
  }

  @Test
  void packetsFromBeforeACutThatTurnUpInItDoNotEndIt() {
    // After 130 ms each site has missed the datagrams, and has used its connection.
    for (int beforeCutMillis : List.of(30, 130)) {
      var story = new Story(1, "iad", "syd");
      story.blockUdp();
      story.stall(2000);
      story.pass(beforeCutMillis);
      story.isolate("syd");
      story.pass(2100);
      story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
    }
  }

  @Test
  void aSiteThatWakesInACutIsNotMisledByThePacketsThatWaitedForIt() {
    var story = new Story(1, "iad", "syd");
    NodeRef sleeper = story.leader("syd");
    story.cluster.setPaused(sleeper, true);
    story.pass(2000);
    story.isolate("syd");
    story.pass(500);
    story.cluster.setPaused(sleeper, false);
    story.pass(1000);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  void aNewLeaderFindsTheWayRoundACutLinkWithinItsSecond() {
    var story = new Story(3, "jnb", "sjc", "syd");
    story.cutOneWay("jnb", "syd");
    story.cutOneWay("syd", "jnb");
    story.pass(3000);
    story.cutPower(story.leader("syd"));
    story.pass(1000);
    story.redeem("syd", story.ownId(), 1).gets("insufficient", 500 + 149);
  }

  @Test
  void aRacerThatRetriesFasterThanItsStewardAnswersStillHearsItsRefusal() {
    var story = new Story(1, "jnb", "syd", "nrt", "iad");
    story.isolate("iad");
    story.pass(2000);
    for (int millis = 0; millis < 1000; millis += 20) {
      story.world.schedule(millis * 1_000_000L, () -> story.redeem("nrt", story.ownId(), 1));
    }
    story.redeem("syd", "job", 1).gets("unavailable", 200);
    story.redeem("syd", "job", 1).answer();
    story.pass(100);
    story.redeem("syd", "job", 1).gets("cut_off", 200);
  }

  @Test
  void anElectionIsNotTakenForABriefCutEither() {
    var story = new Story(3, "jnb", "gru");
    story.delayOneWay("gru", "jnb", 90);
    story.delayOneWay("jnb", "gru", 90);
    story.pass(2000);
    story.cutPower(story.leader("jnb"));
    story.pass(1000);
    story.redeem("gru", story.ownId(), 1).gets("insufficient", 680);
  }

  @Test
  void aOneWayCutIsNotTakenToLastWhileAStepInDelayHoldsUpTheNewsOfItsEnd() {
    var story = new Story(1, "iad", "syd");
    Wires.Fault cut = story.cutOneWay("syd", "iad");
    story.pass(2000);
    cut.heal();
    story.pass(90);
    story.delayOneWay("iad", "syd", 570);
    story.pass(320);
    for (int i = 0; i < 50; i++) {
      story.pass(10);
      assertThat(story.ledger("syd").view().cut()).isZero();
    }
  }

  @Test
  void aLeaderThatWakesWithoutAMajorityDoesNotPassItsSiteOffAsBack() {
    var story = new Story(3, "iad", "syd");
    NodeRef sleeper = story.leader("iad");
    List<NodeRef> others = List.of(story.follower("iad", 1), story.follower("iad", 2));
    story.cluster.setPaused(sleeper, true);
    others.forEach(story::cutPower);
    story.pass(2000);
    story.cluster.setPaused(sleeper, false);
    story.pass(200);
    story.redeem("syd", story.ownId(), 1).gets("cut_off", 200);
  }
}
