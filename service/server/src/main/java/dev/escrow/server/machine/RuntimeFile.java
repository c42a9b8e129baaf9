package dev.escrow.server.machine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import dev.escrow.host.BootMemory;
import dev.escrow.server.config.OwnerOnly;
import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in a folder that the machine empties when it starts, such as one on a tmpfs. A container's
 * tmpfs may be saved and restored, so the file is stamped with the kernel's ID of this boot.
 */
public final class RuntimeFile implements BootMemory {
  private static final Logger LOG = LoggerFactory.getLogger(RuntimeFile.class);

  /** It follows the bytes, where a release that writes no stamp does not look. */
  private static final String STAMP_PREFIX = "\nwritten in boot ";

  /** The last two are those of {@code /dev}, on a system that has no {@code /dev/shm}. */
  private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs", "devtmpfs", "devfs");

  private final String stamp;
  private final Path folder;
  private final Path file;
  private final Path data;
  private byte[] written = {};
  private boolean hasWarned;

  /**
   * Several nodes may share the folder, so the file is named after the node and its data folder.
   *
   * @param owner tells this node of this cluster from any other
   */
  public RuntimeFile(Path folder, Path data, String owner) {
    this(folder, data, owner, kernelsBootId());
  }

  RuntimeFile(Path folder, Path data, String owner, String bootId) {
    this.stamp = STAMP_PREFIX + bootId;
    String key = owner + " " + data.toAbsolutePath().normalize();
    this.folder = folder;
    this.file = folder.resolve("escrow-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
    this.data = data;
  }

  /** Refuses a folder that an image of a disk could bring back. It need not exist yet. */
  public static void checkIsInMemory(Path folder) {
    Path nearest = folder.toAbsolutePath();
    while (!Files.exists(nearest)) {
      nearest = requireNonNull(nearest.getParent());
    }
    try {
      String type = Files.getFileStore(nearest).type();
      if (!IN_MEMORY.contains(type)) {
        throw new SetupException(
            folder
                + " is on "
                + type
                + ", not in memory, so an old image of this machine could spend units again; give --runtime a folder on a tmpfs");
      }
    } catch (IOException e) {
      throw new SetupException("cannot tell whether " + folder + " is in memory", e);
    }
  }

  /** Other users may write to the folder, so only this user and the data's owner are believed. */
  @Override
  public byte[] read() {
    try {
      UserPrincipal owner = Files.getOwner(file, NOFOLLOW_LINKS);
      if (owner.equals(Files.getOwner(data)) || owner.equals(ownerOfANewFile())) {
        return unlessOfAnotherBoot(Files.readAllBytes(file));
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
    written = bytes.clone();
    try {
      if (bytes.length == 0 || !replaceWith(stamped(bytes))) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Writes the file again if it has gone. By default, systemd deletes an ordinary user's files from
   * {@code /dev/shm} when that user logs out.
   */
  public void keep() {
    if (written.length > 0 && Files.isDirectory(folder) && Files.notExists(file)) {
      write(written);
    }
  }

  /** Only Linux has one. */
  private static String kernelsBootId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    } catch (IOException _) {
      return "";
    }
  }

  private byte[] stamped(byte[] bytes) {
    return (new String(bytes, ISO_8859_1) + stamp).getBytes(ISO_8859_1);
  }

  private byte[] unlessOfAnotherBoot(byte[] content) {
    String text = new String(content, ISO_8859_1);
    int end = text.lastIndexOf(STAMP_PREFIX);
    return end < 0 ? content : Arrays.copyOf(content, text.endsWith(stamp) ? end : 0);
  }

  /** The process's user, who need have no name. */
  private UserPrincipal ownerOfANewFile() throws IOException {
    Path probe = Files.createTempFile(folder, "escrow-", ".probe");
    try {
      return Files.getOwner(probe);
    } finally {
      Files.delete(probe);
    }
  }

  private boolean replaceWith(byte[] bytes) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.createDirectories(folder, OwnerOnly.FOLDER);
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
