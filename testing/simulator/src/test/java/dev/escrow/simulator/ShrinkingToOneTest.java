package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a site's only node would spend its rights again. */
class ShrinkingToOneTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noEditLeavesASiteWithOneNode(int parts) {
    var rig = new Rig(1, parts, List.of(3), "iad");

    rig.edit(0, 3, List.of(2));
    rig.pass(10_000);
    assertThat(rig.member(0, 2).siteLog().members()).containsExactly(0, 1, 2);
    assertThat(rig.member(0, 2).siteLog().obstacle()).contains(new Obstacle.TooFew());
    assertThat(rig.insist(0, Call.purchase("acme", "order", 1))).isEqualTo("yes");

    rig.edit(0, 3, List.of(1, 2));
    rig.pass(10_000);
    rig.edit(0, 3, List.of(2));
    rig.pass(10_000);
    assertThat(rig.member(0, 2).siteLog().members()).containsExactly(1, 2);
  }
}
