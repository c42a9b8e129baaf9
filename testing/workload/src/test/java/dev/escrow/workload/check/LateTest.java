package dev.escrow.workload.check;

import static dev.escrow.api.Code.CUT_OFF;
import static dev.escrow.api.Code.OVERLOADED;
import static dev.escrow.api.Code.UNAVAILABLE;
import static dev.escrow.workload.Examples.EAST;
import static dev.escrow.workload.Examples.FAR;
import static dev.escrow.workload.Examples.WEST;
import static dev.escrow.workload.check.History.during;
import static dev.escrow.workload.check.History.isolate;

import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Dist;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Fault.Links;
import dev.escrow.workload.model.Fault.Nodes;
import dev.escrow.workload.model.Fault.Pick;
import dev.escrow.workload.model.Stream;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each history ends with one late attempt, just beyond what the earlier ones are allowed. */
class LateTest {
  private static final Fault LONG_CUT = Fault.once(10, 601, new Fault.Cut(Links.around(FAR)));

  private static List<Stream> busy(double rate) {
    return List.of(
        Stream.steady(
            0, Stream.Op.REDEEM, rate, 1000, Dist.constant(1), Stream.IdForm.UUID, List.of()));
  }

  @Test
  void aConnectedSiteHas500Ms() {
    var h = new History();
    h.redeem(1).at(EAST, 0).yes(500);
    h.redeem(1).at(EAST, 1000).yes(501);
    h.isLateOnlyLast();
  }

  @Test
  void unavailableIsNoAnswerWhileConnected() {
    var h = new History();
    h.redeem(1).at(EAST, 0).gets(UNAVAILABLE, 5);
    h.isLateOnlyLast();
  }

  @Test
  void overloadedIsNoAnswerEvenInACut() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(FAR, 10_100).gets(OVERLOADED, 5);
    h.isLateOnlyLast();
  }

  @Test
  void everySiteHas200MsWhileOneIsCutOff() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(EAST, 12_000).yes(200);
    h.redeem(1).at(EAST, 13_000).yes(201);
    h.isLateOnlyLast();
  }

  @Test
  void the200MsRunFromTheLastPacketAcrossTheCut() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(EAST, 9700).yes(600);
    h.redeem(1).at(EAST, 10_000).yes(301);
    h.isLateOnlyLast();
  }

  @Test
  void aOneWayCutTakesARoundTripToNotice() {
    var h = new History(during(new Fault.Cut(new Links(List.of(FAR), List.of(), true))));
    h.redeem(1).at(EAST, 9999).yes(401);
    h.redeem(1).at(EAST, 10_000).yes(401);
    h.isLateOnlyLast();
  }

  @Test
  void aCutDoesNotRescueAnAttemptThatWasAlreadyLate() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(EAST, 9400).yes(610);
    h.isLateOnlyLast();
  }

  @Test
  void aLoneSiteMaySayUnavailableOnlyInTheFirstSecond() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(FAR, 10_999).gets(UNAVAILABLE, 180);
    h.redeem(1).at(FAR, 11_000).gets(UNAVAILABLE, 180);
    h.isLateOnlyLast(Excuse.FIRST_SECOND_OF_CUT);
  }

  @Test
  void unavailableIsAnAnswerWhenTheDeciderIsOutOfReach() {
    var h = new History(isolate(FAR));
    h.redeemMinted(EAST, 1).at(FAR, 12_000).gets(UNAVAILABLE, 5);
    h.buy(1).at(FAR, 12_000).stewardedBy(EAST).gets(UNAVAILABLE, 5);
    h.redeemMinted(FAR, 1).at(FAR, 13_000).gets(UNAVAILABLE, 5);
    h.isLateOnlyLast(Excuse.DECIDER_OUT_OF_REACH);
  }

  @Test
  void aPurchaseWhoseStewardIsInReachIsOwedItsAnswerInAPartition() {
    var h = new History(isolate(FAR));
    h.buy(1).at(WEST, 12_000).stewardedBy(FAR).gets(UNAVAILABLE, 5);
    h.buy(1).at(WEST, 13_000).stewardedBy(EAST).gets(UNAVAILABLE, 5);
    h.isLateOnlyLast(Excuse.DECIDER_OUT_OF_REACH);
  }

  @Test
  void onlyASiteThatReachesTooFewOthersMayPutAPurchaseOff() {
    var h = new History(isolate(FAR));
    h.buyMinted(FAR, 1).at(FAR, 12_000).gets(UNAVAILABLE, 5);
    h.buy(1).at(FAR, 12_000).stewardedBy(FAR).gets(UNAVAILABLE, 5);
    h.buyMinted(WEST, 1).at(WEST, 13_000).gets(UNAVAILABLE, 5);
    h.isLateOnlyLast(Excuse.TOO_FEW_WITNESSES);
  }

  @Test
  void aLoneSiteMustPutAPurchaseOffInTime() {
    var h = new History(isolate(FAR));
    h.buyMinted(FAR, 1).at(FAR, 12_000).gets(UNAVAILABLE, 201);
    h.isLateOnlyLast();
  }

  @Test
  void aLoneSiteMustReplayAPurchase() {
    var h = new History(isolate(FAR));
    var order = h.buyMinted(FAR, 1);
    order.at(FAR, 5_000).yes(300);
    order.at(FAR, 12_000).gets(UNAVAILABLE, 5);
    h.isLateOnlyLast();
  }

  @Test
  void aRedemptionFromLocalRightsHasAskedNoOtherSite() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(EAST, 12_000).withLocalRights().gets(UNAVAILABLE, 180);
    h.isLateOnlyLast();
  }

  @Test
  void aFailoverExcusesNoAttemptThatDidWithoutThatSite() {
    var h =
        new History(
            during(new Fault.Stop(Nodes.of(EAST, Pick.LEADER), false, Fault.Disk.INTACT, 0)));
    h.redeemMinted(EAST, 1).at(WEST, 10_100).withLocalRights().timesOut();
    h.redeem(1).at(WEST, 10_200).withLocalRights().timesOut();
    h.isLateOnlyLast(Excuse.FAILOVER);
  }

  @Test
  void packetLossExcusesNoAttemptThatDidWithoutThatLink() {
    var h =
        new History(
            during(new Fault.Degrade(new Links(List.of(EAST), List.of(WEST), false), 0, 0.02)));
    h.redeemMinted(WEST, 1).at(EAST, 12_000).withLocalRights().timesOut();
    h.redeemMinted(FAR, 1).at(EAST, 13_000).withLocalRights().timesOut();
    h.isLateOnlyLast(Excuse.PACKET_LOSS);
  }

  @Test
  void aHealExcusesNoAttemptThatDidWithoutThatLink() {
    var h = new History(isolate(FAR));
    h.redeemMinted(FAR, 1).at(EAST, 20_100).withLocalRights().gets(UNAVAILABLE, 150);
    h.redeemMinted(WEST, 1).at(EAST, 20_200).withLocalRights().gets(UNAVAILABLE, 150);
    h.isLateOnlyLast(Excuse.LINK_HEALING);
  }

  @Test
  void aFetchFromAReachableSiteGets500Ms() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(EAST, 12_000).gets(UNAVAILABLE, 180).at(EAST, 12_250).yes(50);
    h.redeem(1).at(EAST, 13_000).gets(UNAVAILABLE, 180).at(EAST, 13_250).gets(CUT_OFF, 50);
    h.redeem(1).at(EAST, 14_000).gets(UNAVAILABLE, 180).at(EAST, 14_501).gets(UNAVAILABLE, 180);
    h.isLateOnlyLast(Excuse.FETCHING_RIGHTS, Excuse.FETCHED_IN_VAIN);
  }

  @Test
  void aReachableSiteMustBeGiven150MsToReply() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(EAST, 12_000).gets(UNAVAILABLE, 150);
    h.redeem(1).at(EAST, 13_000).gets(UNAVAILABLE, 149);
    h.isLateOnlyLast(Excuse.FETCHING_RIGHTS);
  }

  @Test
  void aSitesTimeToReplyRunsFromTheFirstAttemptAtANodeThatCouldFetch() {
    var restart = new Fault.Stop(Nodes.of(EAST, Pick.LEADER), false, Fault.Disk.INTACT, 0);
    var h = new History(isolate(FAR), Fault.once(5, 1, restart));
    h.cluster.notReady.add(new NodeRef(EAST, 0));
    var id = h.redeem(1).at(EAST, 12_000).onNode(0).gets(UNAVAILABLE, 150);
    id.at(EAST, 14_000).gets(UNAVAILABLE, 180).at(EAST, 14_501).gets(UNAVAILABLE, 180);
    h.isLateOnlyLast(Excuse.FETCHING_RIGHTS);
  }

  @Test
  void forwardingAMintedIdAddsItsRoundTrip() {
    var h = new History();
    h.redeemMinted(FAR, 1).at(EAST, 0).yes(700);
    h.redeemMinted(FAR, 1).at(EAST, 1000).yes(701);
    h.isLateOnlyLast();
  }

  @Test
  void anAddedDelayCountsOnEachOfFourHops() {
    var h = new History(during(new Fault.Degrade(Links.around(FAR), 30, 0)));
    h.redeem(1).at(EAST, 12_000).yes(620);
    h.redeem(1).at(EAST, 13_000).yes(621);
    h.isLateOnlyLast();
  }

  @Test
  void aDetourAddsItsTravel() {
    var h = new History(during(new Fault.Cut(new Links(List.of(EAST), List.of(WEST), false))));
    h.redeem(1).at(FAR, 12_000).yes(840);
    h.redeem(1).at(FAR, 13_000).yes(841);
    h.isLateOnlyLast();
  }

  @Test
  void aLinkHasASecondToBeRoutedRound() {
    var h = new History(during(new Fault.Cut(new Links(List.of(EAST), List.of(WEST), false))));
    h.redeem(1).at(EAST, 11_000).gets(UNAVAILABLE, 180);
    h.redeem(1).at(EAST, 11_001).gets(UNAVAILABLE, 180);
    h.isLateOnlyLast(Excuse.LINK_HEALING);
  }

  @Test
  void aHealingLinkStillNeedsAnAnswerIn500Ms() {
    var h = new History(isolate(FAR));
    h.redeem(1).at(FAR, 19_900).yes(500);
    h.redeem(1).at(FAR, 20_100).gets(UNAVAILABLE, 500);
    h.redeem(1).at(FAR, 20_200).gets(UNAVAILABLE, 501);
    h.isLateOnlyLast(Excuse.LINK_HEALING);
  }

  @Test
  void aFailedLeaderExcusesOneSecond() {
    var h =
        new History(
            during(new Fault.Stop(Nodes.of(EAST, Pick.LEADER), false, Fault.Disk.INTACT, 0)));
    h.redeem(1).at(EAST, 9600).timesOut();
    h.redeem(1).at(WEST, 11_000).timesOut();
    h.redeem(1).at(EAST, 11_001).timesOut();
    h.isLateOnlyLast(Excuse.FAILOVER, Excuse.FAILOVER_ELSEWHERE);
  }

  @Test
  void aFaultyNodeExcusesOnlyItsOwnCallers() {
    var h = new History(during(new Fault.SlowDisk(Nodes.of(EAST, Pick.LEADER), 200)));
    h.redeem(1).at(EAST, 15_000).onNode(0).timesOut();
    h.redeem(1).at(EAST, 16_000).onNode(2).timesOut();
    h.isLateOnlyLast(Excuse.FAULTY_NODE);
  }

  @Test
  void aRestartedNodeIsExcusedFor30SecondsAtMost() {
    var h =
        new History(
            during(new Fault.Stop(Nodes.of(EAST, Pick.LEADER), false, Fault.Disk.INTACT, 0)));
    h.cluster.notReady.add(new NodeRef(EAST, 0));
    h.redeem(1).at(EAST, 49_900).onNode(0).timesOut();
    h.redeem(1).at(EAST, 50_100).onNode(0).timesOut();
    h.isLateOnlyLast(Excuse.FAULTY_NODE);
  }

  @Test
  void aSiteWithoutAMajorityIsExcusedUntilASecondAfterItsReturn() {
    var h = new History(during(new Fault.Pause(Nodes.of(FAR, Pick.ALL))));
    h.redeem(1).at(FAR, 15_000).onNode(Attempt.ANY_NODE).timesOut();
    h.redeem(1).at(FAR, 21_000).timesOut();
    h.redeem(1).at(FAR, 21_001).timesOut();
    h.isLateOnlyLast(Excuse.NO_MAJORITY, Excuse.FAILOVER);
  }

  @Test
  void aSiteThatIsDownLeavesTheOthers200Ms() {
    var h = new History(during(new Fault.Pause(Nodes.count(FAR, 2))));
    h.redeem(1).at(EAST, 15_000).yes(201);
    h.isLateOnlyLast();
  }

  @Test
  void packetLossExcusesWhileItLasts() {
    var h =
        new History(
            during(new Fault.Degrade(new Links(List.of(EAST), List.of(WEST), false), 0, 0.02)));
    h.redeem(1).at(EAST, 19_999).timesOut();
    h.redeem(1).at(FAR, 15_000).timesOut();
    h.redeem(1).at(EAST, 20_000).timesOut();
    h.isLateOnlyLast(Excuse.PACKET_LOSS, Excuse.PACKET_LOSS_ELSEWHERE);
  }

  @Test
  void aBacklogExcusesOnlyAfterALongBusyCutThatLeftDuplicates() {
    var h = new History(busy(100_001), LONG_CUT);
    h.redeem(1).at(EAST, 20_000).yes(5).at(FAR, 21_000).yes(5);
    h.redeem(99).at(EAST, 630_000).gets(UNAVAILABLE, 400);
    h.redeem(1).at(EAST, 640_000).timesOut();
    h.isLateOnlyLast(Excuse.BACKLOG);
  }

  @Test
  void aQuieterCutLeavesNoBacklog() {
    var h = new History(busy(99_999), LONG_CUT);
    h.redeem(1).at(EAST, 20_000).yes(5).at(FAR, 21_000).yes(5);
    h.redeem(99).at(EAST, 630_000).gets(UNAVAILABLE, 400);
    h.isLateOnlyLast();
  }
}
