package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bench.demo.Demo;
import dev.escrow.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster of one node, which sells one expiring purchase to each of many accounts. */
final class Promotion implements AutoCloseable {
  final Path folder =
      Files.createTempDirectory(Path.of("target").toAbsolutePath(), "archive-bugs-");
  private final Demo demo = new Demo(folder, Layout.of(List.of("iad"), 1));
  private final Http node =
      new Http(demo.cluster().nodes("iad").getFirst().endpoint().http(), demo.file().token());

  Promotion() throws Exception {}

  void sell(int accounts, String expiry) throws Exception {
    String line = "{\"account\":\"a%05d\",\"units\":100,\"expires_at\":\"" + expiry + "\"}";
    Path file =
        Files.write(
            folder.resolve("promotion.jsonl"),
            IntStream.range(0, accounts).mapToObj(line::formatted).toList());
    Run run = Run.escrow("import", file, "--batch", "promotion", "--dir", folder, "--timeout", 60);
    assertThat(run.exit()).as(run.err()).isZero();
  }

  private long remaining(String account) throws Exception {
    return node.get("/v1/accounts/" + account).json().path("remaining").asLong(-1);
  }

  /** Sells purchases that have expired, and counts the time from the first withdrawal. */
  long leftOfTheLastAfterTenSeconds(int accounts) throws Exception {
    sell(accounts, "2020-01-01T00:00:00.000Z");
    String listen = "127.0.0.1:" + FreePorts.take(1).getFirst();
    Process archiver =
        Run.escrowCommand(
                "archive",
                "--to",
                folder.resolve("archive"),
                "--listen",
                listen,
                "--dir",
                folder,
                "--expire")
            .inheritIO()
            .start();
    try {
      SharedDemo.await("the first has expired", () -> remaining("a00000") == 0);
      long endNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos(); // As is promised.
      String last = "a%05d".formatted(accounts - 1);
      while (remaining(last) != 0 && System.nanoTime() < endNanos) {
        Thread.sleep(100);
      }
      return remaining(last);
    } finally {
      archiver.destroy();
      archiver.waitFor();
    }
  }

  @Override
  public void close() throws IOException {
    demo.close();
  }
}
