package dev.escrow.simulator;

import dev.escrow.bugs.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MoveSeedsTest {
  private final PlayedSeeds seeds =
      PlayedSeeds.of(Seeds.Family.MOVES, 30, Map.of(1L, 6, 26L, 180, 30L, 11));

  @Test
  void movesOnRandomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    seeds.assertThatNoOtherFails();
  }

  @Test
  @ExpectedToFail(
      value =
          "calls that a move overtakes start again: see journal/bug-a-move-fetched-ids-too-late.md",
      withExceptions = KnownBug.class)
  void aMoveMakesNoAnswerLate() {
    seeds.showTheKnownOnes();
  }
}
