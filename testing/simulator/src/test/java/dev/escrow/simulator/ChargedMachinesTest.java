package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Call;
import dev.escrow.host.NodeId;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.model.WorkloadFile;
import dev.escrow.world.Hardware;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs in which packets and work take time, and what their reports say of the machines. */
@Tag("long")
class ChargedMachinesTest {
  /** Code that has not been compiled yet can be this slow on a small machine. */
  @Test
  void aLeaderWithMorePurchasesThanItCanApplyKeepsItsPlace() {
    var story = new Story(new Hardware(false, 100_000, 4_000, 0, 0, 40, 1, 0), 3, "iad");
    NodeRef leader = story.leader("iad");

    for (int millis = 0; millis < 8_000; millis++) {
      for (int call = 0; call < 2; call++) {
        story.ask(leader, Call.purchase(Story.ACCOUNT, story.ownId(), 1));
      }
      story.pass(1);
      assertThat(story.cluster.leader(0)).as("after %d ms", millis).hasValue(leader.node());
    }
  }

  @Test
  void theReportTellsTheRolesOfALargeSiteApart() throws IOException {
    JsonNode report = report(scenario("one-site", 9, 0.002).withMachine(MachineKind.ONE_CORE));

    JsonNode roles = report.path("utilization").path("iad");
    assertThat(roles.fieldNames()).toIterable().contains("leader", "relay", "front");
    assertThat(roles.path("leader").path("packets_per_s").asLong())
        .isGreaterThan(roles.path("front").path("packets_per_s").asLong());
    assertThat(roles.path("leader").path("busy_share").asDouble()).isBetween(0.05, 0.9);
    assertThat(report.path("wait_ms").path("local").path("p50"))
        .isEqualTo(report.path("wait_ms").path("p50"));
  }

  @Test
  void theElectionsAfterALeaderIsKilledAreExplained() throws IOException {
    JsonNode report = report(scenario("failover", 3, 0.001));

    assertThat(report.path("elections").valueStream().mapToInt(JsonNode::asInt).sum())
        .isEqualTo(10);
    assertThat(report.path("elections_without_fault")).isEmpty();
  }

  @Test
  void anElectionInAHealthySiteIsReported() throws IOException {
    Scenario scenario = scenario("one-site", 3, 0.001);
    var changes = new LeaderChanges(scenario, new Timeline(scenario.workload()));
    changes.noteLeader(new NodeId(0, 1), 0, 1, 0);
    changes.noteLeader(new NodeId(0, 2), 0, 2, 3_000_000_000L);
    ObjectNode report = JsonNodeFactory.instance.objectNode();

    changes.describe(report, 1_000_000_000);

    assertThat(report.path("elections_without_fault").valueStream().map(JsonNode::asText))
        .containsExactly("2.000 s: iad-2 replaces iad-1");
  }

  /** {@code BenchIT} judges this workload by the wall clock, which a starved machine can fail. */
  @Test
  void theSmokeWorkloadKeepsEveryPromise() throws IOException {
    assertThat(report(scenario("smoke", 3, 1)).path("violations"))
        .hasSize(7)
        .allMatch(count -> count.asLong() == 0);
  }

  private static Scenario scenario(String file, int nodes, double scale) throws IOException {
    Workload workload = WorkloadFile.read(Path.of("../../workloads/" + file + ".json"));
    return Scenario.of(workload.withNodes(nodes).scaled(scale), Policies.named(Policies.SHIPPED));
  }

  private static JsonNode report(Scenario scenario) {
    return ((Outcome.Finished) new Simulation(scenario).run()).report().tree();
  }
}
