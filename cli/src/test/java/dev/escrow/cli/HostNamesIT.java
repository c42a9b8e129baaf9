package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that know each other by names. Each has a hosts file in place of its name server. */
@EnabledOnOs(OS.LINUX) // Other systems have only one loopback address.
class HostNamesIT {
  @AutoClose private final Installation cluster;

  HostNamesIT(@TempDir Path dir) throws IOException {
    cluster = new Installation(dir, node -> node + ".test", "iad-0", "fra-0");
  }

  @Test
  void aNodeWaitsForItsOwnNameAndItsPeersFindIt() throws Exception {
    resolveAt("iad-0", "");
    resolveAt("fra-0", "");
    start("iad-0");
    start("fra-0");
    SharedDemo.await("it says so", () -> cluster.log("fra-0").contains("for the name fra-0.test"));

    resolveAt("iad-0", "127.0.0.3 fra-0.test");
    resolveAt("fra-0", "127.0.0.3 fra-0.test");

    awaitConnected();
  }

  @Test
  void aNodeAtANewAddressRaisesNoAlarmThoughItsPeersNameServerLags() throws Exception {
    for (String node : List.of("iad-0", "fra-0")) {
      resolveAt(node, "127.0.0.3 fra-0.test");
      start(node);
    }
    awaitConnected();

    cluster.process("fra-0").destroyForcibly().waitFor();
    resolveAt("fra-0", "127.0.0.4 fra-0.test");
    start("fra-0");
    awaitConnected();

    for (int second = 0; second < 20; second++) {
      assertThat(cluster.status("iad-0").path("alarms")).isEmpty();
      assertThat(cluster.status("fra-0").path("alarms")).isEmpty();
      Thread.sleep(1_000);
    }
  }

  private void awaitConnected() throws Exception {
    cluster.awaitReady("iad-0", "fra-0");
    SharedDemo.await(
        "a balance is complete",
        () ->
            cluster
                .get(cluster.port("fra-0"), "/v1/accounts/acme")
                .json()
                .path("complete")
                .asBoolean());
  }

  private void resolveAt(String node, String line) throws IOException {
    Files.writeString(cluster.dir.resolve(node + ".hosts"), "127.0.0.2 iad-0.test\n" + line + "\n");
  }

  private void start(String node) throws IOException {
    cluster.start(node, cluster.command(node, "-Djdk.net.hosts.file=" + node + ".hosts"));
  }
}
