package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SimulationTest {
  private final Seeds seeds = new Seeds(Story.NETWORK, Policies.SHIPPED);

  @Test
  void randomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    int cores = Math.min(12, Runtime.getRuntime().availableProcessors());
    assertThat(seeds.run(1, 25 * cores, cores, _ -> {}))
        .filteredOn(result -> result.verdict() == Seeds.Verdict.FAILED)
        .isEmpty();
  }

  @Test
  void aSeedTakesTheSameCourseEachTimeAndAnotherSeedDoesNot() {
    assertThat(trace(1)).isEqualTo(trace(1)).isNotEqualTo(trace(2));
  }

  private long trace(long seed) {
    return ((Outcome.Finished) new Simulation(seeds.scenario(seed)).run()).trace();
  }
}
