package dev.escrow.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.local.Layout;
import dev.escrow.local.Ports;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFaultsTest {
  @Test
  void aHostDoesNotWaitForAnotherMachinesNode(@TempDir Path folder) throws Exception {
    var layout = new Layout(List.of("iad"), List.of(1), new int[1][1]);
    var elsewhere = new NodeRef(0, 0);
    try (var ports = new Ports(1)) {
      var file =
          new ClusterFile(
              "0123456789abcdef0123456789abcdef",
              Topology.DEFAULT_RETENTION_SECONDS,
              layout.stewards(),
              layout.rttMillis(),
              ports.sites(layout));
      try (var host = LocalCluster.startShare(folder, file, List.of());
          var lookout = new Lookout(Bench.endpoints(file, host.credentials()))) {
        var faults = new LocalFaults(host, lookout);

        faults.restart(elsewhere, Fault.Disk.INTACT, 0);

        // Nothing listens there, so a lookout that asked would never call it ready.
        assertThat(faults.isReady(elsewhere)).isTrue();
      }
    }
  }
}
