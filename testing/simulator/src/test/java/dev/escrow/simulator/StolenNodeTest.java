package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.ForgedFrames;
import dev.escrow.ledger.model.Reach;
import dev.escrow.node.Forgeries;
import dev.escrow.node.config.Cluster;
import dev.escrow.raft.ForgedAppends;
import dev.escrow.simulator.SimulatedNode.Running;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one node can do to a site by lying, and that a true objection still stops the site. */
class StolenNodeTest {
  private static final List<String> SITES = List.of("iad", "fra", "sin");
  private static final int IAD = 0;
  private static final int FRA = 1;
  private static final int SIN = 2;

  private Story story = storyOf(3);

  private static Story storyOf(int sites) {
    var story = new Story(3, SITES.subList(0, sites).toArray(String[]::new));
    story.buy("fra", story.mintedId("fra"), 10_000).gets("yes", 500);
    story.pass(1000);
    return story;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aSiteThatIsFalselyCalledFencedGoesOnOnceTheOtherSiteDeniesIt(int sites) {
    story = storyOf(sites);

    forge(story.follower("iad", 1), "fra", Channel.SITES, Forgeries.fenced(IAD, FRA));
    awaitStop("fra");

    story.pass(1000);
    assertServesAll("fra", 10_000);
  }

  @Test
  void twoSitesThatAreEachSaidToBeFencedByTheOtherBothGoOn() {
    NodeRef liar = story.follower("iad", 1);
    forge(liar, "fra", Channel.SITES, Forgeries.fenced(IAD, FRA));
    forge(liar, "iad", Channel.SITES, Forgeries.fenced(FRA, IAD));
    Wires.Fault slow = story.delayOneWay("iad", "fra", 300);
    awaitStop("iad");
    awaitStop("fra");
    slow.heal();

    story.pass(3000);
    assertServesAll("fra", 10_000);
  }

  @Test
  void aFalseReceiptStopsASiteOnlyUntilATrueOneComes() {
    story.histories.allowForgedReceipts();

    forge(story.follower("iad", 1), "fra", Channel.SITES, overhear().receiptForTooMuch(false));
    awaitStop("fra");

    story.pass(1000);
    assertServesAll("fra", 10_000);
  }

  @Test
  void whatWasOnItsWayDuringFalseStopsIsNeitherLostNorCountedTwice() {
    List<String> ids = new ArrayList<>();
    for (int round = 0; round < 300; round++) {
      for (String site : SITES) {
        ids.add(story.mintedId(site));
        story.redeem(SITES.get(round % 3), ids.getLast(), 5);
      }
      if (round % 23 == 0) {
        int victim = round % 2 == 0 ? IAD : FRA;
        forge(
            story.follower("sin", 1),
            SITES.get(victim),
            Channel.SITES,
            Forgeries.fenced(SIN, victim));
      }
      story.pass(20);
    }
    story.pass(3000);

    for (String id : ids) {
      assertThat(story.redeem("iad", id, 5).answer()).isEqualTo("yes");
    }
    assertServesAll("sin", 10_000 - 5L * ids.size());
  }

  @Test
  void anOperatorCanOverruleASiteThatIsLostBeforeItCouldDenyALie() {
    forge(story.follower("sin", 1), "fra", Channel.SITES, Forgeries.fenced(SIN, FRA));
    awaitStop("fra");
    var _ = story.isolate("sin");
    story.pass(15_000);
    fence(story.follower("fra", 1), "sin", /* asMinority= */ false);
    assertThat(story.ledger("fra").stopped()).isTrue();

    fence(story.follower("fra", 1), "sin", /* asMinority= */ true);
    story.pass(5000);

    assertThat(story.ledger("iad").topology().roster().isFenced(SIN)).isTrue();
    story.redeem("fra", story.ownId(), 1).gets("yes", 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aSiteThatReallyIsFencedStaysStoppedThroughRestartsAndCuts(int sites) {
    story = storyOf(sites);
    Wires.Fault cut = story.isolate("fra");
    story.pass(3000);
    fence(story.leader("iad"), "fra", /* asMinority= */ false);
    cut.heal();
    awaitStop("fra");
    assertStaysStopped("fra");

    cut = story.isolate("fra");
    for (SimulatedNode node : story.cluster.site(FRA)) {
      node.stop(/* powerLoss= */ true);
      node.machine().start();
      node.confirmNodes();
    }
    story.pass(5000);
    assertStaysStopped("fra");
    cut.heal();
    assertStaysStopped("fra");
  }

  @Test
  void withoutTcpAFencedSiteStillStops() {
    blockTcp();
    Wires.Fault cut = story.isolate("fra");
    story.pass(3000);
    fence(story.leader("iad"), "fra", /* asMinority= */ false);
    cut.heal();

    awaitStop("fra");
    assertStaysStopped("fra");
  }

  @Test
  void withoutTcpALieIsStillDenied() {
    blockTcp();
    forge(story.follower("iad", 1), "fra", Channel.EXPRESS, Forgeries.fenced(IAD, FRA));
    awaitStop("fra");

    story.pass(1000);
    story.redeem("fra", story.ownId(), 10_000).gets("yes", 500);
  }

  @Test
  void aDenialThatWasSentBeforeARealFenceDoesNotUndoIt() {
    forge(story.follower("iad", 1), "fra", Channel.SITES, Forgeries.fenced(IAD, FRA));
    awaitStop("fra");
    List<byte[]> heldBack = new ArrayList<>();
    Wires.Fault hold =
        story
            .world
            .wires()
            .filter(
                (from, to, channel, bytes) ->
                    from.site() == IAD
                        && to.site() == FRA
                        && channel == Channel.SITES
                        && heldBack.add(bytes));
    story.pass(3000);
    fence(story.leader("iad"), "fra", /* asMinority= */ false);
    hold.heal();
    story.pass(3000);

    Wires.Fault cut = story.cutOneWay("fra", "iad");
    heldBack.forEach(bytes -> forge(story.leader("iad"), "fra", Channel.SITES, bytes));

    assertStaysStopped("fra");
    cut.heal();
  }

  @Test
  void aRelayCannotSpeakInAnotherSitesName() {
    byte[] forged = overhear().receiptForTooMuch(/* relayed= */ true);

    forge(story.leader("sin"), "fra", Channel.SITES, forged);
    forge(story.leader("sin"), "fra", Channel.SITES, Forgeries.withGuessedTags(forged, 3));
    story.pass(1000); // The simulator itself objects if the receipt reaches the ledger.

    assertServesAll("fra", 10_000);
  }

  @Test
  void aRetiredNodeIsNotHeardByAnotherSite() {
    NodeRef retired = story.follower("iad", 1);
    retire(retired);
    story.pass(3000);

    forge(retired, "fra", Channel.SITES, Forgeries.fenced(IAD, FRA));

    assertNoSiteStops();
    assertServesAll("fra", 10_000);
  }

  @Test
  void aRetiredNodeIsNotHeardByItsOwnSiteAfterTheGracePeriod() {
    NodeRef retired = story.follower("iad", 1);
    retire(retired);
    story.pass(12_000);

    forge(retired, "iad", Channel.SITES, Forgeries.fenced(FRA, IAD));

    assertNoSiteStops();
    assertServesAll("fra", 10_000);
  }

  @Test
  void aRetiredNodeCannotHaveAFollowerSpeakToAnotherSiteForIt() {
    NodeRef retired = story.follower("iad", 1);
    NodeRef courier = story.follower("iad", 2);
    retire(retired);
    story.pass(3000);

    var victim = new NodeId(FRA, story.leader("fra").node());
    forge(
        retired, courier, Channel.SITES, Forgeries.parcel(IAD, victim, Forgeries.fenced(IAD, FRA)));

    assertNoSiteStops();
  }

  @Test
  void aRetiredNodeIsNotHeardThroughAFollowerThatHasAnOldFile() {
    NodeRef retired = story.follower("iad", 1);
    Cluster file = fileWithout(retired);
    reconfigure(IAD, file);
    Running leader = running(story.leader("fra"));
    leader.loop().execute(() -> leader.node().reconfigure(file));
    story.pass(3000);

    forge(retired, story.follower("fra", 1), Channel.SITES, Forgeries.fenced(IAD, FRA));

    assertNoSiteStops();
  }

  @Test
  void theLongestPacketDoesNotStopTheFollowerThatGetsIt() {
    byte[] longest = Arrays.copyOf(Forgeries.fenced(IAD, FRA), Network.MAX_MESSAGE_BYTES);

    forge(story.follower("iad", 1), story.follower("fra", 1), Channel.SITES, longest);
    story.pass(10_000);

    assertServesAll("fra", 10_000);
  }

  @Test
  void aRetiredLeaderIsHeardUntilItsSuccessorIs() {
    NodeRef retired = story.leader("iad");
    Cluster file = fileWithout(retired);
    reconfigure(FRA, file);
    story.pass(3000);
    assertThat(story.ledger("fra").view().of(IAD)).isEqualTo(Reach.UP);

    retire(retired);
    story.pass(3000);
    forge(retired, "fra", Channel.SITES, Forgeries.fenced(IAD, FRA));

    assertNoSiteStops();
    assertServesAll("fra", 10_000);
  }

  @Test
  void aRetiredNodeCannotDeposeItsSitesLeader() {
    NodeRef retired = story.follower("iad", 1);
    retire(retired);
    story.pass(12_000);
    long term = running(story.leader("iad")).node().status().term();

    forge(retired, "iad", Channel.LOG, ForgedAppends.heartbeatOfTerm((int) term + 100));
    story.pass(3000);

    assertThat(running(story.leader("iad")).node().status().term()).isEqualTo(term);
  }

  @Test
  void aRetiredNodesRollCallCannotUseUpItsSitesTerms() {
    NodeRef retired = story.follower("iad", 1);
    retire(retired);
    story.pass(12_000);

    forge(retired, "iad", Channel.LOG, ForgedAppends.rollCallDemandingTerm(Integer.MAX_VALUE - 1));
    story.pass(10_000);

    assertThat(story.cluster.leader(IAD)).isPresent();
    assertServesAll("iad", 10_000);
  }

  @Test
  void aLongRetiredNodeCannotFenceAThirdSiteAfterAFailover() {
    NodeRef retired = story.follower("iad", 1);
    retire(retired);
    story.pass(30_000);
    Forgeries model = overhear();
    story.cutPower(story.leader("iad"));
    story.pass(1000);
    story.cutPower(story.leader("fra"));
    story.pass(3000);
    var frame = ForgedFrames.fencing(SIN, IAD, story.ledger("fra"));
    forge(retired, "fra", Channel.SITES, model.carrying(frame));
    story.pass(3000);
    assertThat(story.ledger("fra").topology().roster().fenced()).isZero();
  }

  @Test
  void beaconsInAnotherSitesNameDoNotHideItsCut() {
    var _ = story.isolate("iad");
    for (long millis = 0; millis < 2000; millis += 50) {
      forge(story.follower("sin", 1), "fra", Channel.BEACON, Forgeries.beacon(IAD, millis));
      story.pass(50);
    }

    assertThat(story.ledger("fra").view().of(IAD)).isEqualTo(Reach.CUT);
  }

  @Test
  void aFencedSitesBeaconsDoNotHideAThirdSitesCut() {
    Wires.Fault lost = story.isolate("sin");
    story.pass(3000);
    fence(story.leader("iad"), "sin", /* asMinority= */ false);
    story.pass(5000);
    NodeRef liar = story.follower("sin", 1);
    lost.heal();

    var _ = story.isolate("iad");
    for (long millis = 0; millis < 3000; millis += 50) {
      forge(liar, "fra", Channel.BEACON, Forgeries.beaconVouchingFor(IAD, SIN, millis));
      story.pass(50);
    }

    assertThat(story.ledger("fra").view().of(IAD)).isEqualTo(Reach.CUT);
  }

  @Test
  void anotherSiteCannotOrderAFence() {
    var _ = story.isolate("sin");
    story.pass(3000);

    byte[] order = overhear().orderToFence(SIN, running(story.leader("fra")).loop().nanos());
    forge(story.follower("iad", 1), "fra", Channel.SITES, order);
    story.pass(1000);

    assertThat(story.ledger("fra").topology().roster().fenced()).isZero();
  }

  @Test
  void aRosterThatFencesItsReceiverNeverEntersTheLog() {
    story.pass(5000);
    var frame = ForgedFrames.fencingItsReceiver(IAD, FRA, story.ledger("fra"));

    forge(story.follower("iad", 1), "fra", Channel.SITES, overhear().carrying(frame));
    story.pass(1000);

    assertServesAll("fra", 10_000);
  }

  /** The next packet from iad to fra. */
  private Forgeries overhear() {
    List<byte[]> heard = new ArrayList<>();
    Wires.Fault tap =
        story
            .world
            .wires()
            .filter(
                (from, to, channel, bytes) -> {
                  if (from.site() == IAD
                      && to.site() == FRA
                      && channel == Channel.SITES
                      && Forgeries.isDirect(bytes, SITES.size())) {
                    heard.add(bytes);
                  }
                  return false;
                });
    story.world.runUntil(() -> !heard.isEmpty(), Duration.ofSeconds(1));
    tap.heal();
    return new Forgeries(heard.getFirst(), SITES.size());
  }

  private void forge(NodeRef liar, String toSite, Channel channel, byte[] message) {
    forge(liar, story.leader(toSite), channel, message);
  }

  private void forge(NodeRef liar, NodeRef victim, Channel channel, byte[] message) {
    story
        .cluster
        .site(liar.site())
        .get(liar.node())
        .machine()
        .send(new NodeId(victim.site(), victim.node()), channel, message);
  }

  private void fence(NodeRef at, String site, boolean asMinority) {
    Running node = running(at);
    node.loop().execute(() -> node.node().orders().fence(site, asMinority, _ -> {}));
    story.pass(500);
  }

  private void blockTcp() {
    story.world.wires().filter((a, b, channel, _) -> a.site() != b.site() && !channel.isDatagram());
    story.pass(3000);
  }

  private void retire(NodeRef node) {
    Cluster file = fileWithout(node);
    for (int site = 0; site < SITES.size(); site++) {
      reconfigure(site, file);
    }
  }

  private Cluster fileWithout(NodeRef retired) {
    var all = Cluster.of(story.ledger("fra").topology(), "secret", List.of(3, 3, 3));
    List<List<Integer>> members = new ArrayList<>(all.members());
    members.set(
        retired.site(),
        members.get(retired.site()).stream().filter(node -> node != retired.node()).toList());
    return new Cluster(all.topology(), all.secret(), all.listedCounts(), members);
  }

  private void reconfigure(int site, Cluster file) {
    for (SimulatedNode each : story.cluster.site(site)) {
      Running node = requireNonNull(each.running());
      node.loop().execute(() -> node.node().reconfigure(file));
    }
  }

  private void assertNoSiteStops() {
    BooleanSupplier anyStopped =
        () -> SITES.stream().anyMatch(site -> story.ledger(site).stopped());
    story.world.runUntil(anyStopped, Duration.ofSeconds(2));
    assertThat(anyStopped.getAsBoolean()).as("a site has stopped").isFalse();
  }

  private Running running(NodeRef at) {
    return requireNonNull(story.cluster.site(at.site()).get(at.node()).running());
  }

  private void awaitStop(String site) {
    story.world.runUntil(() -> story.ledger(site).stopped(), Duration.ofSeconds(1));
    assertThat(story.ledger(site).stopped()).as("%s has stopped", site).isTrue();
  }

  private void assertStaysStopped(String site) {
    story.world.runUntil(() -> !story.ledger(site).stopped(), Duration.ofSeconds(20));
    assertThat(story.ledger(site).stopped()).as("%s is still stopped", site).isTrue();
    assertThat(story.isReady(story.leader(site))).isFalse();
    assertThat(story.redeem(site, story.ownId(), 1).answer()).isEqualTo("unavailable");
  }

  private void assertServesAll(String site, long remaining) {
    assertThat(story.isReady(story.leader(site))).isTrue();
    assertThat(story.alarms(site)).isEmpty();
    story.redeem(site, story.ownId(), remaining).gets("yes", 500);
    story.redeem(site, story.ownId(), 1).gets("insufficient", 500);
  }
}
