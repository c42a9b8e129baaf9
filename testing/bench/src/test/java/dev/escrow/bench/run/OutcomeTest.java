package dev.escrow.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.workload.load.Shard;
import dev.escrow.workload.report.Results;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  private static Outcome shard(int index, Map<String, Double> costs) {
    var results = new Results(List.of(), 0);
    List<String> none = List.of();
    return new Outcome(
        "run", new Shard(index, 2), results, costs, 0, 0, List.of(), none, none, none, none);
  }

  @Test
  void theCostsOfEachShardsNodesAddUp() {
    var merged =
        Outcome.merge(
            List.of(shard(1, Map.of("cpu", 2.0, "disk", 7.0)), shard(0, Map.of("cpu", 3.0))));

    assertThat(merged.costs()).isEqualTo(Map.of("cpu", 5.0, "disk", 7.0));
  }
}
