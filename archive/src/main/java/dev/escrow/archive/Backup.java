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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of an archive, whose archiver may be running. The files never change, so only those are
 * copied that the backup lacks or has in a damaged state. See {@link BackupDraft}.
 *
 * @param files how many Parquet files the copy has
 */
public record Backup(int files, int copiedFiles, long copiedBytes) {
  static final String LOCK = "backup-lock";

  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);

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
        boolean isSuperseded = refuseAnotherArchive(source, copy);
        var draft = new BackupDraft(source.events().folder().root(), copy);
        ArchiverName.copy(archive, copy);
        return draft.publish(isSuperseded);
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

  /**
   * A backup must not give way to another cluster's archive, or to one that lacks its events.
   *
   * @return false if that cannot be told, since its catalogue cannot be read
   */
  private static boolean refuseAnotherArchive(Tables source, Path copy) {
    if (!Files.exists(copy.resolve(Database.FILE))) {
      return true;
    }
    try (Tables old = openLast(copy)) {
      if (old == null) {
        return false;
      }
      String cluster = old.identity().cluster();
      if (!(cluster.isEmpty() || cluster.equals(source.identity().cluster()))
          || !source.events().catalogue().covers(old.events().catalogue())
          || !source.coverage().covers(old.coverage())) {
        throw new IllegalArgumentException(
            copy
                + " has another cluster's events, or some that this archive lacks; give another folder");
      }
      return true;
    }
  }

  private static @Nullable Tables openLast(Path copy) {
    try {
      return Tables.forReading(copy);
    } catch (UncheckedIOException e) {
      LOG.warn(
          "The last backup cannot be read, so what this one lacks of it is kept in {} ({})",
          copy.resolve(Folder.UNLISTED),
          e.getMessage());
      return null;
    }
  }
}
