package dev.escrow.raft.shared;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.model.MachineReport.Condition;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.shared.Item.Appoint;
import dev.escrow.raft.shared.Summary.Holding;
import dev.escrow.raft.vault.Stock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CastingTest {
  private static final int PARTS = 2;
  private static final int SEQUENCER = 0;
  private static final int BUSY = 80_000;
  private static final int FAST = 100_000;
  private static final int SLOW = 150_000;

  private final Roll roll = new Roll(1, PARTS, 0);

  /** Nodes 1 and 2 lead the parts. */
  private Casting casting(Condition... conditions) {
    for (int node = 0; node < conditions.length; node++) {
      hear(node, conditions[node], 0, Headroom.MOST, false);
    }
    return castingOf(conditions.length);
  }

  /** All nodes have room, and a share of the index. */
  private Casting largeSite() {
    IntStream.range(0, Casting.LARGE_NODES).forEach(node -> hear(node, FAST, 60));
    return castingOf(Casting.LARGE_NODES);
  }

  private Casting castingOf(int nodes) {
    var membership = Membership.foundedBy(Members.of(IntStream.range(0, nodes).boxed().toList()));
    return new Casting(roll, Teams.ofAll(PARTS), membership, IntStream.of(SEQUENCER, 1, 2), 0);
  }

  private void hear(int node, int speedNanos, int headroom) {
    hear(node, Condition.FIT, speedNanos, headroom, true);
  }

  private void hear(int node, Condition condition, int speedNanos, int headroom, boolean hasIndex) {
    var holdings =
        List.of(new Holding(0, 7, true, hasIndex, 1), new Holding(1, 8, true, hasIndex, 1));
    var summary = new Summary(0, speedNanos, headroom, Stock.NONE, holdings);
    roll.hear(node, summary.encode(), condition, 0);
  }

  private static Tenure ledBy(int node) {
    var state = new PartState(new Appoint(0, 1, node, 7, false), 0, 0, SiteFacts.NONE);
    return new Tenure(state, Position.ORIGIN, 0);
  }

  /** How many ticks pass before the primary is asked to yield, or all of them. */
  private static int ticksKept(Tenure tenure, Casting casting, int ticks, int bytesPerTick) {
    for (int tick = 0; tick < ticks; tick++) {
      tenure.traffic.add(bytesPerTick);
      if (tenure.review(casting, casting.volunteers(0), true)) {
        return tick;
      }
    }
    return ticks;
  }

  @Test
  void partsDoNotGatherOnTheOneNodeThatLooksWell() {
    Casting casting =
        casting(Condition.FIT, Condition.STARVED, Condition.STARVED, Condition.STARVED);

    assertThat(casting.spreadsBetter(0, 1, SEQUENCER, false)).isFalse();
    assertThat(casting.rescues(0, 1, SEQUENCER)).isFalse();
    casting.addDuty(SEQUENCER);
    assertThat(casting.volunteers(0).getFirst().node()).isEqualTo(3);
  }

  @Test
  void aStrainedPrimaryYieldsToAnIdleNodeButOnlyOnceInAWhile() {
    Casting casting = casting(Condition.FIT, Condition.STARVED, Condition.FIT, Condition.FIT);
    var state = new PartState(new Appoint(0, 1, 1, 7, false), 0, 0, SiteFacts.NONE);
    Tenure tenure = new Tenure(state, Position.ORIGIN, 0);

    int yields = 0;
    for (int tick = 0; tick < 10_000; tick++) {
      if (tenure.review(casting, casting.volunteers(0), true)) {
        state = state.after(new Appoint(0, ++yields + 1, 1, 7, false));
        tenure.applied(state, Position.ORIGIN, 0);
      }
    }

    assertThat(yields).isEqualTo(1);
  }

  @Test
  void aBusyPartKeepsItsStrainedPrimary() {
    Casting casting = casting(Condition.FIT, Condition.STARVED, Condition.FIT, Condition.FIT);

    assertThat(ticksKept(ledBy(1), casting, 1_000, BUSY)).isEqualTo(1_000);
  }

  @Test
  void aFloodedPartKeepsItsFullPrimaryIfNoMachineIsBetterAndGetsMoreFronts() {
    Casting casting = largeSite();
    hear(1, FAST, 0);
    Tenure tenure = ledBy(1);

    assertThat(ticksKept(tenure, casting, 1_000, BUSY)).isEqualTo(1_000);
    assertThat(tenure.traffic.extraFronts()).isEqualTo(3);
  }

  @Test
  void aSlowPrimaryStaysWhileItHasRoomAndIsReplacedInASecondOnceItIsFull() {
    Casting casting = largeSite();
    Tenure tenure = ledBy(1);
    hear(1, SLOW, 20);
    assertThat(ticksKept(tenure, casting, 1_000, BUSY)).isEqualTo(1_000);

    hear(1, SLOW, 5);
    assertThat(ticksKept(tenure, casting, 1_000, BUSY)).isBetween(30, 40);
  }

  @Test
  void aFasterMachineWithoutRoomIsNoRelief() {
    Casting casting = largeSite();
    IntStream.range(3, Casting.LARGE_NODES).forEach(node -> hear(node, FAST, 30));
    hear(1, SLOW, 0);

    assertThat(ticksKept(ledBy(1), casting, 1_000, BUSY)).isEqualTo(1_000);
  }

  @Test
  void inAPauseOnlyAPrimaryThatWasTightMovesAndNeverToASlowerMachine() {
    assertThat(ticksKeptInAPause(40, FAST)).isEqualTo(1_000);
    assertThat(ticksKeptInAPause(15, SLOW)).isEqualTo(1_000);
    assertThat(ticksKeptInAPause(15, FAST)).isLessThan(1_000);
  }

  /** Node 3 alone has no share of the index. */
  private int ticksKeptInAPause(int headroomUnderLoad, int speedOfNode3) {
    Casting casting = largeSite();
    hear(1, FAST, headroomUnderLoad);
    hear(3, Condition.FIT, speedOfNode3, 60, false);
    Tenure tenure = ledBy(1);
    assertThat(ticksKept(tenure, casting, 400, BUSY)).isEqualTo(400);
    return ticksKept(tenure, casting, 1_000, 0);
  }

  @Test
  void aFrontIsReplacedOnlyIfItIsFullAndAnotherMachineIsBetter() {
    Casting casting = largeSite();
    long[] present = {1L << 3 | 1L << 4 | 1L << 5, 0};
    hear(3, SLOW, 20);
    hear(4, FAST, 5);
    hear(5, SLOW, 5);

    assertThat(Members.ofBits(casting.fronts(0, 1, 3, present)).nodes()).containsExactly(3, 4, 7);
  }

  @Test
  void theExchangeGoesToTheBestMachineWithoutADutyAndStaysWhileThatHasRoom() {
    Casting casting = largeSite();
    hear(1, FAST / 4, 60);
    hear(4, FAST / 2, 60);
    assertThat(casting.exchange(NOBODY)).isEqualTo(4);

    hear(5, SLOW, 20);
    assertThat(casting.exchange(5)).isEqualTo(5);

    hear(5, SLOW, 5);
    assertThat(casting.exchange(5)).isEqualTo(4);
  }
}
