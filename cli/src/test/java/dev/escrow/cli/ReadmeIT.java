package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the README's examples as they are written, in their order. */
@ExtendWith(SharedDemo.Provider.class)
class ReadmeIT {
  /** The time in which a person reads one answer and types the next command. */
  private static final Duration TYPING = Duration.ofSeconds(3);

  private static final String PROGRAM =
      """
      import dev.escrow.api.*;
      import dev.escrow.client.*;

      void main(String[] arguments) {
        var grpcAddresses = List.of(arguments[0].split(","));
        var token = arguments[1];
        EXAMPLE
      }

      void startTheJob() {
        IO.println("started");
      }
      """;

  private final SharedDemo demo;

  ReadmeIT(SharedDemo demo) {
    this.demo = demo;
  }

  @Test
  void itsCommandsCurlAndJavaAllWork() throws Exception {
    for (String line : example("./escrow buy").lines().toList()) {
      shell(line.replaceFirst("( +#.*)?$", " --dir \"\\$DEMO\""));
      assertTimeout(TYPING, () -> awaitEffectOf(line), line);
    }
    assertThat(demo.balance("acme").remaining()).isZero();

    assertThat(shell(example("curl "))).contains("\"replayed\"").doesNotContain("\"code\"");

    Path source = demo.folder.resolve("Example.java");
    Files.writeString(source, PROGRAM.replace("EXAMPLE", example("try (")));
    Run java =
        Run.of(
            new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                "target/lib/*",
                source.toString(),
                String.join(",", demo.grpc("iad")),
                demo.token()));
    assertThat(java.out()).as(java.err()).isEqualTo("started\n");
    assertThat(demo.balance("acme").remaining()).isEqualTo(97);
  }

  private void awaitEffectOf(String command) throws Exception {
    if (command.contains(" buy ")) {
      SharedDemo.await("sin has its share", () -> demo.held("sin", "acme") >= 10);
    } else if (command.contains(" fault cut ")) {
      demo.awaitCutOff("sin");
    } else if (command.contains(" fault heal")) {
      demo.cluster().awaitLinks();
    }
  }

  private static String example(String opening) throws IOException {
    var block = Pattern.compile("```\\w+\n(" + Pattern.quote(opening) + ".*?)```", Pattern.DOTALL);
    return block
        .matcher(Files.readString(Run.HOME.resolve("README.md")))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private String shell(String script) throws IOException, InterruptedException {
    var command = new ProcessBuilder("sh", "-ec", script).directory(Run.HOME.toFile());
    command.environment().put("DEMO", demo.folder.toString());
    command.environment().put("TOKEN", demo.token());
    command
        .environment()
        .put("NODE", demo.cluster().nodes("iad").getFirst().endpoint().http().toString());
    Run run = Run.of(command);
    assertThat(run.exit()).as("%s: %s%s", script, run.out(), run.err()).isZero();
    return run.out();
  }
}
