package dev.escrow.store.spool;

import dev.escrow.base.MalformedException;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.spool.SpillingSpool.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * Some of a spool's records, chosen on the loop and then read once, on any thread. It has its own
 * handles of the files, so neither a trim nor a restore disturbs it, and it leaves the cache alone.
 */
public final class SpoolRead {
  private record Part(Span span, FrameFile file, List<Long> numbers) {}

  private final List<Part> parts = new ArrayList<>();
  private final List<byte[]> fromTail = new ArrayList<>();

  SpoolRead() {}

  void add(Span span, long number) {
    if (parts.isEmpty() || !parts.getLast().span.equals(span)) {
      parts.add(new Part(span, span.file().reopened(), new ArrayList<>()));
    }
    parts.getLast().numbers.add(number);
  }

  void add(byte[] recordInTail) {
    fromTail.add(recordInTail);
  }

  /**
   * Returns the records in order, and closes the files.
   *
   * @throws MalformedException if a file is damaged
   */
  public List<byte[]> finish() {
    List<byte[]> records = new ArrayList<>();
    try {
      for (Part part : parts) {
        SpoolCache.Block block = SpoolCache.Block.NONE;
        for (long number : part.numbers) {
          if (!block.holds(number)) {
            block = SpoolCache.readBlocks(part.file, part.span, number, 1).getFirst();
          }
          records.add(block.get(number));
        }
      }
    } finally {
      parts.forEach(part -> part.file.close());
    }
    records.addAll(fromTail);
    return records;
  }
}
