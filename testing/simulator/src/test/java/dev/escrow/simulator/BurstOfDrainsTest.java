package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.workload.model.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The closing audit reads, drains and overdraws 10,000 accounts in about a second, at 12 sites. */
@Tag("long")
class BurstOfDrainsTest {
  private static final String WORKLOAD =
      """
      {"about": "", "seed": 101, "wan": "wan-12.json", "warmup_s": 1, "duration_s": 2,
       "nodes": {"iad": 1, "ord": 1, "sjc": 1, "gru": 1, "dub": 1, "fra": 1,
                 "jnb": 1, "dxb": 1, "pnq": 1, "sin": 1, "nrt": 1, "syd": 1},
       "demand": {"iad": 20, "ord": 8, "sjc": 12, "gru": 4, "dub": 9, "fra": 15,
                  "jnb": 2, "dxb": 2, "pnq": 6, "sin": 9, "nrt": 8, "syd": 5},
       "client": {"timeout_ms": 1000, "backoff_ms": 100, "retry_to": ["any_node"]},
       "groups": [{"name": "small", "count": 10000, "allowance": 10000, "spread": [0.98]}],
       "streams": [{"group": "small", "op": "redeem", "units": 1, "id": "uuid",
                    "phases": [{"s": 2, "rate": 100}]}],
       "faults": []}
      """;

  /** The simulator has no compilers, so a slow core stands in for what they take. */
  @Test
  @ExpectedToFail(
      value = "such a call has 88 ms to spare, and waits for the slowest of 12 leaders",
      withExceptions = KnownBug.class)
  void noAnswerIsLateThoughTheNodesAreShortOfProcessorTime(@TempDir Path folder)
      throws IOException {
    Files.copy(Path.of("../../workloads/wan-12.json"), folder.resolve("wan-12.json"));
    Path file = Files.writeString(folder.resolve("drains.json"), WORKLOAD);
    Scenario scenario = Scenario.of(WorkloadFile.read(file), Policies.named(Policies.SHIPPED));

    var outcome =
        (Outcome.Finished) new Simulation(scenario.withMachine(MachineKind.SLOW_ONE_CORE)).run();

    assertThat(outcome.passed() || outcome.wasOnlyLate()).as(outcome.reason()).isTrue();
    int late = outcome.report().tree().at("/violations/late").asInt(-1);
    KnownBug.showsUpTo(20_000, late, "late answers");
  }
}
