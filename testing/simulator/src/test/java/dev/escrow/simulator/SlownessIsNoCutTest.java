package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.NodeId;
import dev.escrow.workload.faults.NodeRef;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** "Slowness, overload and elections are not partitions." */
class SlownessIsNoCutTest {
  @ParameterizedTest
  @ValueSource(longs = {900, 3_000, 8_000})
  void aSiteWhoseFollowersAreBusyIsNotCutOff(long millis) {
    var story = new Story(3, "iad", "fra");
    story.overwork(story.follower("iad", 1), millis);
    story.overwork(story.follower("iad", 2), millis);

    assertThat(answersAtFra(story, millis + 2_000)).doesNotContain("cut_off");
  }

  @Test
  void twoSitesWhoseOnlyRelayIsBusyAreNotCutOff() {
    var story = new Story(1, "iad", "fra", "sin");
    story.cutOneWay("iad", "fra");
    story.cutOneWay("fra", "iad");
    story.pass(2_000);
    story.overwork(story.leader("sin"), 3_000);

    assertThat(answersAtFra(story, 5_000)).doesNotContain("cut_off");
  }

  @ParameterizedTest
  @ValueSource(longs = {875, 900, 925, 950, 975, 1_000, 1_025})
  @Tag("long")
  void aJumpInDelayIsNoCutThoughTheLeadPassesWhileRefusalsAreHeld(long afterMillis) {
    var story = new Story(3, "iad", "fra");
    story.delayOneWay("iad", "fra", 950);
    story.delayOneWay("fra", "iad", 950);
    NodeRef leader = story.leader("fra");
    story.world.schedule(afterMillis * 1_000_000, () -> story.passTheLead(leader));

    assertThat(answersAt(story.follower("fra", 2), story, 3_000)).doesNotContain("cut_off");
  }

  /** The first packet after the jump comes just before a cut's verdict would be due. */
  @ParameterizedTest
  @ValueSource(longs = {0, 10, 20, 30})
  void aJumpInDelayOfOverASecondIsNoCutAndYetATrueCutGetsItsVerdictInTime(long phaseMillis) {
    var slowed = new Story(3, "iad", "fra");
    slowed.pass(phaseMillis);
    slowed.delayOneWay("iad", "fra", 1_080);
    slowed.delayOneWay("fra", "iad", 1_080);
    assertThat(answersAtFra(slowed, 4_000)).doesNotContain("cut_off");

    var cut = new Story(3, "iad", "fra");
    cut.pass(phaseMillis);
    cut.isolate("iad");
    cut.pass(1_000);
    cut.everyMilli(50, i -> cut.ask(cut.follower("fra", i % 2), Call.redeem("a", cut.ownId(), 1)))
        .forEach(call -> call.gets("cut_off", 180));
  }

  /** A real machine needs the rest of the 200 ms. */
  @ParameterizedTest
  @ValueSource(longs = {0, 13, 26})
  void aCallThatIsNotYetOwedTheVerdictIsNotHeldToTheLastMoment(long phaseMillis) {
    var story = new Story(3, "iad", "fra");
    story.pass(phaseMillis);
    story.isolate("iad");
    story.pass(880);

    var calls =
        story.everyMilli(
            120, i -> story.ask(story.follower("fra", i % 2), Call.redeem("a", story.ownId(), 1)));

    assertThat(calls.stream().map(Story.Asked::tookMillis)).allMatch(millis -> millis <= 183);
  }

  @Test
  void aBusySiteThatIsCutOffIsStillCalledCutInTime() {
    var story = new Story(1, "iad", "fra");
    story.overwork(story.leader("iad"), 5_000);
    story.pass(500);
    story.isolate("iad");
    story.pass(1_000);

    story.redeem("fra", story.ownId(), 1).gets("cut_off", 200);
  }

  @Test
  @ExpectedToFail(
      value = "Until a packet comes, this looks like a cut, whose verdict is due after 1.2 s",
      withExceptions = KnownBug.class)
  void aLinkThatGrowsSlowerByMoreThanACutsFirstSecondIsNoCut() {
    var story = new Story(1, "iad", "fra");
    story.delayOneWay("iad", "fra", 1_500);

    var answers = answersAtFra(story, 2_000);
    assertThat(answers).isSubsetOf("insufficient", "unavailable", "cut_off");
    KnownBug.showsIf(answers.contains("cut_off"), "it is taken for a cut");
  }

  @Test
  void aSiteWhoseLoopsAreBusyForOverTenSecondsIsNotCutOff() {
    var story = new Story(1, "iad", "fra");
    story.overwork(story.leader("iad"), 12_000);

    assertThat(answersAtFra(story, 12_000)).doesNotContain("cut_off");
  }

  @Test
  void aBusySiteIsNotCutOffWhileUdpIsBlocked() {
    var story = new Story(1, "iad", "fra");
    story.blockUdp();
    story.pass(3_000);
    story.overwork(story.leader("iad"), 12_000);

    assertThat(answersAtFra(story, 12_000)).doesNotContain("cut_off");
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "9, 0", "9, 2"})
  void aSiteThatNeedsBothItsBusyNodeAndItsIdleOnesIsNotCutOffWhileUdpIsBlocked(
      int nodes, int busyNth) {
    var story = new Story(nodes, "iad", "fra");
    story.blockUdp();
    NodeRef busy = story.follower("iad", busyNth);
    for (int nth = nodes / 2 + 1; nth < nodes; nth++) {
      story.cutPower(story.follower("iad", nth));
      story.cutPower(story.follower("fra", nth));
    }
    story.pass(3_000);
    story.overwork(busy, 20_000);

    assertThat(answersAtFra(story, 22_000)).doesNotContain("cut_off");
  }

  @Test
  void withoutUdpABusyMinorityDoesNotHideThatItsSiteIsDown() {
    var story = new Story(3, "iad", "fra");
    story.blockUdp();
    story.pass(3_000);
    story.overwork(story.follower("iad", 1), 20_000);
    story.cutPower(story.follower("iad", 2));
    story.cutPower(story.leader("iad"));
    story.pass(11_000);

    assertThat(answersAtFra(story, 3_000)).containsOnly("cut_off");
  }

  @Test
  void aSiteThatHasLongBeenDownStaysCutOffWhileItsLastNodeIsBusy() {
    assertThat(answersWhileTheLastNodeIsBusy(11_000)).containsOnly("cut_off");
  }

  @Test
  void aSiteThatHasJustGoneDownIsCutOffWhileItsLastNodeIsBusy() {
    assertThat(answersWhileTheLastNodeIsBusy(2_000)).containsOnly("cut_off");
  }

  @Test
  void aSiteThatGoesDownAfterItsLastNodeHasGrownBusyIsCutOff() {
    var story = new Story(3, "iad", "fra");
    NodeRef other = story.follower("iad", 2);
    story.overwork(story.follower("iad", 1), 5_000);
    story.pass(1_000);
    story.cutPower(story.leader("iad"));
    story.cutPower(other);
    story.pass(1_000);

    assertThat(answersAtFra(story, 3_000)).containsOnly("cut_off");
  }

  /** Neither the busy nodes nor the others are a majority, and a minority is dead at both sites. */
  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "5, 1", "9, 0", "9, 2"})
  void busyNodesAndIdleOnesTogetherKeepTheirSiteFromBeingCutOff(int nodes, int busyNth) {
    var story = new Story(nodes, "iad", "fra");
    NodeRef busy = story.follower("iad", busyNth);
    for (int nth = nodes / 2 + 1; nth < nodes; nth++) {
      story.cutPower(story.follower("iad", nth));
      story.cutPower(story.follower("fra", nth));
    }
    story.pass(2_000);
    story.overwork(busy, 13_000);

    assertThat(answersAtFra(story, 15_000)).doesNotContain("cut_off");
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 17})
  void aBareMajorityThatIsBusyIsHeardThoughTheFarNodesThatItTellsFirstAreDead(int nodes) {
    assertThat(answersOnceABusyNodesListenersDie(nodes)).doesNotContain("cut_off");
  }

  @Test
  void aBusyBareMajorityIsHeardThoughTenFarNodesAreDead() {
    assertThat(answersOnceABusyNodesListenersDie(21)).doesNotContain("cut_off");
  }

  @Test
  void aBusyBareMajorityIsHeardThoughNearlyHalfOfALargeFarSiteIsDead() {
    assertThat(answersOnceABusyNodesListenersDie(41)).doesNotContain("cut_off");
  }

  /** As many die as their site can spare, in the order in which one busy node tells them. */
  private static List<String> answersOnceABusyNodesListenersDie(int nodes) {
    var story = new Story(nodes, "iad", "fra");
    List<NodeRef> iad = IntStream.range(0, nodes).mapToObj(n -> story.follower("iad", n)).toList();
    iad.subList(nodes / 2 + 1, nodes).forEach(story::cutPower);
    story.pass(1_000);
    iad.subList(0, nodes / 2 + 1).forEach(node -> story.overwork(node, 5_000));
    var busy = new NodeId(iad.get(1).site(), iad.get(1).node());
    Set<NodeRef> listeners = new LinkedHashSet<>();
    story
        .world
        .wires()
        .filter(
            (from, to, _, _) -> {
              if (from.equals(busy) && to.site() != busy.site()) {
                listeners.add(new NodeRef(to.site(), to.number()));
              }
              return false;
            });
    story.pass(1_000);
    listeners.stream().limit(nodes / 2).toList().forEach(story::cutPower);
    story.pass(1_500);
    return answersAtFra(story, 2_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"iad", "sin"})
  void aSiteOrItsRelayMayBeBusyForLongBehindACutLink(String busy) {
    var story = new Story(1, "iad", "fra", "sin");
    story.cutOneWay("iad", "fra");
    story.cutOneWay("fra", "iad");
    story.pass(2_000);
    story.overwork(story.leader(busy), 13_000);

    assertThat(answersAtFra(story, 15_000)).doesNotContain("cut_off");
  }

  private static List<String> answersWhileTheLastNodeIsBusy(long downMillis) {
    var story = new Story(3, "iad", "fra");
    NodeRef last = story.follower("iad", 1);
    story.cutPower(story.follower("iad", 2));
    story.cutPower(story.leader("iad"));
    story.pass(downMillis);
    story.overwork(last, 2_000);
    return answersAtFra(story, 3_000);
  }

  private static List<String> answersAtFra(Story story, long millis) {
    return answersAt(story.leader("fra"), story, millis);
  }

  private static List<String> answersAt(NodeRef node, Story story, long millis) {
    return story
        .everyMilli(
            (int) millis / 20,
            _ -> {
              story.pass(19);
              return story.ask(node, Call.redeem(Story.ACCOUNT, story.ownId(), 1));
            })
        .stream()
        .map(Story.Asked::answer)
        .distinct()
        .toList();
  }
}
