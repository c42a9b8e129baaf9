package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class MoveSeedsTest {
  private final Seeds seeds =
      new Seeds(Story.NETWORK, Policies.SHIPPED, false).of(Seeds.Family.MOVES);

  @Test
  void movesOnRandomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    int cores = Math.min(12, Runtime.getRuntime().availableProcessors());
    assertThat(seeds.run(1, 30, cores, _ -> {}))
        .filteredOn(result -> result.verdict() == Seeds.Verdict.FAILED)
        .allMatch(failure -> failure.reason().matches("late \\d+"));
  }

  @Test
  @ExpectedToFail(
      value = "refusals wait until every member has restated: see journal/moving-and-retiring.md",
      withExceptions = AssertionError.class)
  void aMoveMakesNoAnswerLate() {
    assertThat(seeds.run(2, 1, 1, _ -> {})).noneMatch(Seeds.Result::wasLateBeyondLimits);
  }
}
