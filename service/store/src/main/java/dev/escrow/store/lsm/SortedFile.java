package dev.escrow.store.lsm;

import dev.escrow.store.file.FrameFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rows sorted by key, in a file that never changes. For each partition of its {@link Shape}, the
 * file has the pages, then their fences, then the planes of the filter, and then padding that
 * aligns the next partition's pages. A page's <em>fence</em> is the slot of its first key, so the
 * fences tell which one page to read for a key.
 *
 * <p>The fences and some planes are kept in memory, as {@link Filters} decides. A file gives the
 * same answers without them, at the price of more reads, and does without fences that have changed
 * in memory. Any thread may read it.
 */
public abstract class SortedFile {
  private final FrameFile file;
  private final Shape shape;
  private final List<Page.Range> partitions;
  private volatile int @Nullable [][] fences;
  private Filter filter;

  public SortedFile(FrameFile file, long rows, List<Page.Range> partitions) {
    this.file = file;
    this.partitions = partitions;
    shape = Shape.of(rows);
    filter = Filter.empty(shape);
  }

  /** Finds a saved file's partitions from the number of pages in each, and checks its size. */
  public static List<Page.Range> partitionsOf(FrameFile file, long rows, IntUnaryOperator pages) {
    Shape shape = Shape.of(rows);
    List<Page.Range> partitions = new ArrayList<>();
    while (partitions.size() < shape.partitions()) {
      long position = partitions.isEmpty() ? 0 : startAfter(shape, partitions.getLast());
      partitions.add(new Page.Range(position, pages.applyAsInt(partitions.size())));
    }
    file.requireSize(endOf(shape, partitions.getLast()));
    return partitions;
  }

  public FrameFile file() {
    return file;
  }

  public List<Page.Range> partitions() {
    return partitions;
  }

  public Shape shape() {
    return shape;
  }

  public Filter filter() {
    return filter;
  }

  public void keep(Filter resident) {
    filter = resident;
  }

  void keep(int[][] fencesByPartition) {
    fences = fencesByPartition;
  }

  boolean hasFences() {
    return fences != null;
  }

  /** The pages that hold every row whose key has this high half. It may read the disk. */
  public Page.Range pagesOf(long high) {
    int partition = shape.partitionOf(high);
    int[][] resident = fences;
    int[] firstSlots =
        resident != null && sum(resident[partition]) == 0
            ? resident[partition]
            : readFences(partition);
    int slot = shape.slotOf(high);
    // Keys that share their slot with a fence may lie on either side of it.
    int firstPage = Math.max(0, countBelow(firstSlots, slot) - 1);
    int pages = Math.max(0, countBelow(firstSlots, slot + 1) - firstPage);
    long position = partitions.get(partition).position() + (long) firstPage * Page.BYTES;
    return new Page.Range(position, pages);
  }

  /** Those pages, and all later ones. */
  public List<Page.Range> pagesFrom(long high) {
    List<Page.Range> rest =
        new ArrayList<>(partitions.subList(shape.partitionOf(high), partitions.size()));
    long position = pagesOf(high).position();
    rest.set(
        0, new Page.Range(position, (int) ((fencesAt(rest.getFirst()) - position) / Page.BYTES)));
    return rest;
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
}
