package dev.escrow.store;

import dev.escrow.core.Charge;
import dev.escrow.core.bytes.Decoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The charges of one stretch of time, sorted by key in a file: the pages, then the fences, then the
 * filter. The last two are also kept in memory, so a lookup reads one page at most.
 *
 * @param fences the high half of each page's first key, made to sort as a signed number
 * @param cover a filter that it shares with its neighbours, which spares a probe of each of theirs
 */
record Run(FrameFile file, Extent extent, long[] fences, Filter filter, @Nullable Filter cover) {
  /** Bounds on what a run holds. */
  record Extent(long charges, long firstSecond, long lastSecond) {
    Extent followedBy(Extent later) {
      return new Extent(charges + later.charges, firstSecond, later.lastSecond);
    }
  }

  static long fenceOf(long high) {
    return high ^ Long.MIN_VALUE;
  }

  @Nullable Charge get(long high, long low) {
    long fence = fenceOf(high);
    int found = Arrays.binarySearch(fences, fence);
    // Keys that share their high half with a fence may lie on either side of it.
    int firstPage = found >= 0 ? found : Math.max(0, -found - 2);
    int endPage = firstPage + 1;
    while (firstPage > 0 && fences[firstPage] == fence) {
      firstPage--;
    }
    while (endPage < fences.length && fences[endPage] == fence) {
      endPage++;
    }

    Cursor cursor = new Page.Reader(file, extent.firstSecond(), firstPage, endPage);
    while (cursor.advance()) {
      if (cursor.high == high && cursor.low == low) {
        return Cursor.charge(cursor.units, cursor.stamp);
      }
    }
    return null;
  }

  Cursor cursor() {
    return new Page.Reader(file, extent.firstSecond(), 0, fences.length);
  }

  Run withFoldedFilter() {
    return new Run(file, extent, fences, filter.folded(), cover);
  }

  Run withCover(@Nullable Filter newCover) {
    return new Run(file, extent, fences, filter, newCover);
  }

  /** The filter that a lookup probes first. */
  Filter outerFilter() {
    return cover != null ? cover : filter;
  }

  void save(Manifest.Writer manifest) {
    manifest.file(file);
    manifest.out().count(extent.charges()).count(extent.firstSecond()).count(extent.lastSecond());
    manifest.out().count(fences.length);
  }

  static Run load(Manifest.Reader manifest) {
    FrameFile file = manifest.file();
    Decoder in = manifest.in();
    var extent = new Extent(in.count(), in.count(), in.count());
    int pages = in.below((int) (file.size() / Page.BYTES) + 1);
    long[] fences = new long[pages];
    long filterAt = file.readWords((long) pages * Page.BYTES, fences, 0);
    Filter filter = Filter.read(file, filterAt, extent.charges());
    file.retain();
    return new Run(file, extent, fences, filter, null);
  }
}
