package dev.escrow.bench.cluster;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.escrow.local.Folders;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/** A copy of a folder that is in use. An update is exact if nothing changes while it runs. */
final class Mirror {
  /** A file written again this soon may keep its date. */
  private static final Duration DATE_GRAIN = Duration.ofMillis(50);

  private record Version(Object inode, Instant modified) {}

  private final Path original;
  private final Path copy;
  private Map<Path, Version> copied = Map.of();
  private Instant settledBefore = Instant.MIN;

  Mirror(Path original, Path copy) throws IOException {
    this.original = original;
    this.copy = copy;
    Folders.delete(copy);
    Files.createDirectories(copy);
  }

  void update() throws IOException {
    Instant start = Instant.now();
    Map<Path, Version> present = list();
    for (Path file : copied.keySet()) {
      if (!present.containsKey(file)) {
        Files.deleteIfExists(copy.resolve(file));
      }
    }
    for (var entry : present.entrySet()) {
      Version version = entry.getValue();
      if (!version.equals(copied.get(entry.getKey())) || version.modified.isAfter(settledBefore)) {
        copy(entry.getKey());
      }
    }
    copied = present;
    settledBefore = start.minus(DATE_GRAIN);
  }

  private void copy(Path file) throws IOException {
    Files.createDirectories(copy.resolve(file).getParent());
    try {
      Files.copy(original.resolve(file), copy.resolve(file), REPLACE_EXISTING);
    } catch (NoSuchFileException _) {
      // It went after it was listed, which the next update will find.
    }
  }

  private Map<Path, Version> list() throws IOException {
    Map<Path, Version> files = new HashMap<>();
    Files.walkFileTree(
        original,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes facts) {
            var version = new Version(facts.fileKey(), facts.lastModifiedTime().toInstant());
            files.put(original.relativize(file), version);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
            return error instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, error);
          }
        });
    return files;
  }
}
