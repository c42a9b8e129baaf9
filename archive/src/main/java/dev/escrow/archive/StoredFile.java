package dev.escrow.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * One of an archive's Parquet files, which never changes. DuckDB's pages have no checksums, so the
 * catalogue keeps one of the whole file.
 *
 * @param path from the archive's folder
 * @param checksum its CRC-32C
 */
record StoredFile(String path, long checksum) {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Throws an exception that names the file, unless it is in that folder as it was written. */
  void checkIn(Path folder) {
    checkIn(folder, file -> checksumOf(file) == checksum);
  }

  /** Whether a file, or the part of it that matters, is as it was written. */
  interface Test {
    boolean passes(Path file) throws IOException;
  }

  void checkIn(Path folder, Test test) {
    try {
      if (!test.passes(folder.resolve(path))) {
        throw new UnreadableFile(folder, path, "is damaged");
      }
    } catch (NoSuchFileException _) {
      throw new UnreadableFile(folder, path, "is missing");
    } catch (AccessDeniedException | ClosedByInterruptException e) {
      throw new UncheckedIOException("cannot read " + folder.resolve(path) + ": " + e, e);
    } catch (IOException e) {
      throw new UnreadableFile(folder, path, "cannot be read (" + e.getMessage() + ")");
    }
  }

  boolean isWholeIn(Path folder) {
    try {
      checkIn(folder);
      return true;
    } catch (UnreadableFile _) {
      return false;
    }
  }

  static long checksumOf(Path file) throws IOException {
    try (var channel = FileChannel.open(file)) {
      return checksumOf(channel, 0, channel.size());
    }
  }

  /** Of the bytes from the first offset until before the second, which the others take in too. */
  static long checksumOf(FileChannel file, long start, long end, CRC32C... others)
      throws IOException {
    var checksum = new CRC32C();
    var buffer = ByteBuffer.allocate(Math.clamp(end - start, 0, BUFFER_BYTES));
    for (long next = start; next < end; next += buffer.position()) {
      if (file.read(buffer.clear().limit((int) Math.min(buffer.capacity(), end - next)), next)
          < 0) {
        break;
      }
      checksum.update(buffer.array(), 0, buffer.position());
      for (CRC32C other : others) {
        other.update(buffer.array(), 0, buffer.position());
      }
    }
    return checksum.getValue();
  }
}
