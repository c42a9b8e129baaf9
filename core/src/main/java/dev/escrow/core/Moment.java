package dev.escrow.core;

import java.util.Arrays;

/**
 * One shard of a {@link Table} as it was at some moment: its array, and the old words of the slots
 * that have been touched since. Setting a slot aside is one bit and one append, since a busy ledger
 * does it for every request while an image is taken.
 */
final class Moment {
  final int rows;

  private final long[] words;
  private final int stride;
  private final long[] touchedSlots;

  /** Each is a position in the array, and then the slot that was there. */
  private long[] setAside = {};

  private int setAsideWords;

  Moment(long[] words, int stride, int rows) {
    this.rows = rows;
    this.words = words;
    this.stride = stride;
    touchedSlots = new long[Math.ceilDiv(words.length / stride, Long.SIZE)];
  }

  /** A shard that has grown since is another array, and no longer matters here. */
  @SuppressWarnings("ReferenceEquality")
  void beforeChange(long[] current, int at) {
    int slot = at / stride;
    if (current != words || (touchedSlots[slot / Long.SIZE] & 1L << slot) != 0) {
      return;
    }
    touchedSlots[slot / Long.SIZE] |= 1L << slot;
    if (setAsideWords == setAside.length) {
      setAside = Arrays.copyOf(setAside, 2 * setAsideWords + 8 * (1 + stride));
    }
    setAside[setAsideWords] = at;
    System.arraycopy(words, at, setAside, setAsideWords + 1, stride);
    setAsideWords += 1 + stride;
  }

  long[] wordsAsTheyWere() {
    long[] old = setAsideWords == 0 ? words : words.clone();
    for (int i = 0; i < setAsideWords; i += 1 + stride) {
      System.arraycopy(setAside, i + 1, old, (int) setAside[i], stride);
    }
    return old;
  }
}
