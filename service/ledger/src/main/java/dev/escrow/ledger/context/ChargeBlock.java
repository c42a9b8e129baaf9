package dev.escrow.ledger.context;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.ChargeRecord.Kind;
import dev.escrow.ledger.model.Key;

/**
 * Consecutive charges of a {@link ChargeStream}, which are packed into one record of its spool.
 *
 * <p>A charge takes about 21 bytes. Its account is the number of a row, its tick is the rise since
 * the charge before, and its payer and position follow from where it lies.
 */
final class ChargeBlock {
  static final int CAPACITY = 256;

  /** A charge's kind shares a number with its tick. */
  private static final int KIND_BITS = 2;

  private static final int KIND_MASK = (1 << KIND_BITS) - 1;

  // A charge's words in memory.
  private static final int ID_HIGH = 0;
  private static final int ID_LOW = 1;
  private static final int ACCOUNT_ROW = 2;
  private static final int UNITS = 3;
  private static final int TICK_AND_KIND = 4;
  private static final int WORDS = 5;

  private final long[] words = new long[CAPACITY * WORDS];
  private int size;

  /** The stream's checksum before the block's first charge. */
  private int checksumBefore = StreamMark.EMPTY;

  int size() {
    return size;
  }

  /** Empties the block for the charges that follow a stream with this checksum. */
  void restart(int checksum) {
    size = 0;
    checksumBefore = checksum;
  }

  /** The stream's checksum after so many of the block's charges. */
  int checksumAfter(int charges) {
    int checksum = checksumBefore;
    for (int index = 0; index < charges; index++) {
      checksum = StreamMark.extend(checksum, id(index), units(index));
    }
    return checksum;
  }

  /** Ticks never fall from one call to the next. */
  void add(Kind kind, Key id, int accountRow, long units, long tick) {
    int at = WORDS * size++;
    words[at + ID_HIGH] = id.high();
    words[at + ID_LOW] = id.low();
    words[at + ACCOUNT_ROW] = accountRow;
    words[at + UNITS] = units;
    words[at + TICK_AND_KIND] = tick << KIND_BITS | kind.ordinal();
  }

  Kind kind(int index) {
    return Kind.ALL.get((int) words[WORDS * index + TICK_AND_KIND] & KIND_MASK);
  }

  Key id(int index) {
    return new Key(words[WORDS * index + ID_HIGH], words[WORDS * index + ID_LOW]);
  }

  int accountRow(int index) {
    return (int) words[WORDS * index + ACCOUNT_ROW];
  }

  long units(int index) {
    return words[WORDS * index + UNITS];
  }

  long tick(int index) {
    return words[WORDS * index + TICK_AND_KIND] >>> KIND_BITS;
  }

  private long tickBefore(int index) {
    return index == 0 ? 0 : tick(index - 1);
  }

  byte[] encode() {
    var out = new Encoder(24 * (size + 1)).checksum(checksumBefore);
    for (int index = 0; index < size; index++) {
      int at = WORDS * index;
      out.word(words[at + ID_HIGH])
          .word(words[at + ID_LOW])
          .count(words[at + ACCOUNT_ROW])
          .count(words[at + UNITS])
          .count(words[at + TICK_AND_KIND] - (tickBefore(index) << KIND_BITS));
    }
    return out.take();
  }

  /** Takes the charges that {@link #encode} wrote, in place of its own. */
  void load(byte[] bytes) {
    var in = new Decoder(bytes);
    restart(in.checksum());
    for (; in.hasMore(); size++) {
      int at = WORDS * size;
      words[at + ID_HIGH] = in.word();
      words[at + ID_LOW] = in.word();
      words[at + ACCOUNT_ROW] = in.count();
      words[at + UNITS] = in.count();
      words[at + TICK_AND_KIND] = in.count() + (tickBefore(size) << KIND_BITS);
    }
  }
}
