package dev.escrow.world;

import java.util.Arrays;

/** One version of a file. Versions share pages, and a missing page stands for zeros. */
@SuppressWarnings("ReferenceEquality") // Pages are shared, so identity tells what has changed.
final class Pages {
  static final int PAGE_BYTES = 4096;
  static final byte[] ZEROS = new byte[PAGE_BYTES];

  private byte[][] pages = new byte[0][];
  long size;

  static int covering(long bytes) {
    return Math.toIntExact(Math.ceilDiv(bytes, PAGE_BYTES));
  }

  byte[] get(int index) {
    byte[] page = index < pages.length ? pages[index] : null;
    return page == null ? ZEROS : page;
  }

  void set(int index, byte[] page) {
    if (index >= pages.length) {
      if (page == ZEROS) return;
      pages = Arrays.copyOf(pages, Math.max(index + 1, pages.length * 2));
    }
    pages[index] = page;
  }

  Pages copy() {
    var copy = new Pages();
    copy.pages = pages.clone();
    copy.size = size;
    return copy;
  }
}
