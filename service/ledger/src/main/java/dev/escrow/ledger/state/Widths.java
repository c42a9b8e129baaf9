package dev.escrow.ledger.state;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The bytes that a {@link Table} gives some columns before their values need them.
 *
 * <p>Widening a column copies its whole {@link Chunk}, and calls reach all chunks within moments.
 * So when one of the columns that are listed here is first used, all of them get their bytes, in
 * every group that the chunk uses. Otherwise the first redemptions would copy the table for every
 * byte: see journal/first-redemptions.md.
 */
public final class Widths {
  /** Enough for most accounts' units. Those that outgrow it do so at different times. */
  public static final int UNITS = 2;

  /** Enough for a place in a stream during its first 2,048 generations. */
  public static final int POSITION = 6;

  static final Widths AS_NEEDED = inGroupsOf(1);

  private final int[] bytes;

  private Widths(int[] bytes) {
    this.bytes = bytes;
  }

  /** The columns repeat in groups of so many, such as one group for each site. */
  public static Widths inGroupsOf(int columns) {
    return new Widths(new int[columns]);
  }

  /** The same, with so many bytes for each of these columns of a group. */
  public Widths with(int columnBytes, int... columns) {
    int[] more = bytes.clone();
    Arrays.stream(columns).forEach(column -> more[column] = columnBytes);
    return new Widths(more);
  }

  /** The same for the {@link UnsettledColumns} that begin at this column of a group. */
  public Widths withUnsettled(int first) {
    int latest = first + UnsettledColumns.LATEST;
    return with(1, first).with(UNITS, latest, latest + 1);
  }

  /** A copy of the chunk in which the value fits. */
  byte[] fit(byte[] chunk, int column, long value) {
    int place = column % bytes.length;
    if (bytes[place] == 0) {
      return Chunk.widened(chunk, column, new int[] {Chunk.bytesFor(value)});
    }
    int groups = Math.ceilDiv(Math.max(column + 1, Chunk.columns(chunk)), bytes.length);
    int[] least = new int[groups * bytes.length];
    for (int first = 0; first < least.length; first += bytes.length) {
      if (first == column - place || isUsed(chunk, first)) {
        System.arraycopy(bytes, 0, least, first, bytes.length);
      }
    }
    least[column] = Math.max(least[column], Chunk.bytesFor(value));
    return Chunk.widened(chunk, 0, least);
  }

  private boolean isUsed(byte[] chunk, int first) {
    return IntStream.range(first, first + bytes.length).anyMatch(at -> !Chunk.isAbsent(chunk, at));
  }
}
