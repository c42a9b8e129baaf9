package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site is restarted, and one of its nodes never returns. */
class LostNodeIT {
  @Test
  void theSiteNamesTheNodeAndStartsOnceItIsDeclaredLost(@TempDir Path folder) throws Exception {
    try (var lab = new Lab(folder, 3)) {
      lab.list(3, 0, 1, 2);
      lab.start(0, 1, 2);
      lab.awaitReady(0, 1, 2);
      assertThat(lab.http(0).buy("acme", "order-1", 100).status()).isEqualTo(200);
      assertThat(lab.http(0).redeem("acme", "job-1", 100).status()).isEqualTo(200);

      lab.kill(0, 1, 2);
      lab.start(0, 1);
      lab.awaitAlarm(0, "hears from lab-2;");
      assertThat(lab.http(0).get("/metrics").body())
          .contains(
              "escrow_node_awaited{peer_node=\"lab-1\"} 0.0",
              "escrow_node_awaited{peer_node=\"lab-2\"} 1.0");
      String config = "--config=" + lab.file(0);
      assertThat(Run.escrow("declare-lost", "lab-1", config).exit()).isEqualTo(Exit.BAD_INPUT);

      assertThat(Run.escrow("declare-lost", "lab-2", config).exit()).isZero();

      lab.awaitReady(0, 1);
      assertThat(lab.log(0)).contains("hears from lab-2;", "declare-lost", "declared lab-2 lost");
      assertThat(lab.http(1).redeem("acme", "job-1", 100).body()).contains("\"replayed\":true");
      assertThat(lab.http(1).redeem("acme", "job-2", 1).status()).isEqualTo(402);
    }
  }
}
