package dev.escrow.store;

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
 * @param slice the keys that the planes cover. Every other key matches
 * @param planes by plane and then by partition
 */
record Filter(Shape shape, Slice slice, long[][][] planes) {
  /** In a crowded stretch of slots every key matches, whatever the planes. This is measured. */
  private static final double CROWDED_SHARE = 1.5e-4;

  /** A filter that matches every key. */
  static Filter empty(Shape shape) {
    return new Filter(shape, Slice.WHOLE, new long[0][][]);
  }

  /** Which of the 64 slots from its first a key selects. It always selects the first. */
  static long selection(long high, int low) {
    long mixed = (high ^ (high >>> 32) ^ Integer.toUnsignedLong(low)) * 0x9e3779b97f4a7c15L;
    return (mixed ^ (mixed >>> 32)) | 1;
  }

  /** The share of absent keys that it matches. */
  double falseMatches() {
    return falseMatches(planes.length);
  }

  static double falseMatches(int planes) {
    return Math.scalb(1.0, -planes) + CROWDED_SHARE;
  }

  long bytes() {
    return planes.length == 0
        ? 0
        : Arrays.stream(planes[0]).mapToLong(words -> words.length).sum()
            * Long.BYTES
            * planes.length;
  }

  Filter firstPlanes(int count) {
    return new Filter(shape, slice, Arrays.copyOf(planes, count));
  }

  Filter withPlane(Slice covered, long[][] next) {
    long[][][] more = Arrays.copyOf(planes, planes.length + 1);
    more[planes.length] = next;
    return new Filter(shape, covered, more);
  }

  /**
   * Writes the positions of the keys that match into {@code matching}, and returns their number.
   * The keys are tested a plane at a time and without branches, so that their cache misses overlap.
   */
  int match(long[] highs, long[] selections, int[] matching) {
    int count = 0;
    for (int key = 0; key < highs.length; key++) {
      if (slice.contains(highs[key])) {
        matching[count++] = key;
      }
    }
    boolean allCovered = count == highs.length;
    int firstPartition = slice.firstPartition(shape);
    int skippedSlots = slice.skippedWords(shape) * Long.SIZE;
    for (int plane = 0; plane < planes.length && count > 0; plane++) {
      long[][] partitions = planes[plane];
      int kept = 0;
      for (int i = 0; i < count; i++) {
        int key = matching[i];
        int partition = shape.partitionOf(highs[key]);
        long[] words = partitions[partition];
        int slot = shape.slotOf(highs[key]) - (partition == firstPartition ? skippedSlots : 0);
        long bits = words[slot >>> 6] >>> slot | words[(slot >>> 6) + 1] << 1 << ~slot;
        matching[kept] = key;
        kept += ~Long.bitCount(bits & selections[key]) & 1;
      }
      count = kept;
    }
    for (int key = 0; !allCovered && key < highs.length; key++) {
      if (!slice.contains(highs[key])) {
        matching[count++] = key;
      }
    }
    return count;
  }
}
