package dev.escrow.ledger.state;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import java.util.BitSet;

/**
 * Some rows of one {@link Chunk}, as a snapshot holds them.
 *
 * @param rows their places in the chunk
 * @param packed a chunk of the same layout that holds only those rows
 */
@SuppressWarnings("ArrayRecordComponent") // Patches are never compared.
record ChunkPatch(int chunkNumber, BitSet rows, byte[] packed) {
  /** Visits some consecutive rows, given their first place in the chunk and in the patch. */
  private interface Span {
    void visit(int row, int packedRow, int length);
  }

  static ChunkPatch of(int chunkNumber, byte[] chunk, BitSet rows) {
    var patch = new ChunkPatch(chunkNumber, rows, Chunk.blankLike(chunk, rows.cardinality()));
    patch.forEachSpan(
        (row, packedRow, length) -> Chunk.copyRows(chunk, row, patch.packed, packedRow, length));
    return patch;
  }

  /** Replaces one of its rows with these bytes. */
  void overwrite(int row, byte[] bytes) {
    int packedRow = rows.get(0, row).cardinality();
    System.arraycopy(bytes, 0, packed, Chunk.start(packed, packedRow), bytes.length);
  }

  /**
   * The chunk with these rows in it, in the patch's layout. It may be the same array.
   *
   * @param oldRows how many rows the chunk has. The patch must have all that it adds beyond those
   */
  byte[] applyTo(byte[] chunk, int oldRows) {
    int newRows = Math.max(oldRows, rows.length());
    if (rows.nextClearBit(oldRows) < newRows) {
      throw new MalformedException("a snapshot leaves a gap in a table");
    }
    if (Chunk.rows(packed) == newRows) {
      return packed;
    }
    byte[] target = Chunk.convertedLike(packed, chunk, newRows);
    forEachSpan((row, packedRow, length) -> Chunk.copyRows(packed, packedRow, target, row, length));
    return target;
  }

  private void forEachSpan(Span span) {
    int packedRow = 0;
    for (int row = rows.nextSetBit(0); row >= 0; ) {
      int end = rows.nextClearBit(row);
      span.visit(row, packedRow, end - row);
      packedRow += end - row;
      row = rows.nextSetBit(end);
    }
  }

  /** Each span is given by how many rows have been left out before it, and by its length. */
  void write(Encoder out) {
    out.count(chunkNumber).blob(packed);
    forEachSpan((row, packedRow, length) -> out.count(row - packedRow).count(length));
  }

  static ChunkPatch read(Decoder in) {
    int chunkNumber = in.below(Integer.MAX_VALUE / Chunk.ROWS);
    byte[] packed = in.blob();
    Chunk.validate(packed);
    var rows = new BitSet(Chunk.ROWS);
    for (int packedRow = 0; packedRow < Chunk.rows(packed); ) {
      int row = packedRow + in.below(Chunk.ROWS);
      int length = in.below(Chunk.rows(packed) - packedRow + 1);
      if (length == 0 || row < rows.length() || row + length > Chunk.ROWS) {
        throw new MalformedException("a snapshot's rows do not fit their chunk");
      }
      rows.set(row, row + length);
      packedRow += length;
    }
    return new ChunkPatch(chunkNumber, rows, packed);
  }
}
