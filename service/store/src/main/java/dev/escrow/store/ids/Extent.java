package dev.escrow.store.ids;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;

/**
 * The consecutive puts that a {@link SSTable} holds. Every replica makes the same puts in the same
 * order, and a run's bytes depend on nothing but those puts. So two runs with the same extent are
 * the same file, on whichever nodes and by whichever merges they were made.
 *
 * @param firstPut how many puts came before the run's first
 * @param digest of all puts up to the run's last, which tells two histories apart
 */
record Extent(long firstPut, long endPut, long digest, long firstSecond, long lastSecond) {
  private static final long MAX_PUTS = 1L << 40;

  /** At least as many as the run has charges, since a key may have been put twice. */
  long puts() {
    return endPut - firstPut;
  }

  Extent followedBy(Extent later) {
    return new Extent(firstPut, later.endPut, later.digest, firstSecond, later.lastSecond);
  }

  String fileName() {
    return "charges-" + firstPut + "-" + endPut + "-" + Long.toHexString(digest);
  }

  void save(Encoder out) {
    out.count(firstPut).count(puts()).word(digest);
    out.count(firstSecond).count(lastSecond - firstSecond);
  }

  static Extent load(Decoder in) {
    long firstPut = in.count();
    long puts = in.count();
    if (puts == 0 || puts > MAX_PUTS) {
      throw new MalformedException("a run cannot hold " + puts + " puts");
    }
    long digest = in.word();
    long firstSecond = in.count();
    return new Extent(
        firstPut, firstPut + puts, digest, firstSecond, firstSecond + in.below(Integer.MAX_VALUE));
  }
}
