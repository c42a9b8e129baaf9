package dev.escrow.workload.check;

import static dev.escrow.api.Code.INSUFFICIENT;
import static dev.escrow.api.Code.UNAVAILABLE;
import static dev.escrow.workload.Examples.EAST;
import static dev.escrow.workload.Examples.FAR;
import static dev.escrow.workload.Examples.WEST;
import static dev.escrow.workload.check.History.during;
import static dev.escrow.workload.check.History.isolate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Fault.Links;
import dev.escrow.workload.model.Fault.Nodes;
import dev.escrow.workload.model.Fault.Pick;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each history has an attempt that a cause explains, and one that it must not. */
class CausesTest {
  @Test
  void withNoFaultOnlyOneMoreHopIsACause() {
    var h = new History();
    h.redeem(1).at(EAST, 0).yes(600);
    h.redeem(1).at(EAST, 1000).yes(700);
    blames(h, Cause.EXTRA_HOP, Cause.NO_FAULT);
  }

  @Test
  void aStepInDelayExplainsOnlyTheGapThatItMakes() {
    var h = new History(during(new Fault.Degrade(Links.around(WEST), 300, 0)));
    h.redeem(1).at(EAST, 10_100).gets(UNAVAILABLE, 150);
    h.redeem(1).at(EAST, 12_000).gets(UNAVAILABLE, 150);
    blames(h, Cause.DELAY_STEP, Cause.UNEXPLAINED);
  }

  @Test
  void aStepThatIsOverWithin200MillisIsNoLimit() {
    var h = new History(during(new Fault.Degrade(Links.around(WEST), 160, 0)));
    h.redeem(1).at(EAST, 10_040).gets(UNAVAILABLE, 150);
    blames(h, Cause.SLACK);
  }

  @Test
  void aStepThatAThirdSiteCouldShowToBeNoCutIsNoLimit() {
    var link = new Links(List.of(WEST), List.of(FAR), false);
    var h = new History(during(new Fault.Degrade(link, 500, 0)));
    h.redeem(1).at(WEST, 10_150).gets(UNAVAILABLE, 150);
    h.redeem(1).at(WEST, 12_000).gets(UNAVAILABLE, 150);
    blames(h, Cause.LINK_STEP, Cause.UNEXPLAINED);
  }

  @Test
  void aCutIsFarOnlyIfAStepCouldOutlastItsFirstSecondAnd200Millis() {
    var slow = Fault.once(1, 30, new Fault.Degrade(Links.around(FAR), 450, 0));
    var h = new History(slow, isolate(FAR));
    h.redeem(1).at(FAR, 11_010).gets(UNAVAILABLE, 150);
    h.redeem(1).at(FAR, 11_200).gets(UNAVAILABLE, 150);
    blames(h, Cause.FAR_CUT, Cause.UNEXPLAINED);
  }

  @Test
  void aOneWayCutThatClosesExplainsOnlyWhatAStepCouldHide() {
    var h =
        new History(
            Fault.once(5, 20, new Fault.Cut(new Links(List.of(EAST), List.of(), true))),
            isolate(EAST));
    h.redeem(1).at(EAST, 10_400).gets(UNAVAILABLE, 150);
    h.redeem(1).at(EAST, 10_700).gets(UNAVAILABLE, 150);
    blames(h, Cause.WIDER_CUT, Cause.UNEXPLAINED);
  }

  @Test
  void onlyAMajorityOfSlowDisksExplainsASlowAnswer() {
    var h =
        new History(
            during(new Fault.SlowDisk(Nodes.of(FAR, Pick.ALL), 400)),
            Fault.once(30, 10, new Fault.SlowDisk(Nodes.of(FAR, Pick.MINORITY), 400)));
    h.redeem(1).at(EAST, 15_000).yes(900);
    h.redeem(1).at(EAST, 35_000).yes(900);
    blames(h, Cause.SLOW_DISKS, Cause.UNEXPLAINED);
  }

  @Test
  void disksThatLeaveTimeForOneSyncAreNoLimit() {
    var h = new History(during(new Fault.SlowDisk(Nodes.of(FAR, Pick.ALL), 100)));
    h.redeem(1).at(EAST, 15_000).yes(900);
    blames(h, Cause.EXTRA_SYNC);
  }

  @Test
  void slowDisksAreNoLimitForAnAnswerThatWritesNothingOrOutlivesThem() {
    var h = new History(during(new Fault.SlowDisk(Nodes.of(FAR, Pick.ALL), 400)));
    h.redeem(1000).at(EAST, 15_000).gets(INSUFFICIENT, 900);
    h.redeem(1).at(EAST, 19_900).yes(900);
    blames(h, Cause.EXTRA_SYNC);
  }

  @Test
  void inACutOnlyAFarDeciderExplainsUnavailable() {
    var h = new History(isolate(WEST));
    var minted = h.redeemMinted(FAR, 1).at(EAST, 12_000).gets(UNAVAILABLE, 150);
    minted.at(EAST, 13_000).gets(UNAVAILABLE, 150);
    h.redeem(1).at(WEST, 12_000).gets(UNAVAILABLE, 150);
    blames(h, Cause.FAR_DECIDER, Cause.UNEXPLAINED);
  }

  @Test
  void aRacerThatACutCaughtIsLateAllTheSame() {
    var h = new History(isolate(FAR));
    h.redeem(10).at(EAST, 9800).yes(300);
    h.redeem(60).at(FAR, 9850).gets(UNAVAILABLE, 180).at(FAR, 15_000).gets(UNAVAILABLE, 5);
    blames(h, Cause.RACE_CUT_SHORT);
  }

  @Test
  void aRequestFirstSentOnceTheCutWasNoticeableIsNoRacer() {
    var h = new History(isolate(FAR));
    h.redeem(10).at(EAST, 9800).yes(300);
    h.redeem(60).at(FAR, 10_400).gets(UNAVAILABLE, 180).at(FAR, 16_000).gets(UNAVAILABLE, 5);
    blames(h, Cause.UNEXPLAINED);
  }

  @Test
  void aRequestElsewhereLongAfterTheCutBeganMakesNoRacer() {
    var h = new History(isolate(FAR));
    h.redeem(10).at(EAST, 14_000).yes(5);
    h.redeem(60).at(FAR, 9850).gets(UNAVAILABLE, 180).at(FAR, 16_000).gets(UNAVAILABLE, 5);
    blames(h, Cause.UNEXPLAINED);
  }

  private static void blames(History history, Cause... causes) {
    assertThat(history.judge().late()).containsOnlyKeys(causes);
  }
}
