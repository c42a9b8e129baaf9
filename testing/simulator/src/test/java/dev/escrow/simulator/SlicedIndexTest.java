package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.ledger.dedup.DuplicateIndex;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.dedup.HomeNodes;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Hardware;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A steward of nine nodes or more divides its duplicate index. */
@Tag("long")
class SlicedIndexTest {
  private static final long BOUGHT = 1_000_000;

  private int jobs;

  @Test
  void eachOfTwentyNodesStoresAtMostASixthOfTheIndex() {
    Story story = storyOf(20);
    charge(story, 30_000);
    story.pass(3000);

    List<Long> bytes = nodes(0, 20).map(node -> indexBytes(story, node)).toList();
    long oneCopy = bytes.stream().mapToLong(each -> each).sum() / 3;
    assertThat(oneCopy / jobs).isBetween(15L, 40L);
    assertThat(bytes).allMatch(each -> each < oneCopy / 5);
  }

  @Test
  void losingTheLargestMinorityWithAllOfASlicesReplicasChangesNoAnswer() {
    Story story = storyOf(20);
    charge(story, 3000);
    List<NodeRef> lost =
        Stream.concat(HomeNodes.among(20).stream().map(node -> new NodeRef(0, node)), nodes(0, 20))
            .distinct()
            .limit(9)
            .toList();

    lost.forEach(story::cutPower);
    story.pass(3000);
    knowsEveryRangeAndRefusesInTime(story);

    lost.forEach(node -> machine(story, node).start());
    story.pass(5000);
    knowsEveryRangeAndRefusesInTime(story);
  }

  @Test
  void duplicatesOfEveryRangeAreReturned() {
    Story story = storyOf(9);
    charge(story, 100);
    for (int job = 0; job < jobs; job++) {
      story.redeem("iad", "job-" + job, 1).answer();
    }
    story.pass(1000);

    story.redeem("iad", "the-rest", BOUGHT - jobs).gets("yes", 500);
    story.redeem("iad", "more", 1).gets("insufficient", 500);
  }

  @Test
  void aLongBacklogThatIsInterruptedIsScreenedAsFarAsItHasCome() {
    Story story = storyOf(9);
    story.redeem("iad", "job-0", 1).gets("yes", 500);
    Wires.Fault cut = story.isolate("fra");
    story.pass(2000);
    charge(story, (int) DuplicateIndex.LONG_BACKLOG + 60_000);
    Wires.Fault slow = story.world.wires().throttle((from, to) -> from.site() > to.site(), 200_000);
    cut.heal();
    story.pass(3000);
    assertThat(watermarks(story)).as("while the backlog is arriving").containsOnly(0L);
    story.redeem("iad", "all-but-the-duplicate", BOUGHT - jobs - 1).gets("yes", 500);

    cut = story.isolate("fra");
    story.pass(8000);
    assertThat(watermarks(story)).allMatch(position -> position > 0 && position < 60_000);

    slow.heal();
    cut.heal();
    story.pass(5000);
    assertThat(watermarks(story)).containsOnly((long) jobs);
    story.redeem("iad", "the-duplicate", 1).gets("yes", 500);
    story.redeem("iad", "more", 1).gets("insufficient", 500);
  }

  private static LongStream watermarks(Story story) {
    return IntStream.range(0, ChargeRecord.RANGES)
        .mapToLong(range -> story.ledger("iad").indexInput().logged(0, range).of(1));
  }

  @Test
  void aStewardRefusesInTimeWhileItShrinksToOneSlice() {
    Story story = storyOf(10);
    charge(story, 3000);
    List<Integer> all = IntStream.range(0, 10).boxed().toList();
    var file =
        new Cluster(
            story.ledger("fra").topology(),
            "secret",
            List.of(10, 10),
            List.of(all.subList(0, 8), all));

    story.cluster.nodes().forEach(node -> node.setClusterFile(file));

    for (int round = 0; round < 20; round++) {
      knowsEveryRangeAndRefusesInTime(story);
    }
    assertThat(HomeNodes.among(8))
        .allMatch(node -> indexBytes(story, new NodeRef(0, node)) > 15L * jobs);
  }

  @Test
  void aFarRefusalOfABusyAccountIsInTimeThoughItWaitsForSixSlices() {
    var story = new Story(Hardware.ONE_CORE.withoutStalls(), 20, "ord", "syd", "jnb");
    story.buy("syd", story.mintedId("syd"), BOUGHT).answer();
    story.pass(3000);

    List<Story.Asked> calls =
        story.everyMilli(
            2000,
            milli ->
                milli % 100 == 99
                    ? story.redeem("jnb", story.ownId(), BOUGHT)
                    : story.redeem("syd", story.ownId(), 1));

    for (int milli = 99; milli < calls.size(); milli += 100) {
      calls.get(milli).gets("insufficient", 500);
    }
  }

  @Test
  void aSlicedReaderExposesARestoredPayerThatHasChargedMoreThanItForgot() {
    var rig = new Rig(1, List.of(9, 1), "iad", "ord");
    Machine payer = rig.machine(1, 0);
    String order = MintedId.mint("ord", rig.world.wallMillis(), rig.world.splitRandom());
    assertThat(rig.ask(1, 0, Call.purchase(Story.ACCOUNT, order, BOUGHT))).isEqualTo("yes");
    rig.pass(3000);
    charge(rig, 10);
    MemoryDisk.Snapshot backup = payer.disk().snapshot();
    charge(rig, 10);
    Wires.Fault cut = rig.world.wires().unplug(node -> node.site() == 1);
    payer.kill();
    payer.disk().restore(backup);
    payer.start();
    rig.pass(5000);
    charge(rig, 30);

    cut.heal();
    rig.pass(5000);

    assertThat(rig.node(1, 0).ledger().stopped()).isTrue();
    for (int range = 0; range < ChargeRecord.RANGES; range++) {
      assertThat(rig.node(0, 0).ledger().indexInput().logged(0, range).of(1)).isEqualTo(20);
    }
  }

  private void charge(Rig rig, int count) {
    for (int i = 0; i < count; i++) {
      assertThat(rig.ask(1, 0, Call.redeem(Story.ACCOUNT, "job-" + jobs++, 1))).isEqualTo("yes");
    }
    rig.pass(600);
  }

  private static Story storyOf(int nodes) {
    var story = new Story(nodes, "iad", "fra");
    story.buy("fra", story.mintedId("fra"), BOUGHT).gets("yes", 500);
    story.pass(3000);
    return story;
  }

  private void charge(Story story, int count) {
    for (int i = 1; i <= count; i++) {
      story.redeem("fra", "job-" + jobs++, 1);
      if (i % 100 == 0) {
        story.pass(2);
      }
    }
    story.pass(20);
  }

  /** Only the index can tell the steward that an ID has been used for another amount. */
  private void knowsEveryRangeAndRefusesInTime(Story story) {
    for (int job = 0; job < 40; job++) {
      story.redeem("iad", "job-" + (jobs % 50 * 40 + job), 2 * BOUGHT).gets("id_reused", 500);
    }
    story.redeem("fra", "job-" + jobs++, 1).gets("yes", 500);
    story.redeem("iad", "over-" + jobs, BOUGHT - jobs + 1).gets("insufficient", 500);
  }

  private static Stream<NodeRef> nodes(int site, int count) {
    return IntStream.range(0, count).mapToObj(node -> new NodeRef(site, node));
  }

  private static Machine machine(Story story, NodeRef node) {
    return story.cluster.node(node).machine();
  }

  private static long indexBytes(Story story, NodeRef node) {
    MemoryDisk disk = machine(story, node).disk();
    return disk.pathsUnder("index/").stream().mapToLong(disk::syncedSize).sum();
  }
}
