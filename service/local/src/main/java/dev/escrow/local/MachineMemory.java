package dev.escrow.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;

/** Runtime folders for nodes that share a machine. They last until this process ends. */
public final class MachineMemory {
  private static final Path ROOT = Path.of("/dev/shm", "escrow-machines-" + UUID.randomUUID());

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(MachineMemory::deleteAll));
  }

  private MachineMemory() {}

  /** The folder that stands for the memory of a machine whose files are in {@code home}. */
  public static Path of(Path home) {
    return ROOT.resolve(UUID.nameUUIDFromBytes(home.toString().getBytes(UTF_8)).toString());
  }

  private static void deleteAll() {
    try {
      Folders.delete(ROOT);
    } catch (IOException _) {
      // A node that is still stopping has written its few bytes again.
    }
  }
}
