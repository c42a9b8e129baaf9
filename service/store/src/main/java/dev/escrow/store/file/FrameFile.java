package dev.escrow.store.file;

import static dev.escrow.base.Invariants.check;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written once, as a row of frames: a checksum, a version, a length and a payload.
 * The checksum also covers the file's name and the frame's position, so good bytes in the wrong
 * place are damage too. Whatever cannot be read back is a {@link MalformedException}.
 *
 * <p>One task at a time adds frames, on or off the loop. Once flushed, any thread may read them.
 * Users are counted on the loop, the maker being the first, and the file goes with the last.
 *
 * <p>A backlog can have more files than a process may hold open. So a file may be {@linkplain
 * #close closed}, and is then opened for each use, by one thread at a time.
 */
public final class FrameFile {
  public static final int HEADER_BYTES = 9;

  /** Writers wait for a sync this often, so that they never get far ahead of a slow disk. */
  public static final int FLUSH_BYTES = 2 << 20;

  /**
   * They write in smaller steps, so that none keeps a core for long or needs a huge buffer. Each
   * step leaves for the device by itself, since the log's syncs queue behind whatever it is given.
   */
  public static final int STEP_BYTES = 256 << 10;

  /** Any writer may take a step this often, or 32 MB a second, whatever the budget says. */
  public static final long MAX_PAUSE_NANOS = 8_000_000;

  public static final byte VERSION = 5;

  /** G1 may pause the node to allocate an array of 512 KiB or more. */
  private static final int MAX_BUFFER_BYTES = 480 << 10;

  private static final int VERSION_AT = 4;
  private static final int LENGTH_AT = 5;

  private final Workspace workspace;
  private final String name;
  private final byte[] nameBytes;
  private final String path;

  /** The checkpoint's name for a restored file, until there is room for it to have its own. */
  private volatile @Nullable String borrowedPath;

  private Disk.@Nullable File handle;

  // The frames that are not yet written lie in these buffers, in this order.
  private final List<ByteBuffer> fullBuffers = new ArrayList<>();
  private ByteBuffer unflushed = buffer(0);

  private long fullBytes;
  private volatile long size;
  private long syncedBytes;
  private boolean unsynced;
  private boolean finished;
  private int users = 1;

  FrameFile(Workspace workspace, String name, String path) {
    this.workspace = workspace;
    this.name = name;
    this.nameBytes = name.getBytes(UTF_8);
    this.path = path;
  }

  private static ByteBuffer buffer(int bytes) {
    return ByteBuffer.allocate(bytes).order(LITTLE_ENDIAN);
  }

  public Workspace workspace() {
    return workspace;
  }

  /** What a checkpoint calls this file. */
  public String name() {
    return name;
  }

  public long size() {
    return size;
  }

  /** Adds a frame in memory, and returns its position. */
  public long add(byte[] payload) {
    int frameBytes = HEADER_BYTES + payload.length;
    if (unflushed.remaining() < frameBytes) {
      makeRoomFor(frameBytes);
    }
    long position = endOfUnflushed();
    int start = unflushed.position();
    unflushed.putInt(0).put(VERSION).putInt(payload.length).put(payload);
    unflushed.putInt(start, checksum(position, unflushed, start, frameBytes));
    return position;
  }

  private void makeRoomFor(int frameBytes) {
    int used = unflushed.position();
    if (used + frameBytes <= MAX_BUFFER_BYTES) {
      int bytes = Math.clamp(2L * used, used + frameBytes, MAX_BUFFER_BYTES);
      unflushed = buffer(bytes).put(unflushed.flip());
      return;
    }
    if (used > 0) {
      fullBuffers.add(unflushed);
      fullBytes += used;
    }
    unflushed = buffer(Math.max(frameBytes, MAX_BUFFER_BYTES));
  }

  private void noteWritten() {
    size = endOfUnflushed();
    fullBuffers.clear();
    fullBytes = 0;
    unflushed.clear();
  }

  private long endOfUnflushed() {
    return size + fullBytes + unflushed.position();
  }

  public boolean wantsFlush() {
    return unflushed.position() + HEADER_BYTES >= STEP_BYTES;
  }

  /**
   * Writes the frames added so far, in the background, and then pauses for the {@link WriteBudget}.
   * Only {@link #finish} is sure to sync.
   */
  public void flush(Runnable done) {
    flush(0, MAX_PAUSE_NANOS, done);
  }

  /** The same, with a pause between these limits. */
  public void flush(long leastPauseNanos, long mostPauseNanos, Runnable done) {
    write(
        () -> {
          writeUnflushed();
          handle().writeBehind();
        },
        askedNanos -> {
          long pauseNanos = Math.clamp(askedNanos, leastPauseNanos, mostPauseNanos);
          Runnable pause = () -> workspace.after(pauseNanos, done);
          if (size - syncedBytes >= FLUSH_BYTES) {
            sync(pause);
          } else {
            pause.run();
          }
        });
  }

  /** Tells how long a pause the budget asks for. */
  private void write(Runnable writing, LongConsumer done) {
    workspace.write(
        writing,
        () -> {
          long askedNanos = workspace.budget().spend(endOfUnflushed() - size);
          noteWritten();
          done.accept(askedNanos);
        });
  }

  /** Writes the whole file at once and on the loop, if there is room, and closes it unsynced. */
  public boolean finishInHaste() {
    if (!workspace.writeNow(this::writeUnflushed)) {
      return false;
    }
    noteWritten();
    unflushed = buffer(0);
    unsynced = true;
    finished = true;
    close();
    return true;
  }

  boolean isFinished() {
    return finished;
  }

  boolean isUnsynced() {
    return unsynced;
  }

  void sync(Runnable done) {
    unsynced = false;
    syncedBytes = size;
    if (handle != null) {
      handle.sync(workspace.unlessAbandoned(done));
      return;
    }
    FrameFile copy = reopened();
    Runnable then = workspace.unlessAbandoned(() -> readBack(done));
    copy.handle()
        .sync(
            () -> {
              copy.close();
              then.run();
            });
  }

  /**
   * Linux forgets that a write-back has failed once it drops a closed file from its cache. A later
   * sync then succeeds, but a read comes from the disk.
   */
  private void readBack(Runnable done) {
    var copy = new FrameFile(workspace, name, path);
    copy.size = size;
    workspace.compute(() -> copy.scrub(0, copy.size), _ -> done.run());
  }

  public void open() {
    if (handle == null) {
      handle = workspace.disk().open(requireNonNullElse(borrowedPath, path));
    }
  }

  public void close() {
    if (handle != null) {
      handle.close();
      handle = null;
    }
  }

  private <T> T whileOpen(Supplier<T> use) {
    if (handle != null) {
      return use.get();
    }
    open();
    try {
      return use.get();
    } finally {
      close();
    }
  }

  private void writeUnflushed() {
    if (handle == null && size == 0) {
      handle = workspace.disk().create(path);
    }
    open();
    long position = size;
    for (ByteBuffer full : fullBuffers) {
      handle().write(position, full.duplicate().flip());
      position += full.position();
    }
    handle().write(position, unflushed.duplicate().flip());
  }

  /** The last flush. */
  public void finish(Runnable done) {
    write(
        this::writeUnflushed,
        _ -> {
          unflushed = buffer(0);
          finished = true;
          sync(done);
        });
  }

  /** Repeatable. */
  public void linkInto(String folder) {
    takeOwnPath();
    workspace.disk().delete(folder + name);
    workspace.disk().link(path, folder + name);
  }

  /** Makes this the file of the same name in the folder, closed. */
  public void linkFrom(String folder) {
    borrowedPath = folder + name;
    measure();
    workspace.writeNow(this::takeOwnPath);
  }

  /** A closed file that is read where it lies, and that no workspace counts or deletes. */
  static FrameFile inPlace(Workspace workspace, String folder, String name) {
    var file = new FrameFile(workspace, name, folder + name);
    file.measure();
    return file;
  }

  /** Takes the file that lies at its path as finished. */
  void measure() {
    size = whileOpen(() -> handle().size());
    finished = true;
  }

  /** Ignores what follows so many bytes, which a crash may have torn. */
  void endAt(long bytes) {
    if (size < bytes) {
      throw damaged(size, "the file ends too soon");
    }
    size = bytes;
  }

  /** The same bytes under a handle of their own, which outlasts this file until it is closed. */
  public FrameFile reopened() {
    var copy = new FrameFile(workspace, name, requireNonNullElse(borrowedPath, path));
    copy.size = size;
    copy.open();
    return copy;
  }

  private void takeOwnPath() {
    if (borrowedPath != null) {
      workspace.disk().link(borrowedPath, path);
      borrowedPath = null;
    }
  }

  /** The payload of the frame at this position. */
  public byte[] read(long position) {
    return whileOpen(() -> readOfAnyLength(position));
  }

  private byte[] readOfAnyLength(long position) {
    ByteBuffer header = buffer(HEADER_BYTES);
    fill(position, header);
    int length = header.getInt(LENGTH_AT);
    if (length < 0 || length > Math.min(size - position, Integer.MAX_VALUE) - HEADER_BYTES) {
      throw damaged(position, "a frame overruns the file");
    }
    if (length > STEP_BYTES) {
      checkInSteps(position, header);
    }
    byte[] payload = new byte[length];
    read(position, length).get(payload);
    return payload;
  }

  /** A damaged length may be gigabytes, so it gets no memory until the checksum bears it out. */
  private void checkInSteps(long position, ByteBuffer header) {
    CRC32C crc = startChecksum();
    long end = position + HEADER_BYTES + header.getInt(LENGTH_AT);
    ByteBuffer step = buffer(STEP_BYTES);
    for (long at = position + VERSION_AT; at < end; at += STEP_BYTES) {
      fill(at, step.clear().limit((int) Math.min(STEP_BYTES, end - at)));
      crc.update(step.rewind());
    }
    if (header.getInt(0) != endChecksum(crc, position)) {
      throw damaged(position, "the checksum is wrong");
    }
  }

  /** The payload of a frame whose length is known, in one read. */
  public ByteBuffer read(long position, int length) {
    ByteBuffer frame = buffer(HEADER_BYTES + length);
    readFrames(position, frame, frame.capacity());
    return frame.position(HEADER_BYTES);
  }

  /** Fills the buffer up to its limit with whole frames of a known size, in one read. */
  public void readFrames(long position, ByteBuffer into, int frameBytes) {
    fill(position, into.rewind());
    for (int at = 0; at < into.limit(); at += frameBytes) {
      if (into.getInt(at) != checksum(position + at, into, at, frameBytes)) {
        throw damaged(position + at, "the checksum is wrong");
      }
      if (into.get(at + VERSION_AT) != VERSION) {
        // This is no damage. If it were taken for that, every node would discard its data.
        throw new IllegalStateException(path + " was written by another release; start that one");
      }
    }
  }

  /** Checks every frame. */
  public void scrub() {
    scrub(0, size);
  }

  /** Checks the frames that begin in so many bytes from one on, and returns where the last ends. */
  public long scrub(long start, long bytes) {
    return whileOpen(
        () -> {
          long position = start;
          while (position < Math.min(size, start + bytes)) {
            position += HEADER_BYTES + read(position).length;
          }
          return position;
        });
  }

  public void requireSize(long expected) {
    if (size != expected) {
      throw damaged(size, "the file should not end here");
    }
  }

  public void retain() {
    check(users++ > 0, "a discarded file is not used again");
  }

  public void release() {
    if (--users == 0) {
      workspace.discard(this);
    }
  }

  void closeAndDelete() {
    close();
    workspace.disk().delete(path);
  }

  MalformedException damaged(long position, String problem) {
    return new MalformedException(name + " at byte " + position + ": " + problem);
  }

  private void fill(long position, ByteBuffer into) {
    if (position > size - into.remaining()) {
      throw damaged(position, "the file ends too soon");
    }
    try {
      handle().read(position, into);
    } catch (UncheckedIOException failure) {
      throw damaged(position, failure.toString());
    }
  }

  private int checksum(long position, ByteBuffer bytes, int start, int frameBytes) {
    CRC32C crc = startChecksum();
    crc.update(bytes.slice(start + VERSION_AT, frameBytes - VERSION_AT));
    return endChecksum(crc, position);
  }

  private CRC32C startChecksum() {
    var crc = new CRC32C();
    crc.update(nameBytes);
    return crc;
  }

  private static int endChecksum(CRC32C crc, long position) {
    return (int) crc.getValue() ^ Long.hashCode(position);
  }

  private Disk.File handle() {
    if (handle == null) {
      throw new IllegalStateException("broken invariant: only open files are used");
    }
    return handle;
  }
}
