package dev.escrow.world;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.host.Disk;
import dev.escrow.host.NodeId;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class MemoryDiskTest {
  private final World world = new World(1);
  private final Machine machine = world.addMachine(new NodeId(0, 0), host -> {});
  private final MemoryDisk disk = machine.disk();

  MemoryDiskTest() {
    machine.start();
  }

  @Test
  void powerLossKeepsWhatIsSyncedAndMayKeepDropOrTearTheRest() {
    String synced = "a".repeat(5000);
    String unsynced = "b".repeat(5000);
    var outcomes = new HashSet<String>();
    for (int trial = 0; trial < 50; trial++) {
      disk.delete("file");
      save("file", synced);
      write("file", synced.length(), unsynced).sync(() -> outcomes.add("too early"));
      machine.losePower();
      machine.start();
      world.runFor(ofSeconds(1));
      assertThat(read("file")).startsWith(synced);
      outcomes.add(read("file").substring(synced.length()));
    }
    assertThat(outcomes).contains("", unsynced).doesNotContain("too early").hasSizeGreaterThan(9);
  }

  @Test
  void anUnsyncedRenameHappensWhollyOrNotAtAll() {
    var outcomes = new HashSet<String>();
    for (int trial = 0; trial < 20; trial++) {
      save("current", "old");
      save("next", "new");
      disk.rename("next", "current");
      machine.losePower();
      machine.start();
      outcomes.add(disk.list("") + read("current"));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("[current]new", "[current, next]old");
  }

  @Test
  void aSnapshotIsUntouchedByLaterWritesAndKeepsLinks() {
    save("file", "old");
    disk.link("file", "alias");
    save("file", "old");
    var snapshot = disk.snapshot();
    save("file", "new");
    disk.corrupt("file");
    machine.kill();
    disk.restore(snapshot);
    assertThat(read("alias")).isEqualTo("old");
    assertThat(disk.usedBytes()).isEqualTo(3);
  }

  @Test
  void truncatedBytesDoNotComeBack() {
    save("file", "abcdef");
    disk.open("file").truncate(2);
    write("file", 4, "x");
    assertThat(read("file")).isEqualTo("ab\0\0x");
  }

  @Test
  void aFullDiskRefusesWrites() {
    disk.setCapacity(4);
    save("file", "abc");
    assertThatThrownBy(() -> write("file", 3, "de")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aFullDiskRefusesNewNames() {
    save("file", "abc");
    disk.setCapacity(3);
    assertThatThrownBy(() -> disk.open("new")).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> disk.link("file", "new")).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> disk.rename("file", "new")).isInstanceOf(UncheckedIOException.class);
    assertThat(disk.list("")).containsExactly("file");
  }

  private void save(String path, String text) {
    write(path, 0, text).sync(() -> disk.syncNames(() -> {}));
    world.runFor(ofSeconds(1));
  }

  private Disk.File write(String path, long position, String text) {
    Disk.File file = disk.open(path);
    file.write(position, StandardCharsets.US_ASCII.encode(text));
    return file;
  }

  private String read(String path) {
    try (Disk.File file = disk.open(path)) {
      var bytes = ByteBuffer.allocate((int) file.size());
      file.read(0, bytes);
      return StandardCharsets.US_ASCII.decode(bytes.flip()).toString();
    }
  }
}
