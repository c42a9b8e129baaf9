package dev.escrow.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** One of the archive's Parquet files is not as it was written. */
final class UnreadableFile extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  private final String finding;

  /**
   * @param path from the archive's folder
   * @param fault such as "is missing"
   */
  UnreadableFile(Path folder, String path, String fault) {
    super(
        "%s %s; put it back from a backup".formatted(folder.resolve(path), fault),
        new IOException(fault));
    finding = path + " " + fault;
  }

  /** It tells nothing of where the archive is. */
  String finding() {
    return finding;
  }
}
