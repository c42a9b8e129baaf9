package dev.escrow.archive;

import dev.escrow.api.Acknowledgement;
import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.config.WholeFiles;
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
 * other lacks. So a name is good only beside the very file that it was made for, and only until a
 * site says that a clone has used it. Thread-safe.
 */
final class ArchiverName {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiverName.class);
  static final String FILE = "archiver-name";

  private final Path file;
  private final String inode;
  private String name = "";

  /** The archive must be open. */
  ArchiverName(Path folder) throws IOException {
    file = folder.resolve(FILE);
    inode = inodeIn(folder);
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    if (lines.size() == 2 && Acknowledgement.isName(lines.getFirst())) {
      name = lines.getFirst();
    }
    if (name.isEmpty() || !lines.getLast().equals(inode)) {
      giveUp(name);
    }
  }

  private static String inodeIn(Path folder) throws IOException {
    return "inode " + Files.getAttribute(folder.resolve(Database.FILE), "unix:ino");
  }

  /** Whether the folder has the name of an archive that it was copied from. */
  static boolean isInACopy(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file) && !Files.readAllLines(file).contains(inodeIn(folder));
  }

  /**
   * An archiver that starts from the copy then tells which name the sites still wait for. The inode
   * is left out, since a copy that is put in its deleted original's place may get the same.
   */
  static void copy(Path folder, Path copy) throws IOException {
    Path file = folder.resolve(FILE);
    if (Files.isReadable(file)) {
      String name = Files.readString(file).lines().findFirst().orElse("");
      WholeFiles.writeLines(copy.resolve(FILE), List.of(name, "a backup"));
    }
  }

  synchronized String current() {
    return name;
  }

  /** Takes a new name, unless that one has been given up already. */
  synchronized void giveUp(String old) {
    if (!old.equals(name)) {
      return;
    }
    if (!old.isEmpty()) {
      LOG.warn(
          "This archive is a copy, and takes a new name. If no other has kept the old one, run: escrow archivers --release {}",
          old);
    }
    String next = SecretFiles.randomHex(8);
    SecretFiles.write(file, next + "\n" + inode + "\n");
    name = next;
  }
}
