package dev.escrow.store;

import dev.escrow.core.bytes.MalformedException;
import dev.escrow.core.dedup.Position;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * The unit in which runs are read: a frame as large as a disk block. It holds the high half of its
 * first key, a count, and then that many charges as a stream of bits.
 *
 * <p>A charge is the gap from the previous key's high half, the rest of its key, its stamp less the
 * run's earliest, and its units. The gap and the units are in Exp-Golomb codes. A larger run has
 * smaller gaps but more seconds, so a charge takes between 11 and 12 bytes in a run of any size.
 *
 * <p>One more bit says whether a position follows, which takes up to 5 bytes at any real rate. It
 * is the change of generation since the page's last position, the width of the sequence number, and
 * that number.
 */
final class Page {
  static final int BYTES = 4096;

  private static final int PAYLOAD_BYTES = BYTES - FrameFile.HEADER_BYTES;
  private static final int COUNT_AT = Long.BYTES;
  private static final int CHARGES_AT = COUNT_AT + Short.BYTES;
  private static final int UNITS_ORDER = 1;

  private static final int WIDTH_BITS = 6;

  /**
   * Two codes of 127 bits, 32 bits of key, 37 of stamp, 102 of position, and the word that holds
   * the last.
   */
  private static final int MAX_CHARGE_BYTES = 54 + Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Page() {}

  /** Consecutive pages of a file. */
  record Range(long position, int pages) {}

  /** The parameters of the codes, which follow from a run's extent. */
  private record Coding(int gapOrder, long baseStamp, int stampBits) {
    static Coding of(Extent run) {
      long stamps = Cursor.stamp(run.lastSecond() - run.firstSecond() + 1, 0);
      return new Coding(
          Long.numberOfLeadingZeros(run.puts()),
          Cursor.stamp(run.firstSecond(), 0),
          Long.SIZE - Long.numberOfLeadingZeros(stamps - 1));
    }
  }

  static final class Writer {
    private final byte[] payload = new byte[PAYLOAD_BYTES];
    private final Coding coding;
    private int count;
    private long lastHigh;
    private long lastGeneration;

    // The bits that do not yet fill a word, and where that word goes.
    private long pending;
    private int pendingBits;
    private int at = CHARGES_AT;

    Writer(Extent run) {
      coding = Coding.of(run);
    }

    boolean hasRoom() {
      return at + Long.BYTES + MAX_CHARGE_BYTES <= PAYLOAD_BYTES;
    }

    void add(Cursor charge) {
      if (count++ == 0) {
        lastHigh = charge.high;
        LONGS.set(payload, 0, lastHigh);
      }
      putCode(charge.high - lastHigh, coding.gapOrder);
      putBits(Integer.toUnsignedLong(charge.low), Integer.SIZE);
      putBits(charge.stamp - coding.baseStamp, coding.stampBits);
      putCode(charge.units, UNITS_ORDER);
      putBits(charge.position == Position.START ? 0 : 1, 1);
      if (charge.position != Position.START) {
        putPosition(charge.position);
      }
      lastHigh = charge.high;
    }

    private void putPosition(long position) {
      long change = Position.generation(position) - lastGeneration;
      putCode((change << 1) ^ (change >> 63), 0);
      lastGeneration += change;
      long sequence = Position.sequence(position);
      int width = Long.SIZE - Long.numberOfLeadingZeros(sequence);
      putBits(width, WIDTH_BITS);
      putBits(sequence, width);
    }

    /** Adds the page to the file, and starts another. */
    void moveTo(FrameFile file) {
      LONGS.set(payload, at, pending);
      payload[COUNT_AT] = (byte) count;
      payload[COUNT_AT + 1] = (byte) (count >> Byte.SIZE);
      file.add(payload);
      Arrays.fill(payload, (byte) 0);
      count = 0;
      lastGeneration = 0;
      pending = 0;
      pendingBits = 0;
      at = CHARGES_AT;
    }

    /** The code is the upper part's length in unary, the upper part, and the lowest bits. */
    private void putCode(long value, int order) {
      long upper = (value >>> order) + 1;
      int length = Long.SIZE - 1 - Long.numberOfLeadingZeros(upper);
      putBits(1L << length, length + 1);
      putBits(upper ^ (1L << length), length);
      putBits(value & ((1L << order) - 1), order);
    }

    private void putBits(long value, int width) {
      pending |= value << pendingBits;
      pendingBits += width;
      if (pendingBits >= Long.SIZE) {
        LONGS.set(payload, at, pending);
        at += Long.BYTES;
        pendingBits -= Long.SIZE;
        pending = pendingBits == 0 ? 0 : value >>> (width - pendingBits);
      }
    }
  }

  /** Walks some of a run's pages. */
  static final class Reader extends Cursor {
    private static final int PAGES_PER_READ = 16;

    /** An unaligned word has this many bits after any bit of its first byte. */
    private static final int PEEK_BITS = 56;

    /** A forged charge is noticed once it is decoded, and must not leave the array before that. */
    private static final int SPARE_BYTES = 2 * MAX_CHARGE_BYTES;

    private final FrameFile file;
    private final Coding coding;
    private final Iterator<Range> ranges;
    private final byte[] bytes;
    private final ByteBuffer buffer;
    private Range unread = new Range(0, 0);
    private int pageEnd;
    private int leftInPage;
    private int bit;
    private long generation;

    Reader(FrameFile file, Extent run, List<Range> ranges) {
      this.file = file;
      this.ranges = ranges.iterator();
      coding = Coding.of(run);
      int pages = ranges.size() == 1 ? ranges.getFirst().pages : PAGES_PER_READ;
      bytes = new byte[Math.min(pages, PAGES_PER_READ) * BYTES + SPARE_BYTES];
      buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).limit(0);
    }

    @Override
    boolean advance() {
      while (leftInPage == 0) {
        if (!turnPage()) {
          return false;
        }
      }
      leftInPage--;
      high += code(coding.gapOrder);
      low = (int) bits(Integer.SIZE);
      stamp = coding.baseStamp + bits(coding.stampBits);
      units = code(UNITS_ORDER);
      position = bits(1) == 0 ? Position.START : nextPosition();
      if (bit > pageEnd * Byte.SIZE) {
        throw new MalformedException("a charge overruns its page in " + file.name());
      }
      return true;
    }

    private long nextPosition() {
      long folded = code(0);
      generation += (folded >>> 1) ^ -(folded & 1);
      return Position.of(generation, bits((int) bits(WIDTH_BITS)));
    }

    private boolean turnPage() {
      if (pageEnd == buffer.limit() && !readPages()) {
        return false;
      }
      int payload = pageEnd + FrameFile.HEADER_BYTES;
      pageEnd += BYTES;
      high = buffer.getLong(payload);
      generation = 0;
      leftInPage = buffer.getChar(payload + COUNT_AT);
      bit = (payload + CHARGES_AT) * Byte.SIZE;
      return true;
    }

    private boolean readPages() {
      while (unread.pages == 0) {
        if (!ranges.hasNext()) {
          return false;
        }
        unread = ranges.next();
      }
      int pages = Math.min(PAGES_PER_READ, unread.pages);
      file.readFrames(unread.position, buffer.limit(pages * BYTES), BYTES);
      unread = new Range(unread.position + (long) pages * BYTES, unread.pages - pages);
      pageEnd = 0;
      return true;
    }

    private long code(int order) {
      int length = Long.numberOfTrailingZeros(peek(bit));
      if (length >= PEEK_BITS) {
        length = PEEK_BITS + Long.numberOfTrailingZeros(peek(bit + PEEK_BITS) | 1 << 7);
      }
      bit += length + 1;
      long upper = (1L << length) | bits(length);
      return (upper - 1) << order | bits(order);
    }

    private long bits(int width) {
      if (width > PEEK_BITS) {
        return bits(Integer.SIZE) | bits(width - Integer.SIZE) << Integer.SIZE;
      }
      long value = peek(bit) & ((1L << width) - 1);
      bit += width;
      return value;
    }

    private long peek(int from) {
      return (long) LONGS.get(bytes, from >>> 3) >>> (from & 7);
    }
  }
}
