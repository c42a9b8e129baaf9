package dev.escrow.node.dedup;

import static dev.escrow.node.dedup.ReplicaChoice.AWAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaChoiceTest {
  private static final List<Integer> MEMBERS = IntStream.range(0, 36).boxed().toList();

  private final ReplicaChoice choice = new ReplicaChoice(1, 0);
  private final long home = HomeNodes.among(36).stream().mapToLong(node -> 1L << node).sum();
  private final long one = Long.lowestOneBit(home);

  @Test
  void aSilentReplicaIsReplacedOnlyOnceItIsAway() {
    choice.update(MEMBERS, ~one, AWAY_NANOS - 1);
    assertThat(choice.replicas(0)).isEqualTo(home);

    choice.update(MEMBERS, ~one, AWAY_NANOS);
    assertThat(choice.replicas(0) & home).isEqualTo(home & ~one);
    assertThat(Long.bitCount(choice.replicas(0))).isEqualTo(3);
  }

  @Test
  void whenAllThreeAreSilentAFourthStartsAtOnce() {
    choice.update(MEMBERS, ~home, 1);
    assertThat(Long.bitCount(choice.replicas(0) & ~home)).isOne();
  }

  @Test
  void whenASiteGrowsAnOldReplicaServesUntilANewOneHasCaughtUp() {
    choice.update(MEMBERS.stream().filter(node -> !Bits.has(home, node)).toList(), -1L, 1);
    long old = choice.replicas(0);
    answer(old, true);
    choice.update(MEMBERS, -1L, 2);
    answer(home, false);
    choice.update(MEMBERS, -1L, 3);
    assertThat(choice.replicas(0) & old).isNotZero();

    answer(one, true);
    choice.update(MEMBERS, -1L, 4);
    assertThat(choice.replicas(0)).isEqualTo(home);
  }

  @Test
  void aRebuildOfAllThreeStartsNoFurtherReplica() {
    choice.update(MEMBERS, -1L, 1);
    answer(home, false);
    choice.update(MEMBERS, -1L, 2);
    assertThat(choice.replicas(0)).isEqualTo(home);
  }

  @Test
  void recoveryDoesWithoutOneHomeNodeButNotWithoutTwo() {
    choice.update(MEMBERS, ~one, AWAY_NANOS);
    assertThat(choice.missingForRecovery(0)).isZero();

    choice.update(MEMBERS, ~home | one, 2 * AWAY_NANOS);
    assertThat(choice.missingForRecovery(0)).isEqualTo(home & ~one);
  }

  @Test
  void aNodeThatIsHeardButAnswersNoPollIsAwayAndNotFull() {
    choice.update(MEMBERS, -1L, 0);
    answer((choice.beginPoll(0, /* recovering= */ true, 0) | home) & ~one, true);
    choice.update(MEMBERS, -1L, AWAY_NANOS);
    assertThat(choice.heard() & ~choice.present()).isEqualTo(one);
    assertThat(choice.full(0, AWAY_NANOS)).isZero();

    answer(choice.beginPoll(0, /* recovering= */ false, AWAY_NANOS), true);
    choice.update(MEMBERS, -1L, AWAY_NANOS + 1);
    assertThat(choice.replicas(0)).isEqualTo(home);
  }

  private void answer(long nodes, boolean current) {
    for (int node : Bits.of(nodes)) {
      choice.onStatus(0, node, current, /* hasRoom= */ true, 0);
    }
  }
}
