package dev.escrow.store;

import static dev.escrow.base.Invariants.check;

import dev.escrow.base.MalformedException;
import dev.escrow.ledger.state.Snapshot;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Manifest;
import dev.escrow.store.file.Workspace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;

/**
 * The files of the ledger's last full {@link Snapshot} and of the incremental ones since, which
 * successive checkpoints share. Only a restore reads them, so they are kept closed. The scrubber
 * passes over them too: the log replaces them from memory twice a day, with no need to stop.
 */
final class SnapshotChain {
  private final Workspace workspace;
  private final List<FrameFile> files = new ArrayList<>();

  SnapshotChain(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Writes the snapshot in the background, and then hands over the files of the whole chain. */
  void write(Snapshot snapshot, Consumer<List<FrameFile>> done) {
    if (snapshot.isIncremental()) {
      check(!files.isEmpty(), "an incremental snapshot follows a full one");
    } else {
      files.forEach(FrameFile::release);
      files.clear();
    }
    FrameFile file = workspace.create("image");
    add(file);
    Runnable written =
        () -> {
          file.close();
          done.accept(List.copyOf(files));
        };
    workspace.after(0, () -> writeBlock(snapshot, file, written));
  }

  private void add(FrameFile file) {
    workspace.exemptFromScrubbing(file);
    files.add(file);
  }

  /** The loop only copies the rows, one block in a task, so that redemptions go on meanwhile. */
  private void writeBlock(Snapshot snapshot, FrameFile file, Runnable done) {
    byte[] block = snapshot.next();
    if (block == null) {
      file.finish(done);
      return;
    }
    Runnable next = () -> writeBlock(snapshot, file, done);
    workspace.compute(
        () -> file.add(block),
        _ -> {
          if (file.wantsFlush()) {
            file.flush(next);
          } else {
            next.run();
          }
        });
  }

  /** Takes on a checkpoint's chain. */
  void load(Manifest.Reader manifest) {
    for (FrameFile file : manifest.in().all(manifest::file)) {
      file.retain();
      add(file);
    }
  }

  /**
   * Every block of the chain in turn, checked as it is read. Damage is reported, and then thrown.
   */
  Iterator<byte[]> blocks(Runnable onDamage) {
    var unread = new ArrayDeque<>(files.stream().filter(file -> file.size() > 0).toList());
    return new Iterator<>() {
      private long position;

      @Override
      public boolean hasNext() {
        return !unread.isEmpty();
      }

      @Override
      public byte[] next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        byte[] block;
        try {
          block = unread.getFirst().read(position);
        } catch (MalformedException damage) {
          onDamage.run();
          throw damage;
        }
        position += FrameFile.HEADER_BYTES + block.length;
        if (position == unread.getFirst().size()) {
          unread.removeFirst();
          position = 0;
        }
        return block;
      }
    };
  }
}
