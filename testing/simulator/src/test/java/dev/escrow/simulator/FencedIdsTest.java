package dev.escrow.simulator;

import static dev.escrow.simulator.TeamRig.ACCOUNT;
import static dev.escrow.simulator.TeamRig.FRA;
import static dev.escrow.simulator.TeamRig.IAD;
import static dev.escrow.simulator.TeamRig.PARTS;
import static dev.escrow.simulator.TeamRig.UNITS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.node.Node;
import dev.escrow.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A divided site is the only one left, and loses disks that had the other's own IDs. */
@Tag("long")
class FencedIdsTest {
  private static final int BATCHES = 30;
  private static final int JOBS = BATCHES * 200;

  @Test
  void theyOutliveAWholeTeam() {
    TeamRig site = afterFrasLoss(21);
    fenceFra(site);
    site.regulars().forEach(node -> destroy(site, node));
    site.rig.pass(5_000);
    site.regulars().forEach(node -> site.rig.machine(IAD, node).start());
    site.rig.pass(15_000);

    knowsEveryJob(site);
  }

  @Test
  void theyOutliveLeadersThatDieAsTheyLogThem() {
    TeamRig site = afterFrasLoss(13);
    orderFence(site);
    for (int turn = 0; turn < 4; turn++) {
      site.rig.pass(1_130);
      Machine primary = site.rig.machine(IAD, site.primary());
      primary.kill();
      primary.start();
    }
    site.rig.pass(15_000);
    List<Integer> six = site.regulars().stream().filter(node -> node % 3 != 0).toList();
    six.forEach(node -> destroy(site, node));
    six.forEach(node -> site.rig.machine(IAD, node).start());
    site.rig.pass(15_000);

    knowsEveryJob(site);
  }

  @Test
  void beforeTheFenceOtherNodesTakeThePlacesOfASlicesDeadReplicas() {
    TeamRig site = afterFrasLoss(13);
    List<Integer> three = site.regulars().stream().filter(node -> node % 3 == 1).toList();
    for (int node : three) {
      destroy(site, node);
      site.rig.pass(15_000);
    }
    three.forEach(node -> site.rig.machine(IAD, node).start());
    site.rig.pass(5_000);
    fenceFra(site);

    knowsEveryJob(site);
  }

  private static TeamRig afterFrasLoss(int nodes) {
    var site = new TeamRig(nodes, 1);
    assertThat(site.rig.insist(FRA, Call.redeem(ACCOUNT, "first", 1))).isEqualTo("yes");
    assertThat(site.work(FRA, 0, BATCHES, JOBS / BATCHES)).containsOnly("yes");
    site.rig.pass(4_000);
    site.rig.founding = false;
    site.rig.stopAll(FRA);
    site.rig.pass(5_000);
    return site;
  }

  private static void orderFence(TeamRig site) {
    for (int part = 0; part < PARTS; part++) {
      int primary = site.rig.primary(IAD, part);
      Node node = requireNonNull(site.rig.member(IAD, primary).node(part));
      site.rig.machine(IAD, primary).execute(() -> node.orders().fence("fra", false, _ -> {}));
    }
  }

  private static void fenceFra(TeamRig site) {
    orderFence(site);
    site.rig.pass(10_000);
    assertThat(site.leadingNode().status().fenced()).contains("fra");
  }

  private static void destroy(TeamRig site, int node) {
    site.rig.machine(IAD, node).losePower();
    site.rig.machine(IAD, node).disk().wipe();
  }

  private static void knowsEveryJob(TeamRig site) {
    for (int job = 0; job < JOBS; job += 59) {
      assertThat(site.rig.insist(IAD, Call.redeem(ACCOUNT, "job-" + job, 2 * UNITS)))
          .as("job %d with another amount", job)
          .isEqualTo("id_reused");
    }
  }
}
