package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class CancelSeedsTest {
  @Test
  void cancelsOnRandomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    var seeds = new Seeds(Story.NETWORK, Policies.SHIPPED, false).of(Seeds.Family.CANCELS);
    int cores = Math.min(12, Runtime.getRuntime().availableProcessors());
    assertThat(seeds.run(1, 30, cores, _ -> {}))
        .filteredOn(result -> result.verdict() == Seeds.Verdict.FAILED)
        .allMatch(failure -> failure.reason().matches("late \\d+"));
  }
}
