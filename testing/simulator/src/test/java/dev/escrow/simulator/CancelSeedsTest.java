package dev.escrow.simulator;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class CancelSeedsTest {
  private final PlayedSeeds seeds = PlayedSeeds.of(Seeds.Family.CANCELS, 30, Map.of());

  @Test
  void cancelsOnRandomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    seeds.assertThatNoOtherFails();
  }
}
