package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditUnderLoadIT {
  @Test
  void anAccountThatEverySiteIsSpendingIsSound(@TempDir Path dir) throws Exception {
    String[] nodes = {"iad-0", "fra-0", "sin-0"};
    String account = "auth0|jo@example.com";
    try (var cluster = new Installation(dir, nodes)) {
      cluster.startAndAwait(nodes);
      cluster.buy("iad-0", Operator.encoded(account), 1_000_000);
      try (var _ =
          new Spenders(
              cluster, Operator.encoded(account), Stream.of(nodes).map(cluster::port).toList())) {
        Set<String> reports = new HashSet<>();
        for (int round = 0; round < 5; round++) {
          Run audit = cluster.escrow("audit", account);
          assertThat(audit.exit()).as(audit.toString()).isZero();
          reports.add(audit.out());
        }
        assertThat(reports).as("each saw other totals").hasSize(5);
      }
    }
  }
}
