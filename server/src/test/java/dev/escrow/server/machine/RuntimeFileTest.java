package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RuntimeFileTest {
  private final Path data;
  private final Path runtime;

  RuntimeFileTest(@TempDir Path folder) {
    data = folder;
    runtime = folder.resolve("runtime");
  }

  @Test
  void onlyTheSameNodesNextProcessReadsWhatWasLastWritten() {
    memoryOf("iad-0").write(new byte[] {1, 2});
    memoryOf("iad-0").write(new byte[] {3});

    assertThat(memoryOf("iad-0").read()).containsExactly(3);
    assertThat(memoryOf("iad-1").read()).isEmpty();
  }

  @Test
  void aWriteThatFailsLeavesNoEarlierBytes() throws IOException {
    memoryOf("iad-0").write(new byte[] {1});
    try (Stream<Path> files = Files.list(runtime)) {
      Files.createDirectories(Path.of(files.findFirst().orElseThrow() + ".new", "in-the-way"));
    }

    memoryOf("iad-0").write(new byte[] {2});

    assertThat(memoryOf("iad-0").read()).isEmpty();
  }

  private RuntimeFile memoryOf(String node) {
    return new RuntimeFile(runtime, data, node);
  }
}
