package dev.escrow.raft.shared;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.model.MachineReport.Condition;
import org.junit.jupiter.api.Test;

class RollTest {
  /** A newcomer is no member yet, so nothing would ever show that it has caught up. */
  @Test
  void aNewcomerAtADeadMembersPositionIsAtWork() {
    var roll = new Roll(1, 2, 0);
    roll.noteSynced(7, 0, 100, SECONDS.toNanos(60));

    roll.hear(7, Summary.NONE.encode(), Condition.FIT, SECONDS.toNanos(90));

    assertThat(roll.isAtWork(7, SECONDS.toNanos(90))).isTrue();
  }
}
