package dev.escrow.store;

import static dev.escrow.core.Invariants.check;

import dev.escrow.core.Shelf;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * A spool whose older records lie in blocks on disk, and whose tail is in memory. One that is
 * trimmed promptly is all tail. A tail that outgrows its allowance is written to a new file.
 */
final class SpillingSpool implements Shelf.Spool {
  private static final int BLOCK_BYTES = 64 << 10;

  /** A tail this far ahead of the disk makes the loop wait for it, so that memory stays bounded. */
  private static final int MAX_ALLOWANCES = 4;

  /** What the heap spends on an array and a reference to it. */
  private static final int RECORD_OVERHEAD_BYTES = 24;

  /** One frame, with the records from {@code start} up to {@code end}. */
  record Block(FrameFile file, long position, long start, long end) {}

  /** A spool at one moment. Its first block may begin before its start. */
  record Snapshot(int number, long start, long end, List<Block> blocks, List<byte[]> tail) {
    /** Moves one flush's worth of the tail into blocks. */
    Snapshot withSomeTailIn(FrameFile file) {
      List<byte[]> moved = firstRecords(tail, FrameFile.STEP_BYTES);
      List<Block> all = new ArrayList<>(blocks);
      all.addAll(pack(moved, end - tail.size(), file));
      return new Snapshot(number, start, end, all, tail.subList(moved.size(), tail.size()));
    }

    void save(Manifest.Writer manifest) {
      Encoder out = manifest.out();
      out.word(number).count(start).count(blocks.size());
      for (Block block : blocks) {
        manifest.file(block.file());
        out.count(block.position()).count(block.start()).count(block.end() - block.start());
      }
    }
  }

  private record OpenBlock(long start, List<byte[]> records) {
    static final OpenBlock NONE = new OpenBlock(0, List.of());

    boolean holds(long number) {
      return number >= start && number - start < records.size();
    }
  }

  private final int spoolNumber;
  private final int allowanceBytes;
  private Workspace workspace;
  private Ring<Block> blocks = new Ring<>();
  private Ring<byte[]> tail = new Ring<>();
  private long tailBytes;
  private long start;
  private long end;
  private boolean spilling;

  // Two, since a stream is read both where it sends and where it waits for an acknowledgement.
  private OpenBlock lastRead = OpenBlock.NONE;
  private OpenBlock readBefore = OpenBlock.NONE;

  SpillingSpool(int spoolNumber, Workspace workspace, int allowanceBytes) {
    this.spoolNumber = spoolNumber;
    this.workspace = workspace;
    this.allowanceBytes = allowanceBytes;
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
    if (tailBytes >= maxTailBytes() && !workspace.diskRefuses()) {
      spillInHaste();
    }
  }

  @Override
  public byte[] read(long number) {
    check(number >= start && number < end, "only kept records are read");
    if (number >= tailStart()) {
      return tail.get((int) (number - tailStart()));
    }
    if (!lastRead.holds(number)) {
      OpenBlock wanted = readBefore.holds(number) ? readBefore : open(blockOf(number));
      readBefore = lastRead;
      lastRead = wanted;
    }
    return lastRead.records().get((int) (number - lastRead.start()));
  }

  @Override
  public void trim(long number) {
    check(number >= start && number <= end, "a trim lies between the start and the end");
    start = number;
    while (!blocks.isEmpty() && blocks.getFirst().end() <= number) {
      blocks.removeFirst().file().release();
    }
    dropTailBefore(number);
  }

  Snapshot snapshot() {
    return new Snapshot(spoolNumber, start, end, List.copyOf(blocks), List.copyOf(tail));
  }

  /** Empties the spool. Its files went with the workspace that it had. */
  void reset(Workspace fresh) {
    workspace = fresh;
    blocks = new Ring<>();
    tail = new Ring<>();
    tailBytes = 0;
    start = 0;
    end = 0;
    spilling = false;
    lastRead = OpenBlock.NONE;
    readBefore = OpenBlock.NONE;
  }

  /** Reads what {@link Snapshot#save} wrote after the spool's number. */
  void load(Manifest.Reader manifest) {
    Decoder in = manifest.in();
    start = in.count();
    end = start;
    for (long left = in.count(); left > 0; left--) {
      FrameFile file = manifest.file();
      long position = in.count();
      long first = in.count();
      var block = new Block(file, position, first, first + in.below(Integer.MAX_VALUE));
      if (block.end() <= end || (blocks.isEmpty() ? first > end : first != end)) {
        throw new MalformedException("the blocks of spool " + spoolNumber + " do not join up");
      }
      keep(block);
      end = block.end();
    }
  }

  private void maybeSpill() {
    if (spilling || tailBytes < allowanceBytes) {
      return;
    }
    spilling = true;
    List<byte[]> records = firstRecords(tail, maxTailBytes());
    long first = tailStart();
    FrameFile file = workspace.create("spool");
    workspace.compute(
        () -> pack(records, first, file),
        packed ->
            file.finish(
                () -> {
                  replaceTail(packed);
                  file.release();
                  spilling = false;
                  maybeSpill();
                }));
  }

  /** Takes in all the records of the spill that it overtakes, whose file then goes unused. */
  private void spillInHaste() {
    FrameFile file = workspace.create("spool");
    List<Block> packed = pack(firstRecords(tail, maxTailBytes()), tailStart(), file);
    if (file.finishInHaste()) {
      replaceTail(packed);
    }
    file.release();
  }

  private void replaceTail(List<Block> packed) {
    packed.stream().filter(block -> block.end() > tailStart()).forEach(this::keep);
    dropTailBefore(packed.getLast().end());
  }

  private long maxTailBytes() {
    return (long) MAX_ALLOWANCES * allowanceBytes;
  }

  private void keep(Block block) {
    block.file().retain();
    blocks.add(block);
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

  private static List<Block> pack(List<byte[]> records, long firstNumber, FrameFile file) {
    List<Block> packed = new ArrayList<>();
    var out = new Encoder();
    for (int next = 0; next < records.size(); ) {
      int first = next;
      while (next < records.size() && out.size() < BLOCK_BYTES) {
        out.blob(records.get(next++));
      }
      packed.add(new Block(file, file.add(out.take()), firstNumber + first, firstNumber + next));
    }
    return packed;
  }

  private OpenBlock open(Block block) {
    try {
      var in = new Decoder(block.file().read(block.position()));
      List<byte[]> records = new ArrayList<>();
      for (long number = block.start(); number < block.end(); number++) {
        records.add(in.blob());
      }
      return new OpenBlock(block.start(), records);
    } catch (MalformedException damage) {
      throw workspace.fatal(damage);
    }
  }

  private Block blockOf(long number) {
    int low = 0;
    int high = blocks.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (blocks.get(middle).end() <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return blocks.get(low);
  }

  private void dropTailBefore(long number) {
    while (tailStart() < number) {
      tailBytes -= weight(tail.removeFirst());
    }
  }

  private long tailStart() {
    return end - tail.size();
  }

  private static int weight(byte[] record) {
    return record.length + RECORD_OVERHEAD_BYTES;
  }
}
