package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bench.demo.Demo;
import dev.escrow.bugs.KnownBug;
import dev.escrow.local.Layout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The bugs of expiry and export that take a real node. */
final class ArchiveBugsIT {
  private final Path folder =
      Files.createTempDirectory(Path.of("target").toAbsolutePath(), "archive-bugs-");
  @AutoClose private final Demo demo = new Demo(folder, Layout.of(List.of("iad"), 1));
  private final Http node =
      new Http(demo.cluster().nodes("iad").getFirst().endpoint().http(), demo.file().token());

  ArchiveBugsIT() throws Exception {}

  private void sell(int accounts, String expiry) throws Exception {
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

  @Test
  void anExportOfARunningClusterNeverDropsExpiryTimes() throws Exception {
    sell(1, "2999-01-01T00:00:00.000Z");
    Path file = folder.resolve("balances.jsonl");

    Run run = Run.escrow("export", file, "--dir", folder);

    assertThat(run.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run.err()).contains("--from-archive");
    assertThat(file).doesNotExist();
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void manyPurchasesWithOneExpiryTimeAllExpireWithinTenSeconds() throws Exception {
    sell(100_000, "2020-01-01T00:00:00.000Z");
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
      Thread.sleep(Duration.ofSeconds(10)); // The time that is promised.

      long left = remaining("a99999");
      KnownBug.showsIf(left == 100, "the last can still be spent");
      assertThat(left).isZero();
    } finally {
      archiver.destroy();
      archiver.waitFor();
    }
  }
}
