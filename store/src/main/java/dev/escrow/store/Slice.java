package dev.escrow.store;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * One of several equal ranges of the keys. A node keeps in memory only the part of each {@link
 * Filter} that covers its slice. It can still look any other key up, by reading a page of every
 * run.
 */
public final class Slice {
  public static final Slice WHOLE = new Slice(0, 1);

  private static final long[] NO_WORDS = new long[0];

  private final int index;
  private final int count;
  private final long firstHigh;
  private final long lastHigh;

  public Slice(int index, int count) {
    this.index = index;
    this.count = count;
    firstHigh = startOf(index, count);
    lastHigh = startOf(index + 1, count) - 1;
  }

  private static long startOf(int index, int count) {
    return BigInteger.valueOf(index)
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(count - 1))
        .divide(BigInteger.valueOf(count))
        .longValue();
  }

  /** The slice, of so many, that holds the keys with this high word. */
  public static int indexOf(long high, int count) {
    return (int) Math.unsignedMultiplyHigh(high, count);
  }

  int count() {
    return count;
  }

  boolean contains(long high) {
    return indexOf(high, count) == index;
  }

  int firstPartition(Shape shape) {
    return shape.partitionOf(firstHigh);
  }

  /** How many words of its first partition's planes come before the slice. */
  int skippedWords(Shape shape) {
    return shape.slotOf(firstHigh) / Long.SIZE;
  }

  boolean overlaps(Shape shape, int partition) {
    return partition >= firstPartition(shape) && partition <= shape.partitionOf(lastHigh);
  }

  /** The words of one partition's plane that the slice's keys select. */
  long[] trim(Shape shape, int partition, long[] words) {
    if (!overlaps(shape, partition)) {
      return NO_WORDS;
    }
    int from = partition == firstPartition(shape) ? skippedWords(shape) : 0;
    int to =
        partition == shape.partitionOf(lastHigh)
            ? shape.slotOf(lastHigh) / Long.SIZE + 2
            : words.length;
    return to - from == words.length ? words : Arrays.copyOfRange(words, from, to);
  }
}
