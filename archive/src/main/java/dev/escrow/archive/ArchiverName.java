package dev.escrow.archive;

import dev.escrow.api.Acknowledgement;
import dev.escrow.server.config.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The name under which the sites keep their events for one archive.
 *
 * <p>If a copy of the folder had the same name, either archiver could acknowledge events that the
 * other lacks. So a name is good only beside the very file that it was made for.
 */
final class ArchiverName {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiverName.class);
  private static final String FILE = "archiver-name";

  private ArchiverName() {}

  /** The archive must be open. */
  static String of(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    String inode = "inode " + Files.getAttribute(folder.resolve(Database.FILE), "unix:ino");
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    if (lines.size() == 2 && Acknowledgement.isName(lines.getFirst())) {
      if (lines.getLast().equals(inode)) {
        return lines.getFirst();
      }
      LOG.warn(
          "This archive is a copy, and takes a new name. If it replaces the original, run: escrow archivers --release {}",
          lines.getFirst());
    }
    String name = SecretFiles.randomHex(8);
    SecretFiles.write(file, name + "\n" + inode + "\n");
    return name;
  }
}
