package dev.escrow.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Parts;
import dev.escrow.raft.model.Members;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TeamsTest {
  private static final int MOST = Cluster.MAX_NODES_PER_SITE;

  private static List<Integer> firstNodes(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  private static List<Integer> team(int parts, List<Integer> members, int part) {
    return members.stream().filter(node -> Teams.of(parts, members).runs(node, part)).toList();
  }

  private static long load(int parts, List<Integer> members, int node) {
    return IntStream.range(0, parts).filter(p -> Teams.of(parts, members).runs(node, p)).count();
  }

  @Test
  void inSmallSitesAndUndividedClustersEveryNodeRunsEverything() {
    assertThat(team(4, firstNodes(10), 3)).hasSize(10);
    assertThat(team(1, firstNodes(60), 0)).hasSize(60);
  }

  /** Nodes of different releases should agree on this. */
  @Test
  void theTeamsOfALargeSiteNeverChange() {
    assertThat(team(8, firstNodes(60), 0)).containsExactly(0, 10, 17, 20, 26, 31, 36, 42, 46, 54);
    assertThat(team(4, firstNodes(24), 3)).containsExactly(3, 4, 6, 7, 10, 12, 15, 17, 20, 23);
  }

  @Test
  void aLargeSiteKeepsNodesFreeToLeadAndToOrder() {
    List<Integer> members = firstNodes(60);
    assertThat(firstNodes(8)).allMatch(node -> load(8, members, node) == 1);
    assertThat(members).allMatch(node -> load(8, members, node) <= 2);
    assertThat(members).filteredOn(node -> load(8, members, node) == 0).hasSize(6);
  }

  @Test
  void theLossOfAnyThirdOfTheListLeavesEveryTeamThreeNodes() {
    for (int parts = 2; parts <= 8; parts++) {
      for (int count : List.of(30, 42, 54, 60)) {
        for (int part = 0; part < parts; part++) {
          List<Integer> team = team(parts, firstNodes(count), part);
          for (int third : firstNodes(3)) {
            assertThat(team).filteredOn(n -> n % 3 != third).hasSizeGreaterThanOrEqualTo(3);
            assertThat(team).filteredOn(n -> n * 3 / count != third).hasSizeGreaterThanOrEqualTo(3);
          }
        }
      }
    }
  }

  @Test
  void aRandomLossOfHalfASiteTakesAWholeTeamLessThanOnceInAHundredTimes() {
    for (int count = 2 * Teams.SIZE; count <= MOST; count++) {
      double chance = Parts.MAX;
      for (int taken = 0; taken < team(Parts.MAX, firstNodes(count), 0).size(); taken++) {
        chance *= (count / 2 - taken) / (double) (count - taken);
      }
      assertThat(chance).isLessThan(0.01);
    }
  }

  @Test
  void whoeverJoinsOrLeavesATeamHasTenNodesAndChangesByOne() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      int parts = random.nextInt(2, Parts.MAX + 1);
      double share = random.nextDouble();
      Members before = Members.of(firstNodes(MOST)).where(_ -> random.nextDouble() < share);
      Members after = before.with(random.nextInt(MOST));
      for (int part = 0; part < parts; part++) {
        List<Integer> old = team(parts, before.nodes(), part);
        List<Integer> next = team(parts, after.nodes(), part);
        assertThat(next).hasSize(Math.min(Teams.SIZE, after.size()));
        assertThat(next).filteredOn(node -> !old.contains(node)).hasSizeLessThanOrEqualTo(1);
      }
    }
  }
}
