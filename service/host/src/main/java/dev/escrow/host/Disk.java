package dev.escrow.host;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's data folder. Paths are relative and use '/'; folders come and go with their files.
 *
 * <p>Until they are synced, bytes and changes of name may or may not survive a loss of power, each
 * on its own. Failures are {@link java.io.UncheckedIOException}s, and a failed sync stops the node.
 * Syncs are started from the loop and report back on it; the rest also works in offloaded work.
 */
public interface Disk {
  /** Opens the file, creating it if need be. */
  File open(String path);

  /** Opens a new, empty file. One that had its name only loses that, since it may have others. */
  default File create(String path) {
    delete(path);
    return open(path);
  }

  /** The sorted paths of all files that start with the prefix, whoever has put them there. */
  List<String> list(String prefix);

  default boolean exists(String path) {
    return list(path).contains(path);
  }

  /** Removes a name if it exists. Those who have the file open can still read it. */
  void delete(String path);

  /** Atomically replaces {@code to}. */
  void rename(String from, String to);

  /** Gives the file a second name, without copying it. */
  void link(String existing, String path);

  /** Makes every earlier creation, deletion, renaming and link durable. */
  void syncNames(Runnable done);

  long freeBytes();

  long totalBytes();

  /** An open file. */
  interface File extends AutoCloseable {
    long size();

    /** Fills the buffer's remaining space, or fails if the file ends first. */
    void read(long position, ByteBuffer into);

    /** Writes all of the buffer's remaining bytes. */
    void write(long position, ByteBuffer from);

    void truncate(long size);

    /** Makes every earlier write durable. The file must stay open until it is done. */
    void sync(Runnable done);

    /**
     * A hint to send the writes so far to the device now, so that they do not reach it in a burst
     * with later ones. It promises nothing, and the file may be closed at any time.
     */
    default void writeBehind() {}

    @Override
    void close();
  }
}
