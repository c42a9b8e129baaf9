package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.local.DemoFile;
import dev.escrow.server.config.Release;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses what the build has packaged as a stranger would: outside the checkout, with only a JDK. */
@SuppressWarnings("NullAway.Init") // JUnit makes the folder.
class PackagesIT {
  @TempDir Path folder;

  @Test
  void theFullPackageRunsTheDemoAndTheSimulator() throws Exception {
    Path escrow = unpack("escrow");
    Process demo =
        command(escrow, "demo --sites iad,fra --nodes 1")
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("demo.log").toFile())
            .start();
    try {
      Path ready = DemoFile.in(folder.resolve(DemoFile.DEFAULT_FOLDER));
      SharedDemo.await("the demo is ready", () -> Files.exists(ready));
      assertThat(output(escrow, "buy acme 100")).startsWith("bought 100");
      assertThat(output(escrow, "redeem acme 70 --site fra")).startsWith("redeemed 70");
      assertThat(output(escrow, "fault heal")).contains("healed");
    } finally {
      demo.destroy();
      demo.waitFor();
    }
    assertThat(output(escrow, "simulate --seed 1")).isNotBlank();
  }

  @Test
  void theNodePackageServesWithoutTheTestingJarsAndStatesItsVersion() throws Exception {
    Path escrow = unpack("escrow-node");
    try (Stream<Path> jars = Files.list(escrow.resolveSibling("../lib"))) {
      assertThat(jars.map(jar -> jar.getFileName().toString()))
          .anyMatch(name -> name.startsWith("escrow-server"))
          .noneMatch(name -> name.matches("escrow-(commands|simulator|bench|workload).*"));
    }
    Files.copy(escrow.resolveSibling("../workloads/wan-12.json"), folder.resolve("wan.json"));
    assertThat(
            output(
                escrow, "init prod --trial --site iad=10.0.0.1 --site fra=10.1.0.1 --wan wan.json"))
        .contains("Made in prod");
    assertThat(escrow.resolveSibling("../examples/invoices.py")).exists();
    assertThat(escrow.resolveSibling("../clients/python/escrow_client/client.py")).exists();
    assertThat(escrow.resolveSibling("../api/src/main/protobuf/escrow.proto")).exists();
    Run refused = Run.of(command(escrow, "simulate --seed 1"));
    assertThat(refused.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(refused.err()).contains("use escrow-" + Release.VERSION + ".tar.gz");
    assertThat(output(escrow, "--version")).isEqualTo("escrow " + Release.VERSION + "\n");

    try (var site = new Installation(folder, "iad-0")) {
      ProcessBuilder node = site.command("iad-0", "");
      node.command(new ArrayList<>(node.command())).command().set(0, escrow.toString());
      site.start("iad-0", withOnlyAJdk(node));
      site.awaitReady("iad-0");

      String options = " --config cluster.json --ca tls/ca.pem --token " + site.token;
      assertThat(output(escrow, "buy acme 100" + options)).startsWith("bought 100");
      // It exits with 0 only if there is no alarm, such as for a missing native library.
      assertThat(output(escrow, "status" + options)).contains(Release.VERSION);
      assertThat(site.get(site.port("iad-0"), "/v1/status").json().path("version").asText())
          .isEqualTo(Release.VERSION);
      assertThat(site.get(site.port("iad-0"), "/metrics").body())
          .contains("escrow_build_info{version=\"" + Release.VERSION + "\"} 1");
      assertThat(folder.resolve("iad-0.log")).content().contains("on escrow " + Release.VERSION);
    }
  }

  @ParameterizedTest
  @CsvSource({"api, Reply", "client, EscrowClient"})
  void theLibraryHasSourcesAndJavadocUnderItsDocumentedVersion(String module, String type)
      throws IOException {
    String jars = "%s/%s/target/escrow-%<s-%s".formatted(Run.HOME, module, Release.VERSION);
    String path = "dev/escrow/" + module + "/" + type;
    try (var sources = new JarFile(new File(jars + "-sources.jar"));
        var javadoc = new JarFile(new File(jars + "-javadoc.jar"))) {
      assertThat(sources.getEntry(path + ".java")).isNotNull();
      assertThat(javadoc.getEntry(path + ".html")).isNotNull();
    }
    assertThat(Run.HOME.resolve("docs/libraries.md"))
        .content()
        .contains("<version>" + Release.VERSION + "</version>");
  }

  /** Returns the launcher, whose path has a space in it. */
  private Path unpack(String name) throws IOException, InterruptedException {
    String release = name + "-" + Release.VERSION;
    Path tarball = Run.HOME.resolve("target/" + release + ".tar.gz");
    Path opt = Files.createDirectory(folder.resolve("my programs"));
    Run tar = Run.of(new ProcessBuilder("tar", "xzf", tarball.toString(), "-C", opt.toString()));
    assertThat(tar.exit()).as(tar.err()).isZero();
    return opt.resolve(release).resolve("bin/escrow");
  }

  private String output(Path escrow, String words) throws IOException, InterruptedException {
    Run run = Run.of(command(escrow, words));
    assertThat(run.exit()).as("%s%s", run.out(), run.err()).isZero();
    return run.out();
  }

  private ProcessBuilder command(Path escrow, String words) {
    List<String> line = new ArrayList<>(List.of(escrow.toString()));
    line.addAll(List.of(words.split(" ")));
    return withOnlyAJdk(new ProcessBuilder(line).directory(folder.toFile()));
  }

  private static ProcessBuilder withOnlyAJdk(ProcessBuilder command) {
    Map<String, String> environment = command.environment();
    environment.keySet().retainAll(List.of("PATH", "ESCROW_JAVA_OPTS"));
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    return command;
  }
}
