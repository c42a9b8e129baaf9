package dev.escrow.simulator;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class HoldSeedsTest {
  private final PlayedSeeds seeds = PlayedSeeds.of(Seeds.Family.HOLDS, 150, Map.of());

  @Test
  void holdsOnRandomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    seeds.assertThatNoOtherFails();
  }
}
