package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What a program did, run to its end. */
record Run(int exit, String out, String err) {
  static final Path HOME = Path.of(System.getenv().getOrDefault("ESCROW_HOME", ".."));

  static Run escrow(Object... arguments) throws IOException, InterruptedException {
    return of(escrowCommand(arguments));
  }

  static ProcessBuilder escrowCommand(Object... arguments) {
    Stream<Object> script = Stream.of(HOME.resolve("escrow").toAbsolutePath());
    List<String> words = Stream.concat(script, Stream.of(arguments)).map(String::valueOf).toList();
    return new ProcessBuilder(words);
  }

  static Run of(ProcessBuilder command) throws IOException, InterruptedException {
    Path out = Files.createTempFile("escrow", ".out");
    Path err = Files.createTempFile("escrow", ".err");
    try {
      Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      if (!process.waitFor(3, TimeUnit.MINUTES)) {
        process.destroyForcibly();
        throw new AssertionError(command.command() + " hung: " + Files.readString(err, UTF_8));
      }
      return new Run(process.exitValue(), Files.readString(out), Files.readString(err));
    } finally {
      Files.delete(out);
      Files.delete(err);
    }
  }

  JsonNode json() throws IOException {
    return new ObjectMapper().readTree(out);
  }
}
