package dev.escrow.simulator;

import dev.escrow.node.Node;
import dev.escrow.workload.model.Workload;
import dev.escrow.world.World;
import java.util.random.RandomGenerator;

/**
 * Has leaders hand over at random moments, as in a rolling restart. That is no fault, so it excuses
 * no late answer.
 */
final class HandOvers {
  private static final long LONGEST_GAP_NANOS = 2_000_000_000;

  private HandOvers() {}

  static void schedule(World world, SimulatedCluster cluster, Workload workload, long waitNanos) {
    RandomGenerator random = world.splitRandom();
    for (long atNanos = random.nextLong(LONGEST_GAP_NANOS);
        atNanos < Workload.nanos(workload.durationS());
        atNanos += random.nextLong(LONGEST_GAP_NANOS)) {
      int site = random.nextInt(workload.sites());
      world.schedule(
          waitNanos + atNanos,
          () -> cluster.leader(site).ifPresent(node -> handOver(cluster.site(site).get(node))));
    }
  }

  private static void handOver(SimulatedNode leader) {
    SimulatedNode.Running running = leader.running();
    if (running != null && hasFitSuccessor(running.node())) {
      running.loop().execute(() -> running.node().handOver(() -> {}));
    }
  }

  /** A leader without one would just stand down, and an operator would not restart it. */
  private static boolean hasFitSuccessor(Node leader) {
    return leader.status().progress().lagByMember().entrySet().stream()
        .anyMatch(lag -> lag.getKey() != leader.leaderNumber() && lag.getValue() <= 1);
  }
}
