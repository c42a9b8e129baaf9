package dev.escrow.raft.wal;

import static java.util.Objects.requireNonNull;

import dev.escrow.base.Encoder;
import dev.escrow.host.Disk;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Frame;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log's files. A frame is written only when all before it are synced, so a crash can tear only
 * the last one; and each run starts a file of its own, so a torn frame is never written over.
 */
public final class Segments {
  /** A sync is cheaper if the file need not grow, so small frames land on zeros written earlier. */
  private static final byte[] ZEROS = new byte[256 << 10];

  private final Disk disk;
  private final int segmentBytes;
  private final List<Segment> segments = new ArrayList<>();
  private final ArrayDeque<Segment> archive = new ArrayDeque<>();
  private final Encoder scratch = new Encoder();
  private Disk.@Nullable File file;
  private boolean nameSynced;
  private CrashVector runsInFile = CrashVector.NONE;

  public Segments(Disk disk, int segmentBytes) {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
  }

  /** Forgets everything, so that the files can be read afresh. No write may be under way. */
  public void reset() {
    closeFile();
    segments.clear();
    archive.clear();
  }

  /** Takes on a file, which comes after all the others. */
  Segment add(String path) {
    segments.add(new Segment(path));
    return segments.getLast();
  }

  /** Notes that the log now ends with these entries, held by a frame of the last segment. */
  void note(long fromIndex, long throughIndex, int frameOffset) {
    for (Segment segment : segments) {
      segment.forgetFrom(fromIndex);
    }
    segments.getLast().note(fromIndex, throughIndex, frameOffset);
  }

  /**
   * Writes and syncs a frame. One runs at a time.
   *
   * @throws java.io.UncheckedIOException if the disk is full, after which it may be tried again
   */
  public void write(Frame frame, Runnable synced) {
    if (file == null || segments.getLast().endOffset >= segmentBytes) {
      startSegment();
    }
    Disk.File target = requireNonNull(file);
    Segment segment = segments.getLast();
    int offset = segment.endOffset;
    Frame news = frame.runs().equals(runsInFile) ? frame.withoutRuns() : frame;
    ByteBuffer record = Seal.around(news::write, scratch, offset);
    int end = offset + record.remaining();
    target.write(offset, record);
    if (end > segment.fileBytes && end - offset < ZEROS.length / 4) {
      int ahead = Math.min(end, ZEROS.length);
      target.write(end, ByteBuffer.wrap(ZEROS, 0, ahead));
      segment.fileBytes = (long) end + ahead;
    }
    segment.fileBytes = Math.max(segment.fileBytes, end);
    segment.endOffset = end;
    runsInFile = frame.runs();
    EntryBatch batch = frame.batch();
    if (!batch.isEmpty()) {
      note(batch.previous().index() + 1, batch.last().index(), offset);
    }
    sync(target, synced);
  }

  /** A new file's name is synced beside its data. One after the other, they would stall the log. */
  private void sync(Disk.File target, Runnable synced) {
    if (nameSynced) {
      target.sync(synced);
      return;
    }
    int[] pending = {2};
    Runnable afterBoth =
        () -> {
          if (--pending[0] == 0) {
            synced.run();
          }
        };
    target.sync(afterBoth);
    disk.syncNames(afterBoth);
    nameSynced = true;
  }

  /** How to read from an index on, or null if that entry is not here. */
  public Segment.@Nullable Reading reading(long fromIndex, long throughIndex) {
    return Stream.concat(segments.stream(), archive.stream())
        .filter(segment -> segment.holds(fromIndex))
        .findFirst()
        .map(segment -> segment.reading(fromIndex, throughIndex))
        .orElse(null);
  }

  /** The size of the files that are not archived. */
  public long fileBytes() {
    return segments.stream().mapToLong(segment -> segment.fileBytes).sum();
  }

  public long archivedBytes() {
    return archive.stream().mapToLong(segment -> segment.endOffset).sum();
  }

  /** The size of the files that hold anything after the index. */
  public long bytesAfter(long index) {
    return segments.stream()
        .filter(segment -> segment.holdsAnyAfter(index))
        .mapToLong(segment -> segment.endOffset)
        .sum();
  }

  /**
   * Archives the files that hold nothing after the index, down to so much log, and gives up the
   * oldest of the archive beyond its size. Returns the paths to delete.
   */
  public List<String> releaseThrough(long index, long keptBytes, long archiveBytes) {
    long spareBytes = segments.stream().mapToLong(segment -> segment.endOffset).sum() - keptBytes;
    List<String> paths = new ArrayList<>();
    // One of the last two has the latest synced hard state and runs.
    while (segments.size() > 2
        && !segments.getFirst().holdsAnyAfter(index)
        && segments.getFirst().endOffset <= spareBytes) {
      spareBytes -= segments.getFirst().endOffset;
      archive.add(segments.removeFirst());
    }
    for (long excess = archivedBytes() - archiveBytes; excess > 0; ) {
      excess -= archive.getFirst().endOffset;
      paths.add(archive.removeFirst().path);
    }
    archive.forEach(this::moveToArchive);
    return paths;
  }

  private void moveToArchive(Segment segment) {
    if (segment.path.startsWith(Segment.FOLDER)) {
      String path = Segment.ARCHIVE + segment.path.substring(Segment.FOLDER.length());
      try {
        disk.rename(segment.path, path);
        segment.path = path;
      } catch (UncheckedIOException diskFull) {
        // The file serves as well where it is, and the next call tries again.
      }
    }
  }

  private void startSegment() {
    long last = segments.isEmpty() ? 0 : Files.numberOf(Segment.FOLDER, segments.getLast().path);
    String path = Files.numbered(Segment.FOLDER, last + 1);
    closeFile();
    file = disk.open(path);
    nameSynced = false;
    runsInFile = CrashVector.NONE;
    add(path);
  }

  private void closeFile() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
