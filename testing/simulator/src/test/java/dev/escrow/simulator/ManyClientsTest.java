package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.workload.model.Stream.IdForm;
import dev.escrow.workload.model.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class ManyClientsTest {
  /** At their own pace, these clients' packets alone would fill the four fronts. */
  @Test
  void nineSmallNodesOnACostlyNetworkCarryAHundredClients() throws IOException {
    var search =
        new CapacitySearch(
            WorkloadFile.read(Path.of("../../workloads/one-site.json")),
            new Excerpt(2, 50, Optional.of(IdForm.MINTED)),
            new Testbed(MachineKind.STEADY_ONE_CORE, 100, false, 1));

    Trial trial = search.run(9, 1, 30_000);

    assertThat(trial.isCarried()).as(trial.describe()).isTrue();
  }
}
