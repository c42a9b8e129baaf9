package dev.escrow.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.escrow.server.config.WholeFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A copy of an archive, whose archiver may be running. The files never change, so only those are
 * copied that the backup lacks or has in a damaged state. See {@link BackupDraft}.
 *
 * @param files how many Parquet files the copy has
 */
public record Backup(int files, int copiedFiles, long copiedBytes) {
  static final String LOCK = "backup-lock";

  /** Makes the copy, or brings it up to date. */
  public static Backup make(Path archive, Path copy) throws IOException {
    if (Files.exists(copy.resolve(Archive.LOCK))) {
      throw new IllegalArgumentException(
          "an archiver has used " + copy + ", so it is no backup; give another folder");
    }
    // While this is open, the archiver deletes no file that a later snapshot lists.
    try (Tables source = Tables.forReading(archive)) {
      WholeFiles.createFolder(copy);
      refuseOtherFiles(copy);
      try (var lock = FileChannel.open(copy.resolve(LOCK), CREATE, WRITE)) {
        if (lock.tryLock() == null) {
          throw new IllegalArgumentException("another backup is being made in " + copy);
        }
        refuseAnotherArchive(source, copy);
        var draft = new BackupDraft(source.events().folder().root(), copy);
        ArchiverName.copy(archive, copy);
        return draft.publish();
      }
    }
  }

  /** A first backup that was interrupted has left only its own files. */
  private static void refuseOtherFiles(Path copy) throws IOException {
    var own =
        Set.of(Folder.EVENTS, Folder.TOTALS, Folder.DRAFTS, ArchiverName.FILE, LOCK, "lost+found");
    try (Stream<Path> files = Files.list(copy)) {
      if (!Files.exists(copy.resolve(Database.FILE))
          && !files.allMatch(file -> own.contains(copy.relativize(file).toString()))) {
        throw new IllegalArgumentException(copy + " has other files; give an empty folder");
      }
    }
  }

  /** A backup must not give way to another cluster's archive, or to one that lacks its events. */
  private static void refuseAnotherArchive(Tables source, Path copy) {
    if (!Files.exists(copy.resolve(Database.FILE))) {
      return;
    }
    try (Tables old = openLast(copy)) {
      String cluster = old.identity().cluster();
      if (!(cluster.isEmpty() || cluster.equals(source.identity().cluster()))
          || !source.events().catalogue().covers(old.events().catalogue())
          || !source.coverage().covers(old.coverage())) {
        throw new IllegalArgumentException(
            copy
                + " has another cluster's events, or some that this archive lacks; give another folder");
      }
    }
  }

  /** One that cannot be read may have the only copy of some events, so it is not replaced. */
  private static Tables openLast(Path copy) {
    try {
      return Tables.forReading(copy);
    } catch (UncheckedIOException e) {
      String message =
          "the backup in %s cannot be read, and is left as it is; give another folder (%s)"
              .formatted(copy, e.getMessage());
      throw new UncheckedIOException(message, new IOException(message, e));
    }
  }
}
