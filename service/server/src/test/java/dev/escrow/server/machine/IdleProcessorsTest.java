package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The machine's first two processors are idle, and its other two are full. */
class IdleProcessorsTest {
  @TempDir Path proc;

  @Test
  void aPinnedProcessGoesByItsOwnProcessors() throws IOException {
    assertThat(idleWithMask("00000000,0000000c")).isZero();
    assertThat(idleWithMask("3")).isGreaterThan(1.99);
  }

  @Test
  void theJvmsFigureStandsWithoutPinningOrUnderASmallerQuota() throws IOException {
    assertThat(new PinnedLoad(proc, 4).read()).isEmpty();
    write("f", 10);
    assertThat(new PinnedLoad(proc, 4).read()).isEmpty();
    write("c", 10);
    assertThat(new PinnedLoad(proc, 1).read()).isEmpty();
  }

  private double idleWithMask(String mask) throws IOException {
    var idle = new IdleProcessors(2, Runnable::run, proc);
    double latest = 0;
    for (int second = 1; second <= 10; second++) {
      write(mask, 100 * second);
      latest = idle.get(System.nanoTime() + second * 1_000_000_000L);
    }
    return latest;
  }

  private void write(String mask, int ticks) throws IOException {
    Files.createDirectories(proc.resolve("self"));
    Files.writeString(proc.resolve("self/status"), "Name:\tjava\nCpus_allowed:\t" + mask + "\n");
    Files.writeString(
        proc.resolve("stat"),
        """
        cpu  N 0 N N N 0 0 0
        cpu0 0 0 0 N 0 0 0 0
        cpu1 0 0 0 0 N 0 0 0
        cpu2 N 0 0 0 0 0 0 0
        cpu3 0 0 N 0 0 0 0 0
        """
            .replace("N", String.valueOf(ticks)));
  }
}
