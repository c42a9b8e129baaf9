package dev.escrow.node.dedup;

import static dev.escrow.ledger.model.ChargeRecord.ALL_RANGES;
import static dev.escrow.node.dedup.ReplicaChoice.AWAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.node.dedup.IndexLayout.Share;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaChoiceTest {
  private static final List<Integer> MEMBERS = nodes(36);

  private final ReplicaChoice choice = new ReplicaChoice(1, 0);
  private final long home = IndexLayout.of(0, MEMBERS).home();

  /** One slice's home nodes, and one of those. */
  private final long three = IndexLayout.of(0, MEMBERS).shares().getFirst().home();

  private final long one = Long.lowestOneBit(three);

  private static List<Integer> nodes(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  @Test
  void aSilentReplicaIsReplacedOnlyOnceItIsAway() {
    choice.update(MEMBERS, MEMBERS, ~one, AWAY_NANOS - 1);
    assertThat(choice.replicas(0)).isEqualTo(home);

    choice.update(MEMBERS, MEMBERS, ~one, AWAY_NANOS);
    assertThat(choice.replicas(0) & home).isEqualTo(home & ~one);
    assertThat(Long.bitCount(choice.replicas(0))).isEqualTo(18);
  }

  @Test
  void whenAllThreeOfASliceAreSilentAFourthStartsAtOnce() {
    choice.update(MEMBERS, MEMBERS, ~three, 1);
    assertThat(Long.bitCount(choice.replicas(0) & ~home)).isOne();
  }

  @Test
  void aNodeKeepsItsRangesUntilANewLeaderKnowsThem() {
    int node = Long.numberOfTrailingZeros(one);
    choice.update(MEMBERS, MEMBERS, -1L, 1);
    assertThat(choice.rangesToPoll(0, node)).isZero();
    assertThat(choice.rangesToSend(0, node)).isEqualTo(ALL_RANGES);
  }

  @Test
  void whileASiteGrowsAndShrinksEveryRangeCanBeReportedAndReachesItsHome() {
    int[] held = new int[MEMBERS.size()];
    Arrays.fill(held, ALL_RANGES);
    int[] pollsToCatchUp = new int[MEMBERS.size()];
    Arrays.fill(pollsToCatchUp, 3, pollsToCatchUp.length, 4);
    for (int step = 0; step <= 36; step++) {
      int size = 21 - Math.abs(18 - step);
      for (int poll = 0; poll < 20; poll++) {
        choice.update(nodes(size), nodes(size), -1L, 1);
        long asked = choice.beginPoll(0, /* recovering= */ false, 1) | choice.replicas(0);
        int reported = 0;
        for (int node : nodes(size)) {
          boolean isReplica = Bits.has(choice.replicas(0), node);
          int ranges =
              choice.rangesToPoll(0, node) == 0 ? held[node] : choice.rangesToPoll(0, node);
          boolean goesOn = isReplica && Ranges.include(held[node], ranges);
          pollsToCatchUp[node] = goesOn ? Math.max(0, pollsToCatchUp[node] - 1) : 4;
          held[node] = ranges;
          reported |= pollsToCatchUp[node] == 0 ? ranges : 0;
          if (Bits.has(asked, node)) {
            choice.onStatus(0, node, ranges, pollsToCatchUp[node] == 0, /* hasRoom= */ true, 1);
          }
        }
        assertThat(reported).as("%d nodes, poll %d", size, poll).isEqualTo(ALL_RANGES);
      }
      IndexLayout layout = IndexLayout.of(0, nodes(size));
      assertThat(choice.replicas(0)).isEqualTo(layout.home());
      for (Share share : layout.shares()) {
        assertThat(IntStream.of(Bits.of(share.home())).map(node -> held[node]))
            .containsOnly(share.ranges());
      }
    }
  }

  @Test
  void aRebuildOfAllThreeStartsNoFurtherReplica() {
    choice.update(MEMBERS, MEMBERS, -1L, 1);
    answer(home, false);
    choice.update(MEMBERS, MEMBERS, -1L, 2);
    assertThat(choice.replicas(0)).isEqualTo(home);
  }

  @Test
  void recoveryDoesWithoutOneHomeNodeOfASliceButNotWithoutTwo() {
    choice.update(MEMBERS, MEMBERS, ~one, AWAY_NANOS);
    assertThat(choice.missingForRecovery(0)).isZero();

    choice.update(MEMBERS, MEMBERS, ~three | one, 2 * AWAY_NANOS);
    assertThat(choice.missingForRecovery(0)).isEqualTo(three & ~one);
  }

  @Test
  void aNodeThatIsHeardButAnswersNoPollIsAwayAndNotFull() {
    choice.update(MEMBERS, MEMBERS, -1L, 0);
    answer((choice.beginPoll(0, /* recovering= */ true, 0) | home) & ~one, true);
    choice.update(MEMBERS, MEMBERS, -1L, AWAY_NANOS);
    assertThat(choice.heard() & ~choice.present()).isEqualTo(one);
    assertThat(choice.full(0, AWAY_NANOS)).isZero();

    answer(choice.beginPoll(0, /* recovering= */ false, AWAY_NANOS), true);
    choice.update(MEMBERS, MEMBERS, -1L, AWAY_NANOS + 1);
    assertThat(choice.replicas(0)).isEqualTo(home);
  }

  private void answer(long nodes, boolean current) {
    for (int node : Bits.of(nodes)) {
      choice.onStatus(0, node, ALL_RANGES, current, /* hasRoom= */ true, 0);
    }
  }
}
