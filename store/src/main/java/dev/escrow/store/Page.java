package dev.escrow.store;

import dev.escrow.core.bytes.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The unit in which runs are read: a frame as large as a disk block, holding a count and then that
 * many charges. A charge is its key, its units, and its stamp less the run's earliest; the last two
 * take only the bytes they need, which makes 19 or 20 in all.
 */
final class Page {
  static final int BYTES = 4096;

  private static final int PAYLOAD_BYTES = BYTES - FrameFile.HEADER_BYTES;
  private static final int MAX_NUMBER_BYTES = 10;
  private static final int MAX_CHARGE_BYTES = 2 * Long.BYTES + 2 * MAX_NUMBER_BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Page() {}

  static final class Writer {
    private final byte[] payload = new byte[PAYLOAD_BYTES];
    private final long baseStamp;
    private int at = 1;

    Writer(long firstSecond) {
      baseStamp = Cursor.stamp(firstSecond, 0);
    }

    boolean hasRoom() {
      return at + MAX_CHARGE_BYTES <= PAYLOAD_BYTES;
    }

    void add(Cursor charge) {
      LONGS.set(payload, at, charge.high);
      LONGS.set(payload, at + Long.BYTES, charge.low);
      at = putNumber(putNumber(at + 2 * Long.BYTES, charge.units), charge.stamp - baseStamp);
      payload[0]++; // No more than 226 fit.
    }

    /** Adds the page to the file, and starts another. */
    void moveTo(FrameFile file) {
      file.add(payload);
      Arrays.fill(payload, (byte) 0);
      at = 1;
    }

    private int putNumber(int position, long value) {
      int to = position;
      long rest = value;
      for (; (rest >>> 7) != 0; rest >>>= 7) {
        payload[to++] = (byte) (rest | 0x80);
      }
      payload[to] = (byte) rest;
      return to + 1;
    }
  }

  /** Walks a range of a run's pages. */
  static final class Reader extends Cursor {
    private static final int PAGES_PER_READ = 16;

    private final FrameFile file;
    private final long baseStamp;
    private final int endPage;
    private final ByteBuffer buffer;
    private final byte[] bytes;
    private int unreadPage;
    private int pageEnd;
    private int leftInPage;
    private int at;

    Reader(FrameFile file, long firstSecond, int firstPage, int endPage) {
      this.file = file;
      this.baseStamp = Cursor.stamp(firstSecond, 0);
      this.unreadPage = firstPage;
      this.endPage = endPage;
      bytes = new byte[Math.min(PAGES_PER_READ, endPage - firstPage) * BYTES];
      buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).limit(0);
    }

    @Override
    boolean advance() {
      while (leftInPage == 0) {
        if (!turnPage()) {
          return false;
        }
      }
      if (at + MAX_CHARGE_BYTES > pageEnd) {
        throw new MalformedException("a charge overruns its page in " + file.name());
      }
      leftInPage--;
      high = (long) LONGS.get(bytes, at);
      low = (long) LONGS.get(bytes, at + Long.BYTES);
      at += 2 * Long.BYTES;
      units = number();
      stamp = baseStamp + number();
      return true;
    }

    private boolean turnPage() {
      if (pageEnd == buffer.limit()) {
        int pages = Math.min(PAGES_PER_READ, endPage - unreadPage);
        if (pages == 0) {
          return false;
        }
        file.readFrames((long) unreadPage * BYTES, buffer.limit(pages * BYTES), BYTES);
        unreadPage += pages;
        pageEnd = 0;
      }
      at = pageEnd + FrameFile.HEADER_BYTES;
      pageEnd += BYTES;
      leftInPage = Byte.toUnsignedInt(bytes[at++]);
      return true;
    }

    private long number() {
      byte next = bytes[at++];
      long value = next & 0x7f;
      for (int shift = 7; next < 0 && shift < Long.SIZE; shift += 7) {
        next = bytes[at++];
        value |= (long) (next & 0x7f) << shift;
      }
      return value;
    }
  }
}
