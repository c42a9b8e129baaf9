package dev.escrow.store.lsm;

import java.util.Arrays;

/**
 * The part of a run's filter that is in memory. It says of most keys that the run does not hold
 * them, and never says so of a key that the run does hold.
 *
 * <p>It is a homogeneous ribbon filter (Dillinger and Walzer, 2021). A key's hash selects some of
 * 64 consecutive slots. A <em>plane</em> has one bit for each slot, chosen so that every key of the
 * run selects an even number of ones. Any other key does so by chance, so each plane halves the
 * false matches, at 1.1 bits a key. The planes are independent, and a node keeps in memory as many
 * as it has room for.
 *
 * <p>Planes are in memory only for the partitions that hold keys of one {@link Slice}. In any other
 * partition every key matches.
 *
 * <p>During a merge, each key is looked up either in the inputs or in the part of the output that
 * is written. So their filters cover only some partitions, and match no key outside those.
 *
 * <p>A flipped bit would hide keys, so in memory each word has a parity bit. A word that fails its
 * parity rules out no key.
 *
 * @param group is tested before the planes, and has every key of the run
 * @param planes by plane and then by partition, each {@linkplain #withParity with its parity}
 */
public record Filter(
    GroupFilter group,
    Shape shape,
    Slice slice,
    long[][][] planes,
    int firstPartition,
    int endPartition) {
  /** In a crowded stretch of slots every key matches, whatever the planes. This is measured. */
  private static final double CROWDED_SHARE = 1.5e-4;

  /** A word in memory holds its own parity, which therefore costs no second cache miss. */
  public static final int SLOTS_PER_WORD = Long.SIZE - 1;

  private static final long SLOTS_MASK = Long.MAX_VALUE;

  /** A filter that matches every key. */
  static Filter empty(Shape shape) {
    return new Filter(GroupFilter.NONE, shape, Slice.WHOLE, new long[0][][], 0, shape.partitions());
  }

  /** Which of the 64 slots from its first a key selects. It always selects the first. */
  public static long selection(long high, int low) {
    long mixed = (high ^ (high >>> 32) ^ Integer.toUnsignedLong(low)) * 0x9e3779b97f4a7c15L;
    return (mixed ^ (mixed >>> 32)) | 1;
  }

  /** One partition's plane as it lies in memory, with a parity bit at the top of each word. */
  static long[] withParity(long[] words) {
    long[] guarded = new long[wordsWithParity(words.length)];
    for (int word = 0; word < guarded.length; word++) {
      int slot = word * SLOTS_PER_WORD;
      int from = slot / Long.SIZE;
      long next = from + 1 < words.length ? words[from + 1] : 0;
      long bits = (words[from] >>> slot | next << 1 << ~slot) & SLOTS_MASK;
      guarded[word] = bits | (long) Long.bitCount(bits) << SLOTS_PER_WORD;
    }
    return guarded;
  }

  static int wordsWithParity(int words) {
    return Math.ceilDiv(words * Long.SIZE, SLOTS_PER_WORD);
  }

  /** The first partition that has planes in memory. */
  int firstResident() {
    return Math.max(firstPartition, slice.firstPartition(shape));
  }

  /** The partition after the last such, or the first if there is none. */
  int endResident() {
    return Math.max(firstResident(), Math.min(endPartition, slice.endPartition(shape)));
  }

  /** The share of its slice's absent keys that it matches. */
  double falseMatches() {
    return falseMatches(planes.length)
        * (endResident() - firstResident())
        / shape.partitionsIn(slice);
  }

  public static double falseMatches(int planes) {
    return Math.scalb(1.0, -planes) + CROWDED_SHARE;
  }

  public long bytes() {
    return planes.length * shape.partitionPlaneBytes() * (endResident() - firstResident());
  }

  Filter firstPlanes(int count) {
    return new Filter(
        group, shape, slice, Arrays.copyOf(planes, count), firstPartition, endPartition);
  }

  Filter withPlane(long[][] next) {
    long[][][] more = Arrays.copyOf(planes, planes.length + 1);
    more[planes.length] = next;
    return new Filter(group, shape, slice, more, firstPartition, endPartition);
  }

  /** Gives up the partitions whose keys are all covered by the filter of a merge's output. */
  public Filter beyond(Filter output) {
    int first = (int) ((long) output.endPartition * shape.partitions() / output.shape.partitions());
    return new Filter(group, shape, slice, planes, first, endPartition).trimmed();
  }

  /** The filter for another slice. It keeps its planes only if they cover all of that slice. */
  public Filter forSlice(Slice other) {
    if (other.equals(slice)) {
      return this;
    }
    boolean covered =
        other.firstPartition(shape) >= slice.firstPartition(shape)
            && other.endPartition(shape) <= slice.endPartition(shape);
    long[][][] kept = covered ? planes : new long[0][][];
    return new Filter(group, shape, other, kept, firstPartition, endPartition).trimmed();
  }

  /** Lets go of the partitions that are not meant to be in memory. */
  private Filter trimmed() {
    int first = firstResident();
    long[][][] rest = new long[planes.length][shape.partitions()][];
    for (int plane = 0; plane < planes.length; plane++) {
      System.arraycopy(planes[plane], first, rest[plane], first, endResident() - first);
    }
    return new Filter(group, shape, slice, rest, firstPartition, endPartition);
  }

  /**
   * 1 if the plane rules out the key with this slot and selection, and otherwise 0. It has no
   * branch, so the cache misses of successive tests overlap.
   */
  static long rulesOut(long[] plane, int slot, long selection) {
    int word = slot / SLOTS_PER_WORD;
    int offset = slot - word * SLOTS_PER_WORD;
    long first = plane[word];
    long second = plane[word + 1];
    long bits = (first & SLOTS_MASK) >>> offset | second << (SLOTS_PER_WORD - offset);
    int damaged = Long.bitCount(first) | Long.bitCount(second);
    return Long.bitCount(bits & selection) & ~damaged & 1;
  }
}
