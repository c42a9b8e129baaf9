package dev.escrow.simulator;

import dev.escrow.bugs.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HoldSeedsTest {
  private final PlayedSeeds seeds = PlayedSeeds.of(Seeds.Family.HOLDS, 150, Map.of());

  @Test
  void holdsOnRandomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    seeds.assertThatNoOtherFails();
  }

  @Test
  @ExpectedToFail(
      value = "these late answers are not traced: see journal/holds.md",
      withExceptions = KnownBug.class)
  void holdsMakeNoAnswerLateWithNoFaultNear() {
    seeds.showTheKnownOnes();
  }
}
