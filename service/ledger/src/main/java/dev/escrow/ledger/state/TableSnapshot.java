package dev.escrow.ledger.state;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a {@link Table} as they were at one moment, written out while the table goes on
 * changing. Until a row has been written, its first change sets its old bytes aside. Copying its
 * whole chunk instead would soon copy the table, since a busy ledger touches nearly every chunk.
 */
final class TableSnapshot {
  private static final int BLOCK_BYTES = 128 << 10;

  /** A row that is not next to another is a wait for memory, so a block has few of them. */
  private static final int BLOCK_ROWS = 2 * Chunk.ROWS;

  private final byte[][] chunks;
  private final BitSet rows;
  private final BitSet setAsideRows = new BitSet();

  /** For each chunk: each such row's place in the chunk, and then the row as it was. */
  private final @Nullable Encoder[] setAside;

  /** The first row that has yet to be written, or -1 after the last. */
  private int nextRow;

  /** It keeps both arguments, and the table must not replace a chunk in that array. */
  TableSnapshot(byte[][] chunks, BitSet rows) {
    this.chunks = chunks;
    this.rows = rows;
    setAside = new Encoder[chunks.length];
    nextRow = rows.nextSetBit(0);
  }

  boolean hasMore() {
    return nextRow >= 0;
  }

  /** A chunk that has grown since the snapshot is another array, so its changes do not matter. */
  @SuppressWarnings("ReferenceEquality")
  void beforeChange(byte[] chunk, int number) {
    int chunkNumber = number / Chunk.ROWS;
    if (number < nextRow
        || !rows.get(number)
        || setAsideRows.get(number)
        || chunks[chunkNumber] != chunk) {
      return;
    }
    setAsideRows.set(number);
    Encoder old = setAside[chunkNumber];
    if (old == null) {
      old = setAside[chunkNumber] = new Encoder();
    }
    int row = number % Chunk.ROWS;
    old.count(row).blob(chunk, Chunk.start(chunk, row), Chunk.rowBytes(chunk));
  }

  /** Writes a block's worth of {@link ChunkPatch}es. */
  void writeMore(Encoder out) {
    for (int written = 0; hasMore() && out.size() < BLOCK_BYTES && written < BLOCK_ROWS; ) {
      int chunkNumber = nextRow / Chunk.ROWS;
      ChunkPatch patch = takePatch(chunkNumber);
      patch.write(out);
      written += patch.rows().cardinality();
      nextRow = rows.nextSetBit((chunkNumber + 1) * Chunk.ROWS);
    }
  }

  private ChunkPatch takePatch(int chunkNumber) {
    BitSet chosen = rows.get(chunkNumber * Chunk.ROWS, (chunkNumber + 1) * Chunk.ROWS);
    var patch = ChunkPatch.of(chunkNumber, chunks[chunkNumber], chosen);
    Encoder kept = setAside[chunkNumber];
    if (kept != null) {
      for (var old = new Decoder(kept.take()); old.hasMore(); ) {
        patch.overwrite(old.below(Chunk.ROWS), old.blob());
      }
      setAside[chunkNumber] = null;
    }
    return patch;
  }
}
