package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.host.Network.Channel;
import dev.escrow.node.dedup.HomeNodes;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Charge streams reach the duplicate index, and its reports the log, while nodes and links fail.
 */
@Tag("long")
class IndexReplicasTest {
  private static final int NODES = 9;
  private static final long BOUGHT = 1_000_000;
  private static final List<Integer> HOME = HomeNodes.among(NODES);

  /** The readers of fra's stream are iad and ord, and sjc is the first stand-in. */
  private final Story story = new Story(NODES, "iad", "ord", "sjc", "fra", "dub");

  private int jobs;

  IndexReplicasTest() {
    story.buy("fra", story.mintedId("fra"), BOUGHT).gets("yes", 500);
    story.pass(3000);
  }

  @Test
  void twoDeadReplicasDelayNoRefusal() {
    home("iad").stream().filter(this::follows).limit(2).forEach(story::cutPower);
    refusesJustAfterACharge();
  }

  @Test
  void whenAllThreeReplicasDieAnotherNodeRebuildsTheIndex() {
    charge(5000);
    home("iad").forEach(story::cutPower);
    story.pass(3000);
    refusesJustAfterACharge();
    knowsOf("job-0");
  }

  @Test
  void replicasThatComeBackEmptyFetchEverythingAgain() {
    charge(5000);
    for (NodeRef node : home("iad")) {
      story.cutPower(node);
      machine(node).disk().wipe();
      machine(node).start();
    }
    story.pass(30_000);
    refusesJustAfterACharge();
    knowsOf("job-0");
  }

  @Test
  void aRebuildThatOutrunsItsDiskLosesNoBatch() {
    story.buy("iad", story.mintedId("iad"), BOUGHT).gets("yes", 500);
    for (int i = 0; i < 200_000; i++) {
      story.redeem("iad", "job-" + i, 1);
      if (i % 100 == 0) {
        story.pass(2);
      }
    }
    charge(400_000);
    story.pass(1000);
    story.cluster.site(0).forEach(node -> node.machine().disk().delayReads(20_000_000));
    home("iad").forEach(story::cutPower);
    charge(1);
    story.pass(30_000);
    assertThat(watermark()).isEqualTo(jobs);
  }

  @Test
  void aNodeThatBecomesAReplicaAgainFetchesFromThePayersNewLeader() {
    charge(100);
    home("iad").forEach(story::cutPower);
    story.pass(15_000);
    home("iad").forEach(node -> machine(node).start());
    story.pass(15_000);
    story.passTheLead(story.leader("fra"));
    story.pass(2000);
    home("iad").forEach(story::cutPower);
    story.pass(3000);
    refusesJustAfterACharge();
  }

  @Test
  void messagesLostInsideSitesAreMadeUpForWithoutFurtherCharges() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 10; round++) {
      Wires.Fault loss =
          story.world.wires().filter((_, _, on, _) -> on == Channel.INDEX && random.nextInt(4) > 0);
      charge(5000);
      story.pass(500);
      loss.heal();
      story.pass(1500);
      assertThat(watermark()).isEqualTo(jobs);
    }
  }

  @Test
  void handOversAtThePayerAndTheStewardDelayNoRefusal() {
    for (int round = 0; round < 10; round++) {
      charge(100);
      story.passTheLead(story.leader(round % 2 == 0 ? "fra" : "iad"));
      story.pass(100);
      refusesJustAfterACharge();
      story.pass(1000);
    }
  }

  @Test
  void aBacklogCrossesTheWanOnceForEachReader() {
    Wires.Fault cut = story.isolate("fra");
    charge(200_000);
    story.pass(2000);
    cut.heal();
    long withBacklog = wanBytesIn(3000);
    assertThat(watermark()).isEqualTo(jobs);
    story.pass(3000);
    assertThat((withBacklog - wanBytesIn(3000)) / jobs).isLessThan(48);
  }

  @Test
  void aStewardsOwnChargesCostFewEntriesForReports() {
    story.buy("iad", story.mintedId("iad"), BOUGHT).gets("yes", 500);
    story.redeem("iad", "first", 1).gets("yes", 500);
    story.pass(3000);
    long before = story.ledger("iad").entries();
    for (int i = 0; i < 200; i++) {
      story.redeem("iad", "local-" + i, 1);
      story.pass(20);
    }
    assertThat(story.ledger("iad").entries() - before).isLessThan(240);
  }

  @Test
  void aStandInKeepsTheIdsOfAPayerThatIsLostWhileCutOffFromBothReaders() {
    Wires.Fault cut = story.world.wires().cut((from, to) -> (from.site() < 2) != (to.site() < 2));
    charge(3000);
    story.pass(2000);
    story.cutPower(story.leader("fra"));
    story.pass(3000);
    charge(3000);
    story.pass(1000);
    destroy("fra");
    cut.heal();
    fence("fra");
    knowsOf("job-0");
    knowsOf("job-" + (jobs - 1));
  }

  @Test
  void aPayersIdsOutliveItAndBothOfItsReadersIfTheyAreLostInTurn() {
    charge(30_000);
    story.pass(1000);
    for (String site : List.of("fra", "iad", "ord")) {
      destroy(site);
      fence(site);
    }
    for (int job = 0; job < jobs; job += 1000) {
      knowsOf("job-" + job);
    }
  }

  @Test
  void aDeadReplicaAtEverySiteDoesNotStallRecovery() {
    charge(100);
    story.pass(1000);
    List.of("iad", "ord", "sjc", "dub").forEach(site -> story.cutPower(home(site).getFirst()));
    destroy("fra");
    story.pass(5000);
    fence("fra");
    story.redeem("dub", "too-much", BOUGHT).gets("insufficient", 500);
    knowsOf("job-0");
  }

  @Test
  void recoveryWaitsWithAnAlarmWhileTwoOfASitesReplicasAreDown() {
    charge(100);
    story.pass(1000);
    List<NodeRef> down = home("ord").subList(0, 2);
    down.forEach(story::cutPower);
    destroy("fra");
    story.pass(5000);
    fence("fra");
    assertThat(story.redeem("dub", "too-much", BOUGHT).answer()).isEqualTo("unavailable");
    assertThat(story.alarms("ord").toString()).contains("start one of them, or retire them");

    machine(down.getFirst()).start();
    story.pass(5000);
    story.redeem("dub", "too-much", BOUGHT).gets("insufficient", 500);
    assertThat(story.alarms("ord")).isEmpty();
  }

  private void charge(int count) {
    for (int i = 1; i <= count; i++) {
      story.redeem("fra", "job-" + jobs++, 1);
      if (i % 100 == 0) {
        story.pass(2);
      }
    }
    story.pass(20);
  }

  private void refusesJustAfterACharge() {
    story.redeem("fra", "job-" + jobs++, 1).gets("yes", 500);
    story.redeem("dub", "over-" + jobs, BOUGHT - jobs + 1).gets("insufficient", 300);
  }

  /** Only the steward's index can tell dub that the ID has been used for another amount. */
  private void knowsOf(String id) {
    story.redeem("dub", id, 2 * BOUGHT).gets("id_reused", 500);
  }

  private long watermark() {
    return story.ledger("iad").indexInput().logged(0, 0).of(story.leader("fra").site());
  }

  private long wanBytesIn(long millis) {
    long before = story.world.wires().wideAreaBytesSent();
    story.pass(millis);
    return story.world.wires().wideAreaBytesSent() - before;
  }

  private List<NodeRef> home(String site) {
    int number = story.leader(site).site();
    return HOME.stream().map(node -> new NodeRef(number, node)).toList();
  }

  private boolean follows(NodeRef node) {
    return !story.node(node).leads();
  }

  private Machine machine(NodeRef node) {
    return story.cluster.node(node).machine();
  }

  private void destroy(String site) {
    int number = story.leader(site).site();
    for (int node = 0; node < NODES; node++) {
      story.cutPower(new NodeRef(number, node));
    }
  }

  private void fence(String site) {
    story.pass(4000);
    var running = requireNonNull(story.cluster.node(story.leader("dub")).running());
    running
        .loop()
        .execute(
            () ->
                running
                    .node()
                    .orders()
                    .fence(
                        site,
                        false,
                        reply -> assertThat(reply).isNotInstanceOf(Reply.Problem.class)));
    story.pass(4000);
  }
}
