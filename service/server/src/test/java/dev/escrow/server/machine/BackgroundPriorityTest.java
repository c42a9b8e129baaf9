package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BackgroundPriorityTest {
  @Test
  void aThreadThatLowersItsPriorityLeavesTheOthersAlone() throws Exception {
    int before = niceness();
    var lowered =
        new FutureTask<>(
            () -> {
              BackgroundPriority.lowerThisThread();
              return niceness();
            });
    Thread.ofPlatform().start(lowered);

    assertThat(lowered.get()).isGreaterThanOrEqualTo(8);
    assertThat(niceness()).isEqualTo(before);
  }

  private static int niceness() throws IOException {
    String fields = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(fields.substring(fields.lastIndexOf(')')).split(" ", -1)[17]);
  }
}
