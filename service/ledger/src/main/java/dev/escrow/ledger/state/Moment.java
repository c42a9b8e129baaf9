package dev.escrow.ledger.state;

import java.util.Arrays;

/**
 * One {@link Chunk} as it was at some moment: its array, and the old bytes of the rows that have
 * changed since. Setting a row aside is one bit and one append, since a busy ledger does it for
 * every request while an image is taken.
 */
final class Moment {
  private static final byte[] NONE = {};

  private final byte[] chunk;
  private final int rows;
  private final long[] changedRows;

  /** Each is a row's number, in two bytes, and then the row as it was. */
  private byte[] setAside = NONE;

  private int setAsideBytes;

  Moment(byte[] chunk, int rows) {
    this.chunk = chunk;
    this.rows = rows;
    changedRows = new long[Math.ceilDiv(rows, Long.SIZE)];
  }

  /** A chunk that has grown since is another array, and no longer matters here. */
  @SuppressWarnings("ReferenceEquality")
  void beforeChange(byte[] current, int row) {
    if (current != chunk || row >= rows || (changedRows[row / Long.SIZE] & 1L << row) != 0) {
      return;
    }
    changedRows[row / Long.SIZE] |= 1L << row;
    int rowBytes = Chunk.rowBytes(chunk);
    if (setAsideBytes == setAside.length) {
      setAside = Arrays.copyOf(setAside, 2 * setAsideBytes + 8 * (2 + rowBytes));
    }
    setAside[setAsideBytes++] = (byte) (row >> Byte.SIZE);
    setAside[setAsideBytes++] = (byte) row;
    System.arraycopy(chunk, Chunk.start(chunk, row), setAside, setAsideBytes, rowBytes);
    setAsideBytes += rowBytes;
  }

  /** It has room for just the rows that there were. */
  byte[] chunkAsItWas() {
    byte[] old = Arrays.copyOf(chunk, Chunk.start(chunk, rows));
    int rowBytes = Chunk.rowBytes(chunk);
    for (int at = 0; at < setAsideBytes; at += 2 + rowBytes) {
      int row = setAside[at] << Byte.SIZE | Byte.toUnsignedInt(setAside[at + 1]);
      System.arraycopy(setAside, at + 2, old, Chunk.start(old, row), rowBytes);
    }
    return old;
  }
}
