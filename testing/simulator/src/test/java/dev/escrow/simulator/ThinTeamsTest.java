package dev.escrow.simulator;

import static dev.escrow.simulator.TeamRig.ACCOUNT;
import static dev.escrow.simulator.TeamRig.FRA;
import static dev.escrow.simulator.TeamRig.IAD;
import static dev.escrow.simulator.TeamRig.PARTS;
import static dev.escrow.simulator.TeamRig.UNITS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Call;
import dev.escrow.host.Disk;
import dev.escrow.ledger.Corruption;
import dev.escrow.ledger.model.Digest;
import dev.escrow.ledger.model.Reach;
import dev.escrow.node.Node;
import dev.escrow.world.Machine;
import dev.escrow.world.NodeFailedException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parts whose teams are mostly down or cannot work. See journal/a-team-is-not-a-site.md. */
@Tag("long")
class ThinTeamsTest {
  @Test
  void aWrongPrimaryHaltsThoughMostOfItsTeamIsDown() {
    var site = new TeamRig(13);
    site.losePower(site.primaryAndOthers(6));
    site.rig.pass(3_000);
    int primary = site.primary();
    Corruption.addRights(site.leadingNode().ledger(), 4_096);

    var halt = catchThrowableOfType(NodeFailedException.class, () -> site.work(IAD, 0, 100, 1));
    assertThat(halt).hasCauseInstanceOf(Digest.MismatchException.class);
    assertThat(halt.node().number()).isEqualTo(primary);
  }

  @Test
  void aTeamsLastNodeOutvotesNobody() {
    var site = new TeamRig(21);
    List<Integer> team = site.primaryAndOthers(10);
    site.losePower(team.subList(1, 10));
    site.rig.pass(1_000);
    Corruption.addRights(site.leadingNode().ledger(), 4_096);
    assertThat(site.work(IAD, 0, 100, 1)).containsOnly("yes");
    team.subList(1, 10).forEach(node -> site.rig.machine(IAD, node).start());

    var halt = catchThrowableOfType(NodeFailedException.class, () -> site.work(IAD, 0, 300, 1));
    assertThat(halt.node().number()).isEqualTo(team.getFirst());
  }

  /** Those that are left all own the same slice of the request IDs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theLastNodesOfATeamLookUpEveryId(int left) {
    var site = new TeamRig(21);
    List<Integer> dead = new ArrayList<>(site.regulars());
    dead.removeAll(dead.stream().filter(node -> node % 3 == 1).limit(left).toList());
    site.losePower(dead);
    site.rig.pass(1_000);
    var _ = site.work(IAD, 0, 50, 300);

    assertThat(site.work(IAD, 0, 50, 300)).containsOnly("yes");
    assertThat(site.standIns()).isEmpty();
  }

  @Test
  void nodesWithFullDisksAreNoStandIns() {
    var site = new TeamRig(27);
    List<Integer> full = site.outsiders().reversed().subList(0, 3);
    full.forEach(node -> site.rig.machine(IAD, node).disk().setCapacity(0));
    site.rig.pass(2_000);
    site.losePower(site.regulars());
    site.rig.pass(4_000);

    assertThat(site.standIns()).hasSize(3).doesNotContainAnyElementsOf(full);
    assertThat(site.redeem("after")).isEqualTo("yes");
  }

  @Test
  void aTeamWhoseDisksHangGetsStandIns() {
    var site = new TeamRig(21);
    for (int node : site.regulars()) {
      site.rig.machine(IAD, node).disk().slowDown(Duration.ofHours(1).toNanos());
    }
    for (int second = 0; second < 8; second++) {
      var _ = site.work(IAD, 1, 5, 1);
    }

    assertThat(site.standIns()).hasSize(3);
  }

  @Test
  void aPartTurnsNewIdsAwayBeforeItsTeamsDisksAreFull() {
    var site = new TeamRig(21);
    assertThat(site.redeem("early")).isEqualTo("yes");
    for (int node : site.regulars()) {
      try (Disk.File filler = site.rig.machine(IAD, node).disk().open("filler")) {
        filler.write(0, ByteBuffer.allocate(2 << 20));
      }
    }
    site.leaveRoom(site.regulars(), -500_000);

    assertThat(site.redeem("late")).isEqualTo("overloaded");
    assertThat(site.redeem("early")).isEqualTo("replayed");
    assertThat(site.work(IAD, 1, 1, 1)).containsOnly("yes");
  }

  @Test
  void allPartsUnarchivedEventsTogetherTakeHalfOfTheRoom() {
    var site = new TeamRig(3);
    long unarchivedBytes = 0;
    for (int part = 0; part < PARTS; part++) {
      int primary = site.rig.primary(IAD, part);
      Node node = site.rig.parts(IAD, primary).get(part);
      var word = new Acknowledgement("billing", "iad", "", 0, false);
      site.rig.machine(IAD, primary).execute(() -> node.orders().acknowledge(word, _ -> {}));
      assertThat(site.work(IAD, part, 100, 300)).containsOnly("yes");
      unarchivedBytes += node.ledger().site.feed.bytesAfter(0);
    }

    for (int percent : List.of(130, 70)) {
      site.leaveRoom(site.regulars(), unarchivedBytes * percent / 100);
      assertThat(site.redeem("at-" + percent)).isEqualTo(percent > 100 ? "yes" : "overloaded");
    }
  }

  @Test
  void aSlowElectionIsNoCutThoughATeamIsThin() {
    var site = new TeamRig(13, 1);
    List<Integer> dead = new ArrayList<>(site.primaryAndOthers(5));
    dead.add(site.rig.leader(IAD));
    site.rig.site(IAD).forEach(node -> node.disk().setSyncNanos(500_000_000));
    site.rig.pass(3_000);
    site.losePower(dead.stream().distinct().toList());

    assertThat(fraTakesIadForCut(site, 6_000)).isFalse();
  }

  @Test
  void aSiteWithoutAMajorityIsCutOffThoughItsSurvivorsKeepAVigil() {
    var site = new TeamRig(13, 1);
    site.losePower(site.primaryAndOthers(7));

    assertThat(fraTakesIadForCut(site, 1_200)).isTrue();
  }

  private static boolean fraTakesIadForCut(TeamRig site, int withinMillis) {
    return site.rig.world.runUntil(
        () -> site.rig.node(FRA, 0).ledger().view().of(IAD) == Reach.CUT,
        Duration.ofMillis(withinMillis));
  }

  @Test
  void sitesWhoseNodesAreAllRetiredFindEachOtherUntilTheNewOnesStart() {
    var site = new TeamRig(5, 5);
    Rig rig = site.rig;
    for (int each : List.of(IAD, FRA)) rig.edit(each, 16, IntStream.range(5, 16).boxed().toList());
    rig.pass(2_000);
    List<Machine> dead = new ArrayList<>();
    for (int each : List.of(IAD, FRA)) {
      dead.add(rig.machine(each, 0));
      dead.add(rig.machine(each, rig.primary(each, 0)));
    }
    dead.stream().distinct().forEach(Machine::losePower);
    rig.pass(5_000);

    assertThat(rig.insist(FRA, Call.redeem(ACCOUNT, "nearly-all", UNITS - 1))).isEqualTo("yes");
  }

  @Test
  void aTeamWithoutARouteIsNotCutOffWhileItsSiteHasOne() {
    var site = new TeamRig(13, 1);
    List<Integer> team = site.regulars();
    site.rig
        .world
        .wires()
        .cut(
            (from, to) ->
                from.site() != to.site()
                    && team.contains((from.site() == IAD ? from : to).number()));
    site.rig.pass(10_000);

    assertThat(site.rig.insist(FRA, Call.redeem(ACCOUNT, "nearly-all", UNITS - 1)))
        .isEqualTo("yes");
    assertThat(fraTakesIadForCut(site, 10_000)).isFalse();
  }
}
