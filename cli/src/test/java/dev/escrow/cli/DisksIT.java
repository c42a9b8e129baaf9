package dev.escrow.cli;

import static dev.escrow.cli.SharedDemo.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.wan.Impairment;
import dev.escrow.client.EscrowClient;
import dev.escrow.local.Layout;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes whose disks fill up, or all go back in time. Each test has a cluster of its own. */
class DisksIT {
  private static final Duration A_MOMENT = Duration.ofSeconds(1);
  private static final int JOBS = 3_000;

  private final Path folder;

  DisksIT(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aFullDiskIsExplainedLosesNothingAndIsUsedAgainOnceThereIsRoom() throws Exception {
    Tools.require(succeeds("command -v mount"), "install mount to test a full disk");
    try (var cluster = LocalCluster.start(folder, Layout.of(List.of("iad"), 1));
        EscrowClient client = client(cluster, "iad")) {
      NodeProcess node = cluster.nodes().getFirst();
      node.emptyDisk();
      Path disk = Files.createDirectory(node.data());
      assumeTrue(
          succeeds("mount -t tmpfs -o size=128m tmpfs " + disk),
          "this needs the right to mount a small file system");
      try {
        node.restart();
        assertThat(client.purchase("acme", "order-1", 2 * JOBS)).isInstanceOf(Reply.Yes.class);
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> redeem(client, 0, JOBS));
        assertThatIOException().isThrownBy(() -> fill(disk.resolve("ballast")));

        await("it complains", () -> Files.readString(node.log()).contains("more room"));
        assertThat(client.call(Call.redeem("acme", "in-vain", 1), A_MOMENT))
            .extracting("code")
            .isEqualTo(Code.OVERLOADED);
        Files.delete(disk.resolve("ballast"));
        load.join();
        assertThat(node.crashes()).isZero();

        node.restart();
        assertThat(client.localBalance("acme")).isEqualTo(new Reply.LocalBalance("iad", JOBS));
        assertThat(client.redeem("acme", "job-0", 1)).isEqualTo(new Reply.Yes(1, "iad", true));
      } finally {
        node.kill();
        assertThat(succeeds("umount " + disk)).isTrue();
      }
    }
  }

  @Test
  void aSiteThatHasGoneBackInTimeStopsServingOnceAnotherCanTell() throws Exception {
    try (var cluster = LocalCluster.start(folder, Layout.of(List.of("iad", "fra"), 3));
        EscrowClient iad = client(cluster, "iad");
        EscrowClient fra = client(cluster, "fra")) {
      List<NodeProcess> nodes = cluster.nodes("fra");
      assertThat(fra.purchase("acme", fra.newId(), 1_000_000)).isInstanceOf(Reply.Yes.class);
      redeem(fra, 0, 1);
      await("fra holds rights", () -> ((Reply.LocalBalance) fra.localBalance("acme")).held() > 100);
      for (NodeProcess node : nodes) {
        node.copyDisk("old");
        node.copyDisk("as-old");
      }
      redeem(fra, 1, 10);
      assertThat(iad.lookup("acme", "job-9")).isInstanceOf(Reply.Yes.class);

      nodes.forEach(NodeProcess::kill);
      for (NodeProcess node : nodes) {
        node.restoreDisk("old");
      }
      nodes.forEach(NodeProcess::restart);
      assertStops(cluster, fra);

      for (NodeProcess node : nodes) {
        node.emptyDisk();
      }
      nodes.forEach(NodeProcess::restart);
      assertStops(cluster, fra);

      // While nobody can tell, it serves, and its streams grow longer than they ever were.
      cluster.injector().add(Impairment.degrade(Set.of(0), Set.of(1), /* oneWay= */ false, 0, 1));
      nodes.forEach(NodeProcess::kill);
      for (NodeProcess node : nodes) {
        node.restoreDisk("as-old");
      }
      nodes.forEach(NodeProcess::restart);
      redeem(fra, 10, 100);
      cluster.injector().heal();
      assertStops(cluster, fra);
    }
  }

  private static void assertStops(LocalCluster cluster, EscrowClient client) throws Exception {
    for (NodeProcess node : cluster.nodes("fra")) {
      var http = new Http(node.endpoint().http(), cluster.credentials().token());
      await(
          node.endpoint().name() + " raises the alarm",
          () -> {
            try {
              return http.get("/v1/status").body().contains("stopped serving");
            } catch (ConnectException notYet) {
              return false;
            }
          });
      assertThat(node.endpoint().isReady()).isFalse();
    }
    assertUnavailable(client);
  }

  private static void assertUnavailable(EscrowClient client) {
    assertThat(client.call(Call.redeem("acme", "in-vain", 1), A_MOMENT))
        .extracting("code")
        .isEqualTo(Code.UNAVAILABLE);
  }

  /** One after another, so that each has an entry of its own. */
  private static void redeem(EscrowClient client, int firstJob, int endJob) {
    IntStream.range(firstJob, endJob)
        .mapToObj(job -> client.redeem("acme", "job-" + job, 1))
        .forEach(reply -> assertThat(reply).isInstanceOf(Reply.Yes.class));
  }

  private static EscrowClient client(LocalCluster cluster, String site) {
    List<String> nodes = cluster.nodes(site).stream().map(node -> node.endpoint().grpc()).toList();
    return cluster
        .credentials()
        .applyTo(EscrowClient.builder(site, nodes))
        .timeout(SharedDemo.PATIENCE)
        .build();
  }

  private static void fill(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      byte[] block = new byte[1 << 20];
      while (true) {
        out.write(block);
      }
    }
  }

  private static boolean succeeds(String script) throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", script).inheritIO().start().waitFor() == 0;
  }
}
