package dev.escrow.archive;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The connections for snapshots in the writer's process. To open one and prepare its statements
 * costs more than most reads, so a few are kept. Thread-safe.
 */
final class Readers implements AutoCloseable {
  private static final int MOST_IDLE = 16;

  private final Path folder;
  private final Deque<Database> idle = new ArrayDeque<>();
  private boolean isClosed;

  Readers(Path folder) {
    this.folder = folder;
  }

  /** It sees what has been committed by now. */
  Database take() {
    Database kept = poll();
    if (kept == null) {
      return Database.besideItsWriter(folder);
    }
    try {
      kept.beginSnapshot();
      return kept;
    } catch (RuntimeException e) {
      kept.close();
      throw e;
    }
  }

  void giveBack(Database database) {
    boolean isKept = false;
    try {
      database.endSnapshot();
      isKept = keep(database);
    } finally {
      if (!isKept) {
        database.close();
      }
    }
  }

  private synchronized @Nullable Database poll() {
    return idle.pollLast();
  }

  private synchronized boolean keep(Database database) {
    return !isClosed && idle.size() < MOST_IDLE && idle.add(database);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    idle.forEach(Database::close);
    idle.clear();
  }
}
