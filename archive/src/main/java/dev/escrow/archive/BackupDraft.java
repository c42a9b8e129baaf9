package dev.escrow.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import dev.escrow.server.config.WholeFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * What a {@link Backup} adds to the last one. It is all gathered and checked among the drafts,
 * where no reader looks, and is then put in place by renaming.
 *
 * <p>The commands go by the catalogue, so they see the old backup or the new one. Other engines go
 * by the names of files, which cannot all change at once. So while a day's files change, an empty
 * {@link Folder#CHANGING} lies among them, at which those engines fail rather than count an event
 * twice.
 */
final class BackupDraft {
  private final Path copy;
  private final Folder folder;
  private final Path catalogue;
  private final List<StoredFile> listed;
  private final List<StoredFile> lacking;
  private long copiedBytes;

  /** It goes on with the drafts of a backup that was interrupted. */
  BackupDraft(Path archive, Path copy) throws IOException {
    this.copy = copy;
    folder = new Folder(copy);
    folder.makeInnerFolders();
    folder.deleteDraftsUnless(name -> name.endsWith(".copy"));
    catalogue = folder.drafts().resolve(Database.FILE);
    Database.copy(archive, catalogue);
    try (Database snapshot = Database.forReading(folder.drafts())) {
      listed = new Catalogue(snapshot).files();
    }
    lacking = listed.stream().filter(file -> !file.isWholeIn(copy)).toList();
    Set<String> wanted = lacking.stream().map(BackupDraft::draftName).collect(toSet());
    folder.deleteDraftsUnless(name -> name.equals(Database.FILE) || wanted.contains(name));
    for (StoredFile file : lacking) {
      draft(file, archive);
    }
  }

  private static String draftName(StoredFile file) {
    return file.path().replace('/', '-') + ".copy";
  }

  private void draft(StoredFile file, Path archive) throws IOException {
    var draft = new StoredFile(draftName(file), file.checksum());
    Path target = folder.drafts().resolve(draft.path());
    if (!draft.isWholeIn(folder.drafts())) {
      file.checkIn(archive);
      Files.copy(archive.resolve(file.path()), target, REPLACE_EXISTING);
      draft.checkIn(folder.drafts());
    }
    try (var channel = FileChannel.open(target, WRITE)) {
      channel.force(true);
      copiedBytes += channel.size();
    }
  }

  /**
   * A signal that lets the process end in order waits for this.
   *
   * @param isSuperseded whether the archive is known to have all the last backup's events
   */
  Backup publish(boolean isSuperseded) throws IOException {
    var done = new CompletableFuture<Boolean>();
    var waiter = new Thread(done::join);
    Runtime.getRuntime().addShutdownHook(waiter);
    try {
      putInPlace(isSuperseded);
    } finally {
      done.complete(true);
      try {
        Runtime.getRuntime().removeShutdownHook(waiter);
      } catch (IllegalStateException _) {
        // Such a signal has come.
      }
    }
    return new Backup(listed.size(), lacking.size(), copiedBytes);
  }

  private void putInPlace(boolean isSuperseded) throws IOException {
    Set<String> leftOver = folder.paths();
    listed.forEach(file -> leftOver.remove(file.path()));
    Set<String> days =
        Stream.concat(leftOver.stream(), lacking.stream().map(StoredFile::path))
            .map(Folder::parentOf)
            .collect(toSet());
    Set<String> marks = days.stream().map(day -> day + "/" + Folder.CHANGING).collect(toSet());
    for (String mark : marks) {
      WholeFiles.createFolder(copy.resolve(Folder.parentOf(mark)));
      Files.write(copy.resolve(mark), new byte[0]);
    }
    days.forEach(folder::sync);
    leftOver.removeAll(marks);
    if (!isSuperseded) {
      setAside(leftOver);
    }
    for (StoredFile file : lacking) {
      Files.move(folder.drafts().resolve(draftName(file)), copy.resolve(file.path()), ATOMIC_MOVE);
    }
    days.forEach(folder::sync);
    Path last = copy.resolve(Database.FILE);
    if (Files.exists(last)) {
      Files.setPosixFilePermissions(catalogue, Files.getPosixFilePermissions(last));
    }
    Files.move(catalogue, last, ATOMIC_MOVE);
    WholeFiles.syncNames(copy);
    for (Set<String> paths : List.of(leftOver, marks)) {
      paths.forEach(folder::delete);
      days.forEach(folder::sync);
    }
  }

  /**
   * They may be the only copies of some events. The next run would not know, so this goes first.
   */
  private void setAside(Set<String> paths) throws IOException {
    Path last = copy.resolve(Database.FILE);
    String name = "archive-%08x.db".formatted(StoredFile.checksumOf(last));
    Files.copy(last, folder.placeAside(name), REPLACE_EXISTING);
    for (String path : paths) {
      Files.move(copy.resolve(path), folder.placeAside(path), ATOMIC_MOVE);
    }
    folder.sync(Folder.UNLISTED);
  }
}
