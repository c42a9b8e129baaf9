package dev.escrow.raft.shared;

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
  private static final Members NODES = Members.of(List.of(0, 1, 2, 3));
  private static final int SEQUENCER = 0;

  private final Roll roll = new Roll(1, PARTS, 0);

  /** Nodes 1 and 2 lead the parts. */
  private Casting casting(Condition... conditions) {
    var holdings = List.of(new Holding(0, 7, true, false, 1), new Holding(1, 8, true, false, 1));
    for (int node : NODES.nodes()) {
      roll.hear(node, new Summary(0, 0, Stock.NONE, holdings).encode(), conditions[node], 0);
    }
    return new Casting(
        roll, Teams.ofAll(PARTS), Membership.foundedBy(NODES), IntStream.of(SEQUENCER, 1, 2), 0);
  }

  @Test
  void partsDoNotGatherOnTheOneNodeThatLooksWell() {
    Casting casting =
        casting(Condition.FIT, Condition.STARVED, Condition.STARVED, Condition.STARVED);

    assertThat(casting.spreadsBetter(0, 1, SEQUENCER, false)).isFalse();
    assertThat(casting.seemsStronger(0, 1, SEQUENCER)).isFalse();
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
  void aBusyPartKeepsItsStrainedPrimaryAndGetsMoreFronts() {
    Casting casting = casting(Condition.FIT, Condition.STARVED, Condition.FIT, Condition.FIT);
    var state = new PartState(new Appoint(0, 1, 1, 7, false), 0, 0, SiteFacts.NONE);
    Tenure tenure = new Tenure(state, Position.ORIGIN, 0);

    for (int tick = 0; tick < 1_000; tick++) {
      tenure.traffic.add(80_000);
      assertThat(tenure.review(casting, casting.volunteers(0), true)).isFalse();
    }

    assertThat(tenure.traffic.extraFronts()).isEqualTo(2);
  }
}
