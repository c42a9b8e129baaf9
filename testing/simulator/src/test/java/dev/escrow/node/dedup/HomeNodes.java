package dev.escrow.node.dedup;

import java.util.List;
import java.util.stream.IntStream;

/** Lets a test of whole clusters find the nodes that hold the first slice of the first slot. */
public final class HomeNodes {
  private HomeNodes() {}

  public static List<Integer> among(int nodes) {
    IndexLayout layout = IndexLayout.of(0, IntStream.range(0, nodes).boxed().toList());
    return IntStream.of(Bits.of(layout.shares().getFirst().home())).boxed().toList();
  }
}
