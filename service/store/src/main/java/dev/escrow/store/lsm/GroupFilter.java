package dev.escrow.store.lsm;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * One filter for the keys of several runs. It rules a key out of all of them for one cache miss,
 * where each run's own {@link Filter} takes two on average.
 *
 * <p>It is a blocked Bloom filter, in which a key sets a few bits of one word. So keys can be added
 * as runs are written. One thread at a time may add new keys, while any number test keys or add old
 * ones again.
 *
 * <p>A flipped bit would hide keys, so each word has even parity. A word that fails its parity
 * rules out no key.
 */
public final class GroupFilter {
  private static final AtomicLongArray MATCHES_ALL = new AtomicLongArray(new long[] {-1});

  /** Stands for no group, and rules out no key. */
  public static final GroupFilter NONE = new GroupFilter(MATCHES_ALL);

  /** A full filter then matches about one absent key in a hundred. */
  static final int KEYS_PER_WORD = 5;

  private static final long PARITY_BIT = Long.MIN_VALUE;

  private volatile AtomicLongArray words;

  private GroupFilter(AtomicLongArray words) {
    this.words = words;
  }

  static GroupFilter withRoomFor(int keys) {
    return new GroupFilter(new AtomicLongArray(Math.ceilDiv(keys, KEYS_PER_WORD)));
  }

  /** The group for the output of a merge, which has one only if all of its inputs share it. */
  public static GroupFilter sharedBy(List<? extends SortedFile> runs) {
    GroupFilter first = runs.getFirst().filter().group();
    return runs.stream().allMatch(run -> run.filter().group().equals(first)) ? first : NONE;
  }

  /** Frees the memory. From now on it rules out no key. */
  void release() {
    words = MATCHES_ALL;
  }

  /** Words follow the order of keys, so a run's keys are added in one sweep. */
  void add(long high, int low) {
    AtomicLongArray all = words;
    int at = wordOf(all, high);
    long word = all.getOpaque(at);
    long lacking = bitsOf(Filter.selection(high, low)) & ~word;
    if (lacking != 0) {
      all.setOpaque(at, word ^ lacking ^ (Long.bitCount(lacking) * PARITY_BIT));
    }
  }

  /**
   * Which of up to 64 keys it rules out, a bit for each from the first. The loop has no branch on
   * what it loads, so its cache misses overlap.
   */
  long ruledOut(long[] highs, long[] selections, int firstKey) {
    AtomicLongArray all = words;
    long ruledOut = 0;
    for (int key = firstKey; key < Math.min(highs.length, firstKey + Long.SIZE); key++) {
      long word = all.getOpaque(wordOf(all, highs[key]));
      long isAbsent = Long.signum(bitsOf(selections[key]) & ~word) & ~Long.bitCount(word);
      ruledOut |= isAbsent << (key - firstKey);
    }
    return ruledOut;
  }

  private static int wordOf(AtomicLongArray words, long high) {
    return (int) Math.unsignedMultiplyHigh(high, words.length());
  }

  /** Each of five groups of six bits of the hash chooses one bit of a word. */
  private static long bitsOf(long hash) {
    long bits = 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    return (bits | 1L << (hash >>> 24) | 1L << (hash >>> 30)) & ~PARITY_BIT;
  }
}
