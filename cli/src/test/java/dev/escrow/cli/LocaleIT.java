package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bench.demo.Demo;
import dev.escrow.local.Layout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LocaleIT {
  @Test
  void anArchiverGivesStatementsWhereDigitsAreWrittenOtherwise() throws Exception {
    Path folder = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "locale-");
    try (var demo = new Demo(folder, Layout.of(List.of("iad"), 1))) {
      assertThat(Run.escrow("buy", "acme", 77, "--dir", folder).exit()).isZero();
      String listen = "127.0.0.1:" + FreePorts.take(1).getFirst();
      ProcessBuilder command =
          Run.escrowCommand(
              "archive", "--to", folder.resolve("persian"), "--listen", listen, "--dir", folder);
      command.environment().put("ESCROW_JAVA_OPTS", "-Duser.language=fa -Duser.country=IR");
      Process archiver = command.inheritIO().start();
      try {
        SharedDemo.await(
            "the statement has the purchase",
            () -> {
              assertThat(archiver.isAlive()).isTrue();
              String token = demo.file().token();
              Run run =
                  Run.escrow(
                      "statement",
                      "acme",
                      "--archive",
                      "http://" + listen,
                      "--token",
                      token,
                      "--json");
              return run.exit() == 0 && run.json().path("closing").asLong() == 77;
            });
      } finally {
        archiver.destroy();
        archiver.waitFor();
      }
    }
  }
}
