package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class PageCacheTest {
  @Test
  void aNodeThatStartsReadsItsFilesFromTheDiskAndNotFromCleanPages(@TempDir Path folder)
      throws IOException {
    assumeFalse(Files.getFileStore(folder).type().equals("tmpfs"), "a tmpfs has only its pages");
    Path file =
        Files.write(
            folder.resolve("segment"),
            new byte[4_096],
            StandardOpenOption.CREATE,
            StandardOpenOption.SYNC);
    assertThat(isCached(file)).isTrue();

    try (var loop = new NettyLoop(_ -> {})) {
      var _ = new FileDisk(folder, loop);
    }

    assertThat(isCached(file)).isFalse();
    assertThat(file).hasSize(4_096);
  }

  private static boolean isCached(Path file) throws IOException {
    try (var channel = FileChannel.open(file);
        var arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded();
    }
  }
}
