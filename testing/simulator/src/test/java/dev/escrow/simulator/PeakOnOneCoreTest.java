package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.bugs.KnownBug;
import dev.escrow.workload.model.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Three sites of slow one-core machines take their shares of the peak for a second, and then a
 * tenth of that. Their callers retry until they are answered.
 */
@Tag("long")
class PeakOnOneCoreTest {
  private static final String WORKLOAD =
      """
      {"about": "", "seed": 101, "wan": "wan-3.json", "warmup_s": 6, "duration_s": 7,
       "nodes": {"iad": 3, "fra": 3, "sin": 3}, "demand": {"iad": 20, "fra": 15, "sin": 9},
       "client": {"timeout_ms": 1000, "backoff_ms": 100, "retry_to": ["any_node"]},
       "groups": [
         {"name": "enterprise", "count": 1, "allowance": 50000000, "spread": [],
          "bought_at": {"iad": 1}},
         {"name": "large", "count": 2000, "allowance": 10000000, "spread": [0.6, 0.25, 0.1]},
         {"name": "empty", "count": 100, "allowance": 10, "spread": [0.7, 0.3]}],
       "streams": [
         {"group": "enterprise", "op": "redeem", "units": 1, "id": "uuid",
          "phases": [{"s": 1, "rate": 26000}, {"s": 6, "rate": 2600}]},
         {"group": "large", "op": "redeem", "units": 1, "id": "minted",
          "phases": [{"s": 1, "rate": 75000}, {"s": 6, "rate": 7500}]},
         {"group": "large", "op": "redeem", "units": 1, "id": "uuid",
          "phases": [{"s": 1, "rate": 74000}, {"s": 6, "rate": 7400}]},
         {"group": "empty", "op": "redeem", "units": 1, "id": "minted",
          "phases": [{"s": 1, "rate": 1000}, {"s": 6, "rate": 100}]}],
       "faults": []}
      """;

  @TempDir static Path folder;

  private static Outcome.Finished outcome;
  private static JsonNode report;

  @BeforeAll
  static void play() throws IOException {
    Files.copy(Path.of("../../workloads/wan-3.json"), folder.resolve("wan-3.json"));
    Path file = Files.writeString(folder.resolve("peak.json"), WORKLOAD);
    Scenario scenario = Scenario.of(WorkloadFile.read(file), Policies.named(Policies.SHIPPED));
    outcome =
        (Outcome.Finished) new Simulation(scenario.withMachine(MachineKind.SLOW_ONE_CORE)).run();
    report = outcome.report().tree();
  }

  @Test
  @ExpectedToFail(
      value = "The leaders of the busiest sites need more than one core at the peak",
      withExceptions = KnownBug.class)
  void noAnswerIsLateAtThePeak() {
    KnownBug.showsUpTo(400_000, report.at("/violations/late").asInt(-1), "late answers");
  }

  /** The report has the waits of the last second's calls. */
  @Test
  void fiveSecondsAfterTheLoadHasFallenEveryCallIsAnsweredInTime() {
    assertThat(report.at("/wait_ms/max").asDouble(-1)).isBetween(1.0, 500.0);
  }

  @Test
  void theOverloadCostsOnlyTime() {
    assertThat(outcome.passed() || outcome.wasOnlyLate()).as(outcome.reason()).isTrue();
  }
}
