package dev.escrow.store;

/**
 * Says of most keys that a run does not hold them, at the cost of one cache miss.
 *
 * <p>It is a blocked Bloom filter (Putze, Sanders and Singler, 2007): a key's high half picks a
 * block of eight words, and its low half one bit in each. Blocks follow the order of keys, so a run
 * fills its filter from end to end, and the filter can be folded to half its size by joining
 * neighbours. A false match costs a read of the disk, a thousand times dearer than a probe, which
 * is why it spends as much as 3 bytes on a key.
 */
final class Filter {
  static final int BYTES_PER_KEY = 3;

  private static final int BLOCK_WORDS = 8;
  private static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;
  private static final int BITS_PER_PICK = 6;

  /** Just under 4 MiB: quick to allocate, yet large enough that collectors leave it in place. */
  private static final int MAX_CHUNK_BLOCKS = (1 << 16) - 1;

  /** With an array's header this makes one cache line, on which large arrays start. */
  private static final int PADDING_WORDS = 6;

  private final long[][] chunks;
  private final int chunkBlocks;
  private final int folds;

  private Filter(int chunkCount, int chunkBlocks, int folds) {
    this.chunks = new long[chunkCount][];
    this.chunkBlocks = chunkBlocks;
    this.folds = folds;
    for (int i = 0; i < chunkCount; i++) {
      chunks[i] = new long[PADDING_WORDS + BLOCK_WORDS * (((chunkBlocks - 1) >> folds) + 1)];
    }
  }

  static Filter forKeys(long keys) {
    long blocks = Math.ceilDiv(keys * BYTES_PER_KEY, BLOCK_BYTES);
    int chunkCount = Math.max(1, (int) Math.round((double) blocks / MAX_CHUNK_BLOCKS));
    return new Filter(chunkCount, Math.clamp(blocks, 1, MAX_CHUNK_BLOCKS), 0);
  }

  void add(long high, long low) {
    long[] chunk = chunkOf(high);
    int at = blockOf(high);
    for (int word = 0; word < BLOCK_WORDS; word++) {
      chunk[at + word] |= 1L << (low >>> (word * BITS_PER_PICK));
    }
  }

  /** Loads the keys' blocks and returns some of them. Not every collector keeps one to a line. */
  long touch(long[] highs, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long[] chunk = chunkOf(highs[i]);
      int at = blockOf(highs[i]);
      sum += chunk[at] + chunk[at + BLOCK_WORDS - 1];
    }
    return sum;
  }

  /** Half a block is tested with one branch, which nearly always goes the same way. */
  boolean mayHold(long high, long low) {
    long[] chunk = chunkOf(high);
    int at = blockOf(high);
    return fourBitsSet(chunk, at, low) && fourBitsSet(chunk, at + 4, low >>> (4 * BITS_PER_PICK));
  }

  private static boolean fourBitsSet(long[] chunk, int at, long picks) {
    long all =
        (chunk[at] >>> picks)
            & (chunk[at + 1] >>> (picks >>> BITS_PER_PICK))
            & (chunk[at + 2] >>> (picks >>> (2 * BITS_PER_PICK)))
            & (chunk[at + 3] >>> (picks >>> (3 * BITS_PER_PICK)));
    return (all & 1) != 0;
  }

  private long[] chunkOf(long high) {
    return chunks[(int) Math.unsignedMultiplyHigh(high, chunks.length)];
  }

  private int blockOf(long high) {
    int block = (int) Math.unsignedMultiplyHigh(high * chunks.length, chunkBlocks) >> folds;
    return PADDING_WORDS + BLOCK_WORDS * block;
  }

  long bytes() {
    return (long) chunks.length * chunkWords() * Long.BYTES;
  }

  boolean canFold() {
    return chunkWords() > BLOCK_WORDS;
  }

  /** A filter of half the size, which matches all that this one does and more. */
  Filter folded() {
    var half = new Filter(chunks.length, chunkBlocks, folds + 1);
    for (int i = 0; i < chunks.length; i++) {
      for (int word = 0; word < chunkWords(); word++) {
        int joined = word / (2 * BLOCK_WORDS) * BLOCK_WORDS + word % BLOCK_WORDS;
        half.chunks[i][PADDING_WORDS + joined] |= chunks[i][PADDING_WORDS + word];
      }
    }
    return half;
  }

  int chunkCount() {
    return chunks.length;
  }

  void writeChunk(int number, FrameFile file) {
    file.addWords(chunks[number], PADDING_WORDS);
  }

  /** Reads a filter whose chunks are the frames from this position on. */
  static Filter read(FrameFile file, long position, long keys) {
    if (keys > file.size() - position) {
      throw file.damaged(position, "there is no room for the filter");
    }
    Filter filter = forKeys(keys);
    long at = position;
    for (long[] chunk : filter.chunks) {
      at = file.readWords(at, chunk, PADDING_WORDS);
    }
    return filter;
  }

  private int chunkWords() {
    return chunks[0].length - PADDING_WORDS;
  }
}
