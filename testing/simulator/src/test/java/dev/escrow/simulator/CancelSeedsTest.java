package dev.escrow.simulator;

import dev.escrow.bugs.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CancelSeedsTest {
  private final PlayedSeeds seeds = PlayedSeeds.of(Seeds.Family.CANCELS, 30, Map.of());

  @Test
  void cancelsOnRandomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    seeds.assertThatNoOtherFails();
  }

  @Test
  @ExpectedToFail(value = "these late answers are not traced", withExceptions = KnownBug.class)
  void cancelsMakeNoAnswerLateWithNoFaultNear() {
    seeds.showTheKnownOnes();
  }
}
