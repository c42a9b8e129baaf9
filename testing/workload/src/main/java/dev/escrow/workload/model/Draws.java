package dev.escrow.workload.model;

/**
 * The pure random draws of {@code FORMAT.md}. A hash of some numbers can be extended by more, so
 * the draws that share a prefix pay for it once.
 */
public final class Draws {
  private Draws() {}

  /** {@code H(..., x)}, given {@code H(...)}. The hash of nothing is the seed. */
  public static long hash(long prefix, long x) {
    long z = prefix + 0x9E3779B97F4A7C15L + x;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }

  public static long hash(long prefix, long x, long y) {
    return hash(hash(prefix, x), y);
  }

  public static long hash(long prefix, long x, long y, long z) {
    return hash(hash(prefix, x, y), z);
  }

  /** {@code U(..., x)}, given {@code H(...)}: from 0 up to but not including 1. */
  public static double uniform(long prefix, long x) {
    return (hash(prefix, x) >>> 11) * 0x1p-53;
  }

  public static double uniform(long prefix, long x, long y) {
    return uniform(hash(prefix, x), y);
  }

  public static double uniform(long prefix, long x, long y, long z) {
    return uniform(hash(prefix, x, y), z);
  }
}
