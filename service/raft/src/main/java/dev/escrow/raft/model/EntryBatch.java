package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Consecutive entries, perhaps none, and the position that they follow. */
public record EntryBatch(Position previous, List<Entry> entries) {
  /** A message's worth: little enough to apply without holding up the loop. */
  public static final int SLICE_BYTES = 256 << 10;

  public static final int SLICE_ENTRIES = 512;

  public static EntryBatch emptyAfter(Position previous) {
    return new EntryBatch(previous, List.of());
  }

  public long bytes() {
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.bytes();
    }
    return bytes;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public Position last() {
    return isEmpty() ? previous : entries.getLast().position();
  }

  /** The part that follows the index. */
  public EntryBatch after(long index) {
    int skipped = Math.clamp(index - previous.index(), 0, entries.size());
    return skipped == 0
        ? this
        : new EntryBatch(
            entries.get(skipped - 1).position(), entries.subList(skipped, entries.size()));
  }

  /** The part that ends at the index. */
  EntryBatch through(long index) {
    int kept = Math.clamp(index - previous.index(), 0, entries.size());
    return kept == entries.size() ? this : new EntryBatch(previous, entries.subList(0, kept));
  }

  /** As much of the start as makes a message, and at least one entry if there is one. */
  public EntryBatch firstSlice() {
    int count = 0;
    for (int bytes = 0; count < entries.size() && count < SLICE_ENTRIES && bytes < SLICE_BYTES; ) {
      bytes += entries.get(count++).bytes();
    }
    return through(previous.index() + count);
  }

  public void write(Encoder out) {
    previous.write(out);
    out.count(entries.size());
    for (Entry entry : entries) {
      entry.content().write(out.count(entry.term()));
    }
  }

  public static EntryBatch read(Decoder in) {
    Position previous = Position.read(in);
    long count = in.count();
    List<Entry> entries = new ArrayList<>((int) Math.min(count, SLICE_ENTRIES));
    for (long i = 1; i <= count; i++) {
      entries.add(new Entry(Position.readTerm(in), previous.index() + i, Content.read(in)));
    }
    return new EntryBatch(previous, entries);
  }
}
