package dev.escrow.store.file;

import static java.util.Objects.requireNonNull;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Disk;
import dev.escrow.host.Loop;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's files and background work between one restore and the next.
 *
 * <p>Offloaded work cannot be recalled, so each workspace has a folder of its own. Work that
 * outlives its workspace touches only that folder, and nobody hears its result.
 */
public sealed class Workspace permits IndexFolder {
  private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);
  private static final String ROOT = "store/";
  private static final String DAMAGE_MARK = ROOT + "damaged";
  private static final long RETRY_NANOS = 500_000_000;

  private final Loop loop;
  private final Disk disk;
  private final WriteBudget budget;
  private final LongSupplier keptFreeBytes;
  private final int generation;
  private final Set<FrameFile> files = new LinkedHashSet<>();
  private final Set<FrameFile> unscrubbed = new HashSet<>();
  private final Map<FrameFile, Long> expectedBytesByMerge = new HashMap<>();
  private final Map<Runnable, String> refusalsByChange = new LinkedHashMap<>();
  private long filesMade;
  private int worksInFlight;
  private boolean abandoned;
  private boolean diskRefuses;

  public Workspace(Loop loop, Disk disk, WriteBudget budget, LongSupplier keptFreeBytes) {
    this(loop, disk, budget, keptFreeBytes, 0);
  }

  private Workspace(
      Loop loop, Disk disk, WriteBudget budget, LongSupplier keptFreeBytes, int generation) {
    this.loop = loop;
    this.disk = disk;
    this.budget = budget;
    this.keptFreeBytes = keptFreeBytes;
    this.generation = generation;
  }

  public Loop loop() {
    return loop;
  }

  Disk disk() {
    return disk;
  }

  public WriteBudget budget() {
    return budget;
  }

  /** The free space that neither the log nor a merge that is under way may need. */
  public long spareBytes() {
    return disk.freeBytes() - keptFreeBytes.getAsLong() - promisedBytes();
  }

  /** What the merges that are under way have yet to write. */
  public long promisedBytes() {
    long bytes = 0;
    for (var merge : expectedBytesByMerge.entrySet()) {
      bytes += Math.max(0, merge.getValue() - merge.getKey().size());
    }
    return bytes;
  }

  public long bytesExcept(Set<String> names) {
    return files.stream().filter(f -> !names.contains(f.name())).mapToLong(FrameFile::size).sum();
  }

  /** Sets room aside for a merge's output. */
  public void beginMerge(FrameFile output, long expectedBytes) {
    expectedBytesByMerge.put(output, expectedBytes);
  }

  public void endMerge(FrameFile output) {
    expectedBytesByMerge.remove(output);
  }

  public void exemptFromScrubbing(FrameFile file) {
    unscrubbed.add(file);
  }

  /** The files that are complete, and so can be read through, unless they are exempt. */
  List<FrameFile> filesToScrub() {
    return files.stream().filter(file -> file.isFinished() && !unscrubbed.contains(file)).toList();
  }

  boolean uses(FrameFile file) {
    return files.contains(file);
  }

  /** Abandons this workspace, removes all working files, and returns an empty one. */
  public Workspace startAfresh() {
    disk.list(ROOT).stream().filter(path -> !path.equals(DAMAGE_MARK)).forEach(disk::delete);
    abandon();
    return new Workspace(loop, disk, budget, keptFreeBytes, generation + 1);
  }

  /** Nobody hears of its work again, and its files go once that work has ended. */
  void abandon() {
    abandoned = true;
    discardFilesOnceIdle();
  }

  public boolean isAbandoned() {
    return abandoned;
  }

  /** A new file. Its name is random, since checkpoints carry files from node to node. */
  public FrameFile create(String kind) {
    return createNamed(kind + "-" + HexFormat.of().toHexDigits(loop.random().nextLong()));
  }

  public FrameFile createNamed(String name) {
    var file = new FrameFile(this, name, pathFor(name));
    files.add(file);
    return file;
  }

  String pathFor(String name) {
    return ROOT + generation + "/" + filesMade++ + "-" + name;
  }

  /** Freeing a large file's blocks is slow, so it is done off the loop. */
  void discard(FrameFile file) {
    files.remove(file);
    unscrubbed.remove(file);
    loop.offload(file::closeAndDelete, () -> {});
  }

  /** Runs work that may read files, off the loop. */
  public <T> void compute(Supplier<T> work, Consumer<T> then) {
    compute(work, then, this::stop);
  }

  public <T> void compute(
      Supplier<T> work, Consumer<T> then, Consumer<MalformedException> damaged) {
    offload(loop::offload, work, then, damaged);
  }

  /** Runs a few reads that a caller is waiting for, off the loop. */
  public <T> void read(Supplier<T> work, Consumer<T> then) {
    offload(loop::offloadReads, work, then, this::stop);
  }

  private <T> void offload(
      BiConsumer<Runnable, Runnable> threads,
      Supplier<T> work,
      Consumer<T> then,
      Consumer<MalformedException> damaged) {
    var outcome = new AtomicReference<Runnable>();
    threads.accept(
        () -> {
          try {
            T result = work.get();
            outcome.set(() -> then.accept(result));
          } catch (MalformedException damage) {
            outcome.set(() -> damaged.accept(damage));
          }
        },
        unlessAbandoned(() -> requireNonNull(outcome.get()).run()));
  }

  /** Acts on damage that background work has found. */
  void stop(MalformedException damage) {
    throw fatal(damage);
  }

  /** Says that {@link #stop} will follow as soon as the site can do without this node. */
  void warnOf(MalformedException damage) {
    LOG.error(
        "The store is damaged, so this node stops once it can be spared: {}", damage.getMessage());
  }

  /** Runs the task on the loop, unless the workspace is abandoned by then. */
  public void after(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, unlessAbandoned(task));
  }

  /** Runs a repeatable change to the disk off the loop, again and again until there is room. */
  void write(Runnable change, Runnable then) {
    compute(
        () -> attempt(change),
        failure -> {
          if (failure.isPresent() && !diskRefuses) {
            LOG.error("The store cannot write, and keeps trying: {}", failure.get().toString());
          }
          diskRefuses = failure.isPresent();
          if (diskRefuses) {
            refusalsByChange.put(change, String.valueOf(failure.get().getMessage()));
            after(RETRY_NANOS, () -> write(change, then));
          } else {
            refusalsByChange.remove(change);
            then.run();
          }
        });
  }

  /** Makes a change to the disk on the loop, and tells whether there was room. */
  boolean writeNow(Runnable change) {
    diskRefuses = attempt(change).isPresent();
    return !diskRefuses;
  }

  /** Why the oldest of the changes that it is repeating has failed, if there is one. */
  public Optional<String> refusal() {
    return refusalsByChange.values().stream().findFirst();
  }

  /** Whether the last write failed. */
  public boolean diskRefuses() {
    return diskRefuses;
  }

  private static Optional<UncheckedIOException> attempt(Runnable change) {
    try {
      change.run();
      return Optional.empty();
    } catch (UncheckedIOException failure) {
      return Optional.of(failure);
    }
  }

  /** Wraps what follows some background work. Files stay open until the wrapper has run. */
  Runnable unlessAbandoned(Runnable then) {
    worksInFlight++;
    return () -> {
      worksInFlight--;
      if (abandoned) {
        discardFilesOnceIdle();
      } else {
        then.run();
      }
    };
  }

  private void discardFilesOnceIdle() {
    if (worksInFlight == 0) {
      List.copyOf(files).forEach(this::discard);
    }
  }

  /**
   * Turns damage found while running into an error that stops the node, and that no caller mistakes
   * for a bad message.
   */
  public IllegalStateException fatal(MalformedException damage) {
    suspectDamage();
    return new IllegalStateException("the store is damaged", damage);
  }

  /**
   * Leaves a mark that makes the next restore read everything, and so refuse a checkpoint that
   * shares the file. Should the mark be lost, the same read finds the damage again.
   */
  public void suspectDamage() {
    writeNow(() -> disk.open(DAMAGE_MARK).close());
  }

  public boolean damageSuspected() {
    return disk.exists(DAMAGE_MARK);
  }

  public void clearSuspicion() {
    disk.delete(DAMAGE_MARK);
  }
}
