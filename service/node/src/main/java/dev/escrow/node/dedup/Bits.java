package dev.escrow.node.dedup;

/** Sets of nodes, sites or slots that are kept as a bit for each. */
final class Bits {
  private Bits() {}

  static boolean has(long set, int member) {
    return (set >>> member & 1) != 0;
  }

  /** The members, lowest first. */
  static int[] of(long set) {
    int[] members = new int[Long.bitCount(set)];
    long rest = set;
    for (int i = 0; i < members.length; i++, rest &= rest - 1) {
      members[i] = Long.numberOfTrailingZeros(rest);
    }
    return members;
  }
}
