package dev.escrow.server.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.escrow.host.BootMemory;
import dev.escrow.server.config.OwnerOnly;
import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file in a folder that the machine empties when it starts, such as one on a tmpfs. */
public final class RuntimeFile implements BootMemory {
  private static final Logger LOG = LoggerFactory.getLogger(RuntimeFile.class);

  private final Path file;
  private final Path data;
  private boolean hasWarned;

  /**
   * Several nodes may share the folder, so the file is named after the node and its data folder.
   *
   * @param owner tells this node of this cluster from any other
   */
  public RuntimeFile(Path folder, Path data, String owner) {
    String key = owner + " " + data.toAbsolutePath().normalize();
    this.file = folder.resolve("escrow-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
    this.data = data;
  }

  /** Other users may write to the folder, so only a file of the data's owner is believed. */
  @Override
  public byte[] read() {
    try {
      if (Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(data))) {
        return Files.readAllBytes(file);
      }
      throw new SetupException(file + " belongs to another user; delete it");
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException e) {
      throw new SetupException("cannot read " + file, e);
    }
  }

  @Override
  public void write(byte[] bytes) {
    try {
      if (bytes.length == 0 || !replaceWith(bytes)) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean replaceWith(byte[] bytes) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.createDirectories(draft.getParent(), OwnerOnly.FOLDER);
      Files.deleteIfExists(draft);
      Files.move(Files.write(Files.createFile(draft, OwnerOnly.FILE), bytes), file, ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        LOG.warn(
            "Cannot write {}, so a restart of this node will count as one of its machine: {}",
            file,
            e.toString());
      }
      return false;
    }
  }
}
