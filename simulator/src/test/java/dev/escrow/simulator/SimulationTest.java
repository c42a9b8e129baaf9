package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.workload.model.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void aSeedTakesTheSameCourseEachTimeAndAnotherSeedDoesNot() throws IOException {
    var network = WorkloadFile.readWan(Path.of("../workloads/wan-12.json"));
    var seeds = new Seeds(network, Policies.SHIPPED);
    assertThat(trace(seeds, 1)).isEqualTo(trace(seeds, 1)).isNotEqualTo(trace(seeds, 2));
  }

  private static long trace(Seeds seeds, long seed) {
    return ((Outcome.Finished) new Simulation(seeds.scenario(seed)).run()).trace();
  }
}
