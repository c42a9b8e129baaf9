package dev.escrow.world;

import static dev.escrow.world.Pages.PAGE_BYTES;
import static dev.escrow.world.Pages.ZEROS;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A file's bytes, as readers see them and as they would survive a loss of power. */
@SuppressWarnings("ReferenceEquality") // Pages are shared, so identity tells what has changed.
final class Inode {
  private static final int SECTOR_BYTES = 512;

  private Pages live;
  private Pages synced;

  /** Pages changed since the last sync began. Only these, unless zeros, may change in place. */
  private Map<Integer, byte[]> dirty = new HashMap<>();

  int names;

  Inode(Pages content) {
    live = content.copy();
    synced = content.copy();
  }

  long size() {
    return live.size;
  }

  Pages syncedCopy() {
    return synced.copy();
  }

  void read(long position, ByteBuffer into) {
    while (into.hasRemaining()) {
      int offset = (int) (position % PAGE_BYTES);
      int length = Math.min(into.remaining(), PAGE_BYTES - offset);
      into.put(live.get((int) (position / PAGE_BYTES)), offset, length);
      position += length;
    }
  }

  void write(long position, ByteBuffer from) {
    while (from.hasRemaining()) {
      int index = (int) (position / PAGE_BYTES);
      int offset = (int) (position % PAGE_BYTES);
      int length = Math.min(from.remaining(), PAGE_BYTES - offset);
      if (length == PAGE_BYTES && startsWithZeroPage(from)) {
        replace(index, ZEROS);
        from.position(from.position() + length);
      } else {
        from.get(writable(index), offset, length);
      }
      position += length;
      live.size = Math.max(live.size, position);
    }
  }

  void truncate(long size) {
    if (size >= live.size) return;
    for (int index = Pages.covering(size); index < Pages.covering(live.size); index++) {
      replace(index, ZEROS);
    }
    int offset = (int) (size % PAGE_BYTES);
    if (offset > 0) {
      System.arraycopy(ZEROS, 0, writable((int) (size / PAGE_BYTES)), offset, PAGE_BYTES - offset);
    }
    live.size = size;
  }

  /** Returns the step that makes the writes so far durable. Such steps must be taken in order. */
  Runnable beginSync() {
    Map<Integer, byte[]> flushing = dirty;
    long size = live.size;
    dirty = new HashMap<>();
    return () -> {
      flushing.forEach(synced::set);
      synced.size = size;
    };
  }

  /** Keeps none or all of the unsynced bytes, or those up to some point, or random sectors. */
  void losePower(RandomGenerator random) {
    switch (random.nextInt(4)) {
      case 0 -> live = synced.copy();
      case 1 -> {}
      case 2 -> tear(random, false);
      default -> tear(random, true);
    }
    synced = live.copy();
    dirty = new HashMap<>();
  }

  void flipBit(long position, int bit) {
    int index = (int) (position / PAGE_BYTES);
    int offset = (int) (position % PAGE_BYTES);
    writable(index)[offset] ^= (byte) (1 << bit);
    if (position < synced.size) {
      byte[] page = synced.get(index).clone();
      page[offset] ^= (byte) (1 << bit);
      synced.set(index, page);
    }
  }

  private void tear(RandomGenerator random, boolean outOfOrder) {
    long shorter = Math.min(live.size, synced.size);
    long longer = Math.max(live.size, synced.size);
    boolean stopped = false;
    for (int index = 0; index < Pages.covering(longer); index++) {
      byte[] old = synced.get(index);
      if (live.get(index) == old) continue;
      byte[] page = writable(index);
      if (outOfOrder) {
        for (int at = 0; at < PAGE_BYTES; at += SECTOR_BYTES) {
          if (random.nextBoolean()) System.arraycopy(old, at, page, at, SECTOR_BYTES);
        }
      } else if (stopped) {
        replace(index, old.clone());
      } else if (random.nextInt(4) > 0) {
        int at = pointWithinChange(old, page, random);
        System.arraycopy(old, at, page, at, PAGE_BYTES - at);
        stopped = true;
      }
    }
    live.size = longer;
    truncate(random.nextBoolean() ? longer : random.nextLong(shorter, longer + 1));
  }

  private static int pointWithinChange(byte[] old, byte[] page, RandomGenerator random) {
    int first = 0;
    int end = PAGE_BYTES;
    while (first < end && old[first] == page[first]) first++;
    while (first < end && old[end - 1] == page[end - 1]) end--;
    return random.nextInt(first, end + 1);
  }

  private byte[] writable(int index) {
    byte[] page = dirty.get(index);
    if (page == null || page == ZEROS) {
      page = live.get(index).clone();
      replace(index, page);
    }
    return page;
  }

  private void replace(int index, byte[] page) {
    if (live.get(index) == page) return;
    live.set(index, page);
    dirty.put(index, page);
  }

  private static boolean startsWithZeroPage(ByteBuffer bytes) {
    return bytes.slice(bytes.position(), PAGE_BYTES).mismatch(ByteBuffer.wrap(ZEROS)) < 0;
  }
}
