package dev.escrow.store.lsm;

import static dev.escrow.base.Invariants.check;

import dev.escrow.ledger.model.Key;

/**
 * One of {@code count} equal ranges of keys. Only a key's {@linkplain Key#PREFIX_BITS prefix}
 * counts, so a request ID and the keys that are derived from it lie in the same slice.
 */
public record Slice(int number, int count) {
  public static final Slice WHOLE = new Slice(0, 1);

  private static final int SUFFIX_BITS = Long.SIZE - Key.PREFIX_BITS;

  public Slice {
    check(number >= 0 && number < count, "a slice is one of those that there are");
  }

  /** The number of the key's slice, if there are so many. */
  public static int numberOf(Key key, int count) {
    return (int) (((key.high() >>> SUFFIX_BITS) * count) >>> Key.PREFIX_BITS);
  }

  public boolean contains(Key key) {
    return numberOf(key, count) == number;
  }

  /** The first of the shape's partitions that has keys of this slice. */
  int firstPartition(Shape shape) {
    return shape.partitionOf(firstHighOf(number));
  }

  /** The partition after the last that has such keys. */
  int endPartition(Shape shape) {
    return shape.partitionOf(firstHighOf(number + 1) - 1) + 1;
  }

  /** The end of the last slice wraps round to 0, which is one above the highest unsigned value. */
  private long firstHighOf(int slice) {
    return Math.ceilDiv((long) slice << Key.PREFIX_BITS, count) << SUFFIX_BITS;
  }
}
