package dev.escrow.archive;

import java.nio.file.Files;
import java.util.List;

/**
 * Deletes the files that merges have replaced, once no snapshot of the catalogue lists them. SQLite
 * knows the oldest snapshot of all processes, so a long export or backup keeps its files.
 */
final class ReplacedFiles {
  private final Archive archive;
  private final Folder folder;

  /** These were out of the catalogue when SQLite's log had so many frames. */
  private List<String> paths = List.of();

  private long frames;

  ReplacedFiles(Archive archive) {
    this.archive = archive;
    folder = archive.folder();
  }

  void deleteUnread() {
    if (archive.call(this::areUnread)) {
      List<String> deleted = paths;
      paths = List.of();
      deleted.forEach(folder::delete);
      // A backup that has been put back has no folder for a day that had just been deleted.
      deleted.stream()
          .map(Folder::parentOf)
          .distinct()
          .filter(day -> Files.exists(folder.root().resolve(day)))
          .forEach(folder::sync);
      archive.change(tables -> deleted.forEach(new Catalogue(tables.database())::noteDeleted));
    }
  }

  private boolean areUnread(Tables tables) {
    boolean areNew = paths.isEmpty();
    if (areNew) {
      paths = new Catalogue(tables.database()).replacedPaths();
    }
    if (paths.isEmpty()) {
      return false;
    }
    tables.commit();
    Database.LogProgress log = tables.database().copyLog();
    if (areNew) {
      frames = log.logged() < 0 ? Long.MAX_VALUE : log.logged();
    }
    return log.logged() >= 0 && log.copied() >= Math.min(frames, log.logged());
  }
}
