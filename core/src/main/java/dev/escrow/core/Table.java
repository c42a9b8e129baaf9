package dev.escrow.core;

import static dev.escrow.core.Invariants.check;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a few longs each, by key, for millions of accounts. Rows start as zeros and never go.
 *
 * <p>It is many small open-addressed arrays, so that growing never pauses for long and the garbage
 * collector has nothing to trace. It can be saved as of one moment while it goes on changing: until
 * a shard has been written out, the first touch of each of its rows sets the old values aside.
 */
final class Table {
  /** At 20 million rows a shard is still too small for the collector to give it a whole region. */
  private static final int SHARD_BITS = 12;

  private static final int SHARDS = 1 << SHARD_BITS;
  private static final int PREFIX_SLOT_BITS = 3 * Byte.SIZE - SHARD_BITS;
  private static final int KEY_WORDS = 2;
  private static final int LINE_WORDS = 8;
  private static final int BLOCK_BYTES = 128 << 10;
  private static final long[] ABSENT = {};

  /** Some of the bits of one word, for a small value that is never negative. */
  record Field(int word, int shift, int bits) {
    long max() {
      return (1L << bits) - 1;
    }
  }

  /** A row's words. It is good until the next row is added to the table. */
  record Row(long[] words, int offset) {
    long get(int word) {
      return words[offset + word];
    }

    long get(Field field) {
      return get(field.word) >> field.shift & field.max();
    }

    void set(int word, long value) {
      words[offset + word] = value;
    }

    void set(Field field, long value) {
      check(value >= 0 && value <= field.max(), "a value fits its field");
      set(field.word, get(field.word) + ((value - get(field)) << field.shift));
    }

    void add(int word, long change) {
      words[offset + word] = Math.addExact(words[offset + word], change);
    }
  }

  private final int stride;
  private final long[][] shards = new long[SHARDS][];
  private final int[] sizes = new int[SHARDS];
  private final @Nullable Moment[] unsaved = new Moment[SHARDS];
  private int nextShardToSave = SHARDS;

  /** Java cannot prefetch, and would drop a load whose value goes nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Table(int words) {
    stride = KEY_WORDS + words;
    Arrays.fill(shards, ABSENT);
  }

  /**
   * A hint like {@link Shelf#expect}. It loads the key's first slot, and a little of what follows.
   */
  void expect(Key key) {
    long[] words = shards[shardOf(key)];
    if (words.length > 0) {
      int at = homeOf(words, key.low()) * stride;
      int last = words.length - 1;
      touched +=
          words[at]
              + words[Math.min(at + LINE_WORDS, last)]
              + words[Math.min(at + 2 * LINE_WORDS, last)];
    }
  }

  @Nullable Row find(Key key) {
    int shard = shardOf(key);
    long[] words = shards[shard];
    if (words.length == 0) {
      return null;
    }
    int at = slotOf(words, key.high(), key.low());
    if (isFree(words, at)) {
      return null;
    }
    beforeChange(shard, at);
    return new Row(words, at + KEY_WORDS);
  }

  Row findOrAdd(Key key) {
    Row row = find(key);
    if (row != null) {
      return row;
    }
    int shard = shardOf(key);
    if (5L * ++sizes[shard] * stride > 4L * shards[shard].length) {
      resize(shard, sizes[shard] * 3 / 2 + 2);
    }
    long[] words = shards[shard];
    int at = slotOf(words, key.high(), key.low());
    beforeChange(shard, at);
    words[at] = key.high();
    words[at + 1] = key.low();
    return new Row(words, at + KEY_WORDS);
  }

  /** The three bytes of a key that say roughly where its row is. */
  static int prefixOf(Key key) {
    return shardOf(key) << PREFIX_SLOT_BITS | (int) key.low() >>> (Integer.SIZE - PREFIX_SLOT_BITS);
  }

  /** The key with this prefix that passes the test, which at most one may. It changes no row. */
  @Nullable Key withPrefix(int prefix, BiPredicate<Key, Row> test) {
    long[] words = shards[prefix >>> PREFIX_SLOT_BITS];
    int slots = words.length / stride;
    long lowest = (long) prefix << (Integer.SIZE - PREFIX_SLOT_BITS);
    int lastHome = homeOf(words, lowest | (-1 >>> PREFIX_SLOT_BITS));
    for (int slot = homeOf(words, lowest); slot < lastHome + slots; slot++) {
      int at = slot % slots * stride;
      if (!isFree(words, at)) {
        Key key = new Key(words[at], words[at + 1]);
        if (prefixOf(key) == prefix && test.test(key, new Row(words, at + KEY_WORDS))) {
          return key;
        }
      } else if (slot >= lastHome) {
        break;
      }
    }
    return null;
  }

  private void beforeChange(int shard, int at) {
    Moment moment = unsaved[shard];
    if (moment != null) {
      moment.beforeChange(shards[shard], at);
    }
  }

  private void resize(int shard, int slots) {
    long[] old = shards[shard];
    long[] words = new long[slots * stride];
    for (int at = 0; at < old.length; at += stride) {
      if (!isFree(old, at)) {
        System.arraycopy(old, at, words, slotOf(words, old[at], old[at + 1]), stride);
      }
    }
    shards[shard] = words;
  }

  private int slotOf(long[] words, long high, long low) {
    int at = homeOf(words, low) * stride;
    while ((words[at] != high || words[at + 1] != low) && !isFree(words, at)) {
      at = at + stride == words.length ? 0 : at + stride;
    }
    return at;
  }

  private int homeOf(long[] words, long low) {
    return (int) (((low & 0xffffffffL) * (words.length / stride)) >>> 32);
  }

  private static boolean isFree(long[] words, int at) {
    return (words[at] | words[at + 1]) == 0;
  }

  private static int shardOf(Key key) {
    return (int) (key.high() >>> (Long.SIZE - SHARD_BITS));
  }

  /** Fixes the moment that {@link #saveMore} describes. */
  void beginSaving() {
    check(!isSaving(), "one image is taken at a time");
    nextShardToSave = 0;
    Arrays.setAll(
        unsaved,
        shard -> sizes[shard] == 0 ? null : new Moment(shards[shard], stride, sizes[shard]));
  }

  boolean isSaving() {
    return nextShardToSave < SHARDS;
  }

  /** Writes about a block's worth of shards. */
  void saveMore(Encoder out) {
    while (isSaving() && out.size() < BLOCK_BYTES) {
      saveShard(nextShardToSave++, out);
    }
  }

  private void saveShard(int shard, Encoder out) {
    Moment moment = unsaved[shard];
    if (moment == null) {
      return;
    }
    unsaved[shard] = null;
    long[] words = moment.wordsAsTheyWere();
    out.count(shard).count(moment.rows);
    for (int at = 0; at < words.length; at += stride) {
      if (!isFree(words, at)) {
        saveRow(words, at, out);
      }
    }
  }

  private void saveRow(long[] words, int at, Encoder out) {
    out.word(words[at]).word(words[at + 1]);
    for (int word = KEY_WORDS; word < stride; word++) {
      out.signed(words[at + word]);
    }
  }

  void load(Decoder in) {
    while (in.hasMore()) {
      int shard = in.below(SHARDS);
      int rows = in.below(1 << 20);
      // Rows come in the order of their slots, which would pile up in a shard that had to grow.
      resize(shard, (sizes[shard] + rows) * 3 / 2 + 1);
      for (int i = 0; i < rows; i++) {
        Row row = findOrAdd(Key.decode(in));
        for (int word = 0; word < stride - KEY_WORDS; word++) {
          row.set(word, in.signed());
        }
      }
    }
  }
}
