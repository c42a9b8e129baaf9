package dev.escrow.bench.cluster;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MirrorTest {
  private static final FileTime LONG_AGO = FileTime.fromMillis(0);

  @Test
  void anUpdateFollowsWritesRenamesAndDeletions(@TempDir Path data, @TempDir Path copy)
      throws IOException {
    Files.writeString(Files.createDirectory(data.resolve("log")).resolve("tail"), "old");
    Files.setLastModifiedTime(Files.writeString(data.resolve("term"), "1"), LONG_AGO);
    Files.setLastModifiedTime(Files.writeString(data.resolve("draft"), "2"), LONG_AGO);
    var mirror = new Mirror(data, copy);
    mirror.update();

    Files.writeString(data.resolve("log/tail"), "new");
    Files.move(data.resolve("draft"), data.resolve("term"), REPLACE_EXISTING);
    mirror.update();

    assertThat(copy.resolve("log/tail")).hasContent("new");
    assertThat(copy.resolve("term")).hasContent("2");
    assertThat(copy.resolve("draft")).doesNotExist();
  }
}
