package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  private final Path project;
  private final Path secrets;

  InitCommandTest(@TempDir Path project) {
    this.project = project;
    secrets = project.resolve("staging");
  }

  @Test
  void aTokenFileHoldsTheTokenAndNothingElse() throws Exception {
    init(secrets);

    assertThat(Files.readString(secrets.resolve("tokens/redeem"))).matches("[\\w.-]+");
  }

  @Test
  void gitIgnoresTheSecretsWhateverTheirFoldersName() throws Exception {
    init(secrets);

    assertThat(Files.readAllLines(secrets.resolve(".gitignore")))
        .containsExactly("/cluster.json", "/token-keys.json", "/tls/", "/tokens/");
  }

  @Test
  void whatGitIgnoredBeforeIsKeptAndNothingIsAddedTwice() throws Exception {
    Files.writeString(project.resolve(".gitignore"), "target/");

    init(project);
    assertThat(Main.lineOf(Main.COMMANDS).execute("init", project.toString())).isZero();

    assertThat(Files.readAllLines(project.resolve(".gitignore")))
        .containsExactly("target/", "/cluster.json", "/token-keys.json", "/tls/", "/tokens/");
  }

  private static void init(Path folder) {
    assertThat(
            Main.lineOf(Main.COMMANDS).execute("init", folder.toString(), "--site=iad=127.0.0.1"))
        .isZero();
  }
}
