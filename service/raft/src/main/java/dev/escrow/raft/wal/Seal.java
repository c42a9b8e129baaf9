package dev.escrow.raft.wal;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The header of every record that the log keeps on disk: four bytes each of CRC32C, length, the
 * record's own offset in its file, and version. The offset lets a reader find records beyond a
 * damaged one, and exposes a write that landed in the wrong place.
 *
 * <p>The checksum is XORed with a <em>salt</em>, the number of the log's file. A recycled file has
 * a higher number than it has ever had, so no record of its earlier life can pass as intact.
 */
public final class Seal {
  static final int BYTES = 16;

  public static final int VERSION = 5;

  /** The salt of a file that is never recycled. */
  public static final int UNSALTED = 0;

  private static final int LENGTH_AT = 4;
  private static final int OFFSET_AT = 8;
  private static final int VERSION_AT = 12;

  private Seal() {}

  /** The record is {@linkplain Encoder#lend lent} by the scratch. */
  @SuppressWarnings("ByteBufferBackingArray")
  public // It starts where its array does.
  static ByteBuffer around(Consumer<Encoder> body, Encoder scratch, int offset, int salt) {
    body.accept(scratch.word(0).word(0));
    ByteBuffer record = scratch.lend();
    return record
        .putInt(LENGTH_AT, record.limit())
        .putInt(OFFSET_AT, offset)
        .putInt(VERSION_AT, VERSION)
        .putInt(0, checksum(record.array(), 0, record.limit()) ^ salt);
  }

  /**
   * The length of the intact record at an offset of a file, or 0 if there is none.
   *
   * @param bytes the part of the file that starts at {@code start}
   */
  public static int intactLength(byte[] bytes, int start, int offset, int salt) {
    int at = offset - start;
    ByteBuffer view = ByteBuffer.wrap(bytes);
    if (bytes.length - at < BYTES || view.getInt(at + OFFSET_AT) != offset) {
      return 0;
    }
    int length = view.getInt(at + LENGTH_AT);
    boolean fits = length >= BYTES && length <= bytes.length - at;
    return fits && view.getInt(at) == (checksum(bytes, at, length) ^ salt) ? length : 0;
  }

  /** Whether the file has any intact record from this offset on. */
  static boolean anyIntactFrom(byte[] file, int from, int salt) {
    // Megabytes of a recycled file may follow the log's end, so one byte rules most offsets out.
    for (int offset = from; offset <= file.length - BYTES; offset++) {
      if (file[offset + OFFSET_AT + Integer.BYTES - 1] == (byte) offset
          && intactLength(file, 0, offset, salt) > 0) {
        return true;
      }
    }
    return false;
  }

  /** The body of the record at an offset, given as for {@link #intactLength}. */
  public static Decoder open(byte[] bytes, int start, int offset, int salt) {
    int length = intactLength(bytes, start, offset, salt);
    if (length == 0) {
      throw new MalformedException("the record at byte " + offset + " fails its checksum");
    }
    int at = offset - start;
    int version = ByteBuffer.wrap(bytes).getInt(at + VERSION_AT);
    if (version != VERSION) {
      // Not damage, so it must not be repaired by throwing it away.
      throw new IllegalStateException(
          "the log is in format " + version + ", but this release reads format " + VERSION);
    }
    return new Decoder(Arrays.copyOfRange(bytes, at + BYTES, at + length));
  }

  private static int checksum(byte[] bytes, int at, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, at + LENGTH_AT, length - LENGTH_AT);
    return (int) crc.getValue();
  }
}
