package dev.escrow.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.escrow.server.config.WholeFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The one writer of an archive, which the archiver's threads use in turns. Their changes gather in
 * one transaction until the next {@link #commit}, so a crash loses only the newest, and no part of
 * one.
 */
final class Archive implements AutoCloseable {
  static final String LOCK = "lock";

  private final Folder folder;
  private final Readings readings = new Readings();
  private final FileChannel lock;
  private final Tables tables;
  private final RecentEvents recent;
  private final Readers readers;
  private final Setbacks setbacks = new Setbacks();

  /** It is fair, so that a site with a backlog keeps neither a commit nor another site waiting. */
  private final ReentrantLock turn = new ReentrantLock(true);

  /** Later callers get it too, so the archiver ends with the cause, whichever thread is first. */
  private @Nullable RuntimeException failure;

  Archive(Path folder) throws IOException {
    this.folder = new Folder(folder);
    WholeFiles.createFolder(folder);
    lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IllegalArgumentException("another archiver is using " + folder);
      }
      tables = Tables.forWriting(this.folder);
      tables.database().keepChecksums();
      recent = tables.totals().load();
      readers = new Readers(folder);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  Folder folder() {
    return folder;
  }

  Setbacks setbacks() {
    return setbacks;
  }

  /** What has been committed, for slow reads. The caller closes it. */
  Tables snapshot() {
    return Tables.besideItsWriter(readers.take(), folder, recent, readers::giveBack);
  }

  /**
   * Half of a change is never committed. If a {@link Scan} fails, the action's changes are undone.
   * Any other failure closes the connection, and so does one that comes after a new event.
   */
  <T> T call(Function<Tables, T> action) {
    turn.lock();
    try {
      if (failure != null) {
        throw failure;
      }
      return turn.getHoldCount() > 1 ? action.apply(tables) : callWholly(action);
    } finally {
      turn.unlock();
    }
  }

  private <T> T callWholly(Function<Tables, T> action) {
    boolean isUndone = false;
    try {
      tables.database().markChanges();
      try {
        T result = action.apply(tables);
        tables.database().keepChanges();
        return result;
      } catch (RuntimeException e) {
        isUndone = Scan.isItsFailure(e) && tables.database().undoChanges();
        throw e;
      }
    } catch (RuntimeException | Error e) {
      if (!isUndone) {
        failure = e instanceof RuntimeException known ? known : new IllegalStateException(e);
        tables.close();
      }
      throw e;
    }
  }

  boolean hasFailed() {
    turn.lock();
    try {
      return failure != null;
    } finally {
      turn.unlock();
    }
  }

  void change(Consumer<Tables> action) {
    var _ =
        call(
            open -> {
              action.accept(open);
              return true;
            });
  }

  Readings readings() {
    return readings;
  }

  void commit() {
    change(Tables::commit);
  }

  /** After this last commit, the next start needs no file of events. */
  void commitForGood() {
    commit();
    change(tables -> tables.totals().checkpoint());
    commit();
  }

  @Override
  public void close() throws IOException {
    turn.lock();
    try (lock) {
      readers.close();
      tables.close();
    } finally {
      turn.unlock();
    }
  }
}
