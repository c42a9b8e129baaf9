package dev.escrow.store.spool;

import static dev.escrow.base.Invariants.check;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Manifest;
import dev.escrow.store.file.Ring;
import dev.escrow.store.file.Workspace;
import dev.escrow.store.spool.SpoolCache.Block;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A spool whose older records lie in blocks on disk, and whose tail is in memory. One that is
 * trimmed promptly is all tail. A tail that outgrows its allowance is written to a new file, unless
 * a checkpoint has already {@linkplain Tails saved} its older part.
 *
 * <p>A cut of days leaves millions of blocks in tens of thousands of files. So those files are kept
 * closed, and each lists its own blocks.
 */
public final class SpillingSpool implements LedgerStorage.Spool {
  /** A tail this far ahead of the disk makes the loop wait for it, so that memory stays bounded. */
  private static final int MAX_ALLOWANCES = 4;

  /** This share of each spill stays in memory, for the readers that follow the end closely. */
  private static final int KEPT_PER_SPILL = 8;

  /** What the heap spends on an array and a reference to it. */
  private static final int RECORD_OVERHEAD_BYTES = 24;

  /**
   * The records from {@code start} up to {@code end}, in blocks of one frame each. Their index is
   * the frame after them, which has each one's position and number of records.
   */
  public record Span(FrameFile file, long indexPosition, long start, long end) {}

  /**
   * A spool at one moment. Its first span may begin before its start.
   *
   * @param tail the records that no span has
   */
  public record Snapshot(int number, long start, long end, List<Span> spans, List<byte[]> tail) {
    Snapshot withTailIn(Span span) {
      List<Span> all = new ArrayList<>(spans);
      all.add(span);
      return new Snapshot(number, start, end, all, List.of());
    }

    public void save(Manifest.Writer manifest) {
      Encoder out = manifest.out();
      out.word(number).count(start).count(spans.size());
      for (Span span : spans) {
        manifest.file(span.file());
        out.count(span.indexPosition()).count(span.start()).count(span.end() - span.start());
      }
    }
  }

  private final int spoolNumber;
  private final int allowanceBytes;
  private Workspace workspace;
  private Ring<Span> spans = new Ring<>();
  private Ring<byte[]> tail = new Ring<>();
  private long tailBytes;

  // The tail's oldest records that are in spans too, and their weight.
  private int savedRecords;
  private long savedBytes;

  private long start;
  private long end;
  private boolean spilling;

  private SpoolCache cache;

  /** The newest records that have left the tail. It is kept only for readers that cannot wait. */
  private Block justSpilled = Block.NONE;

  private boolean isReadWithoutWaiting;

  public SpillingSpool(int spoolNumber, Workspace workspace, int allowanceBytes) {
    this.spoolNumber = spoolNumber;
    this.workspace = workspace;
    this.allowanceBytes = allowanceBytes;
    cache = new SpoolCache(workspace, this::spanIfOnDisk);
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public void append(byte[] record) {
    tail.add(record);
    tailBytes += weight(record);
    end++;
    maybeSpill();
    // A record that is larger than the allowance does not show that the disk has fallen behind.
    boolean isFarAhead =
        tailBytes >= Math.max(maxTailBytes(), (long) MAX_ALLOWANCES * weight(record));
    if (isFarAhead && !workspace.diskRefuses()) {
      spillInHaste();
    }
  }

  @Override
  public byte[] read(long number) {
    check(number >= start && number < end, "only kept records are read");
    return number >= tailStart()
        ? tail.get((int) (number - tailStart()))
        : cache.read(spanOf(number), number);
  }

  @Override
  public byte @Nullable [] readWithoutWaiting(long number) {
    check(number >= start && number < end, "only kept records are read");
    isReadWithoutWaiting = true;
    if (number >= tailStart()) {
      return read(number);
    }
    return justSpilled.holds(number) ? justSpilled.get(number) : cache.readWithoutWaiting(number);
  }

  /** Prepares to read these records off the loop. Their numbers must ascend. */
  public SpoolRead beginRead(long[] numbers) {
    var read = new SpoolRead();
    for (long number : numbers) {
      Span span = spanIfOnDisk(number);
      if (span == null) {
        read.add(read(number));
      } else {
        read.add(span, number);
      }
    }
    return read;
  }

  @Override
  public void trim(long number) {
    check(number >= start && number <= end, "a trim lies between the start and the end");
    start = number;
    while (!spans.isEmpty() && spans.getFirst().end() <= number) {
      spans.removeFirst().file().release();
    }
    dropTailBefore(number);
    cache.dropBefore(number);
  }

  public Snapshot snapshot() {
    List<byte[]> unsaved = tail.copy().subList(savedRecords, tail.size());
    return new Snapshot(spoolNumber, start, end, List.copyOf(spans), unsaved);
  }

  /** Takes on a span in a closed file, unless a trim or another span has overtaken it. */
  void adopt(Span span) {
    long savedEnd = tailStart() + savedRecords;
    if (span.end() > savedEnd && (spans.isEmpty() || span.start() == savedEnd)) {
      keep(span);
      while (tailStart() + savedRecords < span.end()) {
        savedBytes += weight(tail.get(savedRecords++));
      }
    }
  }

  /** Empties the spool. Its files went with the workspace that it had. */
  public void reset(Workspace fresh) {
    workspace = fresh;
    spans = new Ring<>();
    tail = new Ring<>();
    tailBytes = 0;
    savedRecords = 0;
    savedBytes = 0;
    start = 0;
    end = 0;
    spilling = false;
    cache = new SpoolCache(fresh, this::spanIfOnDisk);
    justSpilled = Block.NONE;
  }

  /** Reads what {@link Snapshot#save} wrote after the spool's number. */
  public void load(Manifest.Reader manifest) {
    Decoder in = manifest.in();
    start = in.count();
    end = start;
    for (long left = in.count(); left > 0; left--) {
      FrameFile file = manifest.file();
      long position = in.count();
      long first = in.count();
      var span = new Span(file, position, first, first + in.below(Integer.MAX_VALUE));
      if (span.end() <= end || (spans.isEmpty() ? first > end : first != end)) {
        throw new MalformedException("the spans of spool " + spoolNumber + " do not join up");
      }
      keep(span);
      end = span.end();
    }
  }

  private void maybeSpill() {
    if (tailBytes >= allowanceBytes) {
      dropSavedTail();
    }
    if (spilling || tailBytes < allowanceBytes) {
      return;
    }
    spilling = true;
    FrameFile file = workspace.create("spool" + spoolNumber);
    spillStep(file, new SpanWriter(firstRecords(tail, maxTailBytes()), tailStart(), file));
  }

  /**
   * All of a site's replicas spill after the same entry, so a burst would hold up the syncs of a
   * majority. A spill therefore keeps to the budget, unless the tail is catching up with it.
   */
  private void spillStep(FrameFile file, SpanWriter writer) {
    workspace.compute(
        writer::addStep,
        packed -> {
          if (packed.isPresent()) {
            file.finish(() -> endSpill(packed.get()));
          } else {
            boolean hasTime = tailBytes < maxTailBytes() / 2;
            file.flush(0, hasTime ? FrameFile.MAX_PAUSE_NANOS : 0, () -> spillStep(file, writer));
          }
        });
  }

  private void endSpill(Span packed) {
    packed.file().close();
    replaceTail(packed);
    packed.file().release();
    spilling = false;
    maybeSpill();
  }

  /** The file of the spill that it overtakes goes unused. */
  private void spillInHaste() {
    FrameFile file = workspace.create("spool" + spoolNumber);
    Span packed = new SpanWriter(firstRecords(tail, maxTailBytes()), tailStart(), file).addAll();
    if (file.finishInHaste()) {
      replaceTail(packed);
    }
    file.release();
  }

  private void replaceTail(Span packed) {
    adopt(packed);
    dropSavedTail();
  }

  private void dropSavedTail() {
    long savedEnd = tailStart() + savedRecords;
    if (isReadWithoutWaiting && savedRecords > 0) {
      int kept = Math.ceilDiv(savedRecords, KEPT_PER_SPILL);
      justSpilled =
          new Block(savedEnd - kept, List.copyOf(tail.subList(savedRecords - kept, savedRecords)));
    }
    dropTailBefore(savedEnd);
  }

  private long maxTailBytes() {
    return (long) MAX_ALLOWANCES * allowanceBytes;
  }

  private void keep(Span span) {
    span.file().retain();
    spans.add(span);
  }

  /** A copy of the fewest records that reach the weight, or of them all. */
  private static List<byte[]> firstRecords(List<byte[]> records, long wantedBytes) {
    List<byte[]> first = new ArrayList<>();
    for (long bytes = 0; bytes < wantedBytes && first.size() < records.size(); ) {
      first.add(records.get(first.size()));
      bytes += weight(first.getLast());
    }
    return first;
  }

  private @Nullable Span spanIfOnDisk(long number) {
    return number >= start && number < tailStart() ? spanOf(number) : null;
  }

  private Span spanOf(long number) {
    int low = 0;
    int high = spans.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (spans.get(middle).end() <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return spans.get(low);
  }

  private void dropTailBefore(long number) {
    while (tailStart() < number) {
      int bytes = weight(tail.removeFirst());
      tailBytes -= bytes;
      if (savedRecords > 0) {
        savedRecords--;
        savedBytes -= bytes;
      }
    }
  }

  private long tailStart() {
    return end - tail.size();
  }

  /** The size of the records that are only in memory. */
  public long unwrittenBytes() {
    return tailBytes - savedBytes - (long) RECORD_OVERHEAD_BYTES * (tail.size() - savedRecords);
  }

  private static int weight(byte[] record) {
    return record.length + RECORD_OVERHEAD_BYTES;
  }
}
