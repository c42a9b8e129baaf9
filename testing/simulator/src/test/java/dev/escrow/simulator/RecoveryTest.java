package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.model.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The waits of fresh calls in the third second after a busy site can commit again, on small
 * machines that never stall. Each run also passes the closing audit.
 */
@Tag("long")
class RecoveryTest {
  @TempDir static Path folder;

  private static double usualMedianMillis;
  private static double usualTailMillis;
  private static JsonNode afterAHeal;
  private static JsonNode afterAnOutage;

  @BeforeAll
  static void measureTheUsualWaitAHealAndAnOutage() throws IOException {
    Files.copy(Path.of("../../workloads/wan-3.json"), folder.resolve("wan-3.json"));
    JsonNode waits = localWaits(run(1, 1000, ""));
    usualMedianMillis = waits.get("p50").asDouble();
    usualTailMillis = waits.get("p99").asDouble();
    String cut =
        """
        {"at_s": 1, "for_s": 20, "do": "cut", "a": ["iad"], "b": "rest"}
        """;
    afterAHeal = run(21 + 2, 100_000, cut);
    String outage =
        """
        {"at_s": 1, "for_s": 8, "do": "power_loss", "site": "iad", "nodes": "all"}
        """;
    afterAnOutage = run(10 + 2, 1000, outage);
  }

  /** The followers take half a second to elect another. The old leader returns and catches up. */
  @Test
  void afterAFailover() throws IOException {
    String fault =
        """
        {"at_s": 1, "for_s": 3, "do": "power_loss", "site": "iad", "nodes": "leader", "of": "local"}
        """;
    JsonNode report = run(1.5 + 2, 1000, fault);
    assertUsualMedian(report);
    assertUsualTail(report);
    assertThat(report.at("/violations/late").asInt(-1)).isZero();
  }

  @Test
  void afterAHealThatBringsABacklogOfIdsAndCostsNoLeader() {
    assertUsualMedian(afterAHeal);
    assertThat(afterAHeal.at("/violations/late").asInt(-1)).isZero();
    assertThat(afterAHeal.at("/elections/iad").asInt(-1)).isZero();
  }

  @Test
  void afterThatHealTheSlowestCallsWaitAsUsualToo() {
    assertUsualTail(afterAHeal);
  }

  /**
   * The nodes take a second to start and to elect a leader. The retries then keep its core busy.
   */
  @Test
  void afterAnOutageWhoseCallersHaveSavedUpTheirRetries() {
    assertThat(localWaits(afterAnOutage).get("max").asDouble()).isLessThan(200);
  }

  @Test
  void afterThatOutageNoRetryIsTurnedAway() {
    assertThat(afterAnOutage.at("/violations/late").asInt(-1)).isZero();
  }

  @Test
  void afterThatOutageFreshCallsWaitAsUsual() {
    assertUsualMedian(afterAnOutage);
    assertUsualTail(afterAnOutage);
  }

  private static void assertUsualMedian(JsonNode report) {
    JsonNode waits = localWaits(report);
    assertThat(waits.get("p50").asDouble()).as("the median").isLessThan(2 * usualMedianMillis);
  }

  private static void assertUsualTail(JsonNode report) {
    JsonNode waits = localWaits(report);
    assertThat(waits.get("p99").asDouble()).as("p99").isLessThan(2 * usualTailMillis);
  }

  private static JsonNode localWaits(JsonNode report) {
    return report.at("/groups/local/wait_ms");
  }

  /** The report has the waits of the calls that are due in the second from {@code fromS} on. */
  private static JsonNode run(double fromS, int farRate, String fault) throws IOException {
    String json =
        """
      {"about": "", "seed": 14, "wan": "wan-3.json", "warmup_s": %s, "duration_s": %s,
       "nodes": {"iad": 9, "fra": 3, "sin": 3}, "demand": {"iad": 1},
       "client": {"timeout_ms": 1000, "backoff_ms": 100,
                  "retry_to": ["same_node", "other_node", "any_node", "other_site"]},
       "groups": [
         {"name": "local", "count": 500, "allowance": 50000000, "spread": [1]},
         {"name": "far", "count": 500, "allowance": 50000000, "spread": [1],
          "home": {"fra": 1, "sin": 1}}],
       "streams": [
         {"group": "local", "op": "redeem", "units": 1, "id": "minted",
          "phases": [{"s": 100, "rate": 25000}]},
         {"group": "local", "op": "redeem", "units": 1, "id": "uuid",
          "phases": [{"s": 100, "rate": 25000}]},
         {"group": "far", "op": "redeem", "units": 1, "id": "uuid",
          "phases": [{"s": 100, "rate": %d}]}],
       "faults": [%s]}
      """
            .formatted(fromS, fromS + 1, farRate, fault);
    Path file = folder.resolve("recovery.json");
    Files.writeString(file, json);
    Workload workload = WorkloadFile.read(file);
    Scenario scenario = Scenario.of(workload, Policies.named(Policies.SHIPPED));
    var outcome =
        (Outcome.Finished) new Simulation(scenario.withMachine(MachineKind.STEADY_ONE_CORE)).run();
    assertThat(outcome.passed() || outcome.wasOnlyLate()).as(outcome.reason()).isTrue();
    return outcome.report().tree();
  }
}
