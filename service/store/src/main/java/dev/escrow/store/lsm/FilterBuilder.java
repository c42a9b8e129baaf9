package dev.escrow.store.lsm;

import dev.escrow.store.file.Memory;
import java.util.Arrays;

/**
 * Makes the planes of one partition's {@link Filter}. Each key is a linear equation over the bits
 * of a plane. The equations are brought into echelon form as they arrive, and each plane is then
 * one solution of them.
 */
public final class FilterBuilder {
  /** Solving several planes side by side hides the latency of each step. */
  static final int PLANES_AT_ONCE = 4;

  private final Shape shape;

  /** For each slot, the equation whose first unknown it is, or 0 if the slot is free. */
  private final long[] equations;

  /** Equations wait for as long as their partition is being written, so their sum is checked. */
  private long sum;

  public FilterBuilder(Shape shape) {
    this.shape = shape;
    equations = new long[shape.planeWords() * Long.SIZE];
  }

  public void add(long high, int low) {
    int slot = shape.slotOf(high);
    long equation = Filter.selection(high, low);
    while (equations[slot] != 0) {
      equation ^= equations[slot];
      if (equation == 0) {
        return; // It follows from earlier equations.
      }
      int skipped = Long.numberOfTrailingZeros(equation);
      slot += skipped;
      equation >>>= skipped;
    }
    equations[slot] = equation;
    sum += equation;
  }

  /** Returns {@link #PLANES_AT_ONCE} planes, from this one on, by back substitution. */
  public long[][] solve(int firstPlane) {
    long[][] planes = new long[PLANES_AT_ONCE][shape.planeWords()];
    long first = 0;
    long second = 0;
    long third = 0;
    long fourth = 0;
    long sumSoFar = 0;
    for (int word = shape.planeWords() - 1; word >= 0; word--) {
      for (int slot = (word + 1) * Long.SIZE - 1; slot >= word * Long.SIZE; slot--) {
        long equation = equations[slot];
        sumSoFar += equation;
        long free = (arbitraryBits(slot) >>> firstPlane) & ((equation & 1) - 1);
        first = withNextBit(first, equation, free);
        second = withNextBit(second, equation, free >>> 1);
        third = withNextBit(third, equation, free >>> 2);
        fourth = withNextBit(fourth, equation, free >>> 3);
      }
      planes[0][word] = first;
      planes[1][word] = second;
      planes[2][word] = third;
      planes[3][word] = fourth;
    }
    Memory.requireIntact(sumSoFar == sum);
    return planes;
  }

  private static long withNextBit(long laterBits, long equation, long free) {
    long shifted = laterBits << 1;
    return shifted | ((Long.bitCount(shifted & equation) ^ free) & 1);
  }

  /** A free slot's bits must look random, but be the same on every node. */
  private static long arbitraryBits(int slot) {
    long mixed = (slot + 1L) * 0x9e3779b97f4a7c15L;
    return ((mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L) >>> 48;
  }

  void clear() {
    Arrays.fill(equations, 0);
    sum = 0;
  }
}
