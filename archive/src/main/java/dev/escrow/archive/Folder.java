package dev.escrow.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.escrow.server.config.WholeFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Parquet files in an archive's folder. A file is written as a draft, synced, and moved to its
 * place before the {@link Catalogue} names it, so a listed file is always whole. Thread-safe.
 */
final class Folder {
  static final String EVENTS = "events";
  static final String TOTALS = "totals";

  private static final Logger LOG = LoggerFactory.getLogger(Folder.class);
  static final String DRAFTS = "drafts";
  static final String UNLISTED = "unlisted";

  /** See {@link BackupDraft}. No catalogue lists it, so it goes the way of any file left over. */
  static final String CHANGING = "unfinished-backup.parquet";

  private static final Pattern PUBLISHED =
      Pattern.compile("[a-z]+/day=[^/]+/([0-9-]+-[0-9a-f]{8}\\.parquet|" + CHANGING + ")");

  private final Path root;
  private final FileChecks checks;

  Folder(Path root) {
    // DuckDB takes a backslash for a separator in any path that has a wildcard, even an escaped
    // one.
    String path = root.toAbsolutePath().toString();
    if (path.contains("\\") && Duck.WILDCARD.matcher(path).find()) {
      throw new IllegalArgumentException(
          "an archive's path cannot have both a backslash and one of * ? [, as " + path + " has");
    }
    this.root = root;
    checks = new FileChecks(root);
  }

  Path root() {
    return root;
  }

  FileChecks checks() {
    return checks;
  }

  void prepare() throws IOException {
    makeInnerFolders();
    deleteDraftsUnless(_ -> false);
  }

  /** New ones are their owner's alone. Old ones keep their group's rights. */
  void makeInnerFolders() throws IOException {
    for (String name : List.of(EVENTS, TOTALS, DRAFTS)) {
      makePrivate(root.resolve(name));
    }
  }

  void deleteDraftsUnless(Predicate<String> isWanted) throws IOException {
    for (Path draft : filesUnder(DRAFTS)) {
      if (!isWanted.test(drafts().relativize(draft).toString())) {
        Files.delete(draft);
      }
    }
  }

  private static void makePrivate(Path folder) throws IOException {
    WholeFiles.createFolder(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    hideFromOthers(folder);
  }

  static void hideFromOthers(Path path) throws IOException {
    var rights = new HashSet<>(Files.getPosixFilePermissions(path));
    if (rights.removeAll(PosixFilePermissions.fromString("------rwx"))) {
      Files.setPosixFilePermissions(path, rights);
    }
  }

  /**
   * Moves away the files that the catalogue does not name. A kill leaves such files, but so does an
   * older catalogue that is put back, and then they are the only copies. So none is deleted.
   */
  void keepOnly(Catalogue catalogue) throws IOException {
    Set<String> listed = new HashSet<>();
    catalogue.files().forEach(file -> listed.add(file.path()));
    Set<String> present = paths();
    catalogue.replacedPaths().forEach(present::remove);
    List<String> unlisted = present.stream().filter(path -> !listed.contains(path)).toList();
    List<String> missing = listed.stream().filter(path -> !present.contains(path)).toList();
    if (!missing.isEmpty() && !unlisted.isEmpty()) {
      throw new IllegalArgumentException(
          "%s is missing, and %s does not list %s; put back a whole backup, not a part of it"
              .formatted(root.resolve(missing.getFirst()), Database.FILE, unlisted.getFirst()));
    }
    missing.forEach(path -> LOG.error("{} is missing; put it back", root.resolve(path)));
    for (String path : unlisted) {
      Path moved = placeAside(path);
      Files.move(root.resolve(path), moved, ATOMIC_MOVE);
      LOG.warn("{} was not in the catalogue. If the archiver was killed, delete it", moved);
    }
  }

  /** Where to keep that file, out of every reader's sight. */
  Path placeAside(String path) throws IOException {
    makePrivate(root.resolve(UNLISTED));
    return root.resolve(UNLISTED).resolve(path.replace('/', '-'));
  }

  /** Of the Parquet files that are in their places. */
  Set<String> paths() throws IOException {
    Set<String> paths = new HashSet<>();
    for (String kind : List.of(EVENTS, TOTALS)) {
      filesUnder(kind).forEach(file -> paths.add(root.relativize(file).toString()));
    }
    paths.removeIf(PUBLISHED.asMatchPredicate().negate());
    return paths;
  }

  private List<Path> filesUnder(String name) throws IOException {
    try (Stream<Path> all = Files.walk(root.resolve(name), FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }

  /** Writes the query's rows into a durable draft. */
  StoredFile draft(Duck duck, String query) {
    String path = DRAFTS + "/" + UUID.randomUUID() + ".parquet";
    Path file = root.resolve(path);
    try {
      duck.write(query, file);
      try (var channel = FileChannel.open(file, WRITE)) {
        channel.force(true);
      }
      return new StoredFile(path, StoredFile.checksumOf(file));
    } catch (IOException e) {
      delete(path);
      throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
    } catch (UncheckedIOException e) {
      delete(path);
      throw e;
    }
  }

  /** Moves a draft to its place. The checksum in its name keeps two copies' files apart. */
  StoredFile publish(StoredFile draft, String kind, long day, String name) {
    String path = "%s/%s-%08x.parquet".formatted(dayFolder(kind, day), name, draft.checksum());
    try {
      WholeFiles.createFolder(requireNonNull(root.resolve(path).getParent()));
      Files.move(root.resolve(draft.path()), root.resolve(path), ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + root.resolve(path), e);
    }
    return new StoredFile(path, draft.checksum());
  }

  /** Makes durable what has been published or deleted in that inner folder. */
  void sync(String path) {
    try {
      WholeFiles.syncNames(root.resolve(path));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + root.resolve(path), e);
    }
  }

  static String parentOf(String path) {
    return path.substring(0, path.lastIndexOf('/'));
  }

  Path drafts() {
    return root.resolve(DRAFTS);
  }

  /** For a temporary copy. */
  void deleteAll() {
    try (Stream<Path> all = Files.walk(root)) {
      for (Path path : all.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String dayFolder(String kind, long day) {
    return kind + "/day=" + LocalDate.ofEpochDay(day);
  }

  void delete(String path) {
    try {
      Files.deleteIfExists(root.resolve(path));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + root.resolve(path), e);
    }
  }
}
