package dev.escrow.store;

import dev.escrow.core.Charge;
import dev.escrow.core.Key;
import dev.escrow.core.bytes.MalformedException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The charges of one {@link Extent}, sorted by key in a file that never changes. For each partition
 * of its {@link Shape}, the file has the pages, then their fences, then the planes of the filter,
 * and then padding that aligns the next partition's pages. A page's <em>fence</em> is the slot of
 * its first key, so the fences tell which one page to read for a key.
 *
 * <p>The fences and some planes are kept in memory, as {@link Filters} decides. A run gives the
 * same answers without them, at the price of more reads, and does without fences that have changed
 * in memory. Any thread may {@link #read}.
 */
final class Run {
  private final FrameFile file;
  private final Extent extent;
  private final Shape shape;
  private final List<Page.Range> partitions;
  private volatile int @Nullable [][] fences;
  private Filter filter;

  Run(FrameFile file, Extent extent, List<Page.Range> partitions) {
    this.file = file;
    this.extent = extent;
    this.partitions = partitions;
    shape = Shape.of(extent.puts());
    filter = Filter.empty(shape);
  }

  FrameFile file() {
    return file;
  }

  Extent extent() {
    return extent;
  }

  Shape shape() {
    return shape;
  }

  Filter filter() {
    return filter;
  }

  void keep(Filter resident) {
    filter = resident;
  }

  void keep(int[][] fencesByPartition) {
    fences = fencesByPartition;
  }

  boolean hasFences() {
    return fences != null;
  }

  /** Reads the disk, whatever the filter says. */
  @Nullable Charge read(Key key) {
    int partition = shape.partitionOf(key.high());
    int[][] resident = fences;
    int[] firstSlots =
        resident != null && sum(resident[partition]) == 0
            ? resident[partition]
            : readFences(partition);
    int slot = shape.slotOf(key.high());
    // Keys that share their slot with a fence may lie on either side of it.
    int firstPage = Math.max(0, countBelow(firstSlots, slot) - 1);
    int pages = Math.max(0, countBelow(firstSlots, slot + 1) - firstPage);
    long position = partitions.get(partition).position() + (long) firstPage * Page.BYTES;
    Cursor cursor = new Page.Reader(file, extent, List.of(new Page.Range(position, pages)));
    while (cursor.advance() && Long.compareUnsigned(cursor.high, key.high()) <= 0) {
      if (cursor.high == key.high() && cursor.low == (int) key.low()) {
        return Cursor.charge(cursor.units, cursor.stamp, cursor.position);
      }
    }
    return null;
  }

  /** Fences as they are kept in memory, followed by a number that brings their sum to 0. */
  static int[] withChecksum(int[] firstSlots) {
    int[] guarded = Arrays.copyOf(firstSlots, firstSlots.length + 1);
    guarded[firstSlots.length] = -sum(firstSlots);
    return guarded;
  }

  private static int sum(int[] numbers) {
    int sum = 0;
    for (int number : numbers) {
      sum += number;
    }
    return sum;
  }

  private static int countBelow(int[] firstSlots, int bound) {
    int low = 0;
    int high = firstSlots.length - 1; // Without the checksum.
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (firstSlots[middle] < bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  Cursor cursor() {
    return new Page.Reader(file, extent, partitions);
  }

  int[] readFences(int partition) {
    Page.Range pages = partitions.get(partition);
    int[] firstSlots = new int[pages.pages()];
    file.read(fencesAt(pages), firstSlots.length * Integer.BYTES).asIntBuffer().get(firstSlots);
    return withChecksum(firstSlots);
  }

  long[] readPlane(int partition, int plane) {
    long[] words = new long[shape.planeWords()];
    long position = planeAt(shape, partitions.get(partition), plane);
    file.read(position, words.length * Long.BYTES).asLongBuffer().get(words);
    return Filter.withParity(words);
  }

  static byte[] payloadOf(int[] firstSlots) {
    byte[] payload = new byte[firstSlots.length * Integer.BYTES];
    ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(firstSlots);
    return payload;
  }

  static byte[] payloadOf(long[] plane) {
    byte[] payload = new byte[plane.length * Long.BYTES];
    ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(plane);
    return payload;
  }

  private static long fencesAt(Page.Range pages) {
    return pages.position() + (long) pages.pages() * Page.BYTES;
  }

  private static long planeAt(Shape shape, Page.Range pages, int plane) {
    long planeFrameBytes = FrameFile.HEADER_BYTES + (long) shape.planeWords() * Long.BYTES;
    long fencesFrameBytes = FrameFile.HEADER_BYTES + (long) pages.pages() * Integer.BYTES;
    return fencesAt(pages) + fencesFrameBytes + plane * planeFrameBytes;
  }

  /** Where the partition with these pages ends, before its padding. */
  static long endOf(Shape shape, Page.Range pages) {
    return planeAt(shape, pages, shape.planes());
  }

  /** Where the next partition begins. The padding is a frame too, so it needs room for a header. */
  static long startAfter(Shape shape, Page.Range pages) {
    return Math.ceilDiv(endOf(shape, pages) + FrameFile.HEADER_BYTES, Page.BYTES) * Page.BYTES;
  }

  void save(Manifest.Writer manifest) {
    manifest.file(file);
    extent.save(manifest.out());
    partitions.forEach(pages -> manifest.out().count(pages.pages()));
  }

  /** Reads nothing of the run's own file, so a restore takes no longer for a large run. */
  static Run load(Manifest.Reader manifest) {
    FrameFile file = manifest.file();
    Extent extent = Extent.load(manifest.in());
    Shape shape = Shape.of(extent.puts());
    List<Page.Range> partitions = new ArrayList<>();
    while (partitions.size() < shape.partitions()) {
      long position = partitions.isEmpty() ? 0 : startAfter(shape, partitions.getLast());
      partitions.add(new Page.Range(position, manifest.in().below(Integer.MAX_VALUE)));
    }
    if (!file.name().equals(extent.fileName())) {
      throw new MalformedException(file.name() + " is listed as " + extent.fileName());
    }
    file.requireSize(endOf(shape, partitions.getLast()));
    file.retain();
    file.open();
    return new Run(file, extent, partitions);
  }
}
