package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.FRA;
import static dev.escrow.simulator.DividedStory.IAD;
import static dev.escrow.simulator.DividedStory.PARTS;
import static dev.escrow.simulator.DividedStory.SJC;
import static dev.escrow.simulator.DividedStory.UNITS;
import static dev.escrow.simulator.DividedStory.accountOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Loop;
import dev.escrow.ledger.model.Reach;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.parts.PartNetworks;
import dev.escrow.node.request.Intake;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A divided cluster's faults and operations. See journal/parts-in-a-process.md. */
@Tag("long")
class PartsTest {
  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "12, false", "12, true", "24, true"})
  void answersResumeWithinHalfASecondOfAPrimarysDeath(int nodes, boolean silently) {
    var divided = new DividedStory(nodes);
    for (int part = 0; part < PARTS; part++) {
      NodeRef primary = divided.primary(FRA, part);
      divided.story.cluster.stop(primary, silently);

      long gap = divided.longestGapMillis(divided.otherThan(primary), part, 1500);
      assertThat(gap).isLessThan(500);

      divided.story.cluster.restart(primary, Fault.Disk.INTACT, 0);
      divided.story.pass(3000);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "12, false", "12, true", "24, true"})
  void answersResumeWithinHalfASecondOfTheSequencersDeath(int nodes, boolean silently) {
    var divided = new DividedStory(nodes);
    for (int part = 0; part < PARTS; part++) {
      NodeRef sequencer = divided.sequencer(FRA);
      divided.story.cluster.stop(sequencer, silently);

      long gap = divided.longestGapMillis(divided.otherThan(sequencer), part, 1500);
      assertThat(gap).isLessThan(500);

      divided.story.cluster.restart(sequencer, Fault.Disk.INTACT, 0);
      divided.story.pass(3000);
    }
  }

  /** Its successor waits out its lease, and an election outlasts the primaries' leases. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void otherSitesDoNotTakeOneNodesDeathForASilence(boolean ofSequencer, boolean silently) {
    var divided = new DividedStory(3);
    List<Node> far =
        IntStream.range(0, PARTS)
            .mapToObj(part -> divided.node(divided.primary(FRA, part), part))
            .toList();

    divided.story.cluster.stop(
        ofSequencer ? divided.sequencer(IAD) : divided.primary(IAD, 0), silently);

    assertThat(
            divided.story.world.runUntil(
                () -> far.stream().anyMatch(node -> !node.ledger().view().up(IAD)),
                Duration.ofSeconds(2)))
        .isFalse();
  }

  @Test
  void aSiteThatLosesItsMajorityIsSoonCutInEveryPart() {
    var divided = new DividedStory(3);
    NodeRef survivor = divided.primary(FRA, 0);

    nodesOf(FRA, 3).stream().filter(it -> !it.equals(survivor)).forEach(divided.story::cutPower);
    divided.story.pass(1200);

    for (int part = 0; part < PARTS; part++) {
      assertThat(divided.node(divided.primary(IAD, part), part).ledger().view().of(FRA))
          .isEqualTo(Reach.CUT);
    }
  }

  /** Its own part has gone to another node meanwhile, so it has the fewest duties. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void aWokenBackupChargesNoCallWhoseDeadlinePassedWhileItWasSuspended(int millisAfterWaking) {
    var divided = new DividedStory(3);
    Story story = divided.story;
    NodeRef sleeper = divided.otherThan(divided.sequencer(FRA));
    List<Integer> backedUp =
        IntStream.range(0, PARTS).filter(p -> !divided.node(sleeper, p).leads()).boxed().toList();
    Loop loop = divided.member(sleeper).loop(0);
    long dateNanos = loop.nanos() + 190_000_000;
    Machine machine = story.cluster.node(sleeper).machine();
    machine.pause();
    story.pass(1500);
    machine.stepClock(-1500);
    machine.resumeUnaware(1_500_000_000);
    story.pass(millisAfterWaking);

    for (int part : backedUp) {
      Story.Asked gone = story.new Asked();
      gone.hangUp();
      Intake intake = divided.member(sleeper).intake(part, gone);
      intake.addDated(
          Call.redeem(accountOf(part), "job", 1), dateNanos, dateNanos + 500_000_000, 0);
      loop.execute(intake::submit);
    }
    story.pass(1000);

    assertThat(backedUp).isNotEmpty();
    for (int part : backedUp) {
      story.ask(sleeper, Call.lookup(accountOf(part), "job")).gets("not_found", 500);
    }
  }

  @Test
  void aBackupsStampIsFreshSoonAfterAFar404() {
    assertThat(answersToStampsAfterA404(60)).containsOnly("yes");
  }

  @Test
  @ExpectedToFail(
      value = "a backup reads its primary's clock less often: see journal/parts-in-a-process.md",
      withExceptions = KnownBug.class)
  void aBackupsStampIsFreshJustAfterAFar404() {
    List<String> answers = answersToStampsAfterA404(2);

    KnownBug.showsIf(answers.contains("unavailable"), "the answers are " + answers);
    assertThat(answers).containsOnly("yes");
  }

  private static List<String> answersToStampsAfterA404(int millis) {
    var divided = new DividedStory(3);
    Story story = divided.story;
    NodeRef backup = divided.otherThan(divided.primary(FRA, 0));
    List<String> answers = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      String id = story.mintedId("iad");
      story.ask(backup, Call.lookup(accountOf(0), id)).gets("not_found", 500);
      story.pass(millis);
      Call call = Call.redeem(accountOf(0), id, 1);
      answers.add(story.askWithStamp(backup, call, divided.member(backup).moment(0)).answer());
      story.pass(1003);
    }
    return answers;
  }

  @Test
  void aPrimarysDeathDelaysNoOtherPart() {
    var divided = new DividedStory(24);
    NodeRef primary = divided.primary(FRA, 0);
    assertThat(IntStream.range(0, PARTS).filter(divided.member(primary)::runs)).containsExactly(0);

    divided.story.cutPower(primary);

    assertThat(divided.longestGapMillis(divided.primary(FRA, 1), 1, 1500)).isLessThan(50);
  }

  /** Its spare nodes keep the site's majority, and no node that is left can yet lead the part. */
  @Test
  void aPartThatNobodyCanLeadIsSilentAndNeverCut() {
    var divided = new DividedStory(5);
    Story story = divided.story;
    NodeRef primary = divided.primary(FRA, 0);
    NodeRef steward = divided.primary(IAD, 0);
    List<NodeRef> others = nodesOf(FRA, 5).stream().filter(node -> !node.equals(primary)).toList();
    divided.longestGapMillis(primary, 0, 3000);
    Wires.Fault noCopies =
        story
            .world
            .wires()
            .filter(
                (from, to, _, bytes) ->
                    from.site() == FRA
                        && to.site() == FRA
                        && PartNetworks.partOf(bytes, PARTS) == 0);
    for (NodeRef node : others) {
      story.cluster.stop(node, false);
      var disk = story.cluster.node(node).machine().disk();
      disk.list("parts/0/").forEach(disk::delete);
      story.cluster.restart(node, Fault.Disk.INTACT, 0);
      story.pass(500);
    }
    story.cutPower(primary);

    assertThat(
            story.world.runUntil(
                () -> divided.node(steward, 0).ledger().view().of(FRA) == Reach.CUT,
                Duration.ofSeconds(10)))
        .isFalse();
    assertThat(story.cluster.primary(FRA, 0)).isEmpty();
    assertThat(divided.redeem(others.getFirst(), 0, "job", 1).answer()).isEqualTo("unavailable");
    divided.redeem(steward, 0, "own-rights", 1).gets("yes", 50);
    assertThat(divided.redeem(steward, 0, "all", UNITS - 2000).answer()).isEqualTo("unavailable");
    divided.redeem(others.getFirst(), 1, "job", 1).gets("yes", 50);

    noCopies.heal();
    story.cluster.restart(primary, Fault.Disk.INTACT, 0);
    story.pass(3000);
    divided.redeem(steward, 0, "all", UNITS - 2000).gets("yes", 500);
  }

  @Test
  void onePartsHeartbeatsDoNotVouchForAnothers() {
    var divided = new DividedStory(3);
    Story story = divided.story;
    story
        .world
        .wires()
        .filter(
            (from, to, _, bytes) ->
                (from.site() == FRA) != (to.site() == FRA)
                    && PartNetworks.partOf(bytes, PARTS) == 1);
    story.pass(3000);
    NodeRef fra = new NodeRef(FRA, 0);
    for (int part = 0; part < 2; part++) {
      story.ask(fra, Call.purchase(accountOf(part), story.mintedId("fra"), UNITS));
    }
    story.pass(3000);

    divided.redeem(new NodeRef(SJC, 0), 0, "job", UNITS + 1).gets("yes", 500);
    divided.redeem(new NodeRef(SJC, 0), 1, "job", UNITS + 1).gets("cut_off", 200);
  }

  @Test
  void aSiteThatLosesPowerKeepsEveryPartsYesesAndStartsOnAnothersWord() {
    var divided = new DividedStory(12);
    Story story = divided.story;
    NodeRef first = new NodeRef(FRA, 0);
    for (int part = 0; part < PARTS; part++) divided.longestGapMillis(first, part, 1000);
    IntStream.range(0, PARTS)
        .mapToObj(part -> divided.redeem(first, part, "last", 7))
        .toList()
        .forEach(asked -> asked.gets("yes", 50));

    nodesOf(FRA, 12).forEach(story::cutPower);
    nodesOf(FRA, 12).forEach(node -> story.cluster.restart(node, Fault.Disk.INTACT, 0));
    story.pass(1500);

    for (int part = 0; part < PARTS; part++) {
      assertThat(divided.redeem(first, part, "last", 7).replayed()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFenceThatOnlyOnePartHasTakenIsSafeAndIsFinishedByTheSites(boolean heals) {
    var divided = new DividedStory(3);
    Story story = divided.story;
    NodeRef iad = new NodeRef(IAD, 0);
    Wires.Fault cut = story.isolate("fra");
    story.pass(3000);
    assertThat(fenceFra(divided, 0)).isInstanceOf(Reply.Yes.class);
    story.pass(500); // The sites leave a part's lack alone for at least 4 s after the fence.

    divided.redeem(iad, 0, "too-much", UNITS).gets("insufficient", 500);
    divided.redeem(iad, 1, "too-much", UNITS).gets("cut_off", 200);
    if (heals) {
      cut.heal();
    }
    story.pass(10_000);

    for (int part = 0; part < PARTS; part++) {
      divided.redeem(iad, part, "too-much", UNITS).gets("insufficient", 500);
      if (heals) {
        assertThat(divided.redeem(new NodeRef(FRA, 0), part, "job", 1).answer())
            .isEqualTo("unavailable");
      }
      assertThat(fenceFra(divided, part)).isEqualTo(new Reply.Yes(0, "iad", true));
    }
  }

  private static Reply fenceFra(DividedStory divided, int part) {
    List<Reply> replies = new ArrayList<>();
    var member = divided.member(new NodeRef(IAD, 1));
    member.loop(part).execute(() -> member.orders(part).fence("fra", false, replies::add));
    divided.story.pass(2500);
    return replies.getFirst();
  }

  /** They ran only some parts, so they must fetch the others before the rest can go. */
  @Test
  void aSiteShrinksToNodesThatLackedSomeParts() {
    var divided = new DividedStory(12);
    Story story = divided.story;
    NodeRef stayer = new NodeRef(FRA, 1);
    for (int part = 0; part < PARTS; part++) {
      divided.redeem(stayer, part, "early", 7).gets("yes", 50);
      divided.longestGapMillis(stayer, part, 1000);
    }
    List<Integer> three = List.of(0, 1, 2);
    Cluster file = story.file;
    Cluster edited =
        new Cluster(
                file.topology(),
                file.secret(),
                file.listedCounts(),
                List.of(three, List.of(1, 2, 9), three))
            .withParts(PARTS);

    story.cluster.nodes().forEach(node -> node.setClusterFile(edited));
    assertThat(divided.longestGapMillis(stayer, 2, 20_000)).isLessThan(500);
    assertThat(story.cluster.committedMembers(FRA)).containsExactlyInAnyOrder(1, 2, 9);
    nodesOf(FRA, 12).stream()
        .filter(node -> node.node() == 0 || node.node() > 2)
        .forEach(story::cutPower);
    story.pass(2000);

    for (int part = 0; part < PARTS; part++) {
      assertThat(divided.redeem(stayer, part, "early", 7).replayed()).isTrue();
    }
  }

  /** Each commit has two more hops, and a refusal needs four commits in a row. */
  @Test
  void everySitesRefusalComesWithinHalfASecond() {
    List<String> sites = Story.NETWORK.sites();
    var story =
        new Story(
            Node.Settings.DEFAULT,
            PARTS,
            Collections.nCopies(sites.size(), 3),
            sites.toArray(String[]::new));
    for (int site = 0; site < sites.size(); site++) {
      String account = "acme-" + site;
      story.ask(new NodeRef(0, 0), Call.purchase(account, "order", UNITS)).gets("yes", 500);
      story.pass(2000);
      Story.Asked asked = story.ask(new NodeRef(site, 1), Call.redeem(account, "job", UNITS + 1));
      asked.gets("insufficient", 500);
    }
  }

  private static List<NodeRef> nodesOf(int site, int count) {
    return IntStream.range(0, count).mapToObj(number -> new NodeRef(site, number)).toList();
  }
}
