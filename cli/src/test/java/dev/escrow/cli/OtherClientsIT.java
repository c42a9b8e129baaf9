package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.demo.Order;
import dev.escrow.client.EscrowClient;
import dev.escrow.ledger.model.Topology;
import dev.escrow.local.DemoFile;
import dev.escrow.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The libraries, the examples and a stock gRPC client, as callers install and run them. */
@ExtendWith(SharedDemo.WithArchiver.class)
@Tag("online")
class OtherClientsIT {
  private static final List<String> RELEASES =
      List.of(".", "target/release-1.0", "target/release-protocol-12", "target/release-1.1");

  private final SharedDemo demo;
  private final Path dir;

  OtherClientsIT(SharedDemo demo, @TempDir Path dir) {
    this.demo = demo;
    this.dir = dir;
  }

  @Test
  void aStockNodeJsClientWorksFromTheProtoFile() throws Exception {
    Tools.require(
        Run.of(new ProcessBuilder("sh", "-c", "command -v node && command -v npm")).exit() == 0,
        "install Node.js and npm to test a stock gRPC client");
    Path folder = Files.createDirectories(Path.of("target/node"));
    for (String file : List.of("package.json", "package-lock.json", "client.js")) {
      Path source = Path.of("src/test/node", file);
      Files.copy(source, folder.resolve(file), StandardCopyOption.REPLACE_EXISTING);
    }
    var npm = new ProcessBuilder("npm", "ci", "--prefer-offline", "--no-audit", "--ignore-scripts");
    Run install = Run.of(npm.directory(folder.toFile()));
    assertThat(install.exit()).as(install.err()).isZero();

    Run run =
        Run.of(
            new ProcessBuilder(
                "node",
                folder.resolve("client.js").toString(),
                Run.HOME.resolve("api/src/main/protobuf/escrow.proto").toString(),
                demo.grpc("fra").getFirst(),
                demo.token(),
                "fra",
                demo.newAccount()));
    assertThat(run.out()).as(run.err()).isEqualTo("ok\n");
  }

  @Test
  void theClientLibraryRunsOnJava17() throws Exception {
    Optional<Path> jdk = jdk17();
    Tools.require(jdk.isPresent(), "install a JDK 17 to test the client library on it");
    Run run =
        Run.of(
            new ProcessBuilder(
                jdk.orElseThrow().resolve("bin/java").toString(),
                "-cp",
                "target/lib/*",
                "src/test/java17/Scheduler.java",
                "sin",
                String.join(",", demo.grpc("sin")),
                demo.token(),
                demo.newAccount()));
    assertThat(run.out()).as(run.err()).isEqualTo("3 left on Java 17\n");
  }

  @Test
  void thePythonLibraryInstallsAndPassesItsTestsAndTheExamples() throws Exception {
    check("python");
  }

  @Test
  void theTypeScriptLibraryInstallsAndPassesItsTests() throws Exception {
    check("typescript");
  }

  @Test
  void whenItsHomeSiteIsFrozenTheJavaLibraryFailsOverOnlyAnOwnId() throws Exception {
    String account = demo.accountSpreadWith(900);
    try (EscrowClient escrow =
        EscrowClient.builder("sin", demo.grpc("sin"))
            .otherSite("fra", demo.grpc("fra"))
            .failoverAfter(Duration.ofSeconds(1))
            .timeout(SharedDemo.PATIENCE)
            .token(demo.token())
            .build()) {
      assertThat(escrow.cancel(account, "dropped"))
          .isEqualTo(new Reply.Cancellation(true, 0, "fra"));
      demo.fault(new Order.Pause("sin", "all"));

      assertThat(escrow.redeem(account, "job", 5))
          .isInstanceOfSatisfying(Reply.Yes.class, yes -> assertThat(yes.site()).isEqualTo("fra"));
      assertThat(escrow.hold(account, "held", 9, Duration.ofHours(1)))
          .isInstanceOf(Reply.Hold.class);
      assertThat(escrow.capture(account, "fra", "held", 2)).isInstanceOf(Reply.Hold.class);
      assertThat(escrow.redeem(account, demo.client("fra").newId(), 1))
          .isInstanceOf(Reply.Yes.class);
      assertThat(escrow.cancel(account, "job")).isEqualTo(new Reply.Cancellation(false, 5, "fra"));
      assertUndecided(escrow.call(Call.cancel(account, "next"), Duration.ofSeconds(2)));
      assertUndecided(escrow.redeem(account, "refused-at-fra", 901));
      assertUndecided(escrow.call(Call.redeem(account, escrow.newId(), 1), Duration.ofSeconds(2)));
      assertUndecided(escrow.call(Call.localBalance(account), Duration.ofSeconds(2)));
    }
    demo.mend();
    SharedDemo.await(
        "each yes has been paid once",
        () ->
            demo.client("iad").balance(account) instanceof Reply.Balance all
                && all.redeemed() == 8);
  }

  private static void assertUndecided(Reply reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Problem.class, problem -> assertThat(problem.code()).isEqualTo(Code.UNAVAILABLE));
  }

  /** Beside the demo, the library's tests get a cluster of one node of each built release. */
  private void check(String language) throws Exception {
    var releases = new ObjectMapper().createObjectNode();
    List<LocalCluster> clusters = new ArrayList<>();
    try {
      for (String release : RELEASES) {
        Path home = Run.HOME.resolve(release).toAbsolutePath().normalize();
        if (!Files.exists(home.resolve("cli/target/escrow.jar"))) {
          Tools.requireInCi(release + " is not built: run testing/tools/build-previous-release");
          continue;
        }
        LocalCluster cluster =
            LocalCluster.start(
                Files.createTempDirectory(dir, language),
                Layout.of(List.of("iad"), 1),
                Topology.DEFAULT_RETENTION_SECONDS,
                home);
        clusters.add(cluster);
        releases
            .putObject(release)
            .put("url", cluster.nodes().getFirst().endpoint().http().toString())
            .put("token", cluster.credentials().token());
      }
      var script =
          new ProcessBuilder(Run.HOME.resolve("clients/" + language + "/check").toString());
      script.environment().put("ESCROW_DEMO", DemoFile.in(demo.folder).toString());
      script.environment().put("ESCROW_RELEASES", releases.toString());
      Run run = Run.of(script);
      Tools.require(run.exit() != 127, run.err()); // The shell's code for a missing program.
      assertThat(run.exit()).as(run.out() + run.err()).isZero();
    } finally {
      for (LocalCluster cluster : clusters) {
        cluster.close();
      }
    }
  }

  /** Looks where this JDK is installed, and where Linux keeps them. */
  private static Optional<Path> jdk17() throws IOException {
    Path beside = Path.of(System.getProperty("java.home"), "..");
    for (Path folder : Stream.of(beside, Path.of("/usr/lib/jvm")).filter(Files::exists).toList()) {
      try (var homes = Files.newDirectoryStream(folder)) {
        for (Path home : homes) {
          if (Files.exists(home.resolve("bin/javac"))
              && Files.exists(home.resolve("release"))
              && Files.readString(home.resolve("release")).contains("JAVA_VERSION=\"17")) {
            return Optional.of(home);
          }
        }
      }
    }
    return Optional.empty();
  }
}
