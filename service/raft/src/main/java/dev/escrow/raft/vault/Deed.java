package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/** What a sequencer logs about one part's fragments. */
public sealed interface Deed {
  int part();

  /** A part's commissions are numbered, and a seal bears the number of the one that it ends. */
  long number();

  /**
   * Has the keeper spread a checkpoint. No earlier spread can be sealed after this.
   *
   * @param targets the nodes that are to get fragments, one bit each. With none, nothing is spread
   * @param leastIndex the checkpoint must reach this far
   * @param k for the files that are cut afresh
   * @param maxK a file of the last seal keeps its fragments only if this many rebuild it
   */
  record Commission(
      int part, long number, int keeper, long targets, long leastIndex, int k, int maxK)
      implements Deed {
    public static Commission none(int part, long number) {
      return new Commission(part, number, 0, 0, 0, 0, 0);
    }
  }

  /**
   * Rule 1: the checkpoint at that index outlives the loss of any half of the members.
   *
   * @param freshK the greatest k among the files that the seal before this one did not name
   * @param maxK the greatest among all its files
   * @param bytes of all its files, when whole
   */
  record Seal(int part, long number, long index, Digest catalogue, int freshK, int maxK, long bytes)
      implements Deed {}

  default void write(Encoder out) {
    out.count(part()).count(number()).flag(this instanceof Seal);
    switch (this) {
      case Commission it ->
          out.count(it.keeper).bits(it.targets).count(it.leastIndex).count(it.k).count(it.maxK);
      case Seal it ->
          it.catalogue.write(out.count(it.index)).count(it.freshK).count(it.maxK).count(it.bytes);
    }
  }

  static Deed read(Decoder in, int parts) {
    int part = in.below(parts);
    long number = in.count();
    return in.flag()
        ? new Seal(part, number, in.count(), Digest.read(in), readK(in), readK(in), in.count())
        : new Commission(
            part, number, in.below(Coding.ROWS), in.bits(), in.count(), readK(in), readK(in));
  }

  private static int readK(Decoder in) {
    return in.below(Coding.MAX_K + 1);
  }
}
