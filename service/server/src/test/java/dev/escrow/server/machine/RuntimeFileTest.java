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
  void aFileThatOutlastsARestartOfTheMachineIsNotBelieved() {
    new RuntimeFile(runtime, data, "iad-0", "first").write(new byte[] {-1, 0});

    assertThat(new RuntimeFile(runtime, data, "iad-0", "first").read()).containsExactly(-1, 0);
    assertThat(new RuntimeFile(runtime, data, "iad-0", "second").read()).isEmpty();
  }

  @Test
  void theFileOfAReleaseThatWroteNoStampIsReadWhole() throws IOException {
    memoryOf("iad-0").write(new byte[] {1});
    try (Stream<Path> files = Files.list(runtime)) {
      Files.write(files.findFirst().orElseThrow(), new byte[] {4, 2});
    }

    assertThat(memoryOf("iad-0").read()).containsExactly(4, 2);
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

  @Test
  void aFileThatIsDeletedUnderARunningNodeComesBack() throws IOException {
    RuntimeFile running = memoryOf("iad-0");
    running.write(new byte[] {1});
    try (Stream<Path> files = Files.list(runtime)) {
      Files.delete(files.findFirst().orElseThrow());
    }

    running.keep();

    assertThat(memoryOf("iad-0").read()).containsExactly(1);
  }

  @Test
  void aNodeReadsItsOwnFileThoughItsDataFolderIsAnotherUsers() throws IOException {
    boolean isRoot = Files.getAttribute(data, "unix:uid").equals(0);
    Path foreign = isRoot ? Files.setAttribute(data, "unix:uid", 10_001) : Path.of("/");
    new RuntimeFile(runtime, foreign, "iad-0").write(new byte[] {1});

    assertThat(new RuntimeFile(runtime, foreign, "iad-0").read()).containsExactly(1);
  }

  @Test
  void aFolderThatCannotBeMadeCostsOnlyTheBytes() {
    var memory = new RuntimeFile(Path.of("/proc/none"), data, "iad-0");

    memory.write(new byte[] {1});

    assertThat(memory.read()).isEmpty();
  }

  private RuntimeFile memoryOf(String node) {
    return new RuntimeFile(runtime, data, node);
  }
}
