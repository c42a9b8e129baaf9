package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DefaultSiteIT {
  @Test
  void commandsPassOverAFirstSiteThatHasLeft(@TempDir Path dir) throws Exception {
    try (var cluster = new Installation(dir, "iad-0", "fra-0", "sin-0")) {
      cluster.startAndAwait("iad-0", "fra-0", "sin-0");
      cluster.buy("fra-0", "acme", 100);
      cluster.process("iad-0").destroyForcibly().waitFor();
      SharedDemo.await(
          "iad is fenced", () -> cluster.escrow("fence", "iad", "--for-ever").exit() == 0);

      SharedDemo.await("a balance comes", () -> cluster.escrow("balance", "acme").exit() == 0);
      assertThat(cluster.escrow("freeze", "acme").exit()).isZero();
    }
  }
}
