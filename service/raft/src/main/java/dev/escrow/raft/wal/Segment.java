package dev.escrow.raft.wal;

import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Frame;
import dev.escrow.raft.model.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** One file of {@link Frame}s, and where in it the entries that still count are. */
public final class Segment {
  static final String FOLDER = "log/";

  /**
   * For files that only peers may need, until they are recycled. A restart deletes them, and so
   * need not read them.
   */
  public static final String ARCHIVE = "archive/";

  final int salt;
  String path;

  /** Whether no loss of power could bring the file back from the archive into the log. */
  boolean isDurablyArchived;

  /** Where the next frame would go. */
  int endOffset;

  /** The size of the file, which may have zeros or the frames of an earlier life beyond that. */
  long fileBytes;

  private long firstIndex;
  private int count;
  private int[] frameOffsets = new int[16];

  Segment(String path) {
    this.path = path;
    salt = (int) Files.numberOf(FOLDER, path);
  }

  boolean holds(long index) {
    return index >= firstIndex && index < firstIndex + count;
  }

  boolean holdsAnyAfter(long index) {
    return count > 0 && firstIndex + count - 1 > index;
  }

  /** Notes that the frame at the offset holds these entries, which follow those noted so far. */
  void note(long fromIndex, long throughIndex, int frameOffset) {
    if (count == 0) {
      firstIndex = fromIndex;
    }
    int newCount = (int) (throughIndex - firstIndex + 1);
    if (newCount > frameOffsets.length) {
      frameOffsets = Arrays.copyOf(frameOffsets, 2 * newCount);
    }
    Arrays.fill(frameOffsets, count, newCount, frameOffset);
    count = newCount;
  }

  void forgetFrom(long index) {
    count = Math.clamp(index - firstIndex, 0, count);
  }

  /** Plans to read about a slice of the entries in a range whose start this segment holds. */
  Reading reading(long fromIndex, long throughIndex) {
    int from = (int) (fromIndex - firstIndex);
    int limit =
        Math.clamp(
            throughIndex - firstIndex + 1, 0, Math.min(count, from + EntryBatch.SLICE_ENTRIES));
    int to = from + 1;
    while (to < limit && frameOffsets[to] - frameOffsets[from] < EntryBatch.SLICE_BYTES) {
      to++;
    }
    int next = to;
    while (next < count && frameOffsets[next] == frameOffsets[to - 1]) {
      next++;
    }
    int end = next < count ? frameOffsets[next] : endOffset;
    return new Reading(path, salt, fromIndex, Arrays.copyOfRange(frameOffsets, from, to), end);
  }

  /** Shares nothing with its segment, so it can be carried out off the loop. */
  public record Reading(String path, int salt, long fromIndex, int[] frameOffsets, int endOffset) {
    public int startOffset() {
      return frameOffsets[0];
    }

    /** Picks the entries out of the file's bytes between the two offsets. */
    public EntryBatch decode(byte[] bytes) {
      Function<Integer, EntryBatch> frameAt =
          offset -> Frame.read(Seal.open(bytes, startOffset(), offset, salt)).batch();
      EntryBatch frame = frameAt.apply(startOffset());
      Position previous = frame.after(fromIndex - 1).previous();
      List<Entry> entries = new ArrayList<>();
      for (int i = 0; i < frameOffsets.length; i++) {
        if (i > 0 && frameOffsets[i] != frameOffsets[i - 1]) {
          frame = frameAt.apply(frameOffsets[i]);
        }
        entries.add(frame.after(fromIndex + i - 1).entries().getFirst());
      }
      return new EntryBatch(previous, entries);
    }
  }
}
