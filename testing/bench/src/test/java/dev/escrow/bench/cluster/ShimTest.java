package dev.escrow.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ShimTest {
  private static final Duration CLOCK_STEP = Duration.ofHours(1);
  private static final Duration SYNC_DELAY = Duration.ofMillis(300);

  /** Prints its wall clock and how long a sync took, and waits with some writes unsynced. */
  static final class Victim {
    static void main(String[] args) throws IOException, InterruptedException {
      try (var file = FileChannel.open(Path.of(args[0]), CREATE, READ, WRITE)) {
        file.write(UTF_8.encode("safe and sound"), 0);
        long startNanos = System.nanoTime();
        file.force(false);
        long syncNanos = System.nanoTime() - startNanos;
        file.write(UTF_8.encode("lost"), 0);
        file.truncate(6);
        file.write(UTF_8.encode(" and beyond the old end"), 6);
        System.out.println(System.currentTimeMillis() + "\n" + syncNanos);
        Thread.sleep(Duration.ofMinutes(1));
      }
    }

    private Victim() {}
  }

  @Test
  void aProcessGetsAWrongClockASlowDiskAndALossOfPower(@TempDir Path folder) throws Exception {
    Optional<Path> library = Shim.compile(folder);
    String needs = "the shim needs Linux and a C compiler";
    assumeTrue(library.isPresent() || Boolean.parseBoolean(System.getenv("CI")), needs);
    assertThat(library).as(needs).isPresent();
    var shim = new Shim(library.get(), folder.resolve("dials"));
    shim.setClockOffset(CLOCK_STEP);
    shim.setSyncDelay(SYNC_DELAY);
    Path file = folder.resolve("file");
    var command =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "--class-path=" + System.getProperty("java.class.path"),
            Victim.class.getName(),
            file.toString());
    command.environment().putAll(shim.environment());

    long startMillis = System.currentTimeMillis();
    Process victim = command.start();
    try {
      assertThat(Long.parseLong(victim.inputReader().readLine()) - CLOCK_STEP.toMillis())
          .isBetween(startMillis, System.currentTimeMillis());
      assertThat(Long.parseLong(victim.inputReader().readLine()))
          .isGreaterThanOrEqualTo(SYNC_DELAY.toNanos());
      assertThat(file).hasContent("lost a and beyond the old end");

      new ProcessBuilder("sh", "-c", "kill -PWR " + victim.pid()).start().waitFor();
      while (!Files.readString(Path.of("/proc/" + victim.pid() + "/status")).contains("stopped")) {
        Thread.sleep(10);
      }
      assertThat(file).hasContent("safe and sound");
    } finally {
      victim.destroyForcibly();
    }
  }
}
