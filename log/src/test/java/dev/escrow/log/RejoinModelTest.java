package dev.escrow.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches every state of {@code models/rejoin.pml} with Spin. */
class RejoinModelTest {
  private static final String MODEL = Path.of("../models/rejoin.pml").toAbsolutePath().toString();

  @BeforeAll
  static void needsSpinAndACompiler() {
    assumeTrue(installed("spin") && installed("gcc"), "install spin and gcc to check the model");
  }

  @Test
  void theRuleIsSafe(@TempDir Path folder) throws Exception {
    assertThat(search(folder, "-DTERMS=2"))
        .contains("errors: 0")
        .doesNotContain("not completed", "too small");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RULE", "WITHHELD_ACKS", "TERM_FLOOR", "LOG_FLOOR"})
  void everyPartOfItIsNeeded(String part, @TempDir Path folder) throws Exception {
    assertThat(search(folder, "-DWITHOUT_" + part)).contains("assertion violated", "errors: 1");
  }

  private static String search(Path folder, String option) throws Exception {
    run(folder, "spin", option, "-a", MODEL);
    run(folder, "gcc", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c");
    return run(folder, folder.resolve("pan").toString(), "-w22");
  }

  private static String run(Path folder, String... command)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static boolean installed(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> new File(folder, program).canExecute());
  }
}
