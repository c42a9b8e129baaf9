package dev.escrow.world;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** One version of a file. Versions share pages, and a missing page stands for zeros. */
@SuppressWarnings("ReferenceEquality") // Pages are shared, so identity tells what has changed.
final class Pages {
  static final int PAGE_BYTES = 4096;
  static final byte[] ZEROS = new byte[PAGE_BYTES];

  private byte[][] pages = new byte[0][];

  /** Those that no other version has, and so may change in place. */
  private final BitSet unshared = new BitSet();

  long size;

  static int covering(long bytes) {
    return Math.toIntExact(Math.ceilDiv(bytes, PAGE_BYTES));
  }

  byte[] get(int index) {
    byte[] page = index < pages.length ? pages[index] : null;
    return page == null ? ZEROS : page;
  }

  void read(long position, ByteBuffer into) {
    while (into.hasRemaining()) {
      int offset = (int) (position % PAGE_BYTES);
      int length = Math.min(into.remaining(), PAGE_BYTES - offset);
      into.put(get((int) (position / PAGE_BYTES)), offset, length);
      position += length;
    }
  }

  byte[] writable(int index) {
    if (!unshared.get(index)) {
      if (index >= pages.length)
        pages = Arrays.copyOf(pages, Math.max(index + 1, pages.length * 2));
      pages[index] = pages[index] == null ? new byte[PAGE_BYTES] : pages[index].clone();
      unshared.set(index);
    }
    return pages[index];
  }

  void clear(int index) {
    if (index < pages.length) pages[index] = null;
    unshared.clear(index);
  }

  Pages copy() {
    var copy = new Pages();
    copy.pages = pages.clone();
    copy.size = size;
    unshared.clear();
    return copy;
  }
}
