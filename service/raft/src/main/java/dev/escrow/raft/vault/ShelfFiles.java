package dev.escrow.raft.vault;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.raft.vault.Patrol.Stretch;
import dev.escrow.raft.wal.Files;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of one part's catalogues and fragments. A file gets its name only once it is whole and
 * synced. The work is done off the loop, one job at a time and in the order given.
 *
 * <p>No reading ever deletes a file, since its sound pieces may be the last. A fragment that fails
 * a digest is made one byte too long instead, so that later runs know it for damaged too.
 */
final class ShelfFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ShelfFiles.class);
  private static final String CATALOGUE = ".catalogue";
  private static final String DRAFT = "draft";
  private static final Pattern OWN = Pattern.compile("[0-9a-f]{64}\\.(catalogue|\\d+)|" + DRAFT);

  /** Unsynced bulk writes would otherwise pile up in front of the log's own syncs. */
  private static final long SYNC_EVERY_BYTES = 1 << 20;

  /** So much is checked as the node starts, and the rest bit by bit as it runs. */
  private static final long CHECKED_AT_START_BYTES = 4 << 20;

  /**
   * @param sizes of the other files, by name. A damaged catalogue is among them
   * @param flaws of those that were read and were not sound, by name
   */
  record Contents(List<Catalogue> catalogues, Map<String, Long> sizes, Map<String, Flaw> flaws) {}

  enum Flaw {
    /** The bytes are wrong. */
    DAMAGED,
    /** The disk did not give them, which may pass. */
    UNREADABLE
  }

  private final Host host;
  private final Disk disk;
  private final String folder;
  private final Queue<Runnable> jobs = new ArrayDeque<>();

  /** Open until it is synced, since a later handle might not hear of a failure. */
  private Disk.@Nullable File draft;

  private String draftName = "";

  ShelfFiles(Host host, int part) {
    this.host = host;
    disk = host.disk();
    folder = Vault.FOLDER + part + "/";
  }

  static String nameOf(Catalogue catalogue) {
    return catalogue.id().hex() + CATALOGUE;
  }

  int jobs() {
    return jobs.size();
  }

  /** The last run may have died before its names were durable. */
  void load(Consumer<Contents> then) {
    List<String> names =
        disk.list(folder).stream()
            .map(path -> path.substring(folder.length()))
            .filter(OWN.asMatchPredicate())
            .toList();
    Contents none = new Contents(List.of(), Map.of(), Map.of());
    if (names.isEmpty()) {
      then.accept(none);
    } else {
      run(
          () -> withFirstFlaws(inspect(names)),
          found -> disk.syncNames(() -> end(() -> then.accept(found))),
          _ -> then.accept(none));
    }
  }

  private Contents inspect(List<String> names) {
    Contents found = new Contents(new ArrayList<>(), new HashMap<>(), new HashMap<>());
    for (String name : names) {
      found.sizes.put(name, 0L);
      try (Disk.File file = disk.open(folder + name)) {
        found.sizes.put(name, file.size());
        if (name.endsWith(CATALOGUE)) {
          Catalogue catalogue = Catalogue.decode(Files.read(file, 0, file.size()));
          if (nameOf(catalogue).equals(name)) {
            found.catalogues.add(catalogue);
            found.sizes.remove(name);
          }
        }
      } catch (MalformedException | UncheckedIOException e) {
        LOG.warn("{} cannot read {}{}: {}", host.self(), folder, name, e.getMessage());
        found.flaws.put(name, flawOf(e));
      }
    }
    return found;
  }

  private Contents withFirstFlaws(Contents found) {
    long leftBytes = CHECKED_AT_START_BYTES;
    for (Coding file :
        found.catalogues.stream().flatMap(it -> it.files().stream()).distinct().toList()) {
      long bytes = found.sizes.getOrDefault(file.fragmentName(), -1L);
      if (bytes == file.fragmentBytes() && bytes <= leftBytes) {
        leftBytes -= bytes;
        try {
          var _ = lastPieceOf(new Stretch(file, 0, file.stripes()));
        } catch (MalformedException | UncheckedIOException e) {
          LOG.warn("{} has trouble in {}: {}", host.self(), folder, e.getMessage());
          found.flaws.put(file.fragmentName(), flawOf(e));
        }
      }
    }
    return found;
  }

  /** Adds to the one file that is being written, or begins it at offset 0. */
  void write(String name, long offset, byte[] bytes, boolean isLast, Consumer<Boolean> succeeded) {
    Runnable done = () -> end(() -> succeeded.accept(true));
    Consumer<RuntimeException> failed = _ -> succeeded.accept(false);
    run(
        () -> append(name, offset, bytes),
        file -> {
          if (isLast) {
            file.sync(() -> work(() -> publish(name), _ -> disk.syncNames(done), failed));
          } else if ((offset + bytes.length) / SYNC_EVERY_BYTES > offset / SYNC_EVERY_BYTES) {
            file.sync(done);
          } else {
            done.run();
          }
        },
        failed);
  }

  private Disk.File append(String name, long offset, byte[] bytes) {
    if (offset == 0) {
      closeDraft();
      draft = disk.create(folder + DRAFT);
      draftName = name;
    }
    Disk.File file = draft;
    if (file == null || !name.equals(draftName) || file.size() != offset) {
      throw new MalformedException("the beginning of a fragment is gone");
    }
    file.write(offset, ByteBuffer.wrap(bytes));
    return file;
  }

  private String publish(String name) {
    closeDraft();
    disk.rename(folder + DRAFT, folder + name);
    return name;
  }

  private void closeDraft() {
    if (draft != null) {
      draft.close();
      draft = null;
    }
  }

  /** Reads and checks those pieces of this node's, and gives the last of them. */
  void read(Stretch stretch, Consumer<byte[]> sound, Consumer<Flaw> flawed) {
    run(
        () -> lastPieceOf(stretch),
        piece -> end(() -> sound.accept(piece)),
        failure -> flawed.accept(flawOf(failure)));
  }

  private static Flaw flawOf(RuntimeException failure) {
    return failure instanceof MalformedException ? Flaw.DAMAGED : Flaw.UNREADABLE;
  }

  private byte[] lastPieceOf(Stretch stretch) {
    Coding file = stretch.file();
    byte[] piece = {};
    try (Disk.File fragment = disk.open(folder + file.fragmentName())) {
      for (long stripe = stretch.from(); stripe < stretch.to(); stripe++) {
        if (fragment.size() < file.pieceOffset(stripe) + file.pieceBytes(stripe)) {
          throw new MalformedException(file.fragmentName() + " is too short");
        }
        piece = Files.read(fragment, file.pieceOffset(stripe), file.pieceBytes(stripe));
        if (!Coder.isSound(file, stripe, host.self().number(), piece)) {
          if (fragment.size() == file.fragmentBytes()) {
            fragment.write(file.fragmentBytes(), ByteBuffer.allocate(1));
          }
          throw new MalformedException(file.fragmentName() + " fails its digest");
        }
      }
    }
    return piece;
  }

  /** Tells whether the catalogue's file still has its bytes. */
  void check(Catalogue catalogue, Consumer<Boolean> sound) {
    run(
        () -> inspect(List.of(nameOf(catalogue))),
        found -> end(() -> sound.accept(!found.catalogues.isEmpty())),
        _ -> sound.accept(false));
  }

  void delete(Collection<String> names, boolean withDraft) {
    run(
        () -> {
          names.forEach(name -> disk.delete(folder + name));
          if (withDraft) {
            closeDraft();
            disk.delete(folder + DRAFT);
          }
          return names;
        },
        _ -> end(() -> {}),
        _ -> {});
  }

  /**
   * @param then must lead to {@link #end}
   */
  private <T> void run(Supplier<T> slow, Consumer<T> then, Consumer<RuntimeException> failed) {
    jobs.add(() -> work(slow, then, failed));
    if (jobs.size() == 1) {
      jobs.element().run();
    }
  }

  private <T> void work(Supplier<T> slow, Consumer<T> then, Consumer<RuntimeException> failed) {
    Files.inBackground(
        host,
        slow,
        then,
        failure -> {
          LOG.warn("{} has trouble in {}: {}", host.self(), folder, failure.getMessage());
          end(() -> failed.accept(failure));
        });
  }

  private void end(Runnable outcome) {
    outcome.run();
    jobs.remove();
    if (!jobs.isEmpty()) {
      jobs.element().run();
    }
  }
}
