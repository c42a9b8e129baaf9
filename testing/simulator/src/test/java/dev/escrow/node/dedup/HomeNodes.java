package dev.escrow.node.dedup;

import java.util.List;
import java.util.stream.IntStream;

/** Lets a test of whole clusters find the nodes that hold the first slot's index. */
public final class HomeNodes {
  private HomeNodes() {}

  public static List<Integer> among(int nodes) {
    var choice = new ReplicaChoice(1, 0);
    choice.update(IntStream.range(0, nodes).boxed().toList(), -1L, 0);
    return IntStream.of(Bits.of(choice.replicas(0))).boxed().toList();
  }
}
