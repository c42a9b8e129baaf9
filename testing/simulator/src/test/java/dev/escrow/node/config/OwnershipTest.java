package dev.escrow.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.store.lsm.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnershipTest {
  private static List<Integer> nodesBelow(int end) {
    return IntStream.range(0, end).boxed().toList();
  }

  @Test
  void inASiteOfUnderNineNodesEveryNodeOwnsEveryId() {
    for (int size = 1; size < 9; size++) {
      Ownership ownership = Ownership.of(nodesBelow(size));

      assertThat(nodesBelow(size)).allMatch(node -> ownership.sliceOf(node).equals(Slice.WHOLE));
    }
  }

  @Test
  void whicheverNodesHaveRetiredEachSliceHasThreeOwnersAndEachMemberOneSlice() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 2_000; trial++) {
      List<Integer> listed = new ArrayList<>(nodesBelow(64));
      Collections.shuffle(listed, random);
      List<Integer> members = listed.subList(0, random.nextInt(3, 61));

      List<List<Integer>> owners = Ownership.of(members).ownersBySlice();

      assertThat(owners).allMatch(each -> each.size() >= 3);
      assertThat(owners.stream().flatMap(List::stream).sorted().toList())
          .isEqualTo(members.stream().sorted().toList());
    }
  }

  @Test
  void asASiteGrowsNoNodeGetsIdsThatItDidNotOwnBefore() {
    for (int size = 1; size < 60; size++) {
      Ownership before = Ownership.of(nodesBelow(size));
      Ownership after = Ownership.of(nodesBelow(size + 1));
      int parts = after.sliceCount() / before.sliceCount();

      assertThat(nodesBelow(size))
          .allMatch(node -> after.sliceOf(node).number() / parts == before.sliceOf(node).number());
    }
  }

  @Test
  void whenOneOfTwentyNodesLeavesAtMostOneOtherChangesItsSlice() {
    Ownership before = Ownership.of(nodesBelow(20));
    for (int leaver : nodesBelow(20)) {
      List<Integer> rest = nodesBelow(20).stream().filter(node -> node != leaver).toList();
      Ownership after = Ownership.of(rest);

      assertThat(rest)
          .filteredOn(node -> !after.sliceOf(node).equals(before.sliceOf(node)))
          .hasSizeLessThanOrEqualTo(1);
    }
  }
}
