package dev.escrow.store.spool;

import dev.escrow.base.Encoder;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.spool.SpillingSpool.Span;
import java.util.List;
import java.util.Optional;

/** Adds some of a spool's records to a file, as one {@link Span}. */
final class SpanWriter {
  private static final int BLOCK_BYTES = 64 << 10;

  private final List<byte[]> records;
  private final long firstNumber;
  private final FrameFile file;
  private final Encoder index = new Encoder();
  private final Encoder block = new Encoder();
  private int next;

  SpanWriter(List<byte[]> records, long firstNumber, FrameFile file) {
    this.records = records;
    this.firstNumber = firstNumber;
    this.file = file;
  }

  /** Stops early, and returns nothing, once the file wants a flush. */
  Optional<Span> addStep() {
    while (next < records.size()) {
      if (file.wantsFlush()) {
        return Optional.empty();
      }
      addBlock();
    }
    return Optional.of(addIndex());
  }

  Span addAll() {
    while (next < records.size()) {
      addBlock();
    }
    return addIndex();
  }

  private void addBlock() {
    int first = next;
    while (next < records.size() && block.size() < BLOCK_BYTES) {
      block.blob(records.get(next++));
    }
    index.count(file.add(block.take())).count(next - first);
  }

  private Span addIndex() {
    return new Span(file, file.add(index.take()), firstNumber, firstNumber + records.size());
  }
}
