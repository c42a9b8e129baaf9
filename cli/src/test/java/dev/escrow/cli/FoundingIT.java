package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first start of a site, as the operators' guide describes it. */
class FoundingIT {
  @Test
  void aRuntimeFolderOnADiskIsRefused(@TempDir Path folder) throws Exception {
    try (var lab = new Lab(folder, 1)) {
      lab.list(1, 0);

      Run node =
          Run.escrow(
              "node",
              "--config=" + lab.file(0),
              "--name=lab-0",
              "--data=" + folder.resolve("data"),
              "--runtime=" + System.getProperty("java.home"));

      assertThat(node.exit()).isEqualTo(2);
      assertThat(node.err()).contains("--runtime", "not in memory");
      assertThat(folder.resolve("data")).doesNotExist();
    }
  }

  @Test
  void aNewSiteWaitsForOneCommand(@TempDir Path folder) throws Exception {
    try (var lab = new Lab(folder, 2)) {
      lab.founding = false;
      lab.list(2, 0, 1);
      lab.start(0, 1);
      lab.awaitAlarm(0, "waits to be founded");
      lab.awaitAlarm(1, "waits to be founded");

      assertThat(Run.escrow("confirm-nodes", "lab", "--config=" + lab.file(0)).exit()).isZero();

      lab.awaitReady(0, 1);
      assertThat(lab.http(0).buy("acme", "order-1", 100).status()).isEqualTo(200);
    }
  }
}
