package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.local.MachineMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes that are started as deploy/kubernetes.yaml says, with folders for its volumes. */
final class KubernetesIT {
  private static final String[] PODS = {"iad-0", "iad-1", "iad-2"};

  private final String manifest = Files.readString(Run.HOME.resolve("deploy/kubernetes.yaml"));
  @AutoClose private final Installation cluster;
  private final Path memory;

  KubernetesIT(@TempDir Path dir) throws IOException, InterruptedException {
    cluster = new Installation(dir, PODS);
    memory = MachineMemory.of(dir);
    try (var files = Files.newDirectoryStream(dir.resolve("tls"), "*.pem")) {
      for (Path file : files) {
        Files.createSymbolicLink(dir.resolve(file.getFileName()), file); // As a Secret is mounted.
      }
    }
    for (String pod : PODS) {
      runInitContainer(dir, pod);
    }
  }

  private void runInitContainer(Path dir, String pod) throws IOException, InterruptedException {
    Path tls = Files.createDirectories(dir.resolve(pod + "-tls"));
    String script =
        manifest
            .substring(manifest.indexOf("- |") + 3, manifest.indexOf("env:"))
            .replace("/etc/escrow-keys", dir.resolve("tls").toString())
            .replace("/etc/escrow", dir.toString())
            .replace("/run/escrow-tls", tls.toString());
    var command = new ProcessBuilder("sh", "-ec", script);
    command.environment().put("POD_NAME", pod);

    assertThat(command.start().waitFor()).isZero();
    assertThat(tls.toFile().list((_, name) -> name.endsWith(".key"))).containsExactly(pod + ".key");
    assertThat(manifest.substring(manifest.indexOf(" containers:"))).doesNotContain("{name: keys");
  }

  @Test
  void podsThatStartTogetherAreLiveAtOnceAndReadyOnceTheSiteIsFounded() throws Exception {
    assertThat(manifest)
        .contains(
            "podManagementPolicy: Parallel", "publishNotReadyAddresses: true", "medium: Memory");
    for (String pod : PODS) {
      ProcessBuilder command = Run.escrowCommand(argumentsOf(pod).toArray());
      command.environment().put("ESCROW_JAVA_OPTS", Installation.JAVA_OPTIONS);
      cluster.start(pod, cluster.logged(pod, command));
    }
    for (String pod : PODS) {
      SharedDemo.await(
          pod + " is live", () -> cluster.get(cluster.port(pod), "/livez").status() == 200);
      assertThat(cluster.get(cluster.port(pod), "/readyz").status()).isEqualTo(503);
    }

    SharedDemo.await(
        "the site is founded", () -> cluster.escrow("confirm-nodes", "iad").exit() == 0);

    cluster.awaitReady(PODS);
    cluster.buy("iad-1", "acme", 10);
  }

  private List<String> argumentsOf(String pod) {
    Stream<String> options =
        manifest
            .lines()
            .map(String::strip)
            .filter(line -> line.startsWith("- --"))
            .map(line -> line.substring(2).replace("$(POD_NAME)", pod))
            .map(option -> option.replace("/run/escrow-tls", pod + "-tls"))
            .map(option -> option.replace("=/etc/escrow", "=.").replace("=/", "=" + pod + "/"))
            .map(option -> option.replace(pod + "/run/escrow", memory.toString()));
    return Stream.concat(Stream.of("node"), options).toList();
  }
}
