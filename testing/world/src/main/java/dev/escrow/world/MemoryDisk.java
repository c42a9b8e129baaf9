package dev.escrow.world;

import dev.escrow.host.Disk;
import dev.escrow.host.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A disk that promises what {@link Disk} promises and no more, and can be made to misbehave. */
public final class MemoryDisk implements Disk {
  private final World world;
  private final SplittableRandom random;
  private final Supplier<Incarnation> process;

  private final NavigableMap<String, Inode> names = new TreeMap<>();
  private final NavigableMap<String, Inode> syncedNames = new TreeMap<>();
  private final Queue<Consumer<Map<String, Inode>>> unsyncedNameChanges = new ArrayDeque<>();
  private long nameChanges;
  private int nameChangesUntilCrash;

  private long capacityBytes = 1L << 40;
  private long usedBytes;
  private long syncNanos = 500_000;
  private long slowdownNanos;
  private long readDelayNanos;
  private long lastSyncEndsNanos;
  private int powerCycle;
  private boolean refusesLinks;
  private boolean failsReads;

  private boolean inBackground;
  private long namesUsedOnLoop;
  private long readsOnLoop;
  private int openFiles;
  private int lateSyncs;

  MemoryDisk(World world, SplittableRandom random, Supplier<Incarnation> process) {
    this.world = world;
    this.random = random;
    this.process = process;
  }

  /** A disk's synced state at some moment. It shares its pages with the disk. */
  public static final class Snapshot {
    private final Map<String, Pages> files = new TreeMap<>();

    private Snapshot() {}
  }

  /** Ends the task that meets it, halfway. Whoever set it up then kills the machine. */
  public static final class Crash extends RuntimeException {
    private Crash() {}
  }

  /**
   * Has the nth next creation, deletion, renaming or link throw a {@link Crash} instead, since
   * other faults come only between tasks. 0 calls it off.
   */
  public void crashAtNameChange(int nth) {
    nameChangesUntilCrash = nth;
  }

  /** Each sync takes half to one and a half times this; 0.5 ms unless set. */
  public void setSyncNanos(long nanos) {
    syncNanos = nanos;
  }

  /** Adds to the time of each later sync. A negative amount takes it away again. */
  public void slowDown(long nanos) {
    slowdownNanos += nanos;
  }

  /** Holds up each later batch of {@linkplain Loop#offloadReads reads that callers wait for}. */
  public void delayReads(long nanos) {
    readDelayNanos = nanos;
  }

  long readDelayNanos() {
    return readDelayNanos;
  }

  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Has every link fail, however much room there is. */
  public void refuseLinks(boolean refuses) {
    refusesLinks = refuses;
  }

  /** Has every read fail, though the files are sound. */
  public void failReads(boolean fails) {
    failsReads = fails;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** How many files have been opened and not closed, by any of the machine's processes. */
  public int openFiles() {
    return openFiles;
  }

  /**
   * How many syncs were to cover the writes of a handle that had been closed. Linux may by then
   * have forgotten that it failed to write those.
   */
  public int lateSyncs() {
    return lateSyncs;
  }

  /** How many names the loop has waited to open, list or change. That takes no simulated time. */
  public long namesUsedOnLoop() {
    return namesUsedOnLoop;
  }

  /** Nor do these reads. */
  public long readsOnLoop() {
    return readsOnLoop;
  }

  /** Like {@link #list}, for a test, whose looking should not be counted. */
  public List<String> pathsUnder(String prefix) {
    return names.tailMap(prefix).keySet().stream().takeWhile(p -> p.startsWith(prefix)).toList();
  }

  void runInBackground(Runnable work) {
    inBackground = true;
    try {
      work.run();
    } finally {
      inBackground = false;
    }
  }

  private void useNames(int count) {
    namesUsedOnLoop += inBackground ? 0 : count;
  }

  /** How much of the file a loss of power is sure to leave. */
  public int syncedSize(String path) {
    Inode inode = syncedNames.get(path);
    return inode == null ? 0 : Math.toIntExact(inode.syncedSize());
  }

  /** Those bytes, from a position on. */
  public byte[] syncedBytes(String path, int from) {
    var bytes = ByteBuffer.allocate(syncedSize(path) - from);
    Inode inode = syncedNames.get(path);
    if (inode != null) inode.syncedCopy().read(from, bytes);
    return bytes.array();
  }

  public Snapshot snapshot() {
    var snapshot = new Snapshot();
    var copies = new IdentityHashMap<Inode, Pages>();
    syncedNames.forEach(
        (path, inode) ->
            snapshot.files.put(path, copies.computeIfAbsent(inode, Inode::syncedCopy)));
    return snapshot;
  }

  /** Puts an earlier state back, while the machine is down. */
  public void restore(Snapshot snapshot) {
    syncedNames.clear();
    var inodes = new IdentityHashMap<Pages, Inode>();
    snapshot.files.forEach(
        (path, pages) -> syncedNames.put(path, inodes.computeIfAbsent(pages, Inode::new)));
    remount();
  }

  /** Empties the disk, while the machine is down. */
  public void wipe() {
    restore(new Snapshot());
  }

  /** Flips a random bit of a file that is not empty. */
  public void corrupt(String path) {
    corrupt(path, random.nextLong(existing(path).size()));
  }

  /** Flips a bit of the given byte. */
  public void corrupt(String path, long position) {
    existing(path).flipBit(position, random.nextInt(Byte.SIZE));
  }

  @Override
  public File open(String path) {
    if (!names.containsKey(path)) bind(path, new Inode(new Pages()));
    useNames(1);
    openFiles++;
    return new OpenFile(path, existing(path));
  }

  @Override
  public List<String> list(String prefix) {
    List<String> paths = pathsUnder(prefix);
    useNames(paths.size());
    return paths;
  }

  @Override
  public void delete(String path) {
    Inode inode = names.get(path);
    if (inode == null) return;
    changeNames(folder -> folder.remove(path));
    countNames(inode, -1);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An inode is its identity.
  public void rename(String from, String to) {
    Inode inode = existing(from);
    Inode replaced = names.get(to);
    if (replaced == inode) return;
    if (replaced == null) requireRoomForAName();
    changeNames(
        folder -> {
          folder.remove(from);
          folder.put(to, inode);
        });
    if (replaced != null) countNames(replaced, -1);
  }

  @Override
  public void link(String existing, String path) {
    if (refusesLinks) throw failure("links are not supported");
    if (names.containsKey(path)) throw failure(path + " exists already");
    bind(path, existing(existing));
  }

  @Override
  public void syncNames(Runnable done) {
    long covered = nameChanges;
    sync(
        () -> {
          while (unsyncedNameChanges.size() > nameChanges - covered) {
            unsyncedNameChanges.remove().accept(syncedNames);
          }
        },
        done);
  }

  @Override
  public long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes);
  }

  @Override
  public long totalBytes() {
    return capacityBytes;
  }

  void losePower() {
    double survival = random.nextInt(3) / 2.0;
    for (var change : unsyncedNameChanges) {
      if (random.nextDouble() < survival) change.accept(syncedNames);
    }
    new LinkedHashSet<>(syncedNames.values()).forEach(inode -> inode.losePower(random));
    remount();
  }

  private void remount() {
    powerCycle++;
    lastSyncEndsNanos = 0;
    unsyncedNameChanges.clear();
    names.clear();
    names.putAll(syncedNames);
    usedBytes = 0;
    names.values().forEach(inode -> inode.names = 0);
    names.values().forEach(inode -> countNames(inode, 1));
  }

  /** Syncs overlap but end in order. One outlives its process, though not the power. */
  private void sync(Runnable makeDurable, Runnable done) {
    Incarnation caller = process.get();
    caller.processor().sync();
    int cycle = powerCycle;
    long takesNanos =
        caller.processor().backlogNanos()
            + slowdownNanos
            + syncNanos / 2
            + random.nextLong(syncNanos + 1);
    lastSyncEndsNanos = Math.max(lastSyncEndsNanos, world.nanos() + takesNanos);
    world.schedule(
        lastSyncEndsNanos - world.nanos(),
        () -> {
          if (cycle != powerCycle) return;
          makeDurable.run();
          caller.execute(done);
        });
  }

  private void requireRoomForAName() {
    if (freeBytes() == 0) throw failure("the disk is full");
  }

  private void bind(String path, Inode inode) {
    requireRoomForAName();
    changeNames(folder -> folder.put(path, inode));
    countNames(inode, 1);
  }

  private void changeNames(Consumer<Map<String, Inode>> change) {
    if (nameChangesUntilCrash > 0 && --nameChangesUntilCrash == 0) throw new Crash();
    useNames(1);
    change.accept(names);
    unsyncedNameChanges.add(change);
    nameChanges++;
  }

  private void countNames(Inode inode, int change) {
    if (inode.names == 0) usedBytes += inode.size();
    inode.names += change;
    if (inode.names == 0) usedBytes -= inode.size();
  }

  private Inode existing(String path) {
    Inode inode = names.get(path);
    if (inode == null) throw failure(path + " does not exist");
    return inode;
  }

  private static UncheckedIOException failure(String reason) {
    return new UncheckedIOException(new IOException(reason));
  }

  private final class OpenFile implements File {
    private final String path;
    private final Inode inode;
    private boolean closed;
    private boolean hasUnsyncedWrites;

    OpenFile(String path, Inode inode) {
      this.path = path;
      this.inode = inode;
    }

    @Override
    public long size() {
      requireOpen();
      return inode.size();
    }

    @Override
    public void read(long position, ByteBuffer into) {
      if (position + into.remaining() > size()) throw failure(path + " ends too early");
      if (failsReads) throw failure("input/output error");
      readsOnLoop += inBackground ? 0 : 1;
      inode.read(position, into);
    }

    @Override
    public void write(long position, ByteBuffer from) {
      long before = size();
      if (position + from.remaining() - before > freeBytes()) throw failure("the disk is full");
      inode.write(position, from);
      hasUnsyncedWrites = true;
      countGrowthSince(before);
    }

    @Override
    public void truncate(long size) {
      long before = size();
      inode.truncate(size);
      countGrowthSince(before);
    }

    @Override
    public void sync(Runnable done) {
      requireOpen();
      lateSyncs += inode.wasClosedUnsynced ? 1 : 0;
      inode.wasClosedUnsynced = false;
      hasUnsyncedWrites = false;
      MemoryDisk.this.sync(
          inode.beginSync(),
          () -> {
            requireOpen();
            done.run();
          });
    }

    @Override
    public void close() {
      openFiles -= closed ? 0 : 1;
      closed = true;
      inode.wasClosedUnsynced |= hasUnsyncedWrites;
    }

    private void countGrowthSince(long sizeBefore) {
      if (inode.names > 0) usedBytes += inode.size() - sizeBefore;
    }

    private void requireOpen() {
      if (closed) throw failure(path + " is closed");
    }
  }
}
