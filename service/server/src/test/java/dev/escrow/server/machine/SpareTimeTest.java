package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
  @Test
  void onABusyMachineTheWorkWaitsForTheFirstIdleSpell() {
    var idleShares = new ArrayDeque<>(List.of(0.0, 0.2, 0.5, 0.9));

    new SpareTime(idleShares::remove).await();

    assertThat(idleShares).containsExactly(0.9);
  }
}
