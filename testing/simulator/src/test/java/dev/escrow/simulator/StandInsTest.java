package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.FRA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.workload.faults.NodeRef;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The seeds excuse every call to a part without a primary, so only this bounds how long that is.
 */
@Tag("long")
class StandInsTest {
  @Test
  void aLostTeamsAccountsAreServedAgainWithinASecondAndAHalf() {
    var divided = new DividedStory(21);
    var caller = new NodeRef(FRA, 19);
    divided.redeem(caller, 0, "early", 7).gets("yes", 500);
    List<NodeRef> team = divided.team(FRA, 0);

    team.forEach(divided.story::cutPower);

    assertThat(divided.longestGapMillis(caller, 0, 2_500)).isLessThan(1_500);
    assertThat(divided.primary(FRA, 0)).isNotIn(team);
    assertThat(divided.redeem(caller, 0, "early", 7).replayed()).isTrue();
  }
}
