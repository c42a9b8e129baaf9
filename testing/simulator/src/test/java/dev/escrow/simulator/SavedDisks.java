package dev.escrow.simulator;

import dev.escrow.host.Disk;
import dev.escrow.world.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Simulated disks in a zip file, with a folder for each machine. */
final class SavedDisks {
  private SavedDisks() {}

  static void save(Path fixture, List<Machine> machines, Function<Machine, String> folder)
      throws IOException {
    Files.createDirectories(fixture.getParent());
    try (var zip = new ZipOutputStream(Files.newOutputStream(fixture))) {
      for (Machine machine : machines) {
        for (String path : machine.disk().list("")) {
          if (path.matches("(parts/\\d+/)?store/.*")) {
            continue; // A start makes these again from the checkpoint.
          }
          var entry = new ZipEntry(folder.apply(machine) + "/" + path);
          entry.setTime(0);
          zip.putNextEntry(entry);
          try (Disk.File file = machine.disk().open(path)) {
            var bytes = ByteBuffer.allocate((int) file.size());
            file.read(0, bytes);
            zip.write(bytes.array());
          }
        }
      }
    }
  }

  static void load(Path fixture, Function<String, Disk> diskOfFolder) throws IOException {
    try (var zip = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        String[] folderAndPath = entry.getName().split("/", 2);
        try (Disk.File file = diskOfFolder.apply(folderAndPath[0]).open(folderAndPath[1])) {
          file.write(0, ByteBuffer.wrap(zip.readAllBytes()));
        }
      }
    }
  }
}
