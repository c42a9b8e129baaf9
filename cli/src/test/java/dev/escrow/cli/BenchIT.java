package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("alone")
final class BenchIT {
  @Test
  void realProcessesKeepEveryPromiseThroughTheSmokeWorkloadsFaults(@TempDir Path dir)
      throws IOException, InterruptedException {
    String home = System.getenv("ESCROW_HOME");
    Path reportFile = dir.resolve("report.json");
    Process bench =
        new ProcessBuilder(
                home + "/escrow",
                "bench",
                home + "/workloads/smoke.json",
                "--dir=" + dir,
                "--report=" + reportFile)
            .redirectErrorStream(true)
            .start();
    String output = new String(bench.getInputStream().readAllBytes(), UTF_8);

    assertThat(bench.waitFor()).as(output).isZero();
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.path("violations")).hasSize(7).allMatch(count -> count.asLong() == 0);
    assertThat(report.path("requests").asLong()).isGreaterThan(7_000);
    assertThat(report.path("faults_not_injected")).isEmpty();
    assertThat(report.path("timeline").toString()).contains("(leader)", "is ready", "cut");
    assertThat(report.path("counts").path("cut_off").asLong()).isPositive();
    assertThat(report.path("wan_bytes_per_request").asDouble()).isPositive();
    assertThat(report.path("transfers_per_1000").asDouble()).isPositive();
    assertThat(report.path("wan_wait_share").asDouble()).isStrictlyBetween(0.0, 1.0);
    assertThat(report.at("/wait_ms/wan/p50").asDouble())
        .isGreaterThan(report.at("/wait_ms/local/p50").asDouble());
    assertThat(report.path("cpu_s_per_million").asDouble()).isPositive();
  }
}
